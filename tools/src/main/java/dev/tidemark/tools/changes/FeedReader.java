package dev.tidemark.tools.changes;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.core.Json;
import dev.tidemark.tools.LiteralJson;
import dev.tidemark.tools.LiveDisplay;
import dev.tidemark.tools.changes.FeedPosition.DocumentRange;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestResponse;
import dev.tidemark.tools.client.RestTarget;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Reads the pages of a change feed, and optionally lists the documents that precede its start. Not thread-safe.
 *
 * <p>The listing holds no point in time, so it has no time limit, and continues after a restart or a cutover. It is correct because:
 *
 * <ul>
 *   <li>A document's {@code _doc} changes only with a write that the feed returns whole, so each document is listed or is in the feed.
 *   <li>Each search is at or after the cursor, and the changes from that cursor follow its hits. Replaying changes on a document that
 *       already has some of them gives the same result.
 * </ul>
 *
 * The feed catches up between two searches, so a long listing does not leave the cursor behind the retention.
 */
public final class FeedReader {
    /**
     * Any listed documents, and then changes.
     *
     * @param lines NDJSON
     * @param position the consumer's, once it has handled {@code lines}
     * @param isCurrent whether no document or change remains at the region's watermark
     */
    public record Page(String lines, FeedPosition position, boolean isCurrent) {}

    private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(5);
    private static final int CHANGE_PAGE_SIZE = 10_000;
    private static final int CHANGE_SOURCE_DEPTH = 3;
    private static final int HIT_SOURCE_DEPTH = 4;
    private static final int MAX_SEARCH_SIZE = 1_000;
    private static final int TARGET_SEARCH_BYTES = 4 << 20;

    /** A search gets these above {@code search.max_fetch_bytes}, or above the gateway's memory for requests. */
    private static final Set<Integer> OVERSIZE_STATUSES = Set.of(400, 413);

    private final RestTarget target;
    private final String indexPath;
    private final Consumer<String> log;
    private int searchSize = MAX_SEARCH_SIZE;

    /** The position of the last page's cursor, if that had reached the watermark. */
    private @Nullable Long currentSeqNo;

    public FeedReader(RestTarget target, String indexName, Consumer<String> log) {
        this.target = target;
        this.indexPath = "/" + RestRequest.encodeSegment(indexName);
        this.log = log;
    }

    /** Returns the position of the watermark. With {@code listsDocuments}, every document up to it remains to be listed. */
    public FeedPosition fetchStartPosition(boolean listsDocuments) throws IOException {
        JsonNode page = fetchChanges("");
        return new FeedPosition(
                page.required("cursor").asString(),
                listsDocuments
                        ? new DocumentRange(0, page.required("cursor_seq_no").asLong())
                        : null);
    }

    /** {@code position} is that of the previous page, if there was one. With {@code waits}, an idle feed delays the result. */
    public Page fetchPage(FeedPosition position, boolean waits) throws IOException {
        List<JsonNode> changes = new ArrayList<>();
        DocumentRange range = position.remainingDocuments();
        if (range != null && currentSeqNo != null) {
            range = appendDocuments(range, currentSeqNo, changes);
        }
        // This request also confirms that the hits are of the cursor's index and history.
        JsonNode page = fetchChanges(
                "&cursor=" + position.cursor() + (waits && position.remainingDocuments() == null ? "&wait=10s" : ""));
        page.required("changes").forEach(changes::add);
        long seqNo = page.required("cursor_seq_no").asLong();
        currentSeqNo = seqNo >= page.requiredAt("/_replication/watermark").asLong() ? seqNo : null;
        return new Page(
                changes.stream().map(FeedReader::formatLine).collect(Collectors.joining()),
                new FeedPosition(page.required("cursor").asString(), range),
                currentSeqNo != null && range == null);
    }

    /** Appends the first documents of {@code range} to {@code changes}, and returns the rest of the range, if any. */
    private @Nullable DocumentRange appendDocuments(DocumentRange range, long minWatermark, List<JsonNode> changes)
            throws IOException {
        RestResponse response = executeRequest(createSearch(range, minWatermark));
        while (searchSize > 1 && OVERSIZE_STATUSES.contains(response.status())) {
            searchSize = Math.ceilDiv(searchSize, 4);
            response = executeRequest(createSearch(range, minWatermark));
        }
        JsonNode hits = parseResponse(response, HIT_SOURCE_DEPTH).requiredAt("/hits/hits");
        boolean isLastPage = hits.size() < searchSize;
        if (response.body().length < TARGET_SEARCH_BYTES) {
            searchSize = Math.min(2 * searchSize, MAX_SEARCH_SIZE);
        }
        long seqNo = range.afterSeqNo();
        for (JsonNode hit : hits) {
            seqNo = hit.requiredAt("/sort/0").asLong();
            if (seqNo > range.lastSeqNo()) {
                return null;
            }
            changes.add(convertHit(hit));
        }
        return isLastPage ? null : new DocumentRange(seqNo, range.lastSeqNo());
    }

    private RestRequest createSearch(DocumentRange range, long minWatermark) {
        return RestRequest.create(
                "POST",
                indexPath + "/_search?version=true&seq_no_primary_term=true&track_total_hits=false&min_watermark="
                        + minWatermark,
                Map.of("size", searchSize, "sort", "_doc", "search_after", List.of(range.afterSeqNo())));
    }

    private static JsonNode convertHit(JsonNode hit) {
        ObjectNode change = Json.MAPPER.createObjectNode();
        List.of("_seq_no", "_id", "_version").forEach(key -> change.set(key, hit.required(key)));
        return change.put("op", "index").set("_source", hit.required("_source"));
    }

    /** A source keeps its white space. JSON has no line break inside a string. */
    private static String formatLine(JsonNode change) {
        return LiveDisplay.escapeJsonControls(Json.MAPPER.writeValueAsString(change))
                        .replace('\n', ' ')
                        .replace('\r', ' ')
                + "\n";
    }

    private JsonNode fetchChanges(String parameters) throws IOException {
        RestResponse response = executeRequest(
                RestRequest.create("GET", indexPath + "/_changes?size=" + CHANGE_PAGE_SIZE + parameters));
        if (response.status() == 410) {
            log.accept("to start again, empty the consumer's copy, delete any cursor file, and pass --from-start");
        }
        return parseResponse(response, CHANGE_SOURCE_DEPTH);
    }

    private RestResponse executeRequest(RestRequest request) throws IOException {
        return target.executeWithRetries(request, RETRY_TIMEOUT, log);
    }

    private static JsonNode parseResponse(RestResponse response, int sourceDepth) throws IOException {
        if (!response.isSuccessful()) {
            throw new IOException(response.describe());
        }
        return LiteralJson.readTree(new String(response.body(), UTF_8), sourceDepth, Set.of("_source", "doc"));
    }
}
