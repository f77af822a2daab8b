package dev.tidemark.gateway.write;

import static dev.tidemark.protocol.access.Access.WRITE;

import dev.tidemark.core.ApiError;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.core.settings.GatewaySettings;
import dev.tidemark.gateway.http.LineCursor;
import dev.tidemark.gateway.http.RestRequest;
import dev.tidemark.gateway.http.RestResponse;
import dev.tidemark.gateway.http.Route;
import dev.tidemark.gateway.read.FreshnessDemand;
import dev.tidemark.gateway.region.ReadProtocol;
import dev.tidemark.gateway.region.RegionWaiter;
import dev.tidemark.gateway.search.ReadOperations;
import dev.tidemark.protocol.access.Access;
import dev.tidemark.protocol.home.HomeClient;
import dev.tidemark.protocol.home.WriteOperation;
import dev.tidemark.protocol.home.WriteResult;
import dev.tidemark.protocol.home.WriteSender;
import dev.tidemark.transport.RoleContext;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;

/** The endpoints that write documents. */
public final class WriteRoutes {
    private static final String UPSERT_PARAMETER = "doc_as_upsert";
    private static final Set<String> REQUEST_PARAMETERS =
            Set.of("priority", "refresh", "timeout", "wait_for_active_shards");
    private static final Set<String> CONDITION_PARAMETERS =
            Set.of("version", "version_type", "if_seq_no", "if_primary_term", "if_max_seq_no");

    private final HomeClient home;
    private final WriteForwarder forwarder;
    private final RegionWaiter waiter;
    private final ReadOperations reads;
    private final ReadProtocol protocol;
    private final Settings settings;
    private final EventLoop loop;
    private final Executor workers;
    private final WriteItemBuilder.Limits limits;
    private final Duration defaultTimeout;
    private final Counter skippedWriteCounter;

    public WriteRoutes(
            RoleContext context, HomeClient home, ReadOperations reads, RegionWaiter waiter, Executor workers) {
        this.defaultTimeout = context.settings().get(GatewaySettings.WRITE_TIMEOUT);
        this.forwarder = new WriteForwarder(new WriteSender(context, home), context, defaultTimeout);
        this.limits = WriteItemBuilder.Limits.of(context.settings());
        this.loop = context.loop();
        this.home = home;
        this.waiter = waiter;
        this.reads = reads;
        this.protocol = new ReadProtocol(context.settings());
        this.settings = context.settings();
        this.workers = workers;
        this.skippedWriteCounter = context.metrics().counter("tidemark.write.skipped");
    }

    public List<Route> listRoutes() {
        return List.of(
                Route.of("POST|PUT /_bulk", WRITE, REQUEST_PARAMETERS, this::executeBulk)
                        .withBody(),
                Route.of("POST|PUT /{index}/_bulk", WRITE, REQUEST_PARAMETERS, this::executeBulk)
                        .withBody(),
                createSingleRoute("PUT|POST /{index}/_doc/{id}", WriteOperation.Type.INDEX, "op_type", "require_alias"),
                createSingleRoute("POST /{index}/_doc", WriteOperation.Type.INDEX, "op_type", "require_alias"),
                createSingleRoute("PUT|POST /{index}/_create/{id}", WriteOperation.Type.CREATE, "op_type"),
                createSingleRoute(
                        "POST /{index}/_update/{id}",
                        WriteOperation.Type.UPDATE,
                        "retry_on_conflict",
                        "require_alias",
                        "_source"),
                createQueryRoute("POST /{index}/_delete_by_query", MatchAction.DELETE),
                createQueryRoute("POST /{index}/_update_by_query", MatchAction.UPDATE),
                createSingleRoute("DELETE /{index}/_doc/{id}", WriteOperation.Type.DELETE));
    }

    private Route createQueryRoute(String signature, MatchAction action) {
        return Route.of(signature, WRITE, WriteByQuery.PARAMETERS, request -> writeByQuery(action, request))
                .withBody();
    }

    private Route createSingleRoute(String signature, WriteOperation.Type type, String... extraOptions) {
        Set<String> options = Route.addParameters(CONDITION_PARAMETERS, extraOptions);
        Set<String> parameters = Route.addParameters(options, REQUEST_PARAMETERS.toArray(String[]::new));
        if (type == WriteOperation.Type.UPDATE) {
            parameters = Route.addParameters(parameters, UPSERT_PARAMETER);
        }
        Route route = Route.of(signature, WRITE, parameters, request -> executeSingleWrite(request, type, options));
        return type == WriteOperation.Type.DELETE ? route : route.withBody();
    }

    private CompletableFuture<RestResponse> executeSingleWrite(
            RestRequest request, WriteOperation.Type type, Set<String> options) {
        WriteOptions writeOptions = WriteOptions.parseOptions(request, defaultTimeout, loop.getNanoTime());
        WriteItemBuilder builder = new WriteItemBuilder(type, request.getIndexName(), request.findPathVariable("{id}"));
        request.getParameters().forEach((name, value) -> {
            if (options.contains(name) && !builder.setOption(name, value)) {
                throw ApiException.illegalArgument("parameter [" + name + "] supports only the value [false]");
            }
        });
        checkUpsertParameter(request);
        WriteItem item =
                builder.buildItem(LineCursor.skipByteOrderMark(request.getBody(), 0), request.getBody().length, limits);
        ApiError error = item.error();
        if (error != null) {
            throw error.toException();
        }
        WriteOperation operation = item.toOperation(request.getBody()).restrictToRole(request.authorizeRequest());
        return ConnectionCheck.sendUnlessAbandoned(
                        request, workers, () -> forwarder.sendOperation(operation, writeOptions))
                .thenCompose(result -> finishWrites(request, writeOptions, List.of(item), List.of(result)))
                .thenApply(results -> addMinWatermarkHeader(
                        results,
                        WriteResponses.formatSingleResult(item, results.getFirst(), writeOptions.forcesRefresh())));
    }

    /** The high-level REST client repeats this property of an update's body in the URL. */
    private static void checkUpsertParameter(RestRequest request) {
        if (request.getBoolean(UPSERT_PARAMETER, false)
                && !request.parseBodyObject().has(UPSERT_PARAMETER)) {
            throw ApiException.illegalArgument("parameter [" + UPSERT_PARAMETER + "] must be in the request body too");
        }
    }

    private CompletableFuture<RestResponse> executeBulk(RestRequest request) {
        long startNanos = loop.getNanoTime();
        WriteOptions writeOptions = WriteOptions.parseOptions(request, defaultTimeout, loop.getNanoTime());
        List<WriteItem> items = BulkParser.parseItems(
                request.getRequiredBody(), request.findIndexName(), limits, request::reserveMemory);
        if (items.stream()
                        .anyMatch(item ->
                                item.condition() != null && item.condition().allowRecreate())
                && request.authorizeRequest() != Access.ADMIN) {
            throw new ApiException(
                    403, "security_exception", "[allow_recreate] needs an API key with the role [admin]");
        }
        return new BulkExecution(request, items, forwarder, workers, loop, writeOptions)
                .sendRemainingItems()
                .thenCompose(results -> finishWrites(request, writeOptions, items, results))
                .thenApplyAsync(
                        results -> addMinWatermarkHeader(
                                results,
                                WriteResponses.formatBulkResults(
                                        items,
                                        results,
                                        writeOptions.forcesRefresh(),
                                        (loop.getNanoTime() - startNanos) / 1_000_000)),
                        writeOptions.refresh() == WriteOptions.Refresh.FALSE ? Runnable::run : workers);
    }

    private static RestResponse addMinWatermarkHeader(List<WriteResult> results, RestResponse response) {
        return ReadProtocol.addMinWatermarkHeader(response, WriteResult.findLastPosition(results));
    }

    private CompletableFuture<RestResponse> writeByQuery(MatchAction action, RestRequest request) {
        long startNanos = loop.getNanoTime();
        WriteOptions options = WriteOptions.parseOptions(request, defaultTimeout, loop.getNanoTime());
        WriteByQuery operation = new WriteByQuery(
                action,
                request,
                reads,
                new MatchWriter(request, home, forwarder, options, workers, loop),
                options.timeout(),
                settings);
        FreshnessDemand demand = protocol.parseDemand(request);
        return operation
                .writeMatches(demand, workers)
                .thenCompose(last -> last.seqNo() == 0 || options.refresh() == WriteOptions.Refresh.FALSE
                        ? CompletableFuture.completedFuture(false)
                        : request.cancelOnDisconnect(waiter.awaitSearchable(
                                        request.getIndexName(), last.seqNo(), last.epochId(), options.timeout()))
                                .handle((_, failure) -> failure != null))
                .thenApply(timedOut -> operation.formatResult((loop.getNanoTime() - startNanos) / 1_000_000, timedOut));
    }

    private CompletableFuture<List<WriteResult>> finishWrites(
            RestRequest request, WriteOptions writeOptions, List<WriteItem> items, List<WriteResult> results) {
        for (WriteResult result : results) {
            if (result.outcome() == WriteResult.Outcome.SKIPPED) {
                skippedWriteCounter.increment();
            }
        }
        return awaitRefresh(request, writeOptions, items, results);
    }

    /** A write that is saved but not searchable in time gets 504: success would break the promise of a refresh. */
    private CompletableFuture<List<WriteResult>> awaitRefresh(
            RestRequest request, WriteOptions writeOptions, List<WriteItem> items, List<WriteResult> results) {
        History.Position last = WriteResult.findLastPosition(results);
        if (last.seqNo() == 0 || writeOptions.refresh() == WriteOptions.Refresh.FALSE) {
            return CompletableFuture.completedFuture(results);
        }
        Map<String, CompletableFuture<Boolean>> searchableByIndex = new HashMap<>();
        for (int i = 0; i < items.size(); i++) {
            if (results.get(i).error() == null) {
                searchableByIndex.computeIfAbsent(
                        items.get(i).indexName(),
                        indexName -> request.cancelOnDisconnect(waiter.awaitSearchable(
                                        indexName, last.seqNo(), last.epochId(), writeOptions.timeout()))
                                .handle((_, failure) -> failure == null));
            }
        }
        return CompletableFuture.allOf(searchableByIndex.values().toArray(CompletableFuture<?>[]::new))
                .thenApplyAsync(
                        _ -> IntStream.range(0, items.size())
                                .mapToObj(i -> results.get(i).error() != null
                                                || Objects.requireNonNull(searchableByIndex.get(
                                                                items.get(i).indexName()))
                                                        .join()
                                        ? results.get(i)
                                        : reportRefreshTimeout(results.get(i)))
                                .toList(),
                        workers);
    }

    private static WriteResult reportRefreshTimeout(WriteResult result) {
        return WriteResult.ofFailure(new ApiError(
                504,
                "timeout_exception",
                "the write is saved at seq_no [" + result.seqNo()
                        + "], but was not searchable in this region within [timeout]"));
    }
}
