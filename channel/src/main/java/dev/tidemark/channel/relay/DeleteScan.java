package dev.tidemark.channel.relay;

import dev.tidemark.channel.log.SegmentLog;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.record.Batch;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.transport.Request;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads the next deletes of an index from a relay's log, which holds a region's only tombstones. Idempotent. */
public record DeleteScan(long indexId, long afterSeqNo) implements Request<DeleteScan.DeletePage> {
    /**
     * All deletes of the index in a range of positions. The range is empty if the log has no further record.
     *
     * @param afterSeqNo above the requested one if the log lacks the records in between
     */
    public record DeletePage(
            List<History.Epoch> epochs, long afterSeqNo, long lastSeqNo, List<DocumentRecord.Delete> deletes) {}

    private record BatchDeletes(long lastSeqNo, List<DocumentRecord.Delete> deletes) {}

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
                this::selectDeletes,
                batches -> page.complete(new DeletePage(
                        log.getHistory().epochs(),
                        startSeqNo,
                        batches.isEmpty() ? startSeqNo : batches.getLast().lastSeqNo(),
                        batches.stream()
                                .flatMap(batch -> batch.deletes().stream())
                                .toList())));
        return page;
    }

    private BatchDeletes selectDeletes(Batch batch) {
        return new BatchDeletes(
                batch.lastSeqNo(),
                batch.decodeRecords().stream()
                        .filter(record -> record instanceof DocumentRecord.Delete delete
                                && delete.indexId() == indexId
                                && delete.seqNo() > afterSeqNo)
                        .map(DocumentRecord.Delete.class::cast)
                        .toList());
    }
}
