package dev.tidemark.rig.audit;

import dev.tidemark.core.Json;
import dev.tidemark.rig.audit.Recorder.Exchange;
import dev.tidemark.rig.audit.Recorder.Gateway;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Checks that an answer depends only on its watermark: not on the replica, the aggregation cache, or whether it comes
 * from a point in time, a scroll or a preview. Thread-safe.
 */
final class SnapshotClient {
    private static final int MAX_RETAINED_ANSWER_COUNT = 8192;
    private static final int SCROLL_PAGE_SIZE = 4;
    private static final String KEEP_ALIVE = "10s";

    /** {@code generation} is {@link Read#NONE} for values that all generations share. */
    private record AnswerKey(long watermark, long generation) {}

    private record Answer(Call call, String origin, String values) {}

    private final Recorder recorder;
    private final ReadClient readClient;
    private final String path;
    private final AtomicLong comparisonCount = new AtomicLong();
    private final SequencedMap<AnswerKey, Answer> firstAnswers = new LinkedHashMap<>();

    SnapshotClient(Recorder recorder, ReadClient readClient, String alias) {
        this.recorder = recorder;
        this.readClient = readClient;
        path = "/" + alias;
    }

    /** Sends a repeated and a unique search at one read point, and then previews the next or the previous generation. */
    void compareSearches(Gateway gateway) {
        long number = comparisonCount.incrementAndGet();
        String lines = "{}\n" + createRankedSearch(0) + "\n{}\n" + createRankedSearch(number) + "\n";
        RestRequest request = RestRequest.createBulk(path + "/_msearch", lines.getBytes(StandardCharsets.UTF_8));
        sendRequest(gateway, request, false, (exchange, body) -> {
            List<String> origins = List.of("repeated search", "unique search");
            for (int i = 0; i < origins.size(); i++) {
                JsonNode item = body.required("responses").required(i);
                if (!ReadClient.FAILURE_STATUSES.contains(
                        item.required("status").intValue())) {
                    compareAnswer(exchange.call(), origins.get(i), item);
                }
            }
            long generation = body.at("/responses/0/_replication/generation").asLong(0);
            if (generation > 0) {
                comparePreview(gateway, selectPreviewGeneration(generation, number));
            }
        });
    }

    /** Returns a generation adjacent to {@code generation}. Unlike a parity, the choice has no period in {@code requestNumber}. */
    static long selectPreviewGeneration(long generation, long requestNumber) {
        return generation > 1 && Long.bitCount(requestNumber) % 2 == 0 ? generation - 1 : generation + 1;
    }

    private void comparePreview(Gateway gateway, long generation) {
        RestRequest request =
                RestRequest.create("POST", path + "/_search?generation=" + generation, createRankedSearch(0));
        sendRequest(gateway, request, true, (exchange, body) -> {
            JsonNode label = body.required("_replication");
            recorder.checkNow(
                    Promise.ONE_GENERATION,
                    label.required("generation").longValue() == generation,
                    "a preview of generation " + generation + " returned " + label);
            compareAnswer(exchange.call(), "preview of generation " + generation, body);
        });
    }

    /**
     * Opens a point in time through {@code gateway}, and searches it through {@code peer} after {@code delay}. The search of
     * {@code group} enters the history as the response to the opening call.
     */
    void readPointInTime(Gateway gateway, Gateway peer, int group, Duration delay) {
        RestRequest request = RestRequest.create("POST", path + "/_search/point_in_time?keep_alive=" + KEEP_ALIVE);
        sendRequest(gateway, request, false, (opening, opened) -> {
            String id = opened.required("pit_id").asString();
            LockSupport.parkNanos(delay.toNanos());
            Read.Query query = createQuery(group);
            searchPoint(peer, id, Json.MAPPER.valueToTree(ReadClient.createSearchBody(query)), (exchange, body) -> {
                checkSameKey(opened, body);
                readClient.recordRead(query, new Exchange(opening.call(), exchange.response()), List.of());
            });
            searchPoint(peer, id, createRankedSearch(0), (exchange, body) -> {
                checkSameKey(opened, body);
                compareAnswer(exchange.call(), "point in time", body);
            });
            closePoint(gateway, "/_search/point_in_time", Map.of("pit_id", List.of(id)));
        });
    }

    /** Scrolls through {@code group}, with {@code delay} before each further page. All pages enter the history as one read. */
    void readScroll(Gateway gateway, Gateway peer, int group, Duration delay) {
        Read.Query query = createQuery(group);
        Map<String, Object> search = new HashMap<>(ReadClient.createSearchBody(query));
        search.put("size", SCROLL_PAGE_SIZE);
        RestRequest request = RestRequest.create("POST", path + "/_search?scroll=" + KEEP_ALIVE, search);
        sendRequest(gateway, request, false, (opening, firstPage) -> {
            long pageCount =
                    Math.ceilDiv(firstPage.requiredAt("/hits/total/value").longValue(), SCROLL_PAGE_SIZE);
            List<JsonNode> pages = new ArrayList<>(List.of(firstPage));
            List<JsonNode> laterHits = new ArrayList<>();
            for (int i = 1; i < pageCount && i == pages.size(); i++) {
                LockSupport.parkNanos(delay.toNanos());
                Map<String, Object> next = Map.of(
                        "scroll", KEEP_ALIVE, "scroll_id", pages.getLast().required("_scroll_id"));
                sendRequest(peer, RestRequest.create("POST", "/_search/scroll", next), true, (_, page) -> {
                    checkSameKey(firstPage, page);
                    page.requiredAt("/hits/hits").forEach(laterHits::add);
                    pages.add(page);
                });
            }
            if (pages.size() >= pageCount) {
                readClient.recordRead(query, opening, laterHits);
            }
            closePoint(gateway, "/_search/scroll", Map.of("scroll_id", List.of(firstPage.required("_scroll_id"))));
        });
    }

    private void searchPoint(Gateway gateway, String id, ObjectNode search, BiConsumer<Exchange, JsonNode> handler) {
        search.putObject("pit").put("id", id);
        sendRequest(gateway, RestRequest.create("POST", "/_search", search), true, handler);
    }

    private void closePoint(Gateway gateway, String endpoint, Object body) {
        sendRequest(gateway, RestRequest.create("DELETE", endpoint, body), true, (_, _) -> {});
    }

    /** Calls {@code handler} for the status 200. An undocumented status, or an exception in it, is a violation. */
    private void sendRequest(
            Gateway gateway, RestRequest request, boolean allowNotFound, BiConsumer<Exchange, JsonNode> handler) {
        Exchange exchange = recorder.sendRequest(gateway, request.withTimeout(ReadClient.TIMEOUT));
        RestResponse response = exchange.response();
        int status = exchange.call().status();
        if (response == null || ReadClient.FAILURE_STATUSES.contains(status) || (allowNotFound && status == 404)) {
            return;
        }
        try {
            if (status != 200) {
                throw new IllegalStateException("status is [" + status + "], expected [200]");
            }
            handler.accept(exchange, response.parseJson());
        } catch (RuntimeException e) {
            recorder.checkNow(
                    Promise.RESPONSE_FORMAT,
                    false,
                    request + " [" + exchange.call() + "]: " + e.getMessage() + "; " + response.describe());
        }
    }

    private void checkSameKey(JsonNode opened, JsonNode body) {
        AnswerKey expected = parseKey(opened);
        AnswerKey actual = parseKey(body);
        recorder.checkNow(
                Promise.POINT_IN_TIME,
                actual.equals(expected),
                "a point in time or scroll returned " + actual + ", expected " + expected);
    }

    private void compareAnswer(Call call, String origin, JsonNode body) {
        AnswerKey key = parseKey(body);
        String facets = body.requiredAt("/hits/total") + " " + body.required("aggregations");
        compareValues(
                Promise.EQUAL_FACETS, new AnswerKey(key.watermark(), Read.NONE), new Answer(call, origin, facets));
        List<String> scores = body.requiredAt("/hits/hits")
                .valueStream()
                .map(hit -> hit.required("_id") + "=" + hit.required("_score"))
                .toList();
        compareValues(Promise.EQUAL_SCORES, key, new Answer(call, origin, scores.toString()));
    }

    /** Only a comparison counts as a check, so the first answer for {@code key} does not. */
    private synchronized void compareValues(Promise promise, AnswerKey key, Answer answer) {
        Answer first = firstAnswers.putIfAbsent(key, answer);
        if (first != null) {
            recorder.findings.check(
                    promise,
                    first.values().equals(answer.values()),
                    () -> key + ": " + answer + "\n    differs from " + first);
        } else if (firstAnswers.size() > MAX_RETAINED_ANSWER_COUNT) {
            firstAnswers.pollFirstEntry();
        }
    }

    private static AnswerKey parseKey(JsonNode body) {
        JsonNode label = body.required("_replication");
        return new AnswerKey(
                label.required("watermark").longValue(),
                label.required("generation").longValue());
    }

    /** No document has the excluded id. A new {@code number} makes the search miss the aggregation cache. */
    private static ObjectNode createRankedSearch(long number) {
        return (ObjectNode) Json.MAPPER.readTree("""
            {"query": {"bool": {"must": {"match": {"words": "w0 w1 w2 w3"}}, "must_not": {"ids": {"values": ["x%s"]}}}},
             "size": 10, "_source": false, "track_total_hits": true,
             "aggs": {"colors": {"terms": {"field": "color"}, "aggs": {"tokens": {"sum": {"field": "token"}}}},
               "word": {"filter": {"term": {"words": "w4"}}, "aggs": {"tokens": {"stats": {"field": "token"}}}}}}""".formatted(number));
    }

    private static Read.Query createQuery(int group) {
        return new Read.Query(Read.Kind.SEARCH, group, 0, Read.NONE, Read.NONE);
    }
}
