package dev.tidemark.index.segment;

import dev.tidemark.index.memory.MemoryReader;
import java.util.function.IntToLongFunction;
import java.util.function.LongSupplier;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.SegmentInfo;
import org.apache.lucene.index.SegmentReader;
import org.jspecify.annotations.Nullable;

/** The part of a segment that no tick changes, except that a memory segment gains documents. Thread-safe. */
public final class SegmentContent {
    private final LeafReader baseReader;
    private final LeafReader reader;
    private final ContentKey key;

    /** Ignores the deletions and updates of {@code segment}, and does not own it. */
    public SegmentContent(LeafReader segment) {
        baseReader = FilterLeafReader.unwrap(segment);
        reader = new ContentReader(baseReader);
        key = new ContentKey(
                baseReader instanceof MemoryReader memory
                        ? memory.getSegmentBytes()
                        : baseReader.getCoreCacheHelper().getKey());
    }

    /** Returns a reader without deletions, which throws for the points and doc values of a mapped numeric field. */
    public LeafReader getReader() {
        return reader;
    }

    public int getMaxDoc() {
        return baseReader.maxDoc();
    }

    public boolean isInMemory() {
        return baseReader instanceof MemoryReader;
    }

    /** Returns null for a memory segment. */
    public @Nullable SegmentInfo findSegmentInfo() {
        return baseReader instanceof SegmentReader segment ? segment.getSegmentInfo().info : null;
    }

    /** Returns {@link MemoryReader#getFieldLengths}, or null for a disk segment. */
    public @Nullable IntToLongFunction findMemoryFieldLengths(String fieldName) {
        return baseReader instanceof MemoryReader memory ? memory.getFieldLengths(fieldName) : null;
    }

    /** Returns {@link MemoryReader#getSegmentBytes}, or null for a disk segment. */
    public @Nullable LongSupplier findMemoryBytes() {
        return baseReader instanceof MemoryReader memory ? memory.getSegmentBytes() : null;
    }

    /** Runs {@code listener} when the files of this disk segment are closed. */
    public void addClosedListener(Runnable listener) {
        baseReader.getCoreCacheHelper().addClosedListener(_ -> listener.run());
    }

    LeafReader getBaseReader() {
        return baseReader;
    }

    ContentKey getKey() {
        return key;
    }
}
