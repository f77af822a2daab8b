package dev.tidemark.channel.stream;

import dev.tidemark.channel.ShardFilter;
import dev.tidemark.channel.log.SegmentLog;
import dev.tidemark.core.record.Batch;
import dev.tidemark.core.record.LogRecord;
import dev.tidemark.core.record.Tick;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One subscription's position in the log. It moves over consecutive batches only, and stops at a hole. Confined to
 * the event loop.
 *
 * @param <T> the form in which it consumes batches
 */
abstract class LogCursor<T> {
    final SegmentLog log;
    private final Deque<T> readAhead = new ArrayDeque<>();
    private long readAheadBytes;
    private long afterSeqNo;
    private boolean reading;
    private boolean atHole;

    LogCursor(SegmentLog log, long afterSeqNo) {
        this.log = log;
        this.afterSeqNo = afterSeqNo;
    }

    /** Returns the batch that holds the record after {@code afterSeqNo}, or null if it must be read. */
    abstract @Nullable T findItem(long afterSeqNo);

    /** As {@link SegmentLog#readBatches}. */
    abstract void readItems(long afterSeqNo, Consumer<List<T>> callback);

    /** Sends or buffers {@code item}, and returns its last position. */
    abstract long consumeItem(T item, FrameSender sender);

    /** Sends whatever {@link #consumeItem} has buffered. */
    abstract void flushBuffer(FrameSender sender);

    /** Returns what {@code item} counts against the limit on all that has been read and not yet sent. */
    abstract long getBudgetBytes(T item);

    long getReadAheadBytes() {
        return readAheadBytes;
    }

    /** Drops {@code excessBytes} from the end of what has been read and not yet sent, or else all of it. */
    void dropReadAhead(long excessBytes) {
        long maxBytes = Math.max(0, readAheadBytes - excessBytes);
        while (readAheadBytes > maxBytes) {
            releaseItem(readAhead.removeLast());
        }
    }

    private T releaseItem(T item) {
        readAheadBytes -= getBudgetBytes(item);
        return item;
    }

    long getAfterSeqNo() {
        return afterSeqNo;
    }

    boolean isReading() {
        return reading;
    }

    boolean isAtHole() {
        return atHole;
    }

    /**
     * Sends what the log holds through {@code maxSeqNo} and {@code sender} admits. Runs {@code onReadDone} after an
     * asynchronous read.
     */
    void sendAvailable(FrameSender sender, long maxSeqNo, Runnable onReadDone) {
        sender.sendRemainingFragments();
        while (!reading && !atHole && afterSeqNo < Math.min(maxSeqNo, log.getHeadSeqNo()) && sender.canSend()) {
            T item = readAhead.isEmpty() ? findItem(afterSeqNo) : releaseItem(readAhead.removeFirst());
            if (item != null) {
                afterSeqNo = consumeItem(item, sender);
                continue;
            }
            reading = true;
            readItems(afterSeqNo, items -> {
                reading = false;
                atHole = items.isEmpty();
                readAhead.addAll(items);
                readAheadBytes += items.stream().mapToLong(this::getBudgetBytes).sum();
                onReadDone.run();
            });
        }
        if (atHole) {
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
        @Nullable
        Batch findItem(long afterSeqNo) {
            return log.findInMemory(afterSeqNo);
        }

        @Override
        void readItems(long afterSeqNo, Consumer<List<Batch>> callback) {
            log.readBatches(afterSeqNo, Function.identity(), callback);
        }

        @Override
        long consumeItem(Batch batch, FrameSender sender) {
            sender.sendBatch(batch);
            return batch.lastSeqNo();
        }

        @Override
        void flushBuffer(FrameSender sender) {}

        /** Relays are few, so each keeps its whole read. */
        @Override
        long getBudgetBytes(Batch batch) {
            return 0;
        }
    }

    /** Coalesces one shard's records into uncompressed batches, each of which ends at or before the next tick. */
    static final class Filtered extends LogCursor<DecodedBatch> {
        private static final long FRAME_BYTES = 256 << 10;

        private final ShardFilter filter;
        private final DecodedLog decodedLog;
        private final BooleanSupplier background;
        private final List<LogRecord> buffer = new ArrayList<>();
        private long bufferBytes;
        private long sentSeqNo;
        private long bufferedSeqNo;

        Filtered(
                SegmentLog log,
                long afterSeqNo,
                ShardFilter filter,
                DecodedLog decodedLog,
                BooleanSupplier background) {
            super(log, afterSeqNo);
            this.filter = filter;
            this.decodedLog = decodedLog;
            this.background = background;
            this.sentSeqNo = afterSeqNo;
        }

        @Override
        @Nullable
        DecodedBatch findItem(long afterSeqNo) {
            return decodedLog.findBatch(afterSeqNo);
        }

        @Override
        void readItems(long afterSeqNo, Consumer<List<DecodedBatch>> callback) {
            decodedLog.readBatches(
                    afterSeqNo,
                    background.getAsBoolean(),
                    batches -> callback.accept(batches.stream()
                            .map(batch -> batch.selectRecords(filter))
                            .toList()));
        }

        @Override
        long getBudgetBytes(DecodedBatch decoded) {
            return decoded.heapBytes();
        }

        @Override
        long consumeItem(DecodedBatch decoded, FrameSender sender) {
            if (decoded.batch().hasCatalog()) {
                flushBuffer(sender);
            }
            List<LogRecord> records = decoded.records();
            for (int i = 0; i < records.size(); i++) {
                if (decoded.matchesFilter(i, filter) && records.get(i).seqNo() > sentSeqNo) {
                    buffer.add(records.get(i));
                    bufferBytes += DecodedBatch.estimateBytes(records.get(i));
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
            sender.sendBatch(new Batch(sentSeqNo + 1, bufferedSeqNo, tick, decodedLog.encodeFrame(filter, buffer)));
            sentSeqNo = bufferedSeqNo;
            buffer.clear();
            bufferBytes = 0;
        }
    }
}
