package dev.tidemark.core.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Identifies one sequence of records. Each leader opens an epoch with a random id, so a home that was restored from a
 * backup, or started empty, has other epochs than the history that it replaced.
 *
 * @param epochs in ascending order of {@code firstSeqNo}
 * @param reseedSeqNo the catalog record of the latest re-seed, or 0. It supersedes every earlier position of any
 *     history, and a log that has reached it serves no record at or before it.
 * @param resumeSeqNo the position, from the wall clock, at which the first leader after a restore continued, or 0. It orders two restored groups.
 * @param skippedRanges the positions that have no record, in ascending order, from cluster version 0.5 on. A write of another history may
 *     have one. Omits those whose writes an export has brought into this history.
 */
public record History(
        List<Epoch> epochs,
        long reseedSeqNo,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long resumeSeqNo,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<SkippedRange> skippedRanges) {
    public static final History EMPTY = new History(List.of());

    /** The positions that a restore or a re-seed leaves unused without a clock: those of a year at 30,000 records per second. */
    public static final long SKIPPED_SEQ_NO_COUNT = 1_000_000_000_000L;

    public History {
        skippedRanges = Objects.requireNonNullElse(skippedRanges, List.of());
    }

    public History(List<Epoch> epochs) {
        this(epochs, 0);
    }

    public History(List<Epoch> epochs, long reseedSeqNo) {
        this(epochs, reseedSeqNo, 0, List.of());
    }

    public History withReseedSeqNo(long seqNo) {
        return new History(epochs, seqNo, resumeSeqNo, skippedRanges);
    }

    public History withResumeSeqNo(long seqNo) {
        return new History(epochs, reseedSeqNo, seqNo, skippedRanges);
    }

    public History withSkippedRanges(List<SkippedRange> ranges) {
        return new History(epochs, reseedSeqNo, resumeSeqNo, ranges);
    }

    public History appendSkippedRange(SkippedRange range) {
        return withSkippedRanges(
                Stream.concat(skippedRanges.stream(), Stream.of(range)).toList());
    }

    public boolean hasSkipped(long seqNo) {
        return skippedRanges.stream().anyMatch(range -> range.firstSeqNo() <= seqNo && seqNo <= range.lastSeqNo());
    }

    /**
     * Returns a position above {@code knownSeqNo} and above any lost history. No history passes {@code clockSeqNo} unless a clock is
     * wrong, so that even an empty home can exceed them all.
     */
    public static long computeUnusedSeqNo(long knownSeqNo, long clockSeqNo) {
        return clockSeqNo > knownSeqNo ? clockSeqNo : knownSeqNo + SKIPPED_SEQ_NO_COUNT;
    }

    /**
     * The records of one leader, starting with the catalog record at {@code firstSeqNo}.
     *
     * @param cause null if the epoch began before cluster version 0.4; see {@link LegacyEpochs}
     */
    public record Epoch(
            long id,
            long firstSeqNo,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            EpochCause cause) {
        public Epoch(long id, long firstSeqNo) {
            this(id, firstSeqNo, null);
        }
    }

    public record SkippedRange(long firstSeqNo, long lastSeqNo) {}

    /** The record at {@code seqNo} in the log of the leader of {@code epochId}. It may precede that epoch. */
    public record Position(long seqNo, long epochId) {
        public static final Position NONE = new Position(0, 0);
    }

    /**
     * Returns whether this history, known through {@code seqNo}, contradicts {@code other}, known through {@code
     * otherSeqNo}. A history that is a prefix of the other does not, nor does one that a re-seed in {@code other}
     * supersedes.
     */
    public boolean conflictsWith(long seqNo, History other, long otherSeqNo) {
        long commonSeqNo = Math.min(seqNo, otherSeqNo);
        return seqNo >= other.reseedSeqNo
                && !listEpochsThrough(commonSeqNo).equals(other.listEpochsThrough(commonSeqNo));
    }

    /**
     * Returns the last position, at most {@code seqNo}, through which this history and {@code other} have the same
     * records. Both must be known through that position, as a running home's is.
     */
    public long findCommonSeqNo(long seqNo, History other) {
        int commonCount = countCommonEpochs(other);
        return Stream.concat(
                        epochs.stream().skip(commonCount), other.epochs.stream().skip(commonCount))
                .mapToLong(epoch -> epoch.firstSeqNo() - 1)
                .reduce(seqNo, Math::min);
    }

    int countCommonEpochs(History other) {
        int commonCount = 0;
        while (commonCount < Math.min(epochs.size(), other.epochs.size())
                && epochs.get(commonCount).equals(other.epochs.get(commonCount))) {
            commonCount++;
        }
        return commonCount;
    }

    /** Returns the first position that the latest restore has skipped, or 0 if there is none. This history must be known through {@code seqNo}. */
    public long findRestoreSeqNo(long seqNo) {
        return findLastEpoch(EnumSet.of(EpochCause.RESTORE), seqNo)
                .map(Epoch::firstSeqNo)
                .orElse(0L);
    }

    /** As {@link #findRestoreSeqNo}, but a possible rollback of home's disks counts as a restore. */
    public long findPossibleRestoreSeqNo(long seqNo) {
        return findLastEpoch(EnumSet.of(EpochCause.RESTORE, EpochCause.POSSIBLE_ROLLBACK), seqNo)
                .map(Epoch::firstSeqNo)
                .orElse(0L);
    }

    /** Returns whether no leader has followed the latest restore. This history must end at {@code seqNo}. */
    public boolean endsWithRestore(long seqNo) {
        return findLastEpoch(EnumSet.of(EpochCause.RESTORE), seqNo)
                .filter(epoch -> epoch.id() == getLastEpochId())
                .isPresent();
    }

    private Optional<Epoch> findLastEpoch(Set<EpochCause> causes, long knownSeqNo) {
        Epoch successor = null;
        for (Epoch epoch : epochs.reversed()) {
            long lastSeqNo = successor == null ? knownSeqNo : successor.firstSeqNo() - 1;
            if (causes.contains(
                    epoch.cause() != null ? epoch.cause() : LegacyEpochs.inferCause(epoch, lastSeqNo, successor))) {
                return Optional.of(epoch);
            }
            successor = epoch;
        }
        return Optional.empty();
    }

    /** Appends an epoch that stores no cause. */
    public History appendEpoch(long id, long firstSeqNo) {
        return appendEpoch(new Epoch(id, firstSeqNo));
    }

    public History appendEpoch(Epoch epoch) {
        return new History(
                Stream.concat(epochs.stream(), Stream.of(epoch)).toList(), reseedSeqNo, resumeSeqNo, skippedRanges);
    }

    /** Returns whether both histories descend from the same bootstrap. */
    public boolean sharesFirstEpochWith(History other) {
        return !epochs.isEmpty()
                && !other.epochs.isEmpty()
                && epochs.getFirst().id() == other.epochs.getFirst().id();
    }

    public long getLastEpochId() {
        return epochs.getLast().id();
    }

    public boolean containsEpoch(long id) {
        return epochs.stream().anyMatch(epoch -> epoch.id() == id);
    }

    /** Returns whether this history has {@code position} at or before {@code knownSeqNo}. A restore keeps an epoch without its last records. */
    public boolean containsPosition(Position position, long knownSeqNo) {
        long lastSeqNo = knownSeqNo;
        for (Epoch epoch : epochs.reversed()) {
            if (epoch.id() == position.epochId()) {
                return Math.max(position.seqNo(), epoch.firstSeqNo()) <= lastSeqNo;
            }
            lastSeqNo = Math.min(lastSeqNo, epoch.firstSeqNo() - 1);
        }
        return false;
    }

    /** Returns the id of the epoch that contains {@code seqNo}, or 0 if it precedes all epochs. */
    public long findEpochId(long seqNo) {
        for (Epoch epoch : epochs.reversed()) {
            if (epoch.firstSeqNo() <= seqNo) {
                return epoch.id();
            }
        }
        return 0;
    }

    public Position findPosition(long seqNo) {
        return new Position(seqNo, findEpochId(seqNo));
    }

    private List<Epoch> listEpochsThrough(long seqNo) {
        return epochs.stream().filter(epoch -> epoch.firstSeqNo() <= seqNo).toList();
    }
}
