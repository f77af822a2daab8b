package dev.tidemark.index.segment;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The newest deletions of a segment, or the newest updates of one of its fields, by position. One thread appends. Any
 * thread may read, without a lock, the positions below one that was safely published to it.
 */
final class ChangeLog {
    private static final int CHUNK_SIZE = 128;

    /** Replaying more than one change for this many documents costs as much as a search. */
    private static final int DOCUMENTS_PER_RETAINED_CHANGE = 32;

    /** Consecutive changes, oldest first. {@code oldValues} is empty in a log of deletions. */
    record Changes(int[] docIds, long[] oldValues) {}

    private record Window(long startPosition, Changes[] chunks) {}

    private final int maxChunkCount;
    private final boolean hasValues;
    private volatile Window window = new Window(0, new Changes[0]);
    private long endPosition;

    ChangeLog(int maxDoc, boolean hasValues) {
        this.hasValues = hasValues;
        maxChunkCount = Math.ceilDiv(maxDoc, DOCUMENTS_PER_RETAINED_CHANGE * CHUNK_SIZE) + 1;
    }

    /** Only for the appending thread. */
    long getEndPosition() {
        return endPosition;
    }

    void appendChange(int docId, long oldValue) {
        int offset = (int) (endPosition % CHUNK_SIZE);
        if (offset == 0) {
            addChunk();
        }
        Changes[] chunks = window.chunks();
        Changes chunk = chunks[chunks.length - 1];
        chunk.docIds()[offset] = docId;
        if (hasValues) {
            chunk.oldValues()[offset] = oldValue;
        }
        endPosition++;
    }

    private void addChunk() {
        Window current = window;
        int droppedCount = current.chunks().length == maxChunkCount ? 1 : 0;
        Changes[] chunks = Arrays.copyOfRange(current.chunks(), droppedCount, current.chunks().length + 1);
        chunks[chunks.length - 1] = allocateChanges(CHUNK_SIZE);
        window = new Window(current.startPosition() + (long) droppedCount * CHUNK_SIZE, chunks);
    }

    private Changes allocateChanges(int count) {
        return new Changes(new int[count], new long[hasValues ? count : 0]);
    }

    /** Returns a copy of the changes from {@code start} to below {@code end}, or null if the first has been dropped. */
    @Nullable
    Changes copyChanges(long start, long end) {
        if (end - start > (long) maxChunkCount * CHUNK_SIZE) {
            return null;
        }
        Changes copy = allocateChanges((int) (end - start));
        return readChanges(start, (int) (end - start), copy) ? copy : null;
    }

    /** Copies {@code count} changes from {@code start} on into {@code copy}. Returns false if the first has been dropped. */
    boolean readChanges(long start, int count, Changes copy) {
        Window current = window;
        if (start < current.startPosition() && count > 0) {
            return false;
        }
        for (int copiedCount = 0; copiedCount < count; ) {
            int index = (int) (start - current.startPosition()) + copiedCount;
            Changes chunk = current.chunks()[index / CHUNK_SIZE];
            int offset = index % CHUNK_SIZE;
            int length = Math.min(CHUNK_SIZE - offset, count - copiedCount);
            System.arraycopy(chunk.docIds(), offset, copy.docIds(), copiedCount, length);
            if (hasValues) {
                System.arraycopy(chunk.oldValues(), offset, copy.oldValues(), copiedCount, length);
            }
            copiedCount += length;
        }
        return true;
    }
}
