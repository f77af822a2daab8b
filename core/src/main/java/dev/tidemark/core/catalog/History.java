package dev.tidemark.core.catalog;

import java.util.List;

/**
 * Identifies one sequence of records. Each leader opens an epoch with a random id, so a home that was restored from a
 * backup, or started empty, has other epochs than the history that it replaced.
 *
 * @param epochs in ascending order of {@code firstSeqNo}
 */
public record History(List<Epoch> epochs) {
    public static final History EMPTY = new History(List.of());

    /** The records of one leader, starting with the catalog record at {@code firstSeqNo}. */
    public record Epoch(long id, long firstSeqNo) {}

    /**
     * Returns whether this history, known through {@code seqNo}, contradicts {@code other}, known through {@code
     * otherSeqNo}. A history that is a prefix of the other does not.
     */
    public boolean conflictsWith(long seqNo, History other, long otherSeqNo) {
        long commonSeqNo = Math.min(seqNo, otherSeqNo);
        return !listEpochsThrough(commonSeqNo).equals(other.listEpochsThrough(commonSeqNo));
    }

    private List<Epoch> listEpochsThrough(long seqNo) {
        return epochs.stream().filter(epoch -> epoch.firstSeqNo() <= seqNo).toList();
    }
}
