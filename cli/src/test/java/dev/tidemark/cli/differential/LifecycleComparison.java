package dev.tidemark.cli.differential;

import static dev.tidemark.cli.differential.RandomJson.createObject;

import dev.tidemark.tools.client.RestResponse;
import dev.tidemark.tools.client.RestTarget;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Repeats the same searches while Tidemark flushes, deletes, replaces and merges the documents of one generated index. At each
 * stage OpenSearch gets a new index of the live documents alone, so scores and the order of ties stay comparable.
 */
public final class LifecycleComparison {
    /** Enough for the aggregation cache, which takes segments with 1,024 matches. */
    private static final int DOCUMENT_COUNT = 2500;

    private static final int SEARCH_COUNT = 80;
    private static final int SEARCHES_PER_PAGING = 4;
    private static final int DOCUMENTS_PER_DRAFT = 50;
    private static final Duration SEGMENT_TIMEOUT = Duration.ofMinutes(1);

    private final ServerPair servers;
    private final GeneratedComparison comparison;
    private final GeneratedIndex index;
    private final RandomJson random;
    private final String path;
    private final Function<String, Set<String>> segmentLister;
    private final boolean allowsArrays;
    private final List<ObjectNode> searches = new ArrayList<>();

    /** The bulk lines of each live document by its rank, in the order of the last writes. */
    private final Map<Integer, String> liveLines = new LinkedHashMap<>();

    private int version;
    private int stageCount;

    /** {@code segmentLister} returns the names of the segments on disk of the index with a given id. */
    public LifecycleComparison(ServerPair servers, long seed, Function<String, Set<String>> segmentLister) {
        this.servers = servers;
        this.segmentLister = segmentLister;
        comparison = new GeneratedComparison(servers.oracle(), servers.tidemark(), servers.report(), seed);
        index = comparison.getIndex();
        random = index.getRandom();
        path = "/" + comparison.getIndexName();
        allowsArrays = random.nextBoolean(40);
    }

    public void createIndex() {
        servers.compareRequest("lifecycle index", "PUT " + path + "?timeout=2m", index.getDefinition());
    }

    public void compareStages() throws IOException, InterruptedException {
        RestResponse listing =
                ServerPair.sendRequest(servers.tidemark(), "GET /_cat/indices" + path + "?format=json", "");
        if (listing.status() == 404) {
            return;
        }
        String indexId = listing.requireJson().at("/0/uuid").asString();
        // A draft's negative rank makes field_value_factor fail, unless the search ignores deleted documents.
        List<Integer> ranks = IntStream.rangeClosed(1, DOCUMENT_COUNT)
                .mapToObj(rank -> rank % DOCUMENTS_PER_DRAFT == 0 ? -rank : rank)
                .toList();
        writeDocuments(ranks, _ -> false);
        SearchGenerator generator = new SearchGenerator(index);
        searches.addAll(random.createList(SEARCH_COUNT, SEARCH_COUNT, generator::createSearch));
        Set<String> flushed = awaitSegments(indexId, "flush", names -> !names.isEmpty());
        writeDocuments(ranks.stream().filter(rank -> rank < 0).toList(), _ -> true);
        compareSearches();

        changeDocuments(4);
        compareSearches();
        awaitSegments(indexId, "second flush", names -> !flushed.containsAll(names));
        changeDocuments(4);
        compareSearches();

        changeDocuments(50);
        awaitSegments(indexId, "merge", names -> Collections.disjoint(names, flushed));
        compareSearches();
        if (servers.report().listDifferences().stream()
                .anyMatch(difference -> difference.contains(comparison.getIndexName()))) {
            servers.report()
                    .writeAttachment(
                            comparison.getIndexName() + ".json",
                            index.getDefinition().toString());
            servers.report()
                    .writeAttachment(comparison.getIndexName() + ".ndjson", String.join("", liveLines.values()));
        }
    }

    public void deleteIndex() {
        for (RestTarget target : List.of(servers.oracle(), servers.tidemark())) {
            ServerPair.sendRequest(target, "DELETE " + path, "");
        }
    }

    private void changeDocuments(int percent) throws IOException {
        writeDocuments(
                liveLines.keySet().stream()
                        .filter(_ -> random.nextBoolean(percent))
                        .toList(),
                _ -> random.nextBoolean(50));
    }

    private void writeDocuments(List<Integer> ranks, Predicate<Integer> isDeleted) throws IOException {
        List<String> items = new ArrayList<>();
        for (int rank : ranks) {
            ObjectNode options =
                    createObject("_id", Integer.toString(rank), "version", ++version, "version_type", "external");
            items.add(
                    isDeleted.test(rank)
                            ? createObject("delete", options) + "\n"
                            : createObject("index", options) + "\n" + index.createDocument(rank, allowsArrays) + "\n");
        }
        JsonNode results = sendBulk(servers.tidemark(), items).required("items");
        for (int i = 0; i < items.size(); i++) {
            boolean indexed = results.get(i).at("/index/status").asInt(400) < 400;
            if (indexed || results.get(i).has("delete")) {
                liveLines.remove(ranks.get(i));
            }
            if (indexed) {
                liveLines.put(ranks.get(i), items.get(i));
            }
        }
    }

    private JsonNode sendBulk(RestTarget target, Collection<String> items) throws IOException {
        return ServerPair.sendRequest(target, "POST " + path + "/_bulk?timeout=2m", String.join("", items))
                .requireJson();
    }

    /** A replica flushes only at a tick, so this deletes an absent id meanwhile. The report counts whether the event was seen. */
    private Set<String> awaitSegments(String indexId, String event, Predicate<Set<String>> condition)
            throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + SEGMENT_TIMEOUT.toNanos();
        Set<String> names;
        do {
            names = segmentLister.apply(indexId);
            Thread.sleep(Duration.ofMillis(500));
            writeDocuments(List.of(DOCUMENT_COUNT + version), _ -> true);
        } while (!condition.test(names) && System.nanoTime() - deadlineNanos < 0);
        servers.report().countRequest("lifecycle " + event + (condition.test(names) ? ": seen" : ": not seen"));
        return names;
    }

    private void compareSearches() throws IOException {
        ObjectNode definition = index.getDefinition().deepCopy();
        // One segment keeps OpenSearch's doc ids, which break its ties, in the order of the writes.
        definition.withObjectProperty("settings").put("refresh_interval", -1);
        ServerPair.sendRequest(servers.oracle(), "DELETE " + path, "").requireJson();
        ServerPair.sendRequest(servers.oracle(), "PUT " + path, definition).requireJson();
        JsonNode error = sendBulk(servers.oracle(), liveLines.values()).findValue("error");
        if (error != null) {
            servers.report().addDifference("only OpenSearch rejects a document: " + error + " <- " + path);
        }
        servers.refreshIndex(comparison.getIndexName());
        for (int i = 0; i < searches.size() && !comparison.hasManyDifferences(); i++) {
            comparison.compareRepeatedly(searches.get(i));
            if (i % SEARCHES_PER_PAGING == stageCount % SEARCHES_PER_PAGING) {
                comparison.compareAllPages(searches.get(i), DOCUMENT_COUNT);
            }
        }
        stageCount++;
    }
}
