package dev.tidemark.rig.workload;

/** The ids of write generator {@code index} of {@code count}: every count-th id. A slot numbers them from 0. */
public record Partition(int index, int count) {
    public static final Partition ALL = new Partition(0, 1);

    public long toId(int slot) {
        return (long) slot * count + index;
    }

    public boolean containsId(long id) {
        return id % count == index;
    }

    public int toSlot(long id) {
        return Math.toIntExact(id / count);
    }

    /** Returns how many of the ids below {@code idCount} belong to this partition. */
    public int getSlotCount(long idCount) {
        return Math.toIntExact(Math.ceilDiv(idCount - index, count));
    }
}
