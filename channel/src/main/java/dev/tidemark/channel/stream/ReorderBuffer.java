package dev.tidemark.channel.stream;

import dev.tidemark.core.record.Batch;
import java.util.BitSet;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Restores the order of numbered frames and drops duplicates. The publisher's credit bounds its size. */
final class ReorderBuffer {
    private final NavigableMap<Long, Batch> buffered = new TreeMap<>();
    private long nextFrameNumber;

    /** Returns false for a duplicate. */
    boolean addFrame(long frameNumber, Batch batch) {
        return frameNumber >= nextFrameNumber && buffered.putIfAbsent(frameNumber, batch) == null;
    }

    /** Removes the next frame in order, if it has arrived. */
    @Nullable
    Batch pollBatch() {
        Batch batch = buffered.remove(nextFrameNumber);
        if (batch != null) {
            nextFrameNumber++;
        }
        return batch;
    }

    long getNextFrameNumber() {
        return nextFrameNumber;
    }

    boolean isEmpty() {
        return buffered.isEmpty();
    }

    /** Returns the buffered frames as a bit set, relative to {@link #getNextFrameNumber}. */
    byte[] encodeBufferedFrames() {
        BitSet bits = new BitSet();
        buffered.keySet().forEach(frameNumber -> bits.set((int) (frameNumber - nextFrameNumber)));
        return bits.toByteArray();
    }
}
