package dev.tidemark.gateway.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.record.DocumentRecord.Put;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** An index of a few documents, whose ids count from 1. JSON is written with single quotes. */
final class SmallIndex implements AutoCloseable {
    final SearchFixture fixture;

    SmallIndex(String settings, String properties, String... sources) throws IOException {
        this(
                "{'settings': {%s}, 'mappings': {'dynamic': false, 'properties': {%s}}}"
                        .formatted(settings, properties),
                List.of(sources));
    }

    SmallIndex(String definition, List<String> sources) throws IOException {
        List<Put> puts = new ArrayList<>();
        for (String source : sources) {
            int id = puts.size() + 1;
            puts.add(new Put(
                    id, 1, Integer.toString(id), 1, source.replace('\'', '"').getBytes(UTF_8)));
        }
        fixture = new SearchFixture(definition, puts, 1, Map.of());
    }

    JsonNode executeSearch(String body) {
        JsonNode response = fixture.executeSearch(body);
        assertThat(response.has("error")).as("%s", response).isFalse();
        return response;
    }

    /** Returns the ids of the hits of {@code query}, by descending score. */
    List<Integer> searchIds(String query) {
        return listHits(query).stream()
                .map(hit -> Integer.valueOf(hit.get("_id").asString()))
                .toList();
    }

    double[] searchScores(String query) {
        return listHits(query).stream()
                .mapToDouble(hit -> hit.get("_score").asDouble())
                .toArray();
    }

    void assertRefused(String body, String expectedReason) {
        JsonNode response = fixture.executeSearch(body);
        assertThat(response.path("status").asInt(200)).isEqualTo(400);
        assertThat(response.at("/error/reason").asString()).contains(expectedReason);
    }

    private List<JsonNode> listHits(String query) {
        return List.copyOf(
                executeSearch("{'query': " + query + "}").at("/hits/hits").values());
    }

    @Override
    public void close() {
        fixture.close();
    }
}
