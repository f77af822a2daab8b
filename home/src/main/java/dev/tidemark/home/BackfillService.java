package dev.tidemark.home;

import dev.tidemark.channel.backfill.BackfillChunk;
import dev.tidemark.channel.backfill.BackfillRequest;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.record.RecordCodec;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.core.runtime.ThreadPriority;
import dev.tidemark.core.runtime.Threads;
import dev.tidemark.home.store.DocumentStore;
import dev.tidemark.home.store.RangeScan;
import dev.tidemark.transport.RoleContext;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicBoolean;

/** Answers backfill requests from this node's store, leader or not, on half of the cores, or on all for generated rows. Thread-safe. */
final class BackfillService implements AutoCloseable {
    private static final int MAX_QUEUED_REQUEST_COUNT = 256;

    /** The store is written after the stream is sent. A refusal would cost the region a retry and a round trip. */
    private static final Duration MARK_POLL_INTERVAL = Duration.ofMillis(20);

    private static final int MAX_MARK_POLL_COUNT = 25;

    private final EventLoop loop;
    private final DocumentStore store;
    private final ThreadPoolExecutor executor;
    private final Counter sentDocuments;

    BackfillService(RoleContext context, DocumentStore store) {
        this.store = store;
        loop = context.loop();
        int threadCount = Math.max(1, Runtime.getRuntime().availableProcessors() / (store.hasGeneratedRows() ? 1 : 2));
        ThreadFactory threads = Threads.createFactory("home-backfill");
        ThreadFactory bulkThreads = ThreadPriority.createBulkFactory(threads);
        AtomicBoolean hasNormalThread = new AtomicBoolean();
        // One thread keeps its normal priority, which guarantees a share on a saturated node (I7). So it must not end.
        ThreadFactory mixedThreads =
                worker -> (hasNormalThread.getAndSet(true) ? bulkThreads : threads).newThread(worker);
        executor = Threads.createBoundedPool(mixedThreads, threadCount, MAX_QUEUED_REQUEST_COUNT);
        executor.allowCoreThreadTimeOut(false);
        sentDocuments = context.metrics().counter("tidemark.home.backfill.documents");
        context.endpoint()
                .onRequest(
                        BackfillRequest.class,
                        Runnable::run,
                        (sender, request) -> submitRequest(
                                request,
                                context.getTopology()
                                        .areInSameRegion(
                                                sender.node(), context.node().name()),
                                MAX_MARK_POLL_COUNT));
    }

    private CompletableFuture<BackfillChunk> submitRequest(
            BackfillRequest request, boolean sameRegion, int remainingPollCount) {
        if (store.getState().seqNo() < request.minimumMark() && remainingPollCount > 0) {
            return loop.createDelay(MARK_POLL_INTERVAL)
                    .thenCompose(_ -> submitRequest(request, sameRegion, remainingPollCount - 1));
        }
        try {
            return CompletableFuture.supplyAsync(() -> readChunk(request, sameRegion), executor);
        } catch (RejectedExecutionException _) {
            return CompletableFuture.failedFuture(
                    ApiException.rejected(MAX_QUEUED_REQUEST_COUNT + " backfill requests are queued on this log node"));
        }
    }

    /** Within a region, half of the compression's CPU time is worth 7% more bytes; see journal/generated-store.md. */
    private BackfillChunk readChunk(BackfillRequest request, boolean sameRegion) {
        if (request.range().getWidth() == 0) {
            throw ApiException.illegalArgument("the hash range of a backfill request is empty: " + request.range());
        }
        long minimumMark = Math.max(request.minimumMark(), request.indexId());
        RangeScan scan = store.scanRange(request, minimumMark)
                .orElseThrow(() -> ApiException.unavailable("this log node has not applied seqNo " + minimumMark));
        // The range of a deleted index is empty, which must not pass for its documents having been deleted.
        if (scan.state().catalog().findIndex(request.indexId()).isEmpty()) {
            throw ApiException.indexNotFound("id " + request.indexId());
        }
        sentDocuments.increment(scan.records().size());
        return new BackfillChunk(
                scan.range(),
                scan.state().seqNo(),
                scan.state().catalog().history(),
                sameRegion
                        ? RecordCodec.compressRecordsFast(scan.records())
                        : RecordCodec.encodeRecords(scan.records(), true));
    }

    /** Does not interrupt a running scan; the store's closing waits for it. */
    @Override
    public void close() {
        executor.shutdown();
    }
}
