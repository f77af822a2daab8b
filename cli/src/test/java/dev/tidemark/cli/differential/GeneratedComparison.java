package dev.tidemark.cli.differential;

import static dev.tidemark.cli.differential.RandomJson.createObject;

import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestResponse;
import dev.tidemark.tools.client.RestTarget;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Compares the two systems on the index, documents and searches of one seed. */
public final class GeneratedComparison {
    private static final String SEARCH_ENDPOINT = "/_search?typed_keys=true&allow_partial_search_results=false";
    private static final int SEARCH_COUNT = 400;
    private static final int MAX_DIFFERENCE_COUNT = 8;
    private static final int BULK_SIZE = 100;
    private static final int PAGE_COUNT = 5;

    /** Both caches of results store a search when it is sent the second time. */
    private static final int REPEAT_COUNT = 2;

    /** OpenSearch never answers about one generated search in 5,000. */
    private static final Duration ORACLE_TIMEOUT = Duration.ofSeconds(15);

    private final RestTarget oracle;
    private final RestTarget tidemark;
    private final DifferenceReport report;
    private final String indexName;
    private final RandomJson random;
    private final GeneratedIndex index;
    private final KnownDifferences known;
    private final StringBuilder bulkLines = new StringBuilder();
    private int documentCount;
    private int differenceCount;

    public GeneratedComparison(RestTarget oracle, RestTarget tidemark, DifferenceReport report, long seed) {
        this.oracle = oracle;
        this.tidemark = tidemark;
        this.report = report;
        indexName = "generated-" + seed;
        // The first numbers of java.util.Random are similar for consecutive seeds.
        random = new RandomJson(new SplittableRandom(seed).nextLong());
        index = new GeneratedIndex(random);
        known = new KnownDifferences(index, this::sendSearch);
    }

    String getIndexName() {
        return indexName;
    }

    GeneratedIndex getIndex() {
        return index;
    }

    boolean hasManyDifferences() {
        return differenceCount >= MAX_DIFFERENCE_COUNT;
    }

    /** Creates the index with its first documents, which Tidemark flushes if the searches start late enough. */
    public void createIndex() throws IOException {
        ObjectNode definition = index.getDefinition();
        ObjectNode oracleDefinition = definition.deepCopy();
        // One segment keeps OpenSearch's doc ids, which break its ties, in the order of the writes.
        oracleDefinition.withObjectProperty("settings").put("refresh_interval", -1);
        ComparedResponses responses = sendRequests("PUT", "", oracleDefinition, definition);
        report.countRequest("generated index: " + responses.describeOutcome());
        responses.findDifference().ifPresent(difference -> addDifference(difference, "PUT"));
        if (responses.expectedStatus() == 200 && differenceCount == 0) {
            loadDocuments();
        }
    }

    /** Writes further documents, compares the searches, and deletes the index. */
    public void compareSearches() throws IOException {
        if (documentCount > 0) {
            loadDocuments();
            oracle.execute(RestRequest.create("POST", "/" + indexName + "/_refresh"))
                    .requireJson();
            index.listFields(GeneratedField::hasDocValues).stream()
                    .takeWhile(_ -> differenceCount == 0)
                    .forEach(this::compareIndexedValues);
        }
        // After a difference in a write, most searches would differ too.
        if (documentCount > 0 && differenceCount == 0) {
            SearchGenerator searches = new SearchGenerator(index);
            for (int i = 0; i < SEARCH_COUNT && !hasManyDifferences(); i++) {
                comparePages(searches.createSearch());
            }
            new EndpointComparison(
                            new ServerPair(oracle, tidemark, report),
                            indexName,
                            index,
                            random,
                            documentCount,
                            () -> createAgreedQuery(searches))
                    .compareEndpoints();
        }
        if (report.listDifferences().stream().anyMatch(difference -> difference.contains(indexName))) {
            report.writeAttachment(indexName + ".json", index.getDefinition().toString());
            report.writeAttachment(indexName + ".ndjson", bulkLines);
        }
        for (RestTarget target : List.of(oracle, tidemark)) {
            target.execute(RestRequest.create("DELETE", "/" + indexName));
        }
    }

    /** Returns a valid query for which both systems have the same matches and scores. */
    private ObjectNode createAgreedQuery(SearchGenerator searches) {
        // The number of generated candidates does not depend on the responses.
        for (ObjectNode query : random.createList(4, 4, () -> searches.createQuery(2))) {
            if (hasEqualHits(query, false) && (!index.isScored() || hasEqualHits(query, true))) {
                return query;
            }
        }
        return createObject("range", createObject(MappingGenerator.GROUP_FIELD, createObject("gt", 0)));
    }

    private boolean hasEqualHits(ObjectNode query, boolean tracksScores) {
        ComparedResponses responses = sendSearch(createObject(
                "query",
                query,
                "size",
                documentCount,
                "_source",
                false,
                "track_scores",
                tracksScores,
                "sort",
                List.of(createObject(MappingGenerator.UNIQUE_FIELD, "asc"))));
        recordSearch(responses);
        return responses.describeOutcome().equals("answered")
                && responses.findDifference().isEmpty();
    }

    private void loadDocuments() throws IOException {
        boolean allowsArrays = random.nextBoolean(65);
        int endRank = documentCount + random.pickOne(3, 40, 150, 150, 700);
        while (documentCount < endRank) {
            List<ObjectNode> sources = new ArrayList<>();
            int startOffset = bulkLines.length();
            for (; documentCount < endRank && sources.size() < BULK_SIZE; documentCount++) {
                appendAction("index", documentCount, index.createDocument(documentCount, allowsArrays), sources);
                // Each document is the target of at most one later action, so none follows a delete.
                if (!index.isScored() && documentCount % 2 == 0 && random.nextBoolean(40)) {
                    int rank = documentCount / 2;
                    appendAction(
                            random.pickOne("index", "delete"), rank, index.createDocument(rank, allowsArrays), sources);
                }
            }
            compareBulk(bulkLines.substring(startOffset), sources);
        }
        tidemark.executeWithRetries(RestRequest.create("POST", "/" + indexName + "/_refresh"), Duration.ofMinutes(2))
                .requireJson();
    }

    private void appendAction(String action, int rank, ObjectNode source, List<ObjectNode> sources) {
        bulkLines
                .append(createObject(action, createObject("_id", Integer.toString(rank))))
                .append('\n');
        if (!action.equals("delete")) {
            bulkLines.append(source).append('\n');
        }
        sources.add(source);
    }

    private void compareBulk(String lines, List<ObjectNode> sources) throws IOException {
        JsonNode actualItems = sendBulk(tidemark, lines);
        String oracleLines = lines;
        for (int i = 0; i < sources.size(); i++) {
            if (known.rejectsUnindexedBoolean(actualItems.get(i).iterator().next())) {
                // OpenSearch gets a source that it rejects too, so that both indexes keep the same documents.
                report.countRequest("generated bulk item: differs: malformed boolean that is not indexed");
                oracleLines = oracleLines.replace(
                        sources.get(i).toString(),
                        createObject(MappingGenerator.UNIQUE_FIELD, "malformed").toString());
            }
        }
        JsonNode expectedItems = sendBulk(oracle, oracleLines);
        for (int i = 0; i < sources.size(); i++) {
            JsonNode expected = expectedItems.get(i).iterator().next();
            JsonNode actual = actualItems.get(i).iterator().next();
            var responses = new ComparedResponses(
                    sources.get(i),
                    expected.required("status").asInt(),
                    expected,
                    actual.required("status").asInt(),
                    actual);
            report.countRequest("generated bulk item: " + responses.describeOutcome());
            responses
                    .findDifference()
                    .ifPresent(difference -> addDifference(difference, "_bulk " + responses.request()));
        }
    }

    private JsonNode sendBulk(RestTarget target, String lines) throws IOException {
        return target.execute(RestRequest.create("POST", "/" + indexName + "/_bulk", lines))
                .requireJson()
                .required("items");
    }

    /** Compares the lowest and highest value of {@code field} in every document. */
    private void compareIndexedValues(GeneratedField field) {
        List<Object> sort = new ArrayList<>(List.of(MappingGenerator.UNIQUE_FIELD));
        for (String mode : List.of("min", "max")) {
            sort.add(
                    field.hasType("geo_point")
                            ? createObject("_geo_distance", createObject(field.name(), "0,0", "mode", mode))
                            : createObject(field.name(), createObject("mode", mode)));
        }
        ComparedResponses responses =
                sendSearch(createObject("size", documentCount, "sort", sort, "_source", field.sourceName()));
        report.countRequest("generated search: " + responses.describeOutcome());
        JsonNode hits = responses.expected().at("/hits/hits");
        responses
                .findDifference()
                .ifPresent(difference -> addDifference(
                        difference,
                        field.definition() + " "
                                + IntStream.range(0, hits.size())
                                        .filter(i -> ResponseComparison.findDifference(
                                                        "",
                                                        hits.get(i),
                                                        responses.actual().at("/hits/hits/" + i))
                                                .isPresent())
                                        .mapToObj(i -> hits.get(i).path("_source"))
                                        .limit(3)
                                        .toList()));
    }

    private void comparePages(ObjectNode search) {
        int pageCount = random.pickOne(1, 1, 1, 1, 2, 3);
        for (int page = 0; page < pageCount; page++) {
            ComparedResponses responses = sendSearch(search);
            recordSearch(responses);
            JsonNode hits = responses.expected().at("/hits/hits");
            if (!hits.path(0).has("sort")) {
                return;
            }
            if (page == 0) {
                compareAllPages(search, documentCount);
            }
            search.set("search_after", hits.get(hits.size() - 1).get("sort")).remove(List.of("from", "aggs"));
        }
    }

    /** Compares {@code search}, and requires that Tidemark answers alike when it is repeated. */
    void compareRepeatedly(ObjectNode search) {
        ComparedResponses first = sendSearch(search);
        recordSearch(first);
        for (int i = 0; i < REPEAT_COUNT; i++) {
            RestResponse repeated = searchTidemark(search);
            report.countRequest("repeated search");
            new ComparedResponses(search, first.actualStatus(), first.actual(), repeated.status(), repeated.parseJson())
                    .findDifference()
                    .ifPresent(difference -> addDifference("when repeated: " + difference, "_search " + search));
        }
    }

    /** Compares all hits of {@code search} in one response, and requires that Tidemark's pages by {@code search_after} add up to those. */
    void compareAllPages(ObjectNode search, int maxHitCount) {
        if (!search.has("sort")) {
            return;
        }
        ObjectNode request = search.deepCopy()
                .retain("query", "post_filter", "min_score", "sort")
                .put("_source", false)
                .put("size", maxHitCount);
        ComparedResponses whole = sendSearch(request);
        recordSearch(whole);
        if (whole.actualStatus() == 200) {
            requireEqualPages(request.deepCopy(), whole.actual().at("/hits/hits"));
            // Ties by _doc let a sorted segment end early. OpenSearch has another order for them.
            request.withArrayProperty("sort").set(request.get("sort").size() - 1, "_doc");
            requireEqualPages(request, searchTidemark(request).parseJson().requiredAt("/hits/hits"));
        }
    }

    private void requireEqualPages(ObjectNode request, JsonNode expectedHits) {
        request.put("size", 1 + expectedHits.size() / PAGE_COUNT).put("track_total_hits", false);
        ArrayNode hits = request.arrayNode();
        JsonNode page;
        do {
            page = searchTidemark(request).parseJson().at("/hits/hits");
            report.countRequest("page by search_after");
            page.forEach(hit -> {
                hits.add(hit);
                request.set("search_after", hit.get("sort"));
            });
        } while (!page.isEmpty() && hits.size() <= expectedHits.size());
        ResponseComparison.findDifference("all pages", expectedHits, hits)
                .ifPresent(difference -> addDifference(difference, "_search " + request));
    }

    private RestResponse searchTidemark(ObjectNode search) {
        return ServerPair.sendRequest(tidemark, "POST /" + indexName + SEARCH_ENDPOINT, search);
    }

    private void recordSearch(ComparedResponses responses) {
        String outcome = responses.describeOutcome();
        Optional<String> difference = responses.findDifference();
        if (difference.isPresent()) {
            outcome = "differs: "
                    + known.explainError(responses).orElseGet(() -> {
                        ComparedResponses minimal = minimizeSearch(responses);
                        return minimal.findDifference()
                                .flatMap(_ -> known.explainError(minimal).or(() -> known.explainResults(minimal)))
                                .orElseGet(() -> {
                                    addDifference(
                                            minimal.findDifference().orElse("only once: " + difference.get()),
                                            "_search " + minimal.request());
                                    return "unexplained";
                                });
                    });
        }
        report.countRequest("generated search: " + outcome);
    }

    private ComparedResponses minimizeSearch(ComparedResponses responses) {
        return sendSearch(RequestMinimizer.minimizeBody(responses.request(), candidate -> {
            if (!hasTotalOrder(candidate)
                    || !candidate.findValues("inner_hits").stream().allMatch(this::hasTotalOrder)
                    || !candidate.findValues("top_hits").stream().allMatch(this::hasTotalOrder)
                    || (candidate.has("suggest") && (candidate.get("suggest").isEmpty() || !candidate.has("query")))) {
                return false;
            }
            ComparedResponses reduced = sendSearch(candidate);
            return reduced.hasSameStatuses(responses)
                    && reduced.hasSameErrorType(responses)
                    && reduced.findDifference().isPresent();
        }));
    }

    private boolean hasTotalOrder(JsonNode search) {
        if (search.path("sort").valueStream().anyMatch(JsonNode::isEmpty)) {
            return false;
        }
        return index.isScored()
                || search.path("size").asInt(1) == 0
                || search.path("sort")
                        .valueStream()
                        .anyMatch(column -> column.has("_id") || column.has(MappingGenerator.UNIQUE_FIELD));
    }

    private ComparedResponses sendSearch(ObjectNode search) {
        ComparedResponses responses =
                sendRequests("POST", SEARCH_ENDPOINT, ReferenceSearch.rewriteRequest(indexName, search), search);
        ReferenceSearch.restoreResponse(search, responses.expected());
        return responses;
    }

    private ComparedResponses sendRequests(String method, String endpoint, ObjectNode oracleBody, ObjectNode body) {
        String path = "/" + indexName + endpoint;
        RestResponse actual = ReadRetries.executeRequest(tidemark, RestRequest.create(method, path, body));
        RestResponse expected = KnownDifferences.exhaustsOpenSearch(body, actual)
                ? null
                : oracle.send(RestRequest.create(method, path, oracleBody).withTimeout(ORACLE_TIMEOUT))
                        .exceptionally(_ -> null)
                        .join();
        if (expected == null) {
            return new ComparedResponses(body, 504, createObject(), actual.status(), actual.parseJson());
        }
        return new ComparedResponses(
                body, expected.status(), expected.parseJson(), actual.status(), actual.parseJson());
    }

    private void addDifference(String difference, String request) {
        differenceCount++;
        report.addDifference(difference + " <- " + indexName + " " + request);
    }
}
