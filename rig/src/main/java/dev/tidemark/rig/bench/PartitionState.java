package dev.tidemark.rig.bench;

import dev.tidemark.rig.workload.Partition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Every listing of one partition before or after a run, by slot, in 16 bytes each.
 *
 * @param viewCounts null if all are 0 and no run has copied the state
 */
record PartitionState(
        long seed,
        long loadedCount,
        Partition partition,
        int nextRevision,
        int[] contentRevisions,
        int[] priceRevisions,
        int[] versions,
        int @Nullable [] viewCounts) {
    static PartitionState createLoaded(long seed, long loadedCount, Partition partition) {
        int slotCount = partition.getSlotCount(loadedCount);
        int[] versions = new int[slotCount];
        Arrays.fill(versions, 1);
        return new PartitionState(
                seed, loadedCount, partition, 1, new int[slotCount], new int[slotCount], versions, null);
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

    /** Returns a copy in which the added slots are absent. */
    PartitionState copyResized(int slotCount, int newNextRevision) {
        return new PartitionState(
                seed,
                loadedCount,
                partition,
                newNextRevision,
                Arrays.copyOf(contentRevisions, slotCount),
                Arrays.copyOf(priceRevisions, slotCount),
                Arrays.copyOf(versions, slotCount),
                viewCounts == null ? new int[slotCount] : Arrays.copyOf(viewCounts, slotCount));
    }

    int getSlotCount() {
        return versions.length;
    }

    IntStream streamLiveSlots() {
        return IntStream.range(0, versions.length).filter(slot -> versions[slot] > 0);
    }

    ListingState getListing(int slot) {
        return slot < versions.length
                ? new ListingState(
                        contentRevisions[slot],
                        priceRevisions[slot],
                        versions[slot],
                        viewCounts == null ? 0 : viewCounts[slot])
                : ListingState.ABSENT;
    }

    /** Only for a result of {@link #copyResized}. */
    void setListing(int slot, ListingState state) {
        contentRevisions[slot] = state.contentRevision();
        priceRevisions[slot] = state.priceRevision();
        versions[slot] = state.version();
        Objects.requireNonNull(viewCounts)[slot] = state.viewCount();
    }
}
