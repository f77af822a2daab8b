package dev.tidemark.cli.differential;

import static dev.tidemark.cli.differential.RandomJson.createObject;

import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Compares the endpoints other than a plain search on a generated index: aliases, {@code _analyze}, {@code _explain}, {@code _cat/indices},
 * scrolls, points in time, {@code _delete_by_query}, and writes to deleted ids. It changes the documents, so it runs last.
 *
 * @param queries generates queries whose matches and scores agree in a plain search
 */
record EndpointComparison(
        ServerPair servers,
        String indexName,
        GeneratedIndex index,
        RandomJson random,
        int documentCount,
        Supplier<ObjectNode> queries) {
    private static final int ANALYZE_COUNT = 25;
    private static final int QUERY_COUNT = 5;
    private static final int RELISTED_COUNT = 12;
    private static final List<String> IGNORED_PARAMETERS = List.of(
            "preference=_local",
            "preference=session7",
            "request_cache=false",
            "ignore_throttled=true",
            "expand_wildcards=open",
            "allow_no_indices=true",
            "batched_reduce_size=512",
            "max_concurrent_shard_requests=5");

    void compareEndpoints() throws IOException {
        changeAlias("add");
        for (int i = 0; i < ANALYZE_COUNT; i++) {
            servers.compareRequest("generated _analyze", "POST " + pickPath() + "/_analyze", createAnalyzeBody());
        }
        for (int i = 0; i < QUERY_COUNT; i++) {
            compareExplanations(queries.get());
        }
        ObjectNode deletion = createObject("query", queries.get());
        List<SnapshotComparison> snapshots = List.of(
                SnapshotComparison.openScroll(servers, pickPath(), createSearch(queries.get(), pickPageSize())),
                SnapshotComparison.openPointInTime(servers, pickPath(), createSearch(queries.get(), pickPageSize())));
        servers.compareRequest(
                "generated _delete_by_query",
                "POST " + pickPath() + "/_delete_by_query?timeout=2m" + random.pickOne("", "&conflicts=proceed"),
                deletion);
        compareContents();
        snapshots.forEach(SnapshotComparison::compareRemainingPages);
        compareRelisting();
        compareContents();
        changeAlias("remove");
    }

    private String getAlias() {
        return "alias-of-" + indexName;
    }

    private String pickPath() {
        return "/" + random.pickOne(indexName, getAlias());
    }

    private int pickPageSize() {
        return 1 + documentCount / (1 + random.nextInt(8));
    }

    private void changeAlias(String action) {
        if (random.nextBoolean(50)) {
            servers.compareRequest(
                    "generated alias",
                    (action.equals("add") ? "PUT /" : "DELETE /") + indexName + "/_alias/" + getAlias() + "?timeout=2m",
                    "");
        } else {
            servers.compareRequest(
                    "generated alias",
                    "POST /_aliases?timeout=2m",
                    createObject(
                            "actions",
                            List.of(createObject(action, createObject("index", indexName, "alias", getAlias())))));
        }
        for (String path :
                List.of("/" + indexName + "/_alias", "/_alias/" + getAlias(), "/" + getAlias() + "/_count")) {
            servers.compareRequest("generated alias", "GET " + path, "");
        }
    }

    private ObjectNode createAnalyzeBody() {
        AnalysisGenerator analysis = index.getAnalysis();
        ObjectNode body = switch (random.nextInt(6)) {
            case 0 ->
                createObject(
                        "field",
                        random.pickElement(index.listFields(field -> field.hasType("text") && field.isIndexed()))
                                .name());
            case 1, 2 -> createObject("analyzer", analysis.pickSearchAnalyzer());
            case 3 -> createObject("normalizer", analysis.pickNormalizer());
            default -> analysis.createInlineChain();
        };
        return body.setAll(createObject(
                "text", random.createList(1, 2, () -> index.getValues().createText(12))));
    }

    private ObjectNode createSearch(ObjectNode query, int size) {
        List<ObjectNode> sort = random.createList(
                0, 1, () -> createObject(MappingGenerator.GROUP_FIELD, random.pickOne("asc", "desc")));
        sort.add(createObject(MappingGenerator.UNIQUE_FIELD, random.pickOne("asc", "desc")));
        // A post_filter keeps OpenSearch from taking the total from its statistics.
        return createObject(
                "query",
                query,
                "post_filter",
                createObject("match_all", createObject()),
                "size",
                size,
                "sort",
                sort,
                "track_total_hits",
                true,
                "_source",
                random.nextBoolean(20));
    }

    /** Explains some matches and some arbitrary ids. The systems word and nest their explanations differently. */
    private void compareExplanations(ObjectNode query) {
        JsonNode page = servers.compareRequest(
                "generated search with an ignored parameter",
                "POST " + pickPath() + "/_search?" + random.pickElement(IGNORED_PARAMETERS),
                createSearch(query, 2));
        List<String> ids = random.createList(2, 2, () -> Integer.toString(random.nextInt(documentCount + 2)));
        ids.addAll(page.at("/hits/hits").findValuesAsString("_id"));
        String path = pickPath();
        for (String id : ids) {
            servers.compareRequest(
                    "generated _explain",
                    "POST " + path + "/_explain/" + id,
                    createObject("query", query),
                    response -> {
                        JsonNode explanation = ((ObjectNode) response).remove("explanation");
                        return index.isScored()
                                ? ((ObjectNode) response)
                                        .put("score", explanation.get("value").asDouble())
                                : response;
                    });
        }
    }

    private void compareContents() throws IOException {
        servers.refreshIndex(indexName);
        servers.compareRequest(
                "generated _cat/indices",
                "GET /_cat/indices/" + indexName + "?format=json&h=index,docs.count"
                        + random.pickOne("", ",pri,rep", ",status"),
                "");
        servers.compareRequest(
                "generated search of all documents",
                "POST " + pickPath() + "/_search",
                createSearch(createObject("match_all", createObject()), documentCount));
    }

    /** Versions are not compared, because OpenSearch forgets that of a deleted id after a minute. */
    private void compareRelisting() throws IOException {
        ServerPair.sendRequest(
                        servers.tidemark(),
                        "PUT /" + indexName + "/_settings?timeout=2m",
                        createObject("allow_recreate", "always"))
                .requireJson();
        StringBuilder lines = new StringBuilder();
        for (int i = 0; i < RELISTED_COUNT; i++) {
            int rank = random.nextInt(documentCount);
            String action = random.pickOne("index", "create", "update");
            ObjectNode source =
                    createObject(MappingGenerator.UNIQUE_FIELD, rank, MappingGenerator.GROUP_FIELD, 100 + i);
            lines.append(createObject(action, createObject("_id", Integer.toString(rank))) + "\n"
                    + (action.equals("update")
                            ? createObject("doc", source, "doc_as_upsert", random.nextBoolean(80))
                            : source)
                    + "\n");
        }
        servers.compareRequest(
                "generated relisting",
                "POST " + pickPath() + "/_bulk?timeout=2m",
                lines,
                response -> createObject(
                        "statuses", response.findValues("status"), "results", response.findValues("result")));
    }
}
