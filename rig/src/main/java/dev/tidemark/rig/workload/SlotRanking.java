package dev.tidemark.rig.workload;

import java.util.Arrays;
import org.apache.lucene.internal.hppc.IntIntHashMap;

/** The slot of each popularity rank, in memory that grows only with the deleted listings. Thread-safe. */
public final class SlotRanking {
    private final int slotCount;

    /** For each initially absent slot, the number of live slots below it. */
    private final int[] precedingLiveCounts;

    private final IntIntHashMap replacedSlotsByRank = new IntIntHashMap();

    /** Ranks the slots below {@code slotCount} in ascending order, except the ascending {@code absentSlots}. */
    public SlotRanking(int slotCount, int[] absentSlots) {
        this.slotCount = slotCount;
        precedingLiveCounts = new int[absentSlots.length];
        Arrays.setAll(precedingLiveCounts, index -> absentSlots[index] - index);
    }

    private SlotRanking(SlotRanking original) {
        slotCount = original.slotCount;
        precedingLiveCounts = original.precedingLiveCounts;
    }

    /** Returns the ranking without the effects of {@link #setSlot}. */
    SlotRanking copyInitialRanking() {
        return new SlotRanking(this);
    }

    int getInitialSlotCount() {
        return slotCount;
    }

    int getRankCount() {
        return slotCount - precedingLiveCounts.length;
    }

    synchronized int getSlot(int rank) {
        int replacedSlot = replacedSlotsByRank.getOrDefault(rank, -1);
        return replacedSlot >= 0 ? replacedSlot : rank + countPrecedingAbsentSlots(rank);
    }

    synchronized void setSlot(int rank, int slot) {
        replacedSlotsByRank.put(rank, slot);
    }

    private int countPrecedingAbsentSlots(int rank) {
        return BinarySearch.countLeading(precedingLiveCounts.length, index -> precedingLiveCounts[index] <= rank);
    }
}
