package dev.tidemark.index.backfill;

import dev.tidemark.channel.backfill.BackfillChunk;
import dev.tidemark.channel.backfill.BackfillRequest;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.core.record.RecordCodec;
import dev.tidemark.index.runtime.IndexMetrics;
import dev.tidemark.index.runtime.TaskScope;
import dev.tidemark.index.store.BackfillProgress;
import dev.tidemark.index.store.BackfillProgress.PendingRange;
import dev.tidemark.index.store.RecordSink;
import dev.tidemark.index.store.ShardWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the pending ranges of a shard beside one gapless subscription. It requests consecutive slices in a pipeline,
 * accepts their chunks in cursor order, and indexes one at a time, because a shard has one buffer. Confined to the
 * event loop.
 *
 * <p>Every request's minimum mark is the end of the live records handed to the writer so far, which is at or past the
 * position of the subscription. A chunk is accepted only once the live stream has been applied through its mark.
 */
public final class Backfill {
    private static final Logger LOG = LoggerFactory.getLogger(Backfill.class);
    private static final Duration RETRY_DELAY = Duration.ofMillis(250);
    private static final Duration MERGE_POLL_INTERVAL = Duration.ofMillis(50);
    private static final int FAILURES_PER_WARNING = 500;

    /** Above this count of recent ids, the requested range is reduced. */
    private static final int MAX_RECENT_IDS = 100_000;

    /** What all backfills of a node share. */
    public record Environment(Executor executor, int chunkBytes, IndexMetrics metrics) {}

    /** A part of a pending range that has been requested. */
    private static final class Slice {
        final long sinceSeqNo;
        HashRange range;
        long minimumMark;

        @Nullable
        BackfillChunk chunk;

        boolean accepted;

        Slice(HashRange range, long sinceSeqNo) {
            this.range = range;
            this.sinceSeqNo = sinceSeqNo;
        }
    }

    private record IndexedChunk(int documentCount, boolean awaitsMerges) {}

    private final Environment environment;
    private final TaskScope scope;
    private final ShardId shard;
    private final ChunkSource source;
    private final ShardWriter shardWriter;
    private final BackfillWriter writer;
    private final boolean startsEmpty;
    private final ChunkSizer sizer = new ChunkSizer();

    /** Consecutive, from the cursor on. */
    private final List<Slice> slices = new ArrayList<>();

    private BackfillProgress progress;
    private Runnable onComplete = () -> {};
    private History history = History.EMPTY;
    private long appliedSeqNo;
    private long dispatchedSeqNo;
    private long prunedSeqNo;
    private boolean indexing;
    private int windowSize;

    /** Keeps a reduced range from growing back at once. The requests that were dropped still occupy the source. */
    private int windowLimit = Integer.MAX_VALUE;

    private long failureCount;

    /** With {@code startsEmpty}, {@code writer} has no documents. */
    public Backfill(
            Environment environment,
            TaskScope scope,
            ShardId shard,
            ChunkSource source,
            ShardWriter writer,
            BackfillProgress progress,
            boolean startsEmpty) {
        this.environment = environment;
        this.scope = scope;
        this.shard = shard;
        this.source = source;
        shardWriter = writer;
        this.writer = new BackfillWriter(writer, progress.liveFromSeqNo(), startsEmpty);
        this.progress = progress;
        this.startsEmpty = startsEmpty;
    }

    /** Starts beside a subscription after {@code seqNo}. {@code onComplete} runs when the last chunk is indexed, and the final merges have ended. */
    public void start(long seqNo, History history, Runnable onComplete) {
        this.onComplete = onComplete;
        dispatchedSeqNo = seqNo;
        finishLiveStep(seqNo, history);
    }

    public BackfillProgress getProgress() {
        return progress;
    }

    public long estimateDocumentsTotal() {
        long pendingWidth = progress.pendingRanges().stream()
                .mapToLong(pending -> pending.range().getWidth())
                .sum();
        return progress.documentsDone() + sizer.estimateDocumentCount(pendingWidth);
    }

    /** Sets the count of slices in the pipeline. It starts at 0, which pauses the backfill. */
    public void setWindowSize(int windowSize) {
        this.windowSize = windowSize;
        requestSlices();
    }

    /** Returns the sink for the live records through {@code endSeqNo}, for use on any thread. */
    public RecordSink beginLiveStep(long endSeqNo) {
        dispatchedSeqNo = endSeqNo;
        // A later request has a minimum mark of at least endSeqNo, so only the current slices can miss these records.
        long cursor = progress.isComplete()
                ? HashRange.HASH_COUNT
                : progress.pendingRanges().getFirst().range().start();
        HashRange requestedRange = new HashRange(
                cursor, slices.isEmpty() ? cursor : slices.getLast().range.end());
        return record -> writer.applyLiveRecord(record, requestedRange);
    }

    public void finishLiveStep(long seqNo, History history) {
        this.appliedSeqNo = seqNo;
        this.history = history;
        acceptChunks();
        pruneRecentIds();
        if (writer.getRecentIdCount() > MAX_RECENT_IDS) {
            halveRequestedRange();
        }
    }

    /** Drops the later half of the slices that are not accepted, or of the range of the only one. The earliest request stays valid. */
    private void halveRequestedRange() {
        int pendingCount =
                (int) slices.stream().filter(slice -> !slice.accepted).count();
        if (pendingCount == 0) {
            return;
        }
        slices.subList(slices.size() - pendingCount / 2, slices.size()).clear();
        Slice last = slices.getLast();
        if (pendingCount == 1 && last.chunk == null) {
            last.range = new HashRange(last.range.start(), last.range.end() - last.range.getWidth() / 2);
        }
        windowLimit = slices.size();
        writer.retainRecentIds(new HashRange(slices.getFirst().range.start(), last.range.end()));
    }

    private int getWindowSize() {
        return Math.min(windowSize, windowLimit);
    }

    private void requestSlices() {
        for (PendingRange pending : progress.pendingRanges()) {
            while (slices.size() < getWindowSize()) {
                long start = slices.isEmpty()
                        ? pending.range().start()
                        : slices.getLast().range.end();
                if (!pending.range().contains(start)) {
                    break;
                }
                long width =
                        Math.min(sizer.estimateChunkWidth(), pending.range().end() - start);
                Slice slice = new Slice(new HashRange(start, start + width), pending.sinceSeqNo());
                slices.add(slice);
                requestChunk(slice);
            }
        }
    }

    private void requestChunk(Slice slice) {
        BackfillRequest request = new BackfillRequest(
                shard.indexId(), slice.range, slice.sinceSeqNo, dispatchedSeqNo, environment.chunkBytes(), startsEmpty);
        slice.minimumMark = dispatchedSeqNo;
        scope.awaitResponse(
                source.fetchChunk(request),
                chunk -> receiveChunk(slice, chunk),
                error -> retrySlice(slice, error.toString()));
    }

    private void retrySlice(Slice slice, String reason) {
        if (failureCount++ % FAILURES_PER_WARNING == 0) {
            LOG.warn("Backfill of shard {} retries {}: {}", shard, slice.range, reason);
        }
        slice.chunk = null;
        slice.minimumMark = dispatchedSeqNo;
        scope.scheduleTask(RETRY_DELAY, () -> {
            if (slices.contains(slice)) {
                requestChunk(slice);
            }
        });
    }

    private void receiveChunk(Slice slice, BackfillChunk chunk) {
        int index = slices.indexOf(slice);
        if (index < 0) {
            return;
        }
        HashRange range = chunk.range();
        boolean isPrefix = range.start() == slice.range.start() && range.end() <= slice.range.end();
        if (!isPrefix || range.getWidth() == 0 || chunk.mark() < slice.minimumMark) {
            retrySlice(slice, "the chunk has " + range + " and mark " + chunk.mark());
            return;
        }
        HashRange remainder = new HashRange(range.end(), slice.range.end());
        double fillRatio = (double) RecordCodec.getDecodedSize(chunk.payload()) / environment.chunkBytes();
        sizer.recordReceivedChunk(range.getWidth(), remainder.getWidth() > 0 ? 1 : fillRatio);
        slice.range = range;
        slice.chunk = chunk;
        if (remainder.getWidth() > 0) {
            requestRemainder(index + 1, new Slice(remainder, slice.sinceSeqNo));
        }
        acceptChunks();
        requestSlices();
    }

    /** Fills the hole before the slice at {@code index}, or drops the slices from there on, to be planned again. */
    private void requestRemainder(int index, Slice remainder) {
        boolean misestimated = remainder.range.getWidth() / 4 > sizer.estimateChunkWidth();
        if (index == slices.size() || misestimated) {
            slices.subList(index, slices.size()).clear();
            return;
        }
        if (slices.size() >= 2 * getWindowSize()) {
            slices.removeLast();
        }
        slices.add(index, remainder);
        requestChunk(remainder);
    }

    private void acceptChunks() {
        for (Slice slice : slices) {
            if (slice.accepted) {
                continue;
            }
            BackfillChunk chunk = slice.chunk;
            if (chunk == null || chunk.mark() > appliedSeqNo) {
                return;
            }
            if (chunk.history().conflictsWith(chunk.mark(), history, appliedSeqNo)) {
                retrySlice(slice, "the source has another history");
                return;
            }
            slice.accepted = true;

            indexNextChunk();
        }
    }

    private void indexNextChunk() {
        BackfillChunk chunk = slices.isEmpty() || !slices.getFirst().accepted ? null : slices.getFirst().chunk;
        if (chunk != null && !indexing) {
            indexing = true;
            boolean isLast =
                    progress.advanceCursor(chunk.range(), chunk.mark(), 0).isComplete();
            scope.submitTask(
                    environment.executor(),
                    () -> new IndexedChunk(
                            writer.applyChunk(chunk.payload()), isLast && shardWriter.startFinalMerges()),
                    indexed -> awaitFinalMerges(
                            !indexed.awaitsMerges(), () -> advanceCursor(chunk, indexed.documentCount())));
        }
    }

    /** The last chunk stays pending meanwhile, so a replica that resumes from a progress commit waits for the merges too. */
    private void awaitFinalMerges(boolean merged, Runnable onMerged) {
        if (merged) {
            onMerged.run();
            return;
        }
        scope.scheduleTask(
                MERGE_POLL_INTERVAL,
                () -> scope.submitTask(
                        environment.executor(),
                        shardWriter::pollFinalMerges,
                        ended -> awaitFinalMerges(ended, onMerged)));
    }

    private void advanceCursor(BackfillChunk chunk, int documentCount) {
        indexing = false;
        slices.removeFirst();
        if (windowLimit < windowSize && writer.getRecentIdCount() < MAX_RECENT_IDS / 4) {
            windowLimit++;
        }
        progress = progress.advanceCursor(chunk.range(), chunk.mark(), documentCount);
        sizer.recordIndexedChunk(chunk.range().getWidth(), documentCount);
        environment.metrics().backfilledDocuments().increment(documentCount);
        indexNextChunk();
        requestSlices();
        if (progress.isComplete()) {
            onComplete.run();
        }
    }

    private void pruneRecentIds() {
        long minimumMark = appliedSeqNo;
        for (Slice slice : slices) {
            minimumMark = Math.min(minimumMark, slice.chunk == null ? slice.minimumMark : slice.chunk.mark());
        }
        if (minimumMark > prunedSeqNo) {
            prunedSeqNo = minimumMark;
            writer.pruneRecentIds(minimumMark);
        }
    }
}
