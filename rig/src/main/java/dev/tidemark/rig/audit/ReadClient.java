package dev.tidemark.rig.audit;

import dev.tidemark.rig.audit.Read.Content;
import dev.tidemark.rig.audit.Read.Label;
import dev.tidemark.rig.audit.Read.Query;
import dev.tidemark.rig.audit.Recorder.Exchange;
import dev.tidemark.rig.audit.Recorder.Gateway;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** Sends reads, checks the form of the responses, and records them. Thread-safe. */
final class ReadClient {
    static final Duration TIMEOUT = Duration.ofSeconds(10);
    static final Set<Integer> FAILURE_STATUSES = Set.of(429, 503, 504);
    private static final Map<String, Object> AGGREGATIONS = Map.of("tokens", Map.of("stats", Map.of("field", "token")));

    private final Recorder recorder;
    private final String index;

    /** Reads share one instance of each state, which keeps a long history small. */
    private final Map<DocumentState, DocumentState> internedStates = new ConcurrentHashMap<>();

    ReadClient(Recorder recorder, String index) {
        this.recorder = recorder;
        this.index = index;
    }

    Read sendRead(Gateway gateway, Query query) {
        Exchange exchange =
                recorder.sendRequest(gateway, createRequest(query, Read.NONE).withTimeout(TIMEOUT));
        return recordRead(query, exchange, List.of());
    }

    /** The result is not recorded, because a preview is outside the order of generations, and may get 404. */
    Read sendPreview(Gateway gateway, Query query, long generation) {
        Exchange exchange =
                recorder.sendRequest(gateway, createRequest(query, generation).withTimeout(TIMEOUT));
        return exchange.call().status() == 404
                ? new Read(query, exchange.call(), null, Content.EMPTY, "")
                : parseExchange(query, exchange, List.of(), true);
    }

    /** Records a read that took effect during the call of {@code exchange}. {@code laterHits} are those of further pages. */
    Read recordRead(Query query, Exchange exchange, List<JsonNode> laterHits) {
        Read read = parseExchange(query, exchange, laterHits, false);
        recorder.reads.add(read);
        return read;
    }

    private RestRequest createRequest(Query query, long previewGeneration) {
        StringJoiner parameters = new StringJoiner("&", "?", "").setEmptyValue("");
        if (query.minWatermark() != Read.NONE) {
            parameters.add("min_watermark=" + query.minWatermark());
        }
        if (query.maxLagMillis() != Read.NONE) {
            parameters.add("max_lag=" + query.maxLagMillis() + "ms");
        }
        if (previewGeneration != Read.NONE) {
            parameters.add("generation=" + previewGeneration);
        }
        int firstDocument = getFirstDocument(query);
        String prefix = "/" + index;
        return switch (query.kind()) {
            case GET -> RestRequest.create("GET", prefix + "/_doc/" + firstDocument + parameters);
            case MULTI_GET -> {
                List<String> ids = IntStream.range(firstDocument, firstDocument + AuditIndex.GROUP_SIZE)
                        .mapToObj(Integer::toString)
                        .toList();
                yield RestRequest.create("POST", prefix + "/_mget" + parameters, Map.of("ids", ids));
            }
            case COUNT ->
                RestRequest.create(
                        "POST",
                        prefix + "/_count" + parameters,
                        Map.of("query", AuditIndex.createFilter(query.group())));
            case AGGREGATION, SEARCH, FINAL_SEARCH ->
                RestRequest.create("POST", prefix + "/_search" + parameters, createSearchBody(query));
        };
    }

    static Map<String, Object> createSearchBody(Query query) {
        boolean withHits = query.kind() != Read.Kind.AGGREGATION;
        return Map.of(
                "query",
                withHits ? AuditIndex.createLayoutQuery(query.group()) : AuditIndex.createFilter(query.group()),
                "size",
                withHits ? 2 * AuditIndex.GROUP_SIZE : 0,
                "aggs",
                AGGREGATIONS,
                "track_total_hits",
                true,
                "version",
                true,
                "seq_no_primary_term",
                true);
    }

    private Read parseExchange(Query query, Exchange exchange, List<JsonNode> laterHits, boolean preview) {
        Call call = exchange.call();
        RestResponse response = exchange.response();
        Read failed = new Read(query, call, null, Content.EMPTY, "");
        if (response == null) {
            return failed;
        }
        if (FAILURE_STATUSES.contains(call.status())) {
            return new Read(query, call, null, Content.EMPTY, response.describe());
        }
        try {
            JsonNode body = response.parseJson();
            laterHits.forEach(hit -> body.withArray("/hits/hits").add(hit));
            Label label = parseLabel(call, response, body.required("_replication"));
            requireEqual("preview", body.at("/_replication/preview").asBoolean(false), preview);
            Content content = call.status() == 412 ? Content.EMPTY : parseContent(query, call.status(), body);
            recorder.findings.check(Promise.RESPONSE_FORMAT, true, String::new);
            return new Read(query, call, label, content, "");
        } catch (RuntimeException e) {
            recorder.findings.check(
                    Promise.RESPONSE_FORMAT, false, () -> failed + ": " + e.getMessage() + "; " + response.describe());
            return failed;
        }
    }

    private static Label parseLabel(Call call, RestResponse response, JsonNode node) {
        JsonNode lag = node.required("lag_ms");
        Label label = new Label(
                node.required("watermark").longValue(),
                node.required("generation").longValue(),
                lag.isNull() ? Read.NONE : lag.longValue(),
                node.required("stale").booleanValue());
        requireEqual("region", node.required("region").asString(), call.region());
        Map<String, Object> headers = Map.of(
                "X-Tidemark-Watermark", label.watermark(),
                "X-Tidemark-Generation", label.generation(),
                "X-Tidemark-Stale", label.stale());
        headers.forEach((name, value) -> requireEqual(name, response.headers().get(name, ""), value.toString()));
        if (!lag.isNull()) {
            requireEqual("X-Tidemark-Lag-Ms", response.headers().get("X-Tidemark-Lag-Ms", ""), lag.toString());
        }
        return label;
    }

    private Content parseContent(Query query, int status, JsonNode body) {
        boolean absent =
                query.kind() == Read.Kind.GET && !body.required("found").booleanValue();
        requireEqual("status", status, absent ? 404 : 200);
        return switch (query.kind()) {
            case GET -> parseDocuments(query, List.of(body));
            case MULTI_GET -> {
                requireEqual("size of docs", body.required("docs").size(), AuditIndex.GROUP_SIZE);
                yield parseDocuments(query, body.required("docs"));
            }
            case COUNT -> new Content(List.of(), 0, body.required("count").longValue(), Read.NONE);
            case AGGREGATION, SEARCH, FINAL_SEARCH -> parseSearch(query, body);
        };
    }

    private Content parseDocuments(Query query, Iterable<JsonNode> results) {
        List<DocumentState> states = new ArrayList<>();
        for (JsonNode result : results) {
            int document = getFirstDocument(query) + states.size();
            requireEqual("_id", result.required("_id").asString(), Integer.toString(document));
            states.add(result.required("found").booleanValue() ? parseState(document, result) : DocumentState.ABSENT);
        }
        return new Content(List.copyOf(states), 0, Read.NONE, Read.NONE);
    }

    private Content parseSearch(Query query, JsonNode body) {
        JsonNode statistics = body.requiredAt("/aggregations/tokens");
        long count = body.requiredAt("/hits/total/value").longValue();
        long tokenSum = (long) statistics.required("sum").asDouble();
        requireEqual("count of the aggregation", statistics.required("count").longValue(), count);
        if (query.kind() == Read.Kind.AGGREGATION) {
            return new Content(List.of(), 0, count, tokenSum);
        }
        JsonNode hits = body.requiredAt("/hits/hits");
        requireEqual("size of hits", (long) hits.size(), count);
        List<DocumentState> states = new ArrayList<>(Collections.nCopies(AuditIndex.GROUP_SIZE, DocumentState.ABSENT));
        int layoutMask = 0;
        for (JsonNode hit : hits) {
            int document = Integer.parseInt(hit.required("_id").asString());
            requireEqual("group of id " + document, document / AuditIndex.GROUP_SIZE, query.group());
            DocumentState previous = states.set(document % AuditIndex.GROUP_SIZE, parseState(document, hit));
            requireEqual("earlier hit of id " + document, previous, DocumentState.ABSENT);
            int score = (int) hit.required("_score").asDouble();
            layoutMask |= score == 0 ? 1 << AuditIndex.LAYOUT_COUNT : score;
        }
        requireEqual(
                "token sum of the hits",
                states.stream().mapToLong(DocumentState::token).sum(),
                tokenSum);
        return new Content(List.copyOf(states), layoutMask, count, tokenSum);
    }

    DocumentState parseState(int document, JsonNode result) {
        JsonNode source = result.required("_source");
        DocumentState state = new DocumentState(
                true,
                result.required("_version").longValue(),
                result.required("_seq_no").longValue(),
                source.required("token").longValue(),
                source.required("base").longValue(),
                source.required("views").intValue());
        requireEqual(
                "_source",
                source,
                AuditIndex.createSource(document, state.token(), state.baseToken(), state.viewCount()));
        return internedStates.computeIfAbsent(state, key -> key);
    }

    private static int getFirstDocument(Query query) {
        return query.group() * AuditIndex.GROUP_SIZE + query.slot();
    }

    private static void requireEqual(String name, Object actual, Object expected) {
        if (!actual.equals(expected)) {
            throw new IllegalStateException(name + " is [" + actual + "], expected [" + expected + "]");
        }
    }
}
