package dev.tidemark.gateway.write;

import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.IndexCondition;
import dev.tidemark.core.catalog.WriteHold;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.gateway.http.RestRequest;
import dev.tidemark.protocol.access.Access;
import dev.tidemark.protocol.home.GetCatalogRequest;
import dev.tidemark.protocol.home.HomeClient;
import dev.tidemark.protocol.home.WriteOperation;
import dev.tidemark.protocol.home.WritePriority;
import dev.tidemark.protocol.home.WriteRequest;
import dev.tidemark.protocol.home.WriteResult;
import dev.tidemark.protocol.home.WriteSender;
import dev.tidemark.transport.Lane;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Sends the writes that one request derives from the pages of a search, each page under its {@link IndexCondition}. The pages must not
 * overlap.
 */
final class MatchWriter {
    private static final long RETRY_DELAY_MILLIS = 200;

    private final RestRequest request;
    private final Access role;
    private final HomeClient home;
    private final WriteForwarder forwarder;
    private final WriteOptions options;
    private final Executor workers;
    private final EventLoop loop;

    private History.Position lastPosition = History.Position.NONE;

    MatchWriter(
            RestRequest request,
            HomeClient home,
            WriteForwarder forwarder,
            WriteOptions options,
            Executor workers,
            EventLoop loop) {
        this.loop = loop;
        this.request = request;
        this.role = request.authorizeRequest();
        this.home = home;
        this.forwarder = forwarder;
        this.options = options.withDefaultPriority(WritePriority.LOW);
        this.workers = workers;
    }

    /** Throws status 429 if the request's {@code timeout} has ended. A later snapshot may hold what its client has written since. */
    void checkSnapshotTime() {
        if (options.isExpired(loop.getNanoTime())) {
            throw options.createExpiryFailure();
        }
    }

    /**
     * Fails unless {@code condition} holds in home's catalog, and home accepts writes. A search that leads to no write needs this, because
     * its error or its lack of matches may be outdated too.
     */
    CompletableFuture<Void> checkCondition(IndexCondition condition) {
        return home.callLeader(Lane.REQUEST, new GetCatalogRequest(), true, options.timeout())
                .thenAcceptAsync(
                        response -> {
                            if (response.catalog().writeHold() != null) {
                                throw WriteHold.createRefusal();
                            }

                            condition.findViolation(response.catalog()).ifPresent(violation -> {
                                throw violation.toException();
                            });
                        },
                        workers);
    }

    /**
     * A violation of {@code condition} is the failure of the future, or the result of each operation after it. Each of {@code operations}
     * must have the condition's {@code indexName}, and the {@code seq_no} of its match as {@code if_seq_no}, which no document of
     * another index has. Operations that are refused for lack of capacity are sent again, until {@code timeout} passes without progress.
     */
    CompletableFuture<List<WriteResult>> sendPage(IndexCondition condition, List<WriteOperation> operations) {
        return sendWithRetries(
                condition,
                operations.stream()
                        .map(operation -> operation.restrictToRole(role))
                        .toList(),
                System.nanoTime());
    }

    private CompletableFuture<List<WriteResult>> sendWithRetries(
            IndexCondition condition, List<WriteOperation> operations, long progressNanos) {
        return sendOperations(condition, operations).thenCompose(results -> {
            // Home refuses either a whole request or its last operations.
            List<WriteResult> executed = results.stream()
                    .takeWhile(result -> !WriteSender.isOverloadError(result.error()))
                    .toList();
            long lastProgressNanos = executed.isEmpty() ? progressNanos : System.nanoTime();
            if (executed.size() == results.size()
                    || !results.stream()
                            .skip(executed.size())
                            .allMatch(result -> WriteSender.isOverloadError(result.error()))
                    || System.nanoTime() - lastProgressNanos > options.timeout().toNanos()) {
                return CompletableFuture.completedFuture(results);
            }
            return CompletableFuture.runAsync(
                            request::authorizeRequest,
                            CompletableFuture.delayedExecutor(RETRY_DELAY_MILLIS, TimeUnit.MILLISECONDS, workers))
                    .thenCompose(_ -> sendWithRetries(
                            condition, operations.subList(executed.size(), operations.size()), lastProgressNanos))
                    .exceptionally(_ -> results.subList(executed.size(), results.size()))
                    .thenApply(remaining ->
                            Stream.concat(executed.stream(), remaining.stream()).toList());
        });
    }

    private CompletableFuture<List<WriteResult>> sendOperations(
            IndexCondition condition, List<WriteOperation> operations) {

        // The snapshot of an abandoned request may hold what its client has written since.
        return request.confirmConnection()
                .thenComposeAsync(
                        _ -> forwarder.sendRequest(
                                new WriteRequest(operations)
                                        .withIndexCondition(condition)
                                        .withPrecedingPosition(lastPosition),
                                options.withStartNanos(loop.getNanoTime())),
                        workers)
                .thenApply(this::recordPosition);
    }

    private List<WriteResult> recordPosition(List<WriteResult> results) {
        History.Position position = WriteResult.findLastPosition(results);
        lastPosition = position.seqNo() > lastPosition.seqNo() ? position : lastPosition;
        return results;
    }

    /** Returns the position of the last saved write, or {@link History.Position#NONE}. */
    History.Position getLastPosition() {
        return lastPosition;
    }
}
