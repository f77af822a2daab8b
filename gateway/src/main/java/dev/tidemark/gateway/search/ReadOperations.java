package dev.tidemark.gateway.search;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.record.DocumentRecord.Put;
import dev.tidemark.gateway.read.FreshnessDemand;
import dev.tidemark.gateway.read.ReadResult;
import dev.tidemark.gateway.read.ReadSession;
import dev.tidemark.gateway.read.RegionReader;
import dev.tidemark.gateway.search.DocumentLookup.Item;
import dev.tidemark.gateway.search.SearchOperation.Search;
import dev.tidemark.index.search.SearchCancellation;
import dev.tidemark.index.search.SearchLimits;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.RoleContext;
import io.micrometer.core.instrument.Counter;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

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

    /** A parsed request: the index whose generation it reports, and one attempt of it. */
    private record Read(
            String indexName, BiFunction<ReadTask, ReadSession, CompletableFuture<ResponseWriter>> attempt) {}

    public ReadOperations(RoleContext context, RegionReader regionReader, Executor workers) {
        this.context = context;
        this.workers = workers;
        this.regionReader = regionReader;
        this.limits = SearchLimits.readLimits(context.settings());
        repeatCounter = context.metrics().counter("tidemark.search.repeated");
    }

    public CompletableFuture<ReadResponse> search(
            @Nullable String indexName,
            Map<String, String> parameters,
            byte[] body,
            FreshnessDemand demand,
            LongConsumer memoryReserver) {
        return executeRead(
                demand,
                memoryReserver,
                selectExecutor(body),
                () -> createSearchRead(ReadRequests.parseSearch(indexName, parameters, body)));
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
                selectExecutor(body),
                () -> createSearchRead(ReadRequests.parseCount(indexName, parameters, body)));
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
        return executeRead(demand, memoryReserver, selectExecutor(body), () -> {
            List<Search> searches = ReadRequests.parseMultiSearch(indexName, parameters, body);
            return new Read(
                    searches.getFirst().indexName(),
                    (task, session) -> new MultiSearchOperation(searches, task, session, limits).executeSearches());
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
                        item.source().filterSource(document.source()),
                        point,
                        ResponseWriter.findGeneration(point, indexName));
            });
        });
    }

    private Read createSearchRead(Search search) {
        return new Read(
                search.indexName(),
                (task, session) -> ComposedSearch.executeSearch(search, task, session, limits, new AtomicLong()));
    }

    private static Read createLookupRead(List<Item> items, Function<DocumentLookup, ResponseWriter> renderer) {
        return new Read(
                items.getFirst().indexName(),
                (_, session) -> DocumentLookup.lookUpDocuments(session, items).thenApply(renderer));
    }

    private Executor selectExecutor(byte[] body) {
        return body.length <= MAX_INLINE_BODY_BYTES ? Runnable::run : workers;
    }

    /** {@code executor} starts each attempt and renders the response, which for a lookup includes its source filter. */
    private CompletableFuture<ReadResponse> executeRead(
            FreshnessDemand demand, LongConsumer memoryReserver, Executor executor, Supplier<Read> parser) {
        ReadTask task = new ReadTask(context.loop(), repeatCounter, workers, memoryReserver);
        Read read;
        try {
            read = parser.get();
        } catch (ApiException e) {
            return CompletableFuture.failedFuture(e);
        }
        CompletableFuture<ReadResult<ResponseWriter>> result = regionReader.read(
                demand,
                session -> CompletableFuture.completedFuture(session)
                        .thenComposeAsync(_ -> read.attempt().apply(task, session), executor));
        CompletableFuture<ReadResponse> response = result.thenApplyAsync(
                outcome -> switch (outcome) {
                    case ReadResult.Success<ResponseWriter> success ->
                        success.value().writeResponse(success.point(), memoryReserver);
                    case ReadResult.Failure<ResponseWriter> failure ->
                        ResponseWriter.createErrorWriter(read.indexName(), failure.error())
                                .writeResponse(failure.point(), _ -> {});
                },
                executor);
        response.whenComplete((_, _) -> {
            if (response.isCancelled() && result.cancel(false)) {
                cancelTask(task);
            }
        });
        return response;
    }

    private void cancelTask(ReadTask task) {
        task.cancel();
        for (String node : context.getTopology().listNodes(context.node().region(), Role.INDEX)) {
            context.endpoint().send(new Address(node, Role.INDEX), Lane.CONTROL, new SearchCancellation(task.getId()));
        }
    }
}
