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
