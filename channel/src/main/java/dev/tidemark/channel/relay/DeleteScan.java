package dev.tidemark.channel.relay;

import dev.tidemark.channel.log.SegmentLog;
import dev.tidemark.core.record.Batch;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.protocol.history.DeletePage;
import dev.tidemark.transport.Request;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads the next deletes of an index from a relay's log, which holds a region's only tombstones, and with {@code includesPuts} its puts and updates. Idempotent. */
public record DeleteScan(long indexId, long afterSeqNo, boolean includesPuts) implements Request<DeletePage> {

    private record BatchRecords(long lastSeqNo, List<DocumentRecord> records) {}

    @Override
    public Class<DeletePage> getResponseType() {
        return DeletePage.class;
    }

    /** Must be called on the loop of {@code log}. */
    CompletableFuture<DeletePage> readPage(SegmentLog log) {
        long startSeqNo = log.listRanges().stream()
                .filter(range -> range.lastSeqNo() > Math.max(afterSeqNo, range.afterSeqNo()))
                .mapToLong(range -> Math.max(afterSeqNo, range.afterSeqNo()))
                .findFirst()
                .orElse(afterSeqNo);
        CompletableFuture<DeletePage> page = new CompletableFuture<>();
        log.readBatches(
                startSeqNo,
                this::selectRecords,
                batches -> page.complete(new DeletePage(
                        log.getHistory().epochs(),
                        startSeqNo,
                        batches.isEmpty() ? startSeqNo : batches.getLast().lastSeqNo(),
                        log.getHeadSeqNo(),
                        collectRecords(batches, DocumentRecord.Delete.class),
                        collectRecords(batches, DocumentRecord.Put.class),
                        collectRecords(batches, DocumentRecord.Update.class))));
        return page;
    }

    private static <T> List<T> collectRecords(List<BatchRecords> batches, Class<T> type) {
        return batches.stream()
                .flatMap(batch -> batch.records().stream())
                .filter(type::isInstance)
                .map(type::cast)
                .toList();
    }

    private BatchRecords selectRecords(Batch batch) {
        return new BatchRecords(
                batch.lastSeqNo(),
                batch.decodeRecords().stream()
                        .filter(DocumentRecord.class::isInstance)
                        .map(DocumentRecord.class::cast)
                        .filter(record -> record.indexId() == indexId
                                && record.seqNo() > afterSeqNo
                                && (includesPuts || record instanceof DocumentRecord.Delete))
                        .toList());
    }
}
