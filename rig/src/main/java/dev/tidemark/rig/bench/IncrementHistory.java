package dev.tidemark.rig.bench;

import dev.tidemark.tools.client.WriteResult;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.apache.lucene.internal.hppc.IntIntHashMap;

/**
 * The increments of a run: their count per listing, and the {@code seq_no} of the latest ones in a ring buffer. From these follows a listing's
 * count at any recent watermark, in memory that grows only with the incremented listings. Thread-safe.
 */
final class IncrementHistory {
    /** At least {@code savedCount} increments have taken effect, and at most {@code unknownCount} more. */
    record Count(int savedCount, int unknownCount) {}

    private final IntIntHashMap savedCountsBySlot = new IntIntHashMap();
    private final Map<Integer, Integer> unknownCountsBySlot = new HashMap<>();

    /** Positions number the saved increments from 1, in the order of their acknowledgements. 0 means none. */
    private final IntIntHashMap newestPositionsBySlot = new IntIntHashMap();

    private final int[] previousPositions;
    private final long[] seqNos;

    /** The highest {@code seq_no} up to each position. */
    private final long[] maxSeqNos;

    private final NavigableSet<Integer> pendingBulkIndexes = new TreeSet<>();
    private int bulkCount;
    private int lastPosition;
    private long maxSeqNo;
    private long maxEvictedSeqNo;

    IncrementHistory(int ringCapacity) {
        previousPositions = new int[ringCapacity];
        seqNos = new long[ringCapacity];
        maxSeqNos = new long[ringCapacity];
    }

    /** Must precede the sending of a bulk. Returns its index. */
    synchronized int addBulk() {
        pendingBulkIndexes.add(bulkCount);
        return bulkCount++;
    }

    synchronized void completeBulk(int bulkIndex, int[] slots, List<WriteResult> results) {
        for (int index = 0; index < slots.length; index++) {
            WriteResult result = results.get(index);
            if (result.isSaved()) {
                addSavedIncrement(slots[index], result.seqNo());
            } else if (result.isOutcomeUnknown()) {
                unknownCountsBySlot.merge(slots[index], 1, Integer::sum);
            }
        }
        pendingBulkIndexes.remove(bulkIndex);
    }

    private void addSavedIncrement(int slot, long seqNo) {
        lastPosition++;
        int ringIndex = lastPosition % seqNos.length;
        maxEvictedSeqNo = maxSeqNos[ringIndex];
        maxSeqNo = Math.max(maxSeqNo, seqNo);
        seqNos[ringIndex] = seqNo;
        maxSeqNos[ringIndex] = maxSeqNo;
        previousPositions[ringIndex] = newestPositionsBySlot.put(slot, lastPosition);
        savedCountsBySlot.addTo(slot, 1);
    }

    synchronized int getBulkCount() {
        return bulkCount;
    }

    /** Returns whether the first {@code count} bulks all have an outcome. */
    synchronized boolean isCompletedThrough(int count) {
        return pendingBulkIndexes.lower(count) == null;
    }

    /**
     * Valid once every bulk that was sent before the response with this {@code watermark} has an outcome. Increments that the ring buffer has
     * evicted count as unknown if {@code watermark} may precede them.
     */
    synchronized Count countIncrements(int slot, long watermark) {
        int savedCount = savedCountsBySlot.get(slot);
        int unknownCount = unknownCountsBySlot.getOrDefault(slot, 0);
        if (watermark < maxEvictedSeqNo) {
            return new Count(0, savedCount + unknownCount);
        }
        int position = newestPositionsBySlot.get(slot);
        while (position > Math.max(0, lastPosition - seqNos.length)
                && maxSeqNos[position % seqNos.length] > watermark) {
            savedCount -= seqNos[position % seqNos.length] > watermark ? 1 : 0;
            position = previousPositions[position % seqNos.length];
        }
        return new Count(savedCount, unknownCount);
    }

    /** Returns each slot with an increment that may have been saved, once or twice. */
    synchronized IntStream streamSlots() {
        return IntStream.concat(
                Arrays.stream(savedCountsBySlot.keys().toArray()),
                listSlotsWithUnknownIncrements().stream().mapToInt(Integer::intValue));
    }

    synchronized List<Integer> listSlotsWithUnknownIncrements() {
        return List.copyOf(unknownCountsBySlot.keySet());
    }
}
