package dev.tidemark.rig.audit;

import dev.tidemark.rig.audit.Recorder.Exchange;
import dev.tidemark.rig.audit.Recorder.Gateway;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestResponse;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Keeps a replica of the index from the change feed, and starts again from a scroll when its cursor expires. It records the replica's
 * document after each change, and its totals at each cursor, as reads at those positions. Not thread-safe.
 */
final class ChangeConsumer {
    private static final int SCROLL_PAGE_SIZE = 2_000;

    /** The small sizes end pages inside a batch of the log. */
    private static final List<Integer> PAGE_SIZES = List.of(10_000, 1, 10_000, 7, 10_000);

    private final Recorder recorder;
    private final ReadClient readClient;
    private final String path;
    private final List<Gateway> gateways;
    private final Map<Integer, ObjectNode> sourcesByDocument = new HashMap<>();
    private final Set<Long> receivedSeqNos = new HashSet<>();

    /** The ranges that the feed has covered, from an exclusive start to an inclusive end. */
    private final NavigableMap<Long, Long> coveredRanges = new TreeMap<>();

    /** The parameter that starts the next page, or null if the replica is invalid. */
    private @Nullable String startParameter;

    private long tokenSum;
    private int requestCount;

    /** It sends its requests to {@code gateways} in turn. */
    ChangeConsumer(Recorder recorder, ReadClient readClient, String index, List<Gateway> gateways) {
        this.recorder = recorder;
        this.readClient = readClient;
        this.gateways = gateways;
        path = "/" + index;
    }

    /** Returns the position of the replica, or 0. */
    long getSeqNo() {
        return startParameter == null ? 0 : coveredRanges.lastEntry().getValue();
    }

    void advanceReplica() {
        Gateway gateway = gateways.get(requestCount++ % gateways.size());
        try {
            if (startParameter == null) {
                copyDocuments(gateway);
            } else {
                readChanges(gateway);
            }
        } catch (RuntimeException e) {
            recorder.checkNow(Promise.CHANGE_FEED, false, gateway.url() + " with " + startParameter + ": " + e);
            startParameter = null;
        }
    }

    /** Requires a change for each acknowledged write in the ranges that the feed has covered. */
    void checkSavedWrites() {
        for (Write write : recorder.writes) {
            Map.Entry<Long, Long> range = coveredRanges.lowerEntry(write.seqNo());
            if (write.isSaved() && range != null && write.seqNo() <= range.getValue()) {
                recorder.findings.check(
                        Promise.CHANGE_FEED,
                        receivedSeqNos.contains(write.seqNo()),
                        () -> "the change feed omitted " + write);
            }
        }
    }

    private void copyDocuments(Gateway gateway) {
        sourcesByDocument.clear();
        tokenSum = 0;
        RestRequest request = RestRequest.create(
                "POST", path + "/_search?scroll=10s", Map.of("size", SCROLL_PAGE_SIZE, "sort", "_doc"));
        while (true) {
            Exchange exchange = sendRequest(gateway, request);
            JsonNode page = exchange.call().status() == 404 ? null : parseBody(exchange);
            if (page == null) {
                return;
            }
            JsonNode hits = page.requiredAt("/hits/hits");
            hits.forEach(hit -> replaceSource(hit.required("_id").asInt(), (ObjectNode) hit.required("_source")));
            JsonNode scrollId = page.required("_scroll_id");
            if (hits.size() < SCROLL_PAGE_SIZE) {
                sendRequest(gateway, RestRequest.create("DELETE", "/_search/scroll", Map.of("scroll_id", scrollId)));
                long watermark = page.requiredAt("/_replication/watermark").longValue();
                if (coveredRanges.isEmpty()
                        || watermark >= coveredRanges.lastEntry().getValue()) {
                    coveredRanges.put(watermark, watermark);
                    startParameter = "after_seq_no=" + watermark;
                }
                return;
            }
            request = RestRequest.create("POST", "/_search/scroll", Map.of("scroll", "10s", "scroll_id", scrollId));
        }
    }

    private void readChanges(Gateway gateway) {
        int size = PAGE_SIZES.get(requestCount % PAGE_SIZES.size());
        Exchange exchange = sendRequest(
                gateway, RestRequest.create("GET", path + "/_changes?wait=500ms&size=" + size + "&" + startParameter));
        if (exchange.call().status() == 410) {
            recorder.checkNow(
                    Promise.CHANGES_EXPIRED,
                    Objects.requireNonNull(exchange.response()).describe().contains("changes_expired_exception"),
                    exchange.toString());
            startParameter = null;
            return;
        }
        JsonNode page = parseBody(exchange);
        if (page == null) {
            return;
        }
        long watermark = page.requiredAt("/_replication/watermark").longValue();
        long cursorSeqNo = page.required("cursor_seq_no").longValue();
        long seqNo = getSeqNo();
        for (JsonNode change : page.required("changes")) {
            long previousSeqNo = seqNo;
            seqNo = change.required("_seq_no").longValue();
            recorder.findings.check(
                    Promise.CHANGE_FEED,
                    seqNo > previousSeqNo && seqNo <= Math.min(cursorSeqNo, watermark),
                    () -> exchange.call() + " returned " + change + " after seq_no " + previousSeqNo
                            + ", with watermark " + watermark + " and cursor_seq_no " + cursorSeqNo);
            receivedSeqNos.add(seqNo);
            int document = change.required("_id").asInt();
            recordReplica(
                    exchange.call(),
                    seqNo,
                    document / AuditIndex.GROUP_SIZE,
                    document % AuditIndex.GROUP_SIZE,
                    new Read.Content(List.of(applyChange(document, (ObjectNode) change)), 0, Read.NONE, Read.NONE));
        }
        recordReplica(
                exchange.call(),
                cursorSeqNo,
                Read.NONE,
                0,
                new Read.Content(List.of(), 0, sourcesByDocument.size(), tokenSum));
        coveredRanges.put(coveredRanges.lastKey(), cursorSeqNo);
        startParameter = "cursor=" + page.required("cursor").asString();
        if (size == 1) {
            Read read =
                    readClient.sendRead(gateway, new Read.Query(Read.Kind.COUNT, Read.NONE, 0, Read.NONE, Read.NONE));
            recorder.checkNow(
                    Promise.CHANGE_FEED,
                    !read.isAnswered() || read.getWatermark() >= watermark,
                    read + " follows changes at watermark " + watermark);
        }
    }

    private DocumentState applyChange(int document, ObjectNode change) {
        ObjectNode source = switch (change.required("op").asString()) {
            case "index" -> (ObjectNode) change.required("_source");
            case "update" ->
                Objects.requireNonNull(
                                sourcesByDocument.get(document), () -> "the replica lacks the document of " + change)
                        .deepCopy()
                        .setAll((ObjectNode) change.required("doc"));
            case "delete" -> null;
            default -> throw new IllegalStateException("unknown [op] in " + change);
        };
        replaceSource(document, source);
        return source == null ? DocumentState.ABSENT : readClient.parseState(document, change.set("_source", source));
    }

    private void replaceSource(int document, @Nullable ObjectNode source) {
        ObjectNode previous =
                source == null ? sourcesByDocument.remove(document) : sourcesByDocument.put(document, source);
        tokenSum += getToken(source) - getToken(previous);
    }

    private static long getToken(@Nullable JsonNode source) {
        return source == null ? 0 : source.required("token").longValue();
    }

    private void recordReplica(Call call, long seqNo, int group, int slot, Read.Content content) {
        recorder.consumerReads.add(new Read(
                new Read.Query(Read.Kind.GET, group, slot, Read.NONE, Read.NONE),
                call,
                new Read.Label(seqNo, Read.NONE, Read.NONE, true),
                content,
                ""));
    }

    private Exchange sendRequest(Gateway gateway, RestRequest request) {
        return recorder.sendRequest(gateway, request.withTimeout(ReadClient.TIMEOUT));
    }

    /** Returns null after a failure that a fault explains. */
    private static @Nullable JsonNode parseBody(Exchange exchange) {
        RestResponse response = exchange.response();
        if (response == null || ReadClient.FAILURE_STATUSES.contains(response.status())) {
            return null;
        }
        if (response.status() != 200) {
            throw new IllegalStateException(response.describe());
        }
        return response.parseJson();
    }
}
