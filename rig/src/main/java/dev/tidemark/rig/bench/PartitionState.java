package dev.tidemark.rig.bench;

import dev.tidemark.rig.workload.Partition;
import dev.tidemark.rig.workload.SlotRanking;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Every listing of one partition before or after a run. Only one that a run has written takes memory, 20 bytes in the arrays.
 *
 * @param slots the written slots in ascending order. Any other slot is as the load has left it.
 */
record PartitionState(
        long seed,
        long loadedCount,
        Partition partition,
        int nextRevision,
        int[] slots,
        int[] contentRevisions,
        int[] priceRevisions,
        int[] versions,
        int[] viewCounts) {
    private static final ListingState LOADED = new ListingState(0, 0, 1);

    PartitionState {
        // A file of release 0.5.0 has every slot, and may lack the view counts.
        slots = slots == null ? IntStream.range(0, versions.length).toArray() : slots;
        viewCounts = viewCounts == null ? new int[versions.length] : viewCounts;
    }

    static PartitionState createLoaded(long seed, long loadedCount, Partition partition) {
        int[] empty = {};
        return new PartitionState(seed, loadedCount, partition, 1, empty, empty, empty, empty, empty);
    }

    static PartitionState readFile(Path file, long seed, long loadedCount, Partition partition) throws IOException {
        PartitionState state =
                CompressedCbor.decodeValue(Files.readAllBytes(file), PartitionState.class, file.toString());
        BenchOptions.checkOption(
                state.seed == seed && state.loadedCount == loadedCount && state.partition.equals(partition),
                file + " is for --seed " + state.seed + ", --listings " + state.loadedCount + " and writer "
                        + state.partition.index() + " of " + state.partition.count());
        return state;
    }

    void writeFile(Path file) throws IOException {
        Files.write(file, CompressedCbor.encodeValue(this));
    }

    /** Returns a copy that accepts {@link #setListing} for {@code writtenSlots}, which may repeat. */
    PartitionState copyWithSlots(IntStream writtenSlots, int newNextRevision) {
        int[] sorted = IntStream.concat(Arrays.stream(slots), writtenSlots).toArray();
        Arrays.parallelSort(sorted);
        int[] newSlots = IntStream.range(0, sorted.length)
                .filter(index -> index == 0 || sorted[index] != sorted[index - 1])
                .map(index -> sorted[index])
                .toArray();
        int count = newSlots.length;
        PartitionState copy = new PartitionState(
                seed,
                loadedCount,
                partition,
                newNextRevision,
                newSlots,
                new int[count],
                new int[count],
                new int[count],
                new int[count]);
        for (int slot : newSlots) {
            copy.setListing(slot, getListing(slot));
        }
        return copy;
    }

    int getSlotCount() {
        return Math.max(partition.getSlotCount(loadedCount), slots.length == 0 ? 0 : slots[slots.length - 1] + 1);
    }

    long countLiveListings() {
        return getSlotCount() - streamAbsentSlots().count();
    }

    SlotRanking createRanking() {
        return new SlotRanking(getSlotCount(), streamAbsentSlots().toArray());
    }

    /** Each slot beyond the loaded ones has had a create, and so is among {@code slots}. */
    private IntStream streamAbsentSlots() {
        return IntStream.range(0, slots.length)
                .filter(index -> versions[index] == 0)
                .map(index -> slots[index]);
    }

    ListingState getListing(int slot) {
        int index = Arrays.binarySearch(slots, slot);
        if (index < 0) {
            return slot < partition.getSlotCount(loadedCount) ? LOADED : ListingState.ABSENT;
        }
        return new ListingState(contentRevisions[index], priceRevisions[index], versions[index], viewCounts[index]);
    }

    /** Only for a slot that was passed to {@link #copyWithSlots}. */
    void setListing(int slot, ListingState state) {
        int index = Arrays.binarySearch(slots, slot);
        contentRevisions[index] = state.contentRevision();
        priceRevisions[index] = state.priceRevision();
        versions[index] = state.version();
        viewCounts[index] = state.viewCount();
    }
}
