package dev.tidemark.cli;

import static dev.tidemark.cli.TestCluster.HOME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.tools.client.RestRequest;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;

/** An index whose documents mostly stay unchanged, so that only a backfill can deliver them, and its expected state. */
final class ModelIndex {
    private static final int DOCUMENT_COUNT = 1000;

    private final TestCluster cluster;
    private final String name;
    private final Random random = new Random(1);
    private final Map<String, Long> pricesById = new TreeMap<>();
    private final Map<String, Map<String, Long>> observedPricesByRegion = new HashMap<>();
    private final Map<String, JsonNode> lastLabelsByRegion = new HashMap<>();
    private long lastPrice;
    private int createdCount;

    /** Creates the index with two shards, and loads it. */
    ModelIndex(TestCluster cluster, String name) throws IOException {
        this.cluster = cluster;
        this.name = name;
        cluster.createIndex(name, """
                {"settings": {"number_of_shards": 2}, "mappings": {"properties": {"price": {"type": "long"}}}}""");
        StringBuilder lines = new StringBuilder();
        while (createdCount < DOCUMENT_COUNT) {
            appendPut(lines, "id" + createdCount++);
        }
        sendBulk(lines);
    }

    /** Deletes, edits and creates {@code count} documents each. */
    void changeDocuments(int count) throws IOException {
        List<String> ids = new ArrayList<>(pricesById.keySet());
        Collections.shuffle(ids, random);
        StringBuilder lines = new StringBuilder();
        for (int i = 0; i < count; i++) {
            pricesById.remove(ids.get(i));
            lines.append("{\"delete\": {\"_id\": \"").append(ids.get(i)).append("\"}}\n");
            appendPut(lines, ids.get(count + i));
            appendPut(lines, "id" + createdCount++);
        }
        sendBulk(lines);
    }

    /**
     * Reads all documents and returns the response. Checks that the generation is complete, that no delete has returned, and
     * that no price, watermark or generation number has fallen. One thread at a time may call this, beside the writer.
     */
    JsonNode checkMonotonicRead(String region) throws IOException {
        JsonNode response = cluster.executeWithRetries(region, "GET", "/" + name + "/_search?size=2000", "");
        JsonNode label = response.required("_replication");
        JsonNode lastLabel = Objects.requireNonNullElse(lastLabelsByRegion.put(region, label), label);
        for (String field : List.of("watermark", "generation")) {
            assertThat(label.required(field).asLong())
                    .as("%s in %s", field, region)
                    .isGreaterThanOrEqualTo(lastLabel.required(field).asLong());
        }
        Map<String, Long> prices = readPrices(response);
        // Each bulk keeps the count, but a tick may fall inside one.
        assertThat(prices.size()).as("document count in %s", region).isBetween(DOCUMENT_COUNT - 1, DOCUMENT_COUNT);
        Map<String, Long> observed = observedPricesByRegion.computeIfAbsent(region, _ -> new HashMap<>());
        observed.replaceAll((id, price) -> prices.containsKey(id) ? price : Long.MAX_VALUE);
        prices.forEach((id, price) -> {
            assertThat(price).as("%s in %s", id, region).isGreaterThanOrEqualTo(observed.getOrDefault(id, 0L));
            observed.put(id, price);
        });
        return response;
    }

    /** Waits until every region is current, and checks that it holds exactly the expected documents. */
    void verifyRegions() throws IOException {
        for (String region : cluster.listRegions()) {
            cluster.executeWithRetries(region, "POST", "/" + name + "/_refresh", "");
            assertThat(readPrices(checkMonotonicRead(region))).as(region).isEqualTo(pricesById);
        }
    }

    void beginRebuild(String body) throws IOException {
        cluster.execute(HOME, "POST", "/" + name + "/_rebuild", body);
    }

    JsonNode fetchRebuildStatus() throws IOException {
        return cluster.executeWithRetries(HOME, "GET", "/" + name + "/_rebuild", "");
    }

    /** Changes documents and checks the reads of {@code regions} until all of them serve {@code generation}. */
    void changeDocumentsUntilCutover(int generation, List<String> regions) {
        TestCluster.waitFor("generation " + generation + " in " + regions).until(() -> {
            changeDocuments(2);
            boolean switched = true;
            for (String region : regions) {
                JsonNode response = checkMonotonicRead(region);

                switched &= response.requiredAt("/_replication/generation").asInt() == generation;
            }
            return switched;
        });
    }

    /** Waits until {@code region} has copied a part of the current rebuild. */
    void awaitRebuildProgress(String region) {
        TestCluster.waitFor("rebuild progress in " + region)
                .until(() -> fetchRebuildStatus()
                                .at("/regions/" + region + "/documents_done")
                                .asLong(0)
                        > DOCUMENT_COUNT / 10);
    }

    private void appendPut(StringBuilder lines, String id) {
        pricesById.put(id, ++lastPrice);
        lines.append("{\"index\": {\"_id\": \"%s\"}}\n{\"price\": %d}\n".formatted(id, lastPrice));
    }

    private void sendBulk(StringBuilder lines) throws IOException {
        RestRequest request =
                RestRequest.createBulk("/" + name + "/_bulk", lines.toString().getBytes(StandardCharsets.UTF_8));
        JsonNode response = cluster.getTarget(HOME).execute(request).requireJson();
        if (response.required("errors").asBoolean()) {
            throw new IllegalStateException("a write has failed: " + response);
        }
    }

    private static Map<String, Long> readPrices(JsonNode response) {
        Map<String, Long> prices = new TreeMap<>();
        for (JsonNode hit : response.requiredAt("/hits/hits")) {
            Long duplicate = prices.put(
                    hit.required("_id").asString(),
                    hit.requiredAt("/_source/price").asLong());
            assertThat(duplicate).as("duplicate of %s", hit).isNull();
        }
        return prices;
    }
}
