package dev.tidemark.index.search.cache;

import dev.tidemark.index.memory.MemoryReader;
import java.io.IOException;
import java.util.Objects;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.Term;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * One segment at one tick. It reads a field from its heap copy if there is one, and else from the reader. Thread-safe.
 */
public final class CachedSegment {
    private final CachedShard shard;
    private final int index;
    private final LeafReaderContext leaf;
    private final LeafReader reader;
    /** Null if no document is deleted. */
    private final long @Nullable [] liveWords;

    private final boolean sorted;
    private final SegmentCache.@Nullable SegmentEntries entries;

    /** Removes documents from a batch. Doc ids ascend within and across calls. */
    public interface BatchFilter {
        /** Keeps some of the first {@code count} {@code docIds}, and returns how many. */
        int retainDocuments(int[] docIds, int count) throws IOException;
    }

    CachedSegment(CachedShard shard, int index, LeafReaderContext leaf, SegmentCache.@Nullable SegmentEntries entries) {
        this.shard = shard;
        this.index = index;
        this.leaf = leaf;
        this.entries = entries;
        reader = leaf.reader();
        liveWords = copyLiveWords(reader);
        sorted = reader.getMetaData().sort() != null;
    }

    private static long @Nullable [] copyLiveWords(LeafReader reader) {
        Bits liveDocs = reader.getLiveDocs();
        if (liveDocs == null || liveDocs instanceof FixedBitSet) {
            return liveDocs == null ? null : ((FixedBitSet) liveDocs).getBits();
        }
        FixedBitSet copy = new FixedBitSet(reader.maxDoc());
        copy.set(0, reader.maxDoc());
        liveDocs.applyMask(copy, 0);
        return copy.getBits();
    }

    public CachedShard getShard() {
        return shard;
    }

    public LeafReaderContext getLeaf() {
        return leaf;
    }

    public LeafReader getReader() {
        return reader;
    }

    /** Returns whether the doc ids follow the index sort. Those of an in-memory segment do not. */
    public boolean isSorted() {
        return sorted;
    }

    /** Returns the copy of a numeric field's values, or of a keyword field's ordinals. */
    public @Nullable HeapColumn findColumn(String fieldName) throws IOException {
        return (HeapColumn) shard.findCopy(index, fieldName, true);
    }

    /** See {@link MemoryReader#listBlockExtremes}; another segment has them only in the heap copy of a dense column. */
    public long[] listBlockExtremes(String fieldName, boolean maxima) throws IOException {
        if (FilterLeafReader.unwrap(reader) instanceof MemoryReader memory) {
            return memory.listBlockExtremes(fieldName, maxima);
        }
        HeapColumn column = findColumn(fieldName);
        return column == null ? new long[0] : column.getBlockExtremes(maxima);
    }

    public @Nullable HeapPostings findPostings(String fieldName) throws IOException {
        return (HeapPostings) shard.findCopy(index, fieldName, false);
    }

    /** Looks {@code term} up without a heap copy. Returns null if the segment lacks it. */
    public @Nullable TermCursor findUncachedTerm(Term term) throws IOException {
        return LuceneTermCursor.findTerm(reader, term);
    }

    /** Keeps those of the first {@code count} {@code docIds} that are not deleted, and returns how many. */
    public int retainLiveDocuments(int[] docIds, int count) {
        long[] words = liveWords;
        if (words == null) {
            return count;
        }
        int retainedCount = 0;
        // Without a branch on the bit, the processor overlaps the cache misses of many documents.
        for (int i = 0; i < count; i++) {
            int docId = docIds[i];
            docIds[retainedCount] = docId;
            retainedCount += (int) (words[docId >> 6] >>> docId) & 1;
        }
        return retainedCount;
    }

    public int countLiveDocuments(TermCursor term) throws IOException {
        return liveWords == null ? term.getDocFreq() : term.countLiveDocuments(liveWords);
    }

    /** Returns null if no document is deleted. */
    @Nullable
    DeletedTotals sumDeletedDocuments(String fieldName, Runnable deadlineCheck) throws IOException {
        if (liveWords == null) {
            return null;
        }
        if (FilterLeafReader.unwrap(reader) instanceof MemoryReader memory) {
            return DeletedTotals.createEmpty(reader.maxDoc())
                    .applyLiveDocs(liveWords, memory.getFieldLengths(fieldName));
        }
        return Objects.requireNonNull(entries)
                .getLengths(fieldName)
                .sumDeletedDocuments(reader, liveWords, deadlineCheck);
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

    SegmentCache.@Nullable Entry findEntry(String fieldName, boolean column) throws IOException {
        return entries == null ? null : entries.findEntry(reader, fieldName, column);
    }
}
