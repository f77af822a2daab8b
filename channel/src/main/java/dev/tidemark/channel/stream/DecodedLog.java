package dev.tidemark.channel.stream;

import dev.tidemark.channel.ShardFilter;
import dev.tidemark.channel.log.SegmentLog;
import dev.tidemark.core.record.Batch;
import dev.tidemark.core.record.LogRecord;
import dev.tidemark.core.record.RecordCodec;
import dev.tidemark.core.runtime.HeapBudget.FixedPool;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The work that the shard subscriptions of one log share. A batch is decoded once for all shards that are near each
 * other, at the head or behind it, and a frame is encoded once for all copies of a shard. Confined to the event loop.
 */
final class DecodedLog {
    private static final long HEAD_CACHE_BYTES = 16 << 20;
    private static final long REPLAY_CACHE_BYTES = FixedPool.REPLAY_CACHE.getBytes();

    /** A log holds one history, so these determine the records of a frame. */
    private record FrameKey(ShardFilter filter, long firstSeqNo, long lastSeqNo) {}

    private final SegmentLog log;
    private final DecodedBatchCache headCache = new DecodedBatchCache(HEAD_CACHE_BYTES);
    private final DecodedBatchCache replayCache = new DecodedBatchCache(REPLAY_CACHE_BYTES);
    private final FilteredReadQueue<List<DecodedBatch>> reads = new FilteredReadQueue<>(this::startRead);
    private final Map<FrameKey, byte[]> payloads = new HashMap<>();
    private long decodedSeqNo;
    private boolean replaying;

    DecodedLog(SegmentLog log) {
        this.log = log;
    }

    /**
     * Returns the batch that holds the record after {@code afterSeqNo}, or null if it must be read. The event loop
     * decodes each batch at most once.
     */
    @Nullable
    DecodedBatch findBatch(long afterSeqNo) {
        if (afterSeqNo < log.getServedStartSeqNo()) {
            return null;
        }
        Batch newBatch = afterSeqNo >= decodedSeqNo ? log.findInMemory(afterSeqNo) : null;
        if (newBatch != null) {
            decodedSeqNo = newBatch.lastSeqNo();
            headCache.addBatch(DecodedBatch.decodeBatch(newBatch));
        }
        DecodedBatch decoded = headCache.findBatch(afterSeqNo);
        return decoded != null ? decoded : replayCache.findBatch(afterSeqNo);
    }

    /** As {@link SegmentLog#readBatches}. A {@code background} read is for a generation that does not serve. */
    void readBatches(long afterSeqNo, boolean background, Consumer<List<DecodedBatch>> callback) {
        reads.submitRead(afterSeqNo, background, callback);
    }

    /** Encodes {@code records}, which must be all that pass {@code filter} from the first of them to the last. */
    byte[] encodeFrame(ShardFilter filter, List<LogRecord> records) {
        if (records.isEmpty()) {
            return RecordCodec.encodeRecords(records, false);
        }
        return payloads.computeIfAbsent(
                new FrameKey(
                        filter, records.getFirst().seqNo(), records.getLast().seqNo()),
                _ -> RecordCodec.encodeRecords(records, false));
    }

    /** Frees the frames encoded so far. The subscriptions' windows bound those between two calls. */
    void releaseFrames() {
        payloads.clear();
    }

    /** Frees the replayed batches if none has been read since the previous call. */
    void releaseIdleBatches() {
        if (!replaying) {
            replayCache.evictBatches(0);
        }
        replaying = false;
    }

    private void startRead(long afterSeqNo, Consumer<List<DecodedBatch>> callback) {
        log.readBatches(afterSeqNo, DecodedBatch::decodeBatch, batches -> {
            replaying = true;
            batches.forEach(replayCache::addBatch);
            callback.accept(batches);
        });
    }
}
