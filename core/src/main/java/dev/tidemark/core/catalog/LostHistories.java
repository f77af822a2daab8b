package dev.tidemark.core.catalog;

import java.util.List;

/** Compares a history that home has lost, of which an export knows only the epochs, with home's. */
public final class LostHistories {
    private LostHistories() {}

    /** Returns the history of {@code epochs}, with the latest re-seed that they record. */
    public static History createHistory(List<History.Epoch> epochs) {
        return new History(
                epochs,
                epochs.stream()
                        .filter(epoch -> epoch.cause() == EpochCause.RESEED)
                        .mapToLong(History.Epoch::firstSeqNo)
                        .reduce(0, Math::max));
    }

    /**
     * Returns whether {@code history} has left {@code other} by a rollback of its disks. It never holds in both directions: if both have left
     * their common epochs that way, the rollback is the one at the earlier position, or else the one at the later time.
     */
    public static boolean isRollbackOf(History history, History other) {
        int commonCount = history.countCommonEpochs(other);
        if (commonCount == Math.min(history.epochs().size(), other.epochs().size())) {
            return false;
        }
        History.Epoch epoch = history.epochs().get(commonCount);
        History.Epoch otherEpoch = other.epochs().get(commonCount);
        long seqNo = epoch.firstSeqNo();
        return epoch.cause() == EpochCause.POSSIBLE_ROLLBACK
                && (otherEpoch.cause() != EpochCause.POSSIBLE_ROLLBACK
                        || seqNo < otherEpoch.firstSeqNo()
                        || (seqNo == otherEpoch.firstSeqNo()
                                && findEndOfSkip(history, seqNo) > findEndOfSkip(other, seqNo)));
    }

    private static long findEndOfSkip(History history, long firstSeqNo) {
        return history.skippedRanges().stream()
                .filter(range -> range.firstSeqNo() == firstSeqNo)
                .mapToLong(History.SkippedRange::lastSeqNo)
                .reduce(0, Math::max);
    }

    /** Returns {@code home} once it has the writes of {@code lost} through {@code loadedSeqNo}, whose positions then no longer count as skipped. */
    public static History includeLoadedPositions(History lost, long loadedSeqNo, History home) {
        long sharedSeqNo = findSharedWriteSeqNo(lost, loadedSeqNo, home);
        return home.withSkippedRanges(home.skippedRanges().stream()
                .map(range -> range.firstSeqNo() <= sharedSeqNo
                        ? range
                        : new History.SkippedRange(Math.max(range.firstSeqNo(), loadedSeqNo + 1), range.lastSeqNo()))
                .filter(range -> range.firstSeqNo() <= range.lastSeqNo())
                .toList());
    }

    /**
     * As {@link History#findCommonSeqNo}, but without the positions that the latest restore of {@code home} has skipped. Two restores of one
     * backup share those, and an index that was copied from a lost history has its id among them.
     */
    public static long findSharedWriteSeqNo(History lost, long lostSeqNo, History home) {
        long commonSeqNo = lost.findCommonSeqNo(lostSeqNo, home);
        long restoreSeqNo = home.findRestoreSeqNo(home.epochs().getLast().firstSeqNo());
        return restoreSeqNo > 0
                        && restoreSeqNo <= commonSeqNo
                        && home.findEpochId(commonSeqNo) == home.findEpochId(restoreSeqNo)
                ? restoreSeqNo - 1
                : commonSeqNo;
    }
}
