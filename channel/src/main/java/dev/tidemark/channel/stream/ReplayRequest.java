package dev.tidemark.channel.stream;

import dev.tidemark.channel.ShardFilter;
import dev.tidemark.channel.log.SegmentLog;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.record.Batch;
import dev.tidemark.core.record.LogRecord;
import dev.tidemark.core.record.RecordCodec;
import dev.tidemark.transport.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Reads a shard's next records on the way to a read point from a relay's log, also those before a re-seed, which no subscription
 * receives. Idempotent.
 *
 * @param history that of the read point. The records of any other history are not returned.
 */
public record ReplayRequest(long afterSeqNo, long pointSeqNo, History history, ShardFilter filter)
        implements Request<ReplayRequest.ReplayPage> {
    /** Consecutive batches, of which the first may begin before the requested position. Empty if the log lacks that position. */
    public record ReplayPage(List<Batch> batches) {}

    @Override
    public Class<ReplayPage> getResponseType() {
        return ReplayPage.class;
    }

    /** Must be called on the loop of {@code log}. */
    CompletableFuture<ReplayPage> readPage(SegmentLog log) {
        return log.readCatalog(afterSeqNo)
                .thenCompose(catalog -> catalog.isEmpty()
                        ? CompletableFuture.completedFuture(new ReplayPage(List.of()))
                        : log.readStoredBatches(
                                afterSeqNo,
                                batches -> selectBatches(catalog.get().history(), batches)));
    }

    /** {@code startHistory} is the history that the log had before {@code batches}. */
    private ReplayPage selectBatches(History startHistory, List<Batch> batches) {
        List<Batch> selected = new ArrayList<>();
        History logHistory = startHistory;
        for (Batch batch : batches) {
            long seqNo = batch.lastSeqNo();
            logHistory = batch.findCatalog().map(Catalog::history).orElse(logHistory);
            if (seqNo > pointSeqNo || logHistory.findEpochId(seqNo) != history.findEpochId(seqNo)) {
                break;
            }
            List<LogRecord> records =
                    DecodedBatch.decodeBatch(batch).selectRecords(filter).records();
            selected.add(new Batch(batch.firstSeqNo(), seqNo, batch.tick(), RecordCodec.encodeRecords(records, false)));
        }
        return new ReplayPage(selected);
    }
}
