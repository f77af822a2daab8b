package dev.tidemark.index.search.cache;

import dev.tidemark.index.combined.CombinedTerms;
import dev.tidemark.index.memory.MemoryReader;
import dev.tidemark.index.paths.Column;
import dev.tidemark.index.paths.DerivedFields;
import dev.tidemark.index.paths.PathHandle;
import dev.tidemark.index.paths.PathKey;
import dev.tidemark.index.paths.PathVersion;
import dev.tidemark.index.postings.MappedPostings;
import dev.tidemark.index.segment.Difference;
import dev.tidemark.index.segment.SegmentContent;
import dev.tidemark.index.segment.SegmentState;
import dev.tidemark.mapping.StoredDocuments;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntToLongFunction;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * One segment at one tick. It reads a field from its access paths if it has any, and else from the reader. Thread-safe.
 */
public final class CachedSegment {
    private final CachedShard shard;
    private final int index;
    private final LeafReaderContext leaf;
    private final LeafReader reader;
    private final SegmentState state;
    /** Null if no document is deleted. */
    private final long @Nullable [] liveWords;

    private final boolean inMemory;
    private final int maxDoc;
    private final boolean sorted;

    /** Null if the segment can have no paths. Racing threads store valid handles. */
    private volatile @Nullable PathHandle pathHandle;

    /** Opening the sources costs more cache misses than reading one, so the searches of a tick pass them on. */
    private final AtomicReference<@Nullable BinaryDocValues> idleSources = new AtomicReference<>();

    /** Removes documents from a batch. Doc ids ascend within and across calls. */
    public interface BatchFilter {
        /** Keeps some of the first {@code count} {@code docIds}, and returns how many. */
        int retainDocuments(int[] docIds, int count) throws IOException;
    }

    CachedSegment(CachedShard shard, int index, LeafReaderContext leaf, boolean usesPaths) {
        this.shard = shard;
        this.index = index;
        this.leaf = leaf;

        reader = leaf.reader();
        maxDoc = reader.maxDoc();
        state = SegmentState.resolveState(reader);
        liveWords = state.getLiveWords();
        inMemory = state.getContent().isInMemory();
        pathHandle = usesPaths && !inMemory ? shard.getPathHandle(state) : null;
        sorted = reader.getMetaData().sort() != null;
    }

    /** Returns this segment with the values of {@link Difference.Changed#earlier}. It needs plans of its own. */
    public CachedSegment withEarlierState(SegmentState earlier) {
        return earlier.equals(state)
                ? this
                : new CachedSegment(shard, index, earlier.getReader().getContext(), false);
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
        return inMemory;
    }

    /** Returns whether the doc ids follow the index sort. Those of an in-memory segment do not. */
    public boolean isSorted() {
        return sorted;
    }

    /** Returns the values of a numeric field, or the ordinals of a keyword field, if they are in memory. */
    public @Nullable Column findColumn(String fieldName) {
        if (fieldName.equals(StoredDocuments.UPDATE_SEQ_NO_FIELD) && !state.hasUpdates(fieldName)) {
            return findColumn(StoredDocuments.CONTENT_SEQ_NO_FIELD);
        }
        PathHandle handle = findPathHandle();
        if (handle != null) {
            return handle.findColumn(state, fieldName);
        }
        MemoryReader.DenseValues values = state.findDenseValues(fieldName);
        return values == null ? null : Column.wrapValues(values.values(), values.minimum(), values.maximum(), maxDoc);
    }

    /** Returns whether the numbers of {@code fieldName} can be in the rows only as {@link DerivedFields}. */
    public boolean hasNumberArrays(String fieldName) throws IOException {
        return pathHandle != null && DerivedFields.hasNumberArrays(reader, fieldName);
    }

    /**
     * Returns the packed rows and their copies, if any. Two calls may return different layouts, so a search must not
     * combine the codecs of one result with the words of another.
     */
    public @Nullable PathVersion findPaths() {
        PathHandle handle = findPathHandle();
        return handle == null ? null : handle.findVersion();
    }

    /** See {@link PathHandle#getRarePostingCount}. */
    public int getRarePostingCount() {
        PathHandle handle = pathHandle;
        return handle == null ? -1 : handle.getRarePostingCount();
    }

    public @Nullable CombinedTerms findCombinedTerms(PathKey path) {
        PathHandle handle = findPathHandle();
        return handle == null ? null : handle.findCombinedTerms(path);
    }

    /** Records that {@code path} has saved this search {@code savedNanos} in this segment, or would have. */
    public void addCredit(PathKey path, long savedNanos) {
        PathHandle handle = findPathHandle();
        if (handle != null) {
            handle.addCredit(path, savedNanos);
        }
    }

    /** See {@link PathHandle#getTickDistance}. */
    public long getTickDistance() {
        PathHandle handle = pathHandle;
        return handle == null ? 0 : handle.getTickDistance();
    }

    private @Nullable PathHandle findPathHandle() {
        PathHandle handle = pathHandle;
        if (handle != null && handle.isExpired()) {
            handle = shard.getPathHandle(state);
            pathHandle = handle;
        }
        return handle;
    }

    /** Returns the ordinal of a keyword in the doc values, or a negative number if they lack it. {@code postings} are its mapped ones, if any. */
    public long findOrdinal(String fieldName, BytesRef term, @Nullable MappedPostings postings) throws IOException {
        if (!shard.getField(fieldName).sharesOrdinals(this)) {
            return DocValues.getSortedSet(reader, fieldName).lookupTerm(term);
        }
        return postings == null ? -1 : postings.getOrdinal();
    }

    /** Returns the terms of {@code values}, which are those of {@code fieldName}, for seeks by ordinal. */
    public TermsEnum openOrdinalTerms(String fieldName, SortedSetDocValues values) throws IOException {
        ShardField field = shard.getField(fieldName);
        return field.sharesOrdinals(this)
                ? Objects.requireNonNull(field.mappedTerms[index]).iterator()
                : values.termsEnum();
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
        SegmentContent content = state.getContent();
        IntToLongFunction memoryLengths = content.findMemoryFieldLengths(fieldName);
        return memoryLengths != null
                ? DeletedTotals.createEmpty(maxDoc).applyLiveDocs(liveWords, memoryLengths)
                : shard.getCache()
                        .getLengths(content)
                        .getField(content, fieldName)
                        .sumDeletedDocuments(reader, liveWords, deadlineCheck);
    }
}
