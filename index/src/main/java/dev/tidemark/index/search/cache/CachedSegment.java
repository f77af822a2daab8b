package dev.tidemark.index.search.cache;

import dev.tidemark.index.memory.MemoryReader;
import dev.tidemark.index.paths.Column;
import dev.tidemark.index.paths.PathKey;
import dev.tidemark.index.paths.PathVersion;
import dev.tidemark.index.segment.Difference;
import dev.tidemark.index.segment.SegmentState;
import dev.tidemark.mapping.StoredDocuments;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.NumericDocValues;
import org.jspecify.annotations.Nullable;

/**
 * One segment at one tick. It reads a field from its cached copy if there is one, and else from the reader. Thread-safe.
 */
public final class CachedSegment {
    private final CachedShard shard;
    private final int index;
    private final LeafReaderContext leaf;
    private final LeafReader reader;
    private final SegmentState state;
    /** Null if no document is deleted. */
    private final long @Nullable [] liveWords;

    private final @Nullable MemoryReader memory;
    private final int maxDoc;
    private final boolean sorted;
    private final SegmentCache.@Nullable SegmentEntries entries;

    /** Opening the sources costs more cache misses than reading one, so the searches of a tick pass them on. */
    private final AtomicReference<@Nullable BinaryDocValues> idleSources = new AtomicReference<>();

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
        memory = FilterLeafReader.unwrap(reader) instanceof MemoryReader unwrapped ? unwrapped : null;
        maxDoc = reader.maxDoc();
        state = SegmentState.resolveState(reader);
        liveWords = state.getLiveWords();
        sorted = reader.getMetaData().sort() != null;
    }

    /** Returns this segment with the values of {@link Difference.Changed#earlier}. It needs plans of its own. */
    public CachedSegment withEarlierState(SegmentState earlier) {
        return earlier.equals(state)
                ? this
                : new CachedSegment(shard, index, earlier.getReader().getContext(), entries);
    }

    /** Returns whether this is a result of {@link #withEarlierState}, instead of one of the shard's segments. */
    public boolean hasEarlierState() {
        return !equals(shard.getSegments().get(index));
    }

    public SegmentState getState() {
        return state;
    }

    public CachedShard getShard() {
        return shard;
    }

    /** Returns the position among the shard's segments. */
    public int getIndex() {
        return index;
    }

    public int getMaxDoc() {
        return maxDoc;
    }

    public LeafReaderContext getLeaf() {
        return leaf;
    }

    public LeafReader getReader() {
        return reader;
    }

    public boolean isInMemory() {
        return memory != null;
    }

    /** Returns whether the doc ids follow the index sort. Those of an in-memory segment do not. */
    public boolean isSorted() {
        return sorted;
    }

    /** Returns the copy of a numeric field's values, or of a keyword field's ordinals. */
    public @Nullable Column findColumn(String fieldName) throws IOException {
        if (state.hasUpdates(fieldName)) {
            return null;
        }
        if (fieldName.equals(StoredDocuments.UPDATE_SEQ_NO_FIELD)) {
            return findColumn(StoredDocuments.CONTENT_SEQ_NO_FIELD);
        }
        if (memory != null) {
            MemoryReader.DenseValues values = memory.findDenseValues(fieldName);
            return values == null
                    ? null
                    : Column.wrapValues(values.values(), values.minimum(), values.maximum(), maxDoc);
        }
        return shard.findCopy(this, fieldName, CopyKind.COLUMN) instanceof HeapColumn copy ? copy.column() : null;
    }

    /**
     * Returns the packed rows and their copies, if any. Two calls may return different layouts, so a search must not
     * combine the codecs of one result with the words of another.
     */
    public @Nullable PathVersion findPaths() {
        return null;
    }

    /** Records that {@code path} has saved this search {@code savedNanos} in this segment, or would have. */
    public void addCredit(PathKey path, long savedNanos) {}

    public @Nullable ValueIndex findValueIndex(String fieldName, boolean geoPoints) throws IOException {
        return state.hasUpdates(fieldName)
                ? null
                : (ValueIndex) shard.findCopy(this, fieldName, geoPoints ? CopyKind.GEO_INDEX : CopyKind.NUMBER_INDEX);
    }

    /** Returns the values of {@link StoredDocuments#SOURCE_FIELD}, at any position. */
    public BinaryDocValues acquireSources() throws IOException {
        BinaryDocValues sources = idleSources.getAndSet(null);
        return sources == null ? DocValues.getBinary(reader, StoredDocuments.SOURCE_FIELD) : sources;
    }

    /** The caller must no longer use {@code sources} or their last value. */
    public void releaseSources(BinaryDocValues sources) {
        idleSources.setRelease(sources);
    }

    /** Returns the norm byte that BM25 scores {@code docId} with; {@code norms} is null if the field has none. */
    public static int readNorm(@Nullable NumericDocValues norms, int docId) throws IOException {
        return norms != null && norms.advanceExact(docId) ? (int) norms.longValue() & 0xFF : 1;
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

    /** Returns the bits of the live documents, which the caller must not modify; null if none is deleted. */
    public long @Nullable [] getLiveWords() {
        return liveWords;
    }

    /** Returns null if no document is deleted. */
    @Nullable
    DeletedTotals sumDeletedDocuments(String fieldName, Runnable deadlineCheck) throws IOException {
        if (liveWords == null) {
            return null;
        }
        if (memory != null) {
            return DeletedTotals.createEmpty(reader.maxDoc())
                    .applyLiveDocs(liveWords, memory.getFieldLengths(fieldName));
        }
        return Objects.requireNonNull(entries)
                .getLengths(reader, fieldName)
                .sumDeletedDocuments(reader, liveWords, deadlineCheck);
    }

    SegmentCache.@Nullable Entry findEntry(String fieldName, CopyKind kind) throws IOException {
        return entries == null ? null : entries.findEntry(reader, fieldName, kind);
    }
}
