package dev.tidemark.gateway.changes;

import dev.tidemark.core.ApiException;
import dev.tidemark.gateway.http.RestRequest;
import dev.tidemark.gateway.http.RestResponse;
import dev.tidemark.gateway.read.FreshnessDemand;
import dev.tidemark.gateway.read.ReadPoint;
import dev.tidemark.gateway.read.ReadResult;
import dev.tidemark.gateway.region.ReadProtocol;
import dev.tidemark.gateway.search.ReadResponse;
import dev.tidemark.gateway.search.ResponseWriter;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One request for changes. It reads a page at each new watermark, until one has a change or its wait ends. */
final class ChangePoll {
    private final ChangeFeed feed;
    private final RestRequest request;
    private final ChangeQuery query;
    private final FreshnessDemand demand;
    private final long deadlineNanos;
    private final PageReservation reservation;
    private final CompletableFuture<RestResponse> response = new CompletableFuture<>();
    private volatile CompletableFuture<?> currentStep = CompletableFuture.allOf();

    ChangePoll(ChangeFeed feed, RestRequest request) {
        this.feed = feed;
        this.request = request;
        reservation = new PageReservation(request::reserveMemory);
        query = ChangeQuery.parseQuery(request);
        demand = feed.protocol().parseDemand(request);
        deadlineNanos = feed.context().loop().getNanoTime() + query.waitTime().toNanos();
    }

    CompletableFuture<RestResponse> start() {
        request.cancelOnDisconnect(response).whenComplete((_, _) -> currentStep.cancel(false));
        readPage(null);
        return response;
    }

    private void readPage(@Nullable ChangeCursor cursor) {
        awaitStep(
                feed.reader()
                        .readDocuments(
                                demand,
                                session -> new ChangePage(feed, query, cursor, session, reservation.beginPage())
                                        .collectChanges(session)),
                this::handleResult);
    }

    private void handleResult(ReadResult<ChangePage> result) {
        // The key may have been revoked during the wait.
        request.authorizeRequest();
        switch (result) {
            case ReadResult.Failure<ChangePage>(ReadPoint point, ApiException error) ->
                sendResponse(ResponseWriter.createErrorWriter(query.indexName(), error), point);
            case ReadResult.Success<ChangePage>(ReadPoint point, ChangePage page) -> {
                Duration remainingTime =
                        Duration.ofNanos(deadlineNanos - feed.context().loop().getNanoTime());
                if (page.getChangeCount() == 0
                        && remainingTime.isPositive()
                        && !feed.monitor().isStopped()) {
                    ChangeCursor cursor = page.getCursor();
                    awaitStep(feed.monitor().awaitAdvance(cursor.seqNo(), remainingTime), _ -> readPage(cursor));
                } else {
                    sendResponse(
                            ResponseWriter.createObjectWriter(200, query.indexName(), page::writeProperties), point);
                    feed.changeCounter().increment(page.getChangeCount());
                }
            }
        }
    }

    private <T> void awaitStep(CompletableFuture<T> step, Consumer<T> continuation) {
        currentStep = step;
        if (response.isDone()) {
            step.cancel(false);
            return;
        }
        step.thenAcceptAsync(continuation, feed.workers()).whenComplete((_, failure) -> {
            if (failure != null) {
                response.completeExceptionally(failure);
            }
        });
    }

    private void sendResponse(ResponseWriter writer, ReadPoint point) {
        ReadResponse rendered = writer.writeResponse(point, _ -> {});
        response.complete(ReadProtocol.addHeaders(
                RestResponse.ofJson(rendered.status(), rendered.body()), point, rendered.generation()));
    }
}
