package dev.tidemark.channel.stream;

import dev.tidemark.channel.stream.StreamMessages.Frame;
import java.util.BitSet;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Restores the order of numbered frames and drops duplicates. The publisher's credit bounds its size. */
final class ReorderBuffer {
    private final NavigableMap<Long, Frame> buffered = new TreeMap<>();
    private long nextFrameNumber;

    /** Returns false for a duplicate. */
    boolean addFrame(Frame frame) {
        return frame.frameNumber() >= nextFrameNumber && buffered.putIfAbsent(frame.frameNumber(), frame) == null;
    }

    /** Removes the next frame in order, if it has arrived. */
    @Nullable
    Frame pollFrame() {
        Frame frame = buffered.remove(nextFrameNumber);
        if (frame != null) {
            nextFrameNumber++;
        }
        return frame;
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
