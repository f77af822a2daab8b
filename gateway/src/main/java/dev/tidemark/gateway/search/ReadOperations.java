package dev.tidemark.gateway.search;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.record.DocumentRecord.Put;
import dev.tidemark.gateway.http.RestRequest;
import dev.tidemark.gateway.read.FreshnessDemand;
import dev.tidemark.gateway.read.ReadResult;
import dev.tidemark.gateway.read.ReadSession;
import dev.tidemark.gateway.read.RegionReader;
import dev.tidemark.gateway.search.DocumentLookup.Item;
import dev.tidemark.gateway.search.SearchOperation.Search;
import dev.tidemark.protocol.access.Access;
import dev.tidemark.protocol.shard.SearchCancellation;
import dev.tidemark.query.SearchDefinition;
import dev.tidemark.query.SearchLimits;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.RoleContext;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The read endpoints. Thread-safe and non-blocking. An error that occurs at a read point is a response; a malformed
 * request, or the lack of a read point, fails the future with an {@link ApiException}. Cancelling the future stops the
 * work on the index nodes. A {@code memoryReserver} receives the bytes of heap that the response is about to take, and
 * refuses them with an {@link ApiException}.
 */
public final class ReadOperations {
    /** A read continues on the transport's threads, which also carry the heartbeats, unless its body is larger. */
    private static final int MAX_INLINE_BODY_BYTES = 8 * 1024;

    private final RoleContext context;
    private final Executor workers;
    private final RegionReader regionReader;
    private final SearchLimits limits;
    private final Counter repeatCounter;
    private final Supplier<Access> roleSupplier;
    private final Consumer<String> indexListener;

    /** A parsed request: the index whose generation it reports, its searches if they are known, and one attempt of it. */
    private record Read(
            String indexName,
            List<Search> searches,
            BiFunction<ReadTask, ReadSession, CompletableFuture<ResponseWriter>> attempt) {
        Read(String indexName, BiFunction<ReadTask, ReadSession, CompletableFuture<ResponseWriter>> attempt) {
            this(indexName, List.of(), attempt);
        }

        Stream<String> streamIndexNames() {
            return searches.size() > 1
                    ? searches.stream().map(Search::indexName).distinct()
                    : Stream.of(indexName);
        }
    }

    public ReadOperations(RoleContext context, RegionReader regionReader, Executor workers) {
        this(
                context,
                regionReader,
                workers,
                SearchLimits.readLimits(context.settings()),
                context.metrics().counter("tidemark.search.repeated"),
                () -> Access.READ,
                _ -> {});
    }

    private ReadOperations(
            RoleContext context,
            RegionReader regionReader,
            Executor workers,
            SearchLimits limits,
            Counter repeatCounter,
            Supplier<Access> roleSupplier,
            Consumer<String> indexListener) {
        this.indexListener = indexListener;
        this.context = context;
        this.workers = workers;
        this.regionReader = regionReader;
        this.limits = limits;
        this.repeatCounter = repeatCounter;
        this.roleSupplier = roleSupplier;
    }

    /** Returns these operations for a client whose role may exceed {@code read}. Only a read that needs more calls {@code newRoleSupplier}. */
    public ReadOperations withRole(Supplier<Access> newRoleSupplier) {
        return new ReadOperations(
                context, regionReader, workers, limits, repeatCounter, newRoleSupplier, indexListener);
    }

    /** Returns these operations, each of which passes the name of its first index to {@code listener} before it returns. */
    public ReadOperations withIndexListener(Consumer<String> listener) {
        return new ReadOperations(context, regionReader, workers, limits, repeatCounter, roleSupplier, listener);
    }

    /** The result pins nothing before its first page. It must be closed, or it expires {@code keepAlive} after a page starts. */
    public SnapshotSearch createSnapshotSearch(String indexName, Duration keepAlive) {
        return new SnapshotSearch(context, indexName, keepAlive.plus(limits.timeout()));
    }

    /** Searches at the watermark of the first successful page of {@code snapshot}. Only that page needs to meet {@code demand}. */
    public CompletableFuture<ReadResponse> searchSnapshot(
            SnapshotSearch snapshot, ObjectNode body, FreshnessDemand demand, LongConsumer memoryReserver) {

        return executeRead(
                        snapshot.isPinned() ? FreshnessDemand.NONE : demand,
                        memoryReserver,
                        workers,
                        () -> new Read(
                                snapshot.getIndexName(),
                                (task, session) -> snapshot.openSession(task, session)
                                        .thenComposeAsync(
                                                pinned -> new SearchOperation(
                                                                ReadRequests.parseSearch(
                                                                        snapshot.getIndexName(), Map.of(), body, null),
                                                                task,
                                                                pinned,
                                                                limits,
                                                                new AtomicLong())
                                                        .executeSearch(),
                                                workers)))
                .thenApply(snapshot::recordResponse);
    }

    public CompletableFuture<ReadResponse> search(
            @Nullable String indexName,
            Map<String, String> parameters,
            byte[] body,
            FreshnessDemand demand,
            LongConsumer memoryReserver) {
        return executeRead(demand, memoryReserver, selectExecutor(parameters, body), () -> {
            ObjectNode json = ReadParameters.parseBody(body, 0, body.length);
            if (parameters.containsKey("scroll")) {
                return createFirstScrollRead(indexName, parameters, json);
            }
            JsonNode pit = json.remove("pit");
            if (pit == null) {
                return createSearchRead(parameters, others -> ReadRequests.parseSearch(indexName, others, json, body));
            }
            if (indexName != null || !demand.equals(FreshnessDemand.NONE)) {
                throw ApiException.illegalArgument("a search with [pit] takes no index, [min_watermark] or [max_lag]");
            }
            return createPinnedRead(pit, parameters, json);
        });
    }

    private Read createFirstScrollRead(@Nullable String indexName, Map<String, String> urlParameters, ObjectNode json) {
        Map<String, String> parameters = new HashMap<>(urlParameters);
        long keepAliveMillis = PointInTime.parseKeepAliveMillis(Objects.requireNonNull(parameters.remove("scroll")));
        Search search = ReadRequests.parseSearch(indexName, parameters, json, null);
        ObjectNode body = Scroll.createBody(search);
        return new Read(search.indexName(), List.of(search), (task, session) -> {
            Scroll scroll = new Scroll(
                    PointInTime.createPoint(search.indexName(), session), body, false, null, task.getNowMillis());
            return closeUnlessDelivered(
                    scroll.point(), task, readScrollPage(scroll, search, keepAliveMillis, task, session));
        });
    }

    /** Without the response of {@code attempt}, which opens {@code point}, the client could not close it. */
    private CompletableFuture<ResponseWriter> closeUnlessDelivered(
            PointInTime point, ReadTask task, CompletableFuture<ResponseWriter> attempt) {
        task.addUndoAction(() -> attempt.thenRun(() -> point.closePoint(context)));
        return attempt.exceptionallyCompose(
                failure -> point.closePoint(context).thenCompose(_ -> CompletableFuture.failedFuture(failure)));
    }

    private CompletableFuture<ResponseWriter> readScrollPage(
            Scroll scroll, @Nullable Search firstSearch, long keepAliveMillis, ReadTask task, ReadSession session) {
        return scroll.point()
                .openSession(context, session, scroll.total() == null, keepAliveMillis, scroll.findBodyToStore())
                .thenComposeAsync(
                        pinned -> {
                            byte[] storedBody = pinned.scrollBody();
                            if (storedBody != null && firstSearch == null) {
                                task.reserveMemory(RestRequest.estimateTreeBytes(storedBody));
                            }
                            Scroll resolved = scroll.resolveBody(storedBody);
                            Search search = firstSearch != null
                                    ? firstSearch
                                    : ReadRequests.parseSearch(
                                            scroll.point().indexName(), Map.of(), resolved.body(), null);
                            return resolved.readPage(
                                    new SubSearches(search, task, pinned, limits, new AtomicLong()),
                                    firstSearch == null ? scroll.storedOnNodes() : storedBody != null);
                        },
                        workers);
    }

    /** {@code request} has the properties of the body and the URL parameters. */
    public CompletableFuture<ReadResponse> continueScroll(
            ObjectNode request, FreshnessDemand demand, LongConsumer memoryReserver) {
        return executeRead(demand, memoryReserver, workers, () -> {
            ReadParameters parameters = new ReadParameters(request);
            Scroll scroll = Scroll.decodeId(parameters.reader.getString("scroll_id"), memoryReserver);
            long keepAliveMillis = PointInTime.parseKeepAliveMillis(parameters.reader.getString("scroll", "0"));
            // Every page repeats the total of the first, in that page's format.
            parameters.getFlag("rest_total_hits_as_int");
            parameters.reader.rejectUnreadKeys();
            return new Read(scroll.point().indexName(), (task, session) -> {
                scroll.point().checkDemand(demand, session);
                return readScrollPage(scroll, null, keepAliveMillis, task, session);
            });
        });
    }

    public CompletableFuture<ObjectNode> closeScrolls(ObjectNode request) {
        return PointInTime.closePoints(context, request, "scroll_id", Scroll::decodePoint)
                .thenApply(closed -> Json.MAPPER
                        .createObjectNode()
                        .put("succeeded", true)
                        .put(
                                "num_freed",
                                closed.findValues("successful").stream()
                                        .filter(JsonNode::asBoolean)
                                        .count()));
    }

    private Read createPinnedRead(JsonNode pit, Map<String, String> parameters, ObjectNode body) {
        JsonObjectReader reader = new JsonObjectReader(pit, "pit", "parsing_exception");
        PointInTime point = PointInTime.decodeId(reader.getString("id"));
        long keepAliveMillis = PointInTime.parseKeepAliveMillis(reader.getString("keep_alive", "0"));
        reader.rejectUnreadKeys();
        Read search = createSearchRead(ReadRequests.parseSearch(point.indexName(), parameters, body, null));
        return new Read(
                point.indexName(),
                search.searches(),
                (task, session) -> point.openSession(context, session, false, keepAliveMillis)
                        .thenComposeAsync(pinned -> search.attempt().apply(task, pinned), workers)
                        .thenApply(point::labelResponse));
    }

    public CompletableFuture<ReadResponse> openPointInTime(
            String indexName, Map<String, String> urlParameters, FreshnessDemand demand) {
        return executeRead(demand, _ -> {}, workers, () -> {
            ReadParameters parameters = new ReadParameters(urlParameters);
            long keepAliveMillis = PointInTime.parseKeepAliveMillis(parameters.reader.getString("keep_alive"));
            parameters.getFlag("allow_partial_pit_creation");
            parameters.readNeutralParameters();
            parameters.reader.rejectUnreadKeys();
            return new Read(indexName, (task, session) -> {
                PointInTime point = PointInTime.createPoint(indexName, session);
                int shardCount = session.getActiveGeneration(
                                session.getCatalog().getIndex(indexName))
                        .layout()
                        .shardCount();
                ObjectNode response = Json.MAPPER.createObjectNode().put("creation_time", task.getNowMillis());
                response.putObject("_shards")
                        .put("total", shardCount)
                        .put("successful", shardCount)
                        .put("skipped", 0)
                        .put("failed", 0);
                return closeUnlessDelivered(
                        point,
                        task,
                        point.openSession(context, session, true, keepAliveMillis)
                                .thenApply(_ ->
                                        point.labelResponse(ComposedSearch.createWriter(200, indexName, response))));
            });
        });
    }

    /** Closes the points in time {@code pit_id}, and returns the response. */
    public CompletableFuture<ObjectNode> closePointsInTime(ObjectNode body) {
        return PointInTime.closePoints(context, body, "pit_id", PointInTime::decodeId);
    }

    public CompletableFuture<ReadResponse> count(
            @Nullable String indexName,
            Map<String, String> parameters,
            byte[] body,
            FreshnessDemand demand,
            LongConsumer memoryReserver) {
        return executeRead(
                demand,
                memoryReserver,
                selectExecutor(parameters, body),
                () -> createSearchRead(parameters, others -> ReadRequests.parseCount(indexName, others, body)));
    }

    public CompletableFuture<ReadResponse> explainScore(
            String indexName,
            String id,
            Map<String, String> parameters,
            byte[] body,
            FreshnessDemand demand,
            LongConsumer memoryReserver) {
        return executeRead(demand, memoryReserver, workers, () -> {
            // The body and the parameters are those of a count.
            Search search = ReadRequests.parseCount(indexName, parameters, body);
            return new Read(
                    indexName,
                    (task, session) -> ComposedSearch.explainScore(
                            new SubSearches(search, task, session, limits, new AtomicLong()), id));
        });
    }

    public CompletableFuture<ReadResponse> multiSearch(
            @Nullable String indexName,
            Map<String, String> parameters,
            byte[] body,
            FreshnessDemand demand,
            LongConsumer memoryReserver) {
        return executeRead(demand, memoryReserver, workers, () -> {
            List<Search> searches = ReadRequests.parseMultiSearch(indexName, parameters, body);
            return new Read(
                    searches.getFirst().indexName(),
                    searches,
                    (task, session) -> SlowSearchPin.pinUntilComplete(
                            new MultiSearchOperation(searches, task, session, limits).executeSearches(),
                            searches,
                            context,
                            session,
                            limits.timeout()));
        });
    }

    public CompletableFuture<ReadResponse> multiGet(
            @Nullable String indexName,
            Map<String, String> parameters,
            byte[] body,
            FreshnessDemand demand,
            LongConsumer memoryReserver) {
        return executeRead(demand, memoryReserver, workers, () -> {
            List<Item> items = ReadRequests.parseMultiGet(indexName, parameters, body);
            return createLookupRead(
                    items,
                    lookup -> ResponseWriter.createObjectWriter(
                            200, items.getFirst().indexName(), output -> {
                                output.getGenerator().writeArrayPropertyStart("docs");
                                for (Item item : items) {
                                    output.getGenerator().writeStartObject();
                                    lookup.writeItem(item, output);
                                    output.getGenerator().writeEndObject();
                                }
                                output.getGenerator().writeEndArray();
                            }));
        });
    }

    public CompletableFuture<ReadResponse> getDocument(
            String indexName,
            String id,
            Map<String, String> parameters,
            FreshnessDemand demand,
            LongConsumer memoryReserver) {
        return executeRead(demand, memoryReserver, parameters.isEmpty() ? Runnable::run : workers, () -> {
            Item item = new Item(indexName, id, ReadRequests.parseGetParameters(parameters));
            return createLookupRead(List.of(item), lookup -> {
                Put document = lookup.findDocument(item);
                return ResponseWriter.createObjectWriter(
                        document == null ? 404 : 200, indexName, output -> lookup.writeItem(item, output));
            });
        });
    }

    /** Returns the bare source, so only the headers report the read point. */
    public CompletableFuture<ReadResponse> getSource(
            String indexName,
            String id,
            Map<String, String> parameters,
            FreshnessDemand demand,
            LongConsumer memoryReserver) {
        return executeRead(demand, memoryReserver, parameters.isEmpty() ? Runnable::run : workers, () -> {
            Item item = new Item(indexName, id, ReadRequests.parseGetParameters(parameters));
            if (!item.source().enabled()) {
                throw new ApiException(
                        400,
                        "action_request_validation_exception",
                        "[_source] cannot be false when the source is fetched");
            }
            return createLookupRead(List.of(item), lookup -> {
                Put document = lookup.findDocument(item);
                if (document == null) {
                    throw new ApiException(
                            404,
                            "resource_not_found_exception",
                            "document [" + id + "] not found in [" + indexName + "]");
                }
                return (point, _) -> new ReadResponse(
                        200,
                        lookup.filterSource(item, document),
                        point,
                        ResponseWriter.findGeneration(point, indexName));
            });
        });
    }

    /** {@code parser} gets the parameters other than that of a {@link GenerationPreview}. */
    private Read createSearchRead(Map<String, String> parameters, Function<Map<String, String>, Search> parser) {
        String generation = parameters.get(GenerationPreview.PARAMETER);
        if (generation == null) {
            return createSearchRead(parser.apply(parameters));
        }
        Map<String, String> otherParameters = new HashMap<>(parameters);
        otherParameters.remove(GenerationPreview.PARAMETER);
        Read read = createSearchRead(parser.apply(otherParameters));
        GenerationPreview preview = new GenerationPreview(
                read.indexName(),
                context.node().region(),
                RestRequest.parseValue(GenerationPreview.PARAMETER, generation, Integer::valueOf));
        return new Read(
                read.indexName(),
                (task, session) -> read.attempt()
                        .apply(task, preview.wrapSession(session, task::requireAdminRole))
                        .thenApply(preview::wrapWriter));
    }

    private Read createSearchRead(Search search) {
        return new Read(
                search.indexName(),
                List.of(search),
                (task, session) -> SlowSearchPin.pinUntilComplete(
                        ComposedSearch.executeSearch(search, task, session, limits, new AtomicLong()),
                        List.of(search),
                        context,
                        session,
                        limits.timeout()));
    }

    private static Read createLookupRead(List<Item> items, Function<DocumentLookup, ResponseWriter> renderer) {
        return new Read(items.getFirst().indexName(), (task, session) -> {
            items.forEach(item -> task.checkSourceAccess(item.source()));
            return DocumentLookup.lookUpDocuments(task, session, items).thenApply(renderer);
        });
    }

    /** A preview compiles the schema of another generation. */
    private Executor selectExecutor(Map<String, String> parameters, byte[] body) {
        return body.length <= MAX_INLINE_BODY_BYTES && !parameters.containsKey(GenerationPreview.PARAMETER)
                ? Runnable::run
                : workers;
    }

    /** {@code executor} starts each attempt and renders the response, which for a lookup includes its source filter. */
    private CompletableFuture<ReadResponse> executeRead(
            FreshnessDemand demand, LongConsumer memoryReserver, Executor executor, Supplier<Read> parser) {
        ReadTask task = new ReadTask(context, repeatCounter, workers, memoryReserver, roleSupplier, limits.timeout());
        Read read;
        try {
            read = parser.get();
        } catch (ApiException e) {
            return CompletableFuture.failedFuture(e);
        }
        indexListener.accept(read.indexName());
        Duration timeout = computeLongestTimeout(read.searches());
        Executor stepExecutor = executor.equals(workers) ? task.getWorkers() : executor;
        CompletableFuture<ReadResult<ResponseWriter>> result = regionReader.readDocuments(demand, session -> {
            task.startAttempt(timeout);
            return task.awaitSchemas(session.getCatalog(), read.streamIndexNames())
                    .thenComposeAsync(_ -> read.attempt().apply(task, session), stepExecutor);
        });
        CompletableFuture<ReadResponse> response = result.thenApplyAsync(
                outcome -> switch (outcome) {
                    case ReadResult.Success<ResponseWriter> success ->
                        success.value()
                                .writeResponse(success.point(), memoryReserver)
                                .withRemainingTime(read.searches().size() == 1 ? task.getRemainingTime() : null);
                    case ReadResult.Failure<ResponseWriter> failure ->
                        ResponseWriter.createErrorWriter(read.indexName(), failure.error())
                                .writeResponse(failure.point(), _ -> {});
                },
                stepExecutor);
        response.whenComplete((rendered, failure) -> {
            task.releaseResponses();
            if (failure != null || rendered.status() != 200) {
                task.undoAttempt();
            }
            if (response.isCancelled() || task.hasAbandonedCalls()) {
                result.cancel(false);
                cancelTask(task);
            }
        });
        return response;
    }

    private Duration computeLongestTimeout(List<Search> searches) {
        Duration longest = searches.isEmpty() ? limits.timeout() : Duration.ZERO;
        for (Search search : searches) {
            try {
                Duration timeout = SearchDefinition.readTimeout(
                        new JsonObjectReader(search.body(), "search", "parsing_exception"), limits);
                longest = timeout.compareTo(longest) > 0 ? timeout : longest;
            } catch (ApiException _) {
                // The attempt reports it for that search alone.
                return limits.timeout();
            }
        }
        return longest;
    }

    private void cancelTask(ReadTask task) {
        task.cancel();
        for (String node : context.getTopology().listNodes(context.node().region(), Role.INDEX)) {
            context.endpoint().send(new Address(node, Role.INDEX), Lane.CONTROL, new SearchCancellation(task.getId()));
        }
    }
}
