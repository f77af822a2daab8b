package dev.tidemark.index.search.cache;

import dev.tidemark.index.memory.MemoryReader;
import java.io.IOException;
import java.util.function.Consumer;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.Term;
import org.apache.lucene.util.Bits;
import org.jspecify.annotations.Nullable;

/** One segment at one tick. It reads a field from its heap copy if there is one, and else from the reader. */
public final class CachedSegment {
    private final LeafReader reader;
    private final SegmentCache.@Nullable SegmentEntries entries;
    private final Consumer<Throwable> onFailure;

    /** Removes documents from a batch. Doc ids ascend within and across calls. */
    public interface BatchFilter {
        /** Keeps some of the first {@code count} {@code docIds}, and returns how many. */
        int retainDocuments(int[] docIds, int count) throws IOException;
    }

    CachedSegment(LeafReader reader, SegmentCache.@Nullable SegmentEntries entries, Consumer<Throwable> onFailure) {
        this.reader = reader;
        this.entries = entries;
        this.onFailure = onFailure;
    }

    public LeafReader getReader() {
        return reader;
    }

    /** Returns whether the doc ids follow the index sort. Those of an in-memory segment do not. */
    public boolean isSorted() {
        return reader.getMetaData().sort() != null;
    }

    /** Returns the copy of a numeric field's values, or of a keyword field's ordinals. */
    public @Nullable HeapColumn findColumn(String fieldName) throws IOException {
        return entries == null ? null : (HeapColumn) entries.findCopy(this, fieldName, true);
    }

    /** See {@link MemoryReader#listBlockExtremes}; other segments have none. */
    public long[] listBlockExtremes(String fieldName, boolean maxima) {
        return FilterLeafReader.unwrap(reader) instanceof MemoryReader memory
                ? memory.listBlockExtremes(fieldName, maxima)
                : new long[0];
    }

    public @Nullable HeapPostings findPostings(String fieldName) throws IOException {
        return entries == null ? null : (HeapPostings) entries.findCopy(this, fieldName, false);
    }

    /** Looks {@code term} up without a heap copy. Returns null if the segment lacks it. */
    public @Nullable TermCursor findUncachedTerm(Term term) throws IOException {
        return LuceneTermCursor.findTerm(reader, term);
    }

    /** Keeps those of the first {@code count} {@code docIds} that are not deleted, and returns how many. */
    public int retainLiveDocuments(int[] docIds, int count) {
        Bits liveDocs = reader.getLiveDocs();
        if (liveDocs == null) {
            return count;
        }
        int retainedCount = 0;
        for (int i = 0; i < count; i++) {
            int docId = docIds[i];
            docIds[retainedCount] = docId;
            retainedCount += liveDocs.get(docId) ? 1 : 0;
        }
        return retainedCount;
    }

    /** Returns the filter for documents with a value from {@code lowest} to {@code highest}, inclusive. */
    public BatchFilter openRangeFilter(String fieldName, long lowest, long highest) throws IOException {
        HeapColumn column = findColumn(fieldName);
        if (column != null) {
            return (docIds, count) -> column.retainRange(docIds, count, lowest, highest);
        }
        SortedNumericDocValues values = DocValues.getSortedNumeric(reader, fieldName);
        return (docIds, count) -> {
            int retainedCount = 0;
            for (int i = 0; i < count; i++) {
                boolean matches = false;
                for (int remaining = values.advanceExact(docIds[i]) ? values.docValueCount() : 0;
                        remaining > 0;
                        remaining--) {
                    long value = values.nextValue();
                    matches |= value >= lowest && value <= highest;
                }
                docIds[retainedCount] = docIds[i];
                retainedCount += matches ? 1 : 0;
            }
            return retainedCount;
        };
    }

    void reportFailure(Throwable failure) {
        onFailure.accept(failure);
    }
}
