package dev.tidemark.gateway.write;

import dev.tidemark.core.ApiError;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.IndexCondition;
import dev.tidemark.core.config.CoreSettings;
import dev.tidemark.core.config.Settings;
import dev.tidemark.gateway.http.RestRequest;
import dev.tidemark.gateway.http.RestResponse;
import dev.tidemark.gateway.http.Route;
import dev.tidemark.gateway.read.FreshnessDemand;
import dev.tidemark.gateway.region.ReadProtocol;
import dev.tidemark.gateway.search.ReadOperations;
import dev.tidemark.gateway.search.ReadResponse;
import dev.tidemark.gateway.search.SnapshotSearch;
import dev.tidemark.protocol.home.QueryMatch;
import dev.tidemark.protocol.home.WriteCondition;
import dev.tidemark.protocol.home.WriteOperation;
import dev.tidemark.protocol.home.WriteResult;
import dev.tidemark.query.dsl.JsonQueries;
import dev.tidemark.query.dsl.QueryFields;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * One {@code _delete_by_query} or {@code _update_by_query}. It pages through the matches of one snapshot, and writes each on the condition that it still matches. Pages follow each other, so no lock is needed.
 */
final class WriteByQuery {
    static final Set<String> PARAMETERS = Route.addParameters(
            ReadProtocol.FRESHNESS_PARAMETERS,
            "conflicts",
            "max_docs",
            "priority",
            "refresh",
            "timeout",
            "wait_for_completion",
            "requests_per_second",
            "ignore_unavailable",
            "wait_for_active_shards",
            "scroll_size",
            "slices",
            "allow_no_indices",
            "expand_wildcards",
            "ignore_throttled");

    private static final int PAGE_SIZE = 1000;
    private static final long MAX_PAGE_BYTES = 8 << 20;

    /** A hit is in a node's response, the page, that page's JSON tree and an operation. */
    private static final long ID_COPY_COUNT = 4;

    private static final long OVERHEAD_BYTES_PER_HIT = 1024;

    /** Each operation repeats the query's field names. With longer ones, the query counts as reading all fields. */
    private static final int MAX_FIELD_NAMES_LENGTH = 512;

    private static final long RETRY_DELAY_MILLIS = 200;

    /** Lets the snapshot outlast a pause of the gateway between two pages. */
    private static final Duration KEEP_ALIVE_MARGIN = Duration.ofMinutes(1);

    private final MatchAction action;
    private final byte[] operationBody;
    private final RestRequest request;
    private final ReadOperations reads;
    private final MatchWriter writer;
    private final Duration timeout;
    private final SnapshotSearch snapshot;
    private final ObjectNode search = Json.MAPPER.createObjectNode();
    private final int pageSize;
    private final boolean proceedOnConflict;
    private final long maxSavedCount;
    private final ArrayNode failures = Json.MAPPER.createArrayNode();
    private String indexName;

    private long matchCount;
    private long savedCount;
    private long conflictCount;
    private long unknownCount;
    private long batchCount;

    /** What has ended a request that may have saved a write, other than the failure of a match. */
    private @Nullable ApiException stopError;

    WriteByQuery(
            MatchAction action,
            RestRequest request,
            ReadOperations reads,
            MatchWriter writer,
            Duration timeout,
            Settings settings) {
        this.action = action;
        this.request = request;
        this.reads = reads;
        this.writer = writer;
        this.timeout = timeout;
        ObjectNode json = request.parseBodyObject();
        operationBody = action.createOperationBody(request.getBody());
        if (operationBody.length > settings.get(CoreSettings.MAX_DOCUMENT_BYTES)) {
            throw ApiException.illegalArgument("the [script] of [" + operationBody.length + "] bytes exceeds ["
                    + CoreSettings.MAX_DOCUMENT_BYTES.key() + "]");
        }
        if (action == MatchAction.UPDATE) {
            json.remove("script");
            json.putIfAbsent("query", JsonQueries.createQuery("match_all", Json.MAPPER.createObjectNode()));
        }
        long bytesPerHit =
                OVERHEAD_BYTES_PER_HIT + operationBody.length + ID_COPY_COUNT * settings.get(CoreSettings.MAX_ID_BYTES);
        pageSize = Math.clamp(
                MAX_PAGE_BYTES / bytesPerHit, 1, Math.min(PAGE_SIZE, settings.get(CoreSettings.MAX_RESULT_WINDOW)));
        // One reservation serves all pages, so that a lack of memory cannot end the request half-way.
        request.reserveMemory(pageSize * bytesPerHit);
        indexName = request.getIndexName();
        snapshot = reads.createSnapshotSearch(indexName, timeout.plus(KEEP_ALIVE_MARGIN));
        String maxDocs = request.getParameters().get("max_docs");
        if (maxDocs != null
                && json.has("max_docs")
                && !json.get("max_docs").asString("").equals(maxDocs)) {
            throw ApiException.illegalArgument(
                    "[max_docs] is " + maxDocs + " in the URL, but " + json.get("max_docs") + " in the body");
        }
        for (String name : List.of(
                "conflicts",
                "max_docs",
                "wait_for_completion",
                "requests_per_second",
                "ignore_unavailable",
                "scroll_size",
                "slices")) {
            Optional.ofNullable(request.getParameters().get(name)).ifPresent(value -> json.put(name, value));
        }
        JsonObjectReader body =
                new JsonObjectReader(json, action.operationName + "_by_query", "action_request_validation_exception");
        proceedOnConflict = body.getChoice("conflicts", "abort", "proceed").equals("proceed");
        maxSavedCount =
                body.findNode("max_docs") == null ? Long.MAX_VALUE : body.getInt("max_docs", 1, 1, Integer.MAX_VALUE);
        body.getChoice("wait_for_completion", "true");
        body.getChoice("requests_per_second", "-1");
        body.getChoice("ignore_unavailable", "false");
        // These only divide OpenSearch's work. The high-level REST client sends its batch size as [size].
        for (String name : List.of("size", "scroll_size", "slices")) {
            if (!name.equals("slices") || !"auto".equals(body.findString(name))) {
                body.getInt(name, 1, 1, Integer.MAX_VALUE);
            }
        }
        // The high-level REST client sends it.
        body.getChoice("_source", "false");
        search.put("sort", "_doc")
                .put("seq_no_primary_term", true)
                .put("_source", false)
                .put("track_total_hits", false)
                .set("query", body.getNode("query"));
        body.rejectUnreadKeys();
    }

    /** Returns the position of the last saved write, or {@link History.Position#NONE}. */
    CompletableFuture<History.Position> writeMatches(FreshnessDemand demand, Executor workers) {
        return writeRemainingMatches(demand, workers)
                .whenComplete((_, _) -> snapshot.closePoint())
                .exceptionallyCompose(failure -> {
                    if (!mayHaveSaved()) {
                        return CompletableFuture.failedFuture(failure);
                    }
                    stopError = RestResponse.toApiException(failure);
                    return CompletableFuture.completedFuture(writer.getLastPosition());
                });
    }

    private boolean mayHaveSaved() {
        return savedCount + unknownCount > 0;
    }

    private CompletableFuture<History.Position> writeRemainingMatches(FreshnessDemand demand, Executor workers) {
        long size = Math.min(pageSize, maxSavedCount - savedCount);
        search.put("size", size);
        return readPage(demand, workers, System.nanoTime() + timeout.toNanos())
                .thenComposeAsync(response -> writePage(response, workers), workers)
                .thenCompose(hitCount -> failures.isEmpty()
                                && hitCount == size
                                && savedCount < maxSavedCount
                                && !request.isDisconnected()
                        ? writeRemainingMatches(demand, workers)
                        : CompletableFuture.completedFuture(writer.getLastPosition()));
    }

    /** Returns the page's hit count. */
    private CompletableFuture<Integer> writePage(ReadResponse response, Executor workers) {
        JsonNode page = Json.MAPPER.readTree(response.body());
        List<JsonNode> hits = page.at("/hits/hits").valueStream().toList();
        IndexCondition condition = snapshot.findIndexCondition();
        if (hits.isEmpty()) {
            boolean dependsOnDefinition = batchCount == 0 && (response.status() == 200 || response.status() == 400);
            return (dependsOnDefinition && condition != null
                            ? writer.checkCondition(condition)
                            : CompletableFuture.allOf())
                    .thenRun(() -> checkPage(response, page))
                    .thenCompose(_ -> action == MatchAction.UPDATE && batchCount == 0
                            ? validateScript(Objects.requireNonNull(condition))
                            : CompletableFuture.allOf())
                    .thenApply(_ -> 0);
        }
        checkPage(response, page);
        if (batchCount == 0) {
            writer.checkSnapshotTime();
        }
        indexName = hits.getFirst().get("_index").asString();
        search.set("search_after", hits.getLast().get("sort"));
        List<WriteOperation> operations = createOperations(hits);
        return writer.sendPage(Objects.requireNonNull(condition), operations)
                .thenAcceptAsync(results -> countResults(operations, results), workers)
                .thenApply(_ -> hits.size());
    }

    /** Only home parses scripts. It receives an update with {@code if_seq_no} 0, which no document has, and so saves nothing. */
    private CompletableFuture<Void> validateScript(IndexCondition condition) {
        WriteOperation probe = new WriteOperation(
                action.operationType, request.getIndexName(), "0", operationBody, WriteCondition.ofMatch(0, null));
        return writer.sendPage(condition, List.of(probe)).thenAccept(results -> {
            ApiError error = findError(results.getFirst());
            if (error != null && error.status() != 409) {
                throw error.toException();
            }
        });
    }

    /** Repeats a search that may succeed later. Before the first page, a 503 goes to the client, which has lost nothing. */
    private CompletableFuture<ReadResponse> readPage(FreshnessDemand demand, Executor workers, long deadlineNanos) {
        return reads.searchSnapshot(snapshot, search, demand, _ -> {}).thenCompose(response -> {
            CompletableFuture<ReadResponse> result = CompletableFuture.completedFuture(response);
            boolean retryable = response.status() == 429 || (response.status() == 503 && batchCount > 0);
            return retryable && System.nanoTime() - deadlineNanos < 0 && !request.isDisconnected()
                    ? result.thenComposeAsync(
                            _ -> readPage(demand, workers, deadlineNanos),
                            CompletableFuture.delayedExecutor(RETRY_DELAY_MILLIS, TimeUnit.MILLISECONDS, workers))
                    : result;
        });
    }

    private void checkPage(ReadResponse response, JsonNode page) {
        if (response.status() != 200) {
            String type = page.at("/error/type").asString();
            String reason = page.at("/error/reason").asString();
            // A client would take status 404 for an index without matches, and repeat the request after a 503.
            throw type.equals("search_context_missing_exception")
                    ? new ApiException(409, type, "the request has lost its snapshot: " + reason)
                    : new ApiException(response.status(), type, reason);
        }
        request.authorizeRequest();
    }

    private List<WriteOperation> createOperations(List<JsonNode> hits) {
        Optional<List<String>> fieldNames = QueryFields.findFieldNames(search.get("query"))
                .filter(names -> String.join(",", names).length() <= MAX_FIELD_NAMES_LENGTH);
        return hits.stream()
                .map(hit -> {
                    long seqNo = hit.required("_seq_no").asLong();
                    QueryMatch match = fieldNames
                            .map(names -> new QueryMatch(snapshot.findEpochId(seqNo), names))
                            .orElse(null);
                    return new WriteOperation(
                            action.operationType,
                            request.getIndexName(),
                            hit.get("_id").asString(),
                            operationBody,
                            WriteCondition.ofMatch(seqNo, match));
                })
                .toList();
    }

    /** The delete of a match is a conflict, although a single update would get 404. */
    private static @Nullable ApiError findError(WriteResult result) {
        ApiError error = result.error();
        return error != null && error.type().equals("document_missing_exception")
                ? new ApiError(409, "version_conflict_engine_exception", error.reason())
                : error;
    }

    private void countResults(List<WriteOperation> operations, List<WriteResult> results) {
        batchCount++;
        matchCount += operations.size();
        for (int i = 0; i < results.size(); i++) {
            ApiError error = findError(results.get(i));
            boolean conflict = error != null && error.status() == 409;
            savedCount += error == null ? 1 : 0;
            unknownCount += error != null && error.status() >= 500 ? 1 : 0;
            conflictCount += conflict ? 1 : 0;
            if (error != null && !(conflict && proceedOnConflict)) {
                failures.addObject()
                        .put("index", indexName)
                        .put("id", operations.get(i).id())
                        .put("status", error.status())
                        .putObject("cause")
                        .put("type", error.type())
                        .put("reason", error.reason());
            }
        }
        for (WriteResult result : results) {
            ApiError error = result.error();
            if (error != null && error.type().equals(IndexCondition.ERROR_TYPE)) {
                throw error.toException();
            }
        }
        // Only home parses the script, so an invalid one fails each operation alike.
        ApiError firstError = results.getFirst().error();
        if (firstError != null
                && firstError.status() == 400
                && results.stream().allMatch(result -> firstError.equals(result.error()))) {
            throw firstError.toException();
        }
    }

    RestResponse formatResult(long tookMs, boolean timedOut) {
        ApiException error = stopError == null && timedOut && failures.isEmpty()
                ? new ApiException(
                        504,
                        "timeout_exception",
                        "the " + action.operationName + "s are saved up to seq_no ["
                                + writer.getLastPosition().seqNo()
                                + "], but were not searchable in this region within [timeout]")
                : stopError;
        if (error != null) {
            // Some clients take a 409 without failures for a success.
            failures.addObject()
                    .put("index", indexName)
                    .put("status", error.getStatus())
                    .putObject("reason")
                    .put("type", error.getType())
                    .put("reason", error.getReason());
        }
        ObjectNode body = Json.MAPPER
                .createObjectNode()
                .put("took", tookMs)
                .put("timed_out", timedOut)
                .put("total", matchCount)
                .put("deleted", 0)
                .put(action.resultName, savedCount)
                .put("batches", batchCount)
                .put("version_conflicts", conflictCount)
                .put("noops", 0);
        body.putObject("retries").put("bulk", 0).put("search", 0);
        body.put("throttled_millis", 0)
                .put("requests_per_second", -1.0)
                .put("throttled_until_millis", 0)
                .set("failures", failures);
        JsonNode worstFailure = failures.valueStream()
                .max(Comparator.comparingInt(failure -> failure.get("status").asInt()))
                .orElse(null);
        int status = worstFailure == null ? 200 : worstFailure.get("status").asInt();
        // Clients repeat a request after most other statuses, or take it for unexecuted.
        if (worstFailure != null && mayHaveSaved() && (error != null || (status != 400 && status != 409))) {
            status = 409;
            JsonNode cause = worstFailure.get(worstFailure.has("cause") ? "cause" : "reason");
            body.setAll(RestResponse.createErrorEnvelope(
                    createPartialWriteError(cause.get("type").asString())));
            body.withObjectProperty("error").set("caused_by", cause);
        }
        return ReadProtocol.addMinWatermarkHeader(RestResponse.ofJson(status, body), writer.getLastPosition());
    }

    private ApiException createPartialWriteError(String causeType) {
        return new ApiException(
                409,
                "partial_write_exception",
                savedCount + " documents were " + action.resultName
                        + (unknownCount == 0 ? "" : ", and " + unknownCount + " more may have been,")
                        + " before the request ended with [" + causeType + "]"
                        + (action == MatchAction.UPDATE
                                ? "; another request would execute the script on them again"
                                : ""));
    }
}
