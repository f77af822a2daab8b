package dev.tidemark.channel.stream;

import dev.tidemark.channel.ShardFilter;
import dev.tidemark.channel.log.SegmentLog;
import dev.tidemark.core.record.Batch;
import dev.tidemark.core.record.LogRecord;
import dev.tidemark.core.record.RecordCodec;
import dev.tidemark.core.record.Tick;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One subscription's position in the log. It moves over consecutive batches only, and stops at a hole. Confined to
 * the event loop.
 *
 * @param <T> the form in which it consumes batches
 */
abstract class LogCursor<T> {
    private final SegmentLog log;
    private final Deque<T> readAhead = new ArrayDeque<>();
    private long afterSeqNo;
    private boolean reading;
    private boolean atHole;

    LogCursor(SegmentLog log, long afterSeqNo) {
        this.log = log;
        this.afterSeqNo = afterSeqNo;
    }

    /** Starts {@code read} now or later. It runs its argument when it has ended. */
    abstract void scheduleRead(long afterSeqNo, Consumer<Runnable> read);

    /** Converts a batch on the disk executor. */
    abstract T convertBatch(Batch batch);

    /** Converts a batch on the event loop, or returns null if that would be too expensive. */
    abstract @Nullable T convertOnLoop(Batch batch);

    /** Sends or buffers {@code item}, and returns its last position. */
    abstract long consumeItem(T item, FrameSender sender);

    /** Sends whatever {@link #consumeItem} has buffered. */
    abstract void flushBuffer(FrameSender sender);

    boolean isAtHole() {
        return atHole;
    }

    /** Sends what the log holds and {@code sender} admits. Runs {@code onReadDone} after an asynchronous read. */
    void sendAvailable(FrameSender sender, Runnable onReadDone) {
        while (!reading && !atHole && afterSeqNo < log.getHeadSeqNo() && sender.canSend()) {
            T item = readAhead.pollFirst();
            if (item == null) {
                Batch batch = log.findInMemory(afterSeqNo);
                item = batch == null ? null : convertOnLoop(batch);
            }
            if (item != null) {
                afterSeqNo = consumeItem(item, sender);
                continue;
            }
            reading = true;
            scheduleRead(
                    afterSeqNo,
                    onEnded -> log.readBatches(afterSeqNo, this::convertBatch, items -> {
                        reading = false;
                        atHole = items.isEmpty();
                        readAhead.addAll(items);
                        // The next read joins the queue before this one leaves it, and so keeps its priority.
                        onReadDone.run();
                        onEnded.run();
                    }));
        }
        if (atHole || sender.isPartialFrameDue()) {
            flushBuffer(sender);
        }
        if (afterSeqNo >= log.getHeadSeqNo()) {
            sender.endBacklog();
        }
    }

    /** Forwards batches unchanged. */
    static final class Unfiltered extends LogCursor<Batch> {
        Unfiltered(SegmentLog log, long afterSeqNo) {
            super(log, afterSeqNo);
        }

        @Override
        void scheduleRead(long afterSeqNo, Consumer<Runnable> read) {
            read.accept(() -> {});
        }

        @Override
        Batch convertBatch(Batch batch) {
            return batch;
        }

        @Override
        Batch convertOnLoop(Batch batch) {
            return batch;
        }

        @Override
        long consumeItem(Batch batch, FrameSender sender) {
            sender.sendBatch(batch);
            return batch.lastSeqNo();
        }

        @Override
        void flushBuffer(FrameSender sender) {}
    }

    /** Coalesces one shard's records into uncompressed batches, each of which ends at or before the next tick. */
    static final class Filtered extends LogCursor<DecodedBatch> {
        private static final long FRAME_BYTES = 256 << 10;

        private final ShardFilter filter;
        private final DecodedBatchCache cache;
        private final FilteredReadQueue reads;
        private final List<LogRecord> buffer = new ArrayList<>();
        private long bufferBytes;
        private long sentSeqNo;
        private long bufferedSeqNo;

        Filtered(
                SegmentLog log, long afterSeqNo, ShardFilter filter, DecodedBatchCache cache, FilteredReadQueue reads) {
            super(log, afterSeqNo);
            this.filter = filter;
            this.cache = cache;
            this.reads = reads;
            this.sentSeqNo = afterSeqNo;
        }

        @Override
        void scheduleRead(long afterSeqNo, Consumer<Runnable> read) {
            reads.submitRead(afterSeqNo, read);
        }

        @Override
        DecodedBatch convertBatch(Batch batch) {
            return DecodedBatch.decodeBatch(batch);
        }

        @Override
        @Nullable
        DecodedBatch convertOnLoop(Batch batch) {
            return cache.findDecoded(batch);
        }

        @Override
        long consumeItem(DecodedBatch decoded, FrameSender sender) {
            if (decoded.batch().hasCatalog()) {
                flushBuffer(sender);
            }
            List<LogRecord> records = decoded.records();
            for (int i = 0; i < records.size(); i++) {
                LogRecord record = records.get(i);
                if (decoded.matchesFilter(i, filter) && record.seqNo() > sentSeqNo) {
                    buffer.add(record);
                    bufferBytes += DecodedBatch.estimateBytes(record);
                }
            }
            bufferedSeqNo = decoded.batch().lastSeqNo();
            if (decoded.batch().tick() != null || bufferBytes >= FRAME_BYTES) {
                flushBuffer(sender);
            }
            return bufferedSeqNo;
        }

        /**
         * An interval without a matching record is left for the next frame to cover. Before a hole there is no next
         * frame, and the subscriber recognizes the gap only once its position has reached the hole.
         */
        @Override
        void flushBuffer(FrameSender sender) {
            if (buffer.isEmpty() && !(isAtHole() && bufferedSeqNo > sentSeqNo)) {
                return;
            }
            Tick tick = !buffer.isEmpty() && buffer.getLast() instanceof Tick last ? last : null;
            sender.sendBatch(new Batch(sentSeqNo + 1, bufferedSeqNo, tick, RecordCodec.encodeRecords(buffer, false)));
            sentSeqNo = bufferedSeqNo;
            buffer.clear();
            bufferBytes = 0;
        }
    }
}
