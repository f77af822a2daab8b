package dev.tidemark.channel.relay;

import dev.tidemark.channel.log.SegmentLog;
import dev.tidemark.channel.relay.BatchRequest.BatchPage;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.record.Batch;
import dev.tidemark.core.record.RecordCodec;
import dev.tidemark.core.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers a {@link BatchRequest} without decoding a record. It occupies at most one disk thread, so it cannot delay the log's syncs. Confined to the loop of the log. */
final class BatchService {
    private static final long MAX_DECODED_PAGE_BYTES = 1 << 20;
    private static final int MAX_QUEUED_READ_COUNT = 128;

    private final SegmentLog log;
    private final EventLoop loop;
    private CompletableFuture<?> lastDiskRead = CompletableFuture.allOf();
    private int queuedReadCount;

    BatchService(SegmentLog log, EventLoop loop) {
        this.log = log;
        this.loop = loop;
    }

    CompletableFuture<BatchPage> readPage(BatchRequest request) {
        Batch firstBatch = log.findInMemory(request.afterSeqNo());
        if (firstBatch != null && !request.includesCatalog()) {
            return CompletableFuture.completedFuture(createPage(
                    request,
                    Stream.iterate(firstBatch, Objects::nonNull, batch -> log.findInMemory(batch.lastSeqNo()))
                            .iterator(),
                    null));
        }
        if (queuedReadCount == MAX_QUEUED_READ_COUNT) {
            throw ApiException.rejected(MAX_QUEUED_READ_COUNT + " reads of past changes are queued at the relay");
        }
        queuedReadCount++;
        CompletableFuture<BatchPage> page = lastDiskRead.thenComposeAsync(_ -> readFromDisk(request), loop);
        lastDiskRead = page.handleAsync((_, _) -> queuedReadCount--, loop);
        return page;
    }

    private CompletableFuture<BatchPage> readFromDisk(BatchRequest request) {
        CompletableFuture<List<Batch>> read = new CompletableFuture<>();
        log.readBatches(request.afterSeqNo(), Function.identity(), read::complete);
        return read.thenCompose(batches -> batches.isEmpty() || !request.includesCatalog()
                ? CompletableFuture.completedFuture(createPage(request, batches.iterator(), null))
                : log.readCatalog(request.afterSeqNo())
                        .thenApplyAsync(
                                catalog -> createPage(
                                        request,
                                        batches.iterator(),
                                        catalog.orElseThrow(() -> ApiException.unavailable(
                                                "the relay has not synced the record after seq_no "
                                                        + request.afterSeqNo()))),
                                loop));
    }

    private BatchPage createPage(BatchRequest request, Iterator<Batch> batches, @Nullable Catalog catalog) {
        List<Batch> selected = new ArrayList<>();
        long decodedBytes = 0;
        while (decodedBytes < MAX_DECODED_PAGE_BYTES
                && (selected.isEmpty() || selected.getLast().lastSeqNo() < request.lastSeqNo())
                && batches.hasNext()) {
            selected.add(batches.next());
            decodedBytes += RecordCodec.getDecodedSize(selected.getLast().payload());
        }
        return new BatchPage(
                selected.isEmpty()
                        ? 0
                        : log.getHistory().findEpochId(selected.getLast().lastSeqNo()),
                log.getHeadSeqNo(),
                selected,
                catalog);
    }
}
