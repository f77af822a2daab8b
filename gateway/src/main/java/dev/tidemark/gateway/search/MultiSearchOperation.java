package dev.tidemark.gateway.search;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Futures;
import dev.tidemark.gateway.read.ReadSession;
import dev.tidemark.gateway.search.SearchOperation.Search;
import dev.tidemark.query.JsonOutput;
import dev.tidemark.query.SearchLimits;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** One attempt of an {@code _msearch}. Every item is answered at the same read point. */
final class MultiSearchOperation {
    private final List<Search> searches;
    private final ReadTask task;
    private final ReadSession session;
    private final SearchLimits limits;
    private final AtomicLong responseByteCount = new AtomicLong();

    MultiSearchOperation(List<Search> searches, ReadTask task, ReadSession session, SearchLimits limits) {
        this.searches = searches;
        this.task = task;
        this.session = session;
        this.limits = limits;
    }

    /**
     * Starts every item at once, because replicas hold the read point's readers only briefly. An item that finds the
     * search queues full fails by itself with 429.
     */
    CompletableFuture<ResponseWriter> executeSearches() {
        // An item must not time out because another item's unavailable index made the request repeat.
        task.restartTimeouts();
        List<CompletableFuture<ResponseWriter>> items =
                searches.stream().map(this::executeItem).toList();
        return CompletableFuture.allOf(items.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> (point, memoryReserver) -> {
                    byte[] body = JsonOutput.writeObject(
                            output -> {
                                output.getGenerator()
                                        .writeNumberProperty("took", task.getElapsedMillis())
                                        .writeArrayPropertyStart("responses");
                                items.forEach(item -> output.writeRawValue(item.join()
                                        .writeResponse(point, memoryReserver)
                                        .body()));
                                output.getGenerator().writeEndArray();
                            },
                            memoryReserver);
                    return new ReadResponse(
                            200,
                            body,
                            point,
                            ResponseWriter.findGeneration(
                                    point, searches.getFirst().indexName()));
                });
    }

    private CompletableFuture<ResponseWriter> executeItem(Search search) {
        return CompletableFuture.completedFuture(search.body())
                .thenAccept(NeighborClauses::rejectInternalParameters)
                .thenCompose(_ -> ComposedSearch.executeSearch(search, task, session, limits, responseByteCount))
                .exceptionallyCompose(failure -> Futures.unwrapFailure(failure) instanceof ApiException error
                        ? CompletableFuture.completedFuture(ResponseWriter.createErrorWriter(search.indexName(), error))
                        // Any other failure makes the region reader repeat the whole read at a newer point.
                        : CompletableFuture.failedFuture(failure));
    }
}
