package dev.tidemark.channel.source;

import dev.tidemark.channel.log.SegmentLog;
import dev.tidemark.core.record.Batch;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.protocol.history.WritePage;
import dev.tidemark.transport.Request;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads the next writes to an index from a log node's log. Unlike a relay's, it has home's history before a re-seed too. Idempotent. */
public record WriteScan(long indexId, long afterSeqNo) implements Request<WritePage> {
    @Override
    public Class<WritePage> getResponseType() {
        return WritePage.class;
    }

    /** Must be called on the loop of {@code log}. */
    CompletableFuture<WritePage> readPage(SegmentLog log) {
        return log.sync().thenCompose(_ -> {
            long startSeqNo = log.findStoredStartSeqNo(afterSeqNo);
            return log.readStoredBatches(startSeqNo, batches -> createPage(startSeqNo, batches));
        });
    }

    private WritePage createPage(long startSeqNo, List<Batch> batches) {
        return WritePage.fromRecords(
                startSeqNo,
                batches.isEmpty() ? startSeqNo : batches.getLast().lastSeqNo(),
                batches.stream()
                        .flatMap(batch -> batch.decodeRecords().stream())
                        .filter(DocumentRecord.class::isInstance)
                        .map(DocumentRecord.class::cast)
                        .filter(record -> record.indexId() == indexId && record.seqNo() > afterSeqNo)
                        .toList());
    }
}
