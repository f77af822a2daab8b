package dev.tidemark.index.store;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.record.HashRange;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;

/**
 * The durable state of a backfill. The hashes before the cursor are exact at the shard's applied position.
 *
 * @param pendingRanges consecutive, from the cursor to the end of the shard
 * @param liveFromSeqNo the shard has applied every delete after this position from the live stream
 * @param highestMark the highest mark of an accepted chunk; the shard is exact only at ticks at or past it
 * @param needsTombstones whether a pending range may hold a document that was deleted at or before {@code
 *     liveFromSeqNo}. Only the home store has tombstones.
 * @param rangeMarks empty unless the shard consists of partitions, which are each ahead of the applied position or at it. No range is then
 *     pending.
 */
public record BackfillProgress(
        List<PendingRange> pendingRanges,
        long liveFromSeqNo,
        long highestMark,
        boolean needsTombstones,
        long documentsDone,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<RangeMark> rangeMarks) {
    public BackfillProgress {
        // A state of release 0.5.0 lacks the component.
        rangeMarks = Objects.requireNonNullElse(rangeMarks, List.of());
    }

    /** Hashes for which the shard may lack the changes after {@code sinceSeqNo}. */
    public record PendingRange(HashRange range, long sinceSeqNo) {}

    /** The progress of a shard that is exact. */
    public static final BackfillProgress COMPLETE = new BackfillProgress(List.of(), 0, 0, true, 0, List.of());

    /** Returns the progress of an empty shard that subscribes after {@code liveFromSeqNo}. */
    public static BackfillProgress createForEmptyShard(HashRange shardRange, long liveFromSeqNo) {
        return new BackfillProgress(List.of(new PendingRange(shardRange, 0)), liveFromSeqNo, 0, false, 0, List.of());
    }

    /** Returns the progress of a commit that consists of partitions, and replays from the oldest one. */
    public static BackfillProgress createForPartitions(List<RangeMark> marks, long documentCount) {
        LongSummaryStatistics seqNos =
                marks.stream().mapToLong(RangeMark::getSeqNo).summaryStatistics();
        return new BackfillProgress(List.of(), seqNos.getMin(), seqNos.getMax(), false, documentCount, marks);
    }

    public boolean hasPartitions() {
        return !rangeMarks.isEmpty();
    }

    /** Returns whether a partition belongs to another history than {@code history}, known through {@code knownSeqNo}. */
    public boolean conflictsWith(History history, long knownSeqNo) {
        return rangeMarks.stream().anyMatch(mark -> mark.conflictsWith(history, knownSeqNo));
    }

    public boolean isComplete() {
        return pendingRanges.isEmpty();
    }

    /**
     * Returns the progress after the live stream has skipped from {@code appliedSeqNo} to {@code resumeSeqNo}. The
     * hashes before the cursor have missed those records, so they are scanned again.
     */
    public BackfillProgress restartAfterGap(HashRange shardRange, long appliedSeqNo, long resumeSeqNo) {
        long cursor = isComplete()
                ? shardRange.end()
                : pendingRanges.getFirst().range().start();
        List<PendingRange> ranges = new ArrayList<>(pendingRanges);
        if (cursor > shardRange.start()) {
            ranges.addFirst(new PendingRange(new HashRange(shardRange.start(), cursor), appliedSeqNo));
        }
        return new BackfillProgress(List.copyOf(ranges), resumeSeqNo, highestMark, true, documentsDone, List.of());
    }

    /** Returns the progress after the chunk for {@code range}, which must start at the cursor. */
    public BackfillProgress advanceCursor(HashRange range, long mark, int documentCount) {
        List<PendingRange> ranges = new ArrayList<>(pendingRanges);
        PendingRange first = ranges.removeFirst();
        if (range.start() != first.range().start()) {
            throw new IllegalStateException("chunk " + range + " does not start at the cursor of " + first);
        }
        if (range.end() != first.range().end()) {
            ranges.addFirst(
                    new PendingRange(new HashRange(range.end(), first.range().end()), first.sinceSeqNo()));
        }
        return new BackfillProgress(
                List.copyOf(ranges),
                liveFromSeqNo,
                Math.max(highestMark, mark),
                needsTombstones,
                documentsDone + documentCount,
                rangeMarks);
    }
}
