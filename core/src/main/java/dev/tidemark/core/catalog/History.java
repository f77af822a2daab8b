package dev.tidemark.core.catalog;

import java.util.List;
import java.util.stream.Stream;

/**
 * Identifies one sequence of records. Each leader opens an epoch with a random id, so a home that was restored from a
 * backup, or started empty, has other epochs than the history that it replaced.
 *
 * @param epochs in ascending order of {@code firstSeqNo}
 * @param reseedSeqNo the catalog record of the latest re-seed, or 0. It supersedes every earlier position of any
 *     history, and a log that has reached it serves no record at or before it.
 */
public record History(List<Epoch> epochs, long reseedSeqNo) {
    public static final History EMPTY = new History(List.of());

    /** The positions that a restore or a re-seed leaves unused without a clock: those of a year at 30,000 records per second. */
    public static final long SKIPPED_SEQ_NO_COUNT = 1_000_000_000_000L;

    /** The id of an epoch that may follow a rollback has these high bits. */
    private static final long ROLLBACK_ID_PREFIX = 0x5EED_BA00_0000_0000L;

    private static final long RANDOM_ID_MASK = (1L << 40) - 1;

    public History(List<Epoch> epochs) {
        this(epochs, 0);
    }

    /**
     * Returns a position above {@code knownSeqNo} and above any lost history. No history passes {@code clockSeqNo} unless a clock is
     * wrong, so that even an empty home can exceed them all.
     */
    public static long computeUnusedSeqNo(long knownSeqNo, long clockSeqNo) {
        return clockSeqNo > knownSeqNo ? clockSeqNo : knownSeqNo + SKIPPED_SEQ_NO_COUNT;
    }

    /** The records of one leader, starting with the catalog record at {@code firstSeqNo}. */
    public record Epoch(long id, long firstSeqNo) {}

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
        int commonCount = 0;
        while (commonCount < Math.min(epochs.size(), other.epochs.size())
                && epochs.get(commonCount).equals(other.epochs.get(commonCount))) {
            commonCount++;
        }
        return Stream.concat(
                        epochs.stream().skip(commonCount), other.epochs.stream().skip(commonCount))
                .mapToLong(epoch -> epoch.firstSeqNo() - 1)
                .reduce(seqNo, Math::min);
    }

    /**
     * Returns the first position that the latest restore has skipped, or 0 if there is none. A restore leaves either an
     * epoch of {@link #SKIPPED_SEQ_NO_COUNT} positions and a tick, or an epoch of one position whose successor has the same id. This history
     * must be known through {@code seqNo}.
     */
    public long findRestoreSeqNo(long seqNo) {
        long lastSeqNo = seqNo;
        Epoch successor = null;
        for (Epoch epoch : epochs.reversed()) {
            if (lastSeqNo - epoch.firstSeqNo() == SKIPPED_SEQ_NO_COUNT
                    || new Epoch(epoch.id(), epoch.firstSeqNo() + 1).equals(successor)) {
                return epoch.firstSeqNo();
            }
            lastSeqNo = epoch.firstSeqNo() - 1;
            successor = epoch;
        }
        return 0;
    }

    /** Returns the id for an epoch whose leader cannot exclude that the disks of home were rolled back. */
    public static long createRollbackEpochId(long randomId) {
        return ROLLBACK_ID_PREFIX | (randomId & RANDOM_ID_MASK);
    }

    /** As {@link #findRestoreSeqNo}, but a possible rollback of home's disks counts as a restore. */
    public long findPossibleRestoreSeqNo(long seqNo) {
        return epochs.stream()
                .filter(epoch -> epoch.id() == createRollbackEpochId(epoch.id()))
                .mapToLong(Epoch::firstSeqNo)
                .reduce(findRestoreSeqNo(seqNo), Math::max);
    }

    /** Returns whether no leader has followed the latest restore. This history must end at {@code seqNo}. */
    public boolean endsWithRestore(long seqNo) {
        return !epochs.isEmpty() && epochs.contains(new Epoch(getLastEpochId(), findRestoreSeqNo(seqNo)));
    }

    public History appendEpoch(long id, long firstSeqNo) {
        return new History(
                Stream.concat(epochs.stream(), Stream.of(new Epoch(id, firstSeqNo)))
                        .toList(),
                reseedSeqNo);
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

    private List<Epoch> listEpochsThrough(long seqNo) {
        return epochs.stream().filter(epoch -> epoch.firstSeqNo() <= seqNo).toList();
    }
}
