package dev.tidemark.index.segment;

import dev.tidemark.index.memory.MemoryReader;
import dev.tidemark.index.updates.SegmentUpdates;
import dev.tidemark.mapping.StoredDocuments;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/** One segment at one tick. Only the versions of its derived indexes come and go. Thread-safe. */
public final class SegmentState {
    private final SegmentContent content;
    private final @Nullable FixedBitSet liveDocs;
    private final int liveCount;
    private final @Nullable SegmentUpdates updates;
    private final SegmentHistory history;
    private final StateKey key;
    private final TickReader reader;
    private final Map<DerivedIndex.Key<?>, Object> versions = new ConcurrentHashMap<>();

    /** The results of {@link #findDenseValues} for fields with updates. */
    private final Map<String, MemoryReader.DenseValues> updatedValues = new ConcurrentHashMap<>();

    private SegmentState(
            SegmentContent content,
            @Nullable FixedBitSet liveDocs,
            int liveCount,
            @Nullable SegmentUpdates updates,
            SegmentHistory history) {
        this.content = content;
        this.liveDocs = liveCount == content.getMaxDoc() ? null : Objects.requireNonNull(liveDocs);
        this.liveCount = liveCount;
        this.updates = updates;
        this.history = history;
        key = history.getNewestKey();
        reader = new TickReader(this);
    }

    /**
     * Returns a state that is comparable with no existing one.
     *
     * @param liveDocs has one bit per document, and is not modified afterwards; may be null if all documents are live
     * @param updates null if no document has an entry
     */
    public static SegmentState createInitial(
            SegmentContent content, @Nullable FixedBitSet liveDocs, int liveCount, @Nullable SegmentUpdates updates) {
        return new SegmentState(content, liveDocs, liveCount, updates, new SegmentHistory(content.getMaxDoc()));
    }

    /**
     * Returns the state after {@code changes}. This state must be its segment's newest. {@code newContent} may be of a newer
     * reader of the same segment; the other parameters are those of {@link #createInitial}.
     */
    public SegmentState createNext(
            SegmentContent newContent,
            @Nullable FixedBitSet newLiveDocs,
            int newLiveCount,
            @Nullable SegmentUpdates newUpdates,
            TickChanges changes)
            throws IOException {
        if (key.isBefore(history.getNewestKey()) || !newContent.getKey().equals(content.getKey())) {
            throw new IllegalStateException(
                    "state " + key.stateNumber + " is not the newest of " + newContent.getBaseReader());
        }
        if (newContent.getMaxDoc() != content.getMaxDoc()) {
            return createInitial(newContent, newLiveDocs, newLiveCount, newUpdates);
        }
        if (changes.deletedDocIds().length != liveCount - newLiveCount) {
            throw new IllegalArgumentException("changes has " + changes.deletedDocIds().length
                    + " deletedDocIds, but liveCount fell from " + liveCount + " to " + newLiveCount);
        }
        if (updates != null && changes.deletedDocIds().length > 0) {
            try (Closeable files = updates.tryAcquireFiles()) {
                if (files == null) {
                    return createInitial(newContent, newLiveDocs, newLiveCount, newUpdates);
                }
                history.appendDeletedValues(changes.deletedDocIds(), updates);
            }
        }
        history.appendChanges(changes);
        return new SegmentState(newContent, newLiveDocs, newLiveCount, newUpdates, history);
    }

    /** Returns the state whose reader {@code segment} is or wraps. For a plain segment, it creates one without updates. */
    public static SegmentState resolveState(LeafReader segment) {
        for (LeafReader reader = segment; reader instanceof FilterLeafReader filter; reader = filter.getDelegate()) {
            if (reader instanceof TickReader tickReader) {
                return tickReader.getState();
            }
        }
        Bits liveDocs = segment.getLiveDocs();
        return createInitial(
                new SegmentContent(segment), liveDocs == null ? null : copyBits(liveDocs), segment.numDocs(), null);
    }

    private static FixedBitSet copyBits(Bits bits) {
        FixedBitSet copy = new FixedBitSet(bits.length());
        copy.set(0, bits.length());
        bits.applyMask(copy, 0);
        return copy;
    }

    public SegmentContent getContent() {
        return content;
    }

    /** Returns the reader with this state's deletions and updates. A deleted document may have any of its earlier values. */
    public LeafReader getReader() {
        return reader;
    }

    /** Keeps {@link #getReader} open until the result is closed, for a caller without a snapshot. Returns null if it is closed already. */
    public @Nullable Closeable tryAcquireFiles() throws IOException {
        Closeable updateFiles = updates == null ? () -> {} : updates.tryAcquireFiles();
        if (updateFiles == null || !content.getBaseReader().tryIncRef()) {
            IOUtils.close(updateFiles);
            return null;
        }
        return () -> IOUtils.close(updateFiles, content.getBaseReader()::decRef);
    }

    public int getLiveCount() {
        return liveCount;
    }

    /** Returns null if no document is deleted. The caller must not modify the result. */
    public @Nullable FixedBitSet getLiveDocs() {
        return liveDocs;
    }

    /** Returns the words of {@link #getLiveDocs}. */
    public long @Nullable [] getLiveWords() {
        return liveDocs == null ? null : liveDocs.getBits();
    }

    /** Returns null if no document has an entry. */
    public @Nullable SegmentUpdates getUpdates() {
        return updates;
    }

    /** Returns the attributes whose values may differ from the stored ones. */
    public Set<String> getUpdatedFieldNames() {
        return updates == null ? Set.of() : updates.getFieldNames();
    }

    /** {@code fieldName} may also be {@link StoredDocuments#UPDATE_SEQ_NO_FIELD}, which every update changes. */
    public boolean hasUpdates(String fieldName) {
        return updates != null
                && (updates.getFieldNames().contains(fieldName)
                        || fieldName.equals(StoredDocuments.UPDATE_SEQ_NO_FIELD));
    }

    /** Deleted documents may be among the result's. */
    public DocIdSetIterator iterateUpdatedDocuments() throws IOException {
        return updates == null ? DocIdSetIterator.empty() : updates.iterateDocuments();
    }

    /** Returns {@link MemoryReader#findDenseValues} with this state's updates, or null for a disk segment. */
    public MemoryReader.@Nullable DenseValues findDenseValues(String fieldName) {
        MemoryReader.DenseValues stored =
                content.getBaseReader() instanceof MemoryReader memory ? memory.findDenseValues(fieldName) : null;
        return stored == null || !hasUpdates(fieldName)
                ? stored
                : updatedValues.computeIfAbsent(fieldName, _ -> applyUpdates(fieldName, stored));
    }

    private MemoryReader.DenseValues applyUpdates(String fieldName, MemoryReader.DenseValues stored) {
        long[] values = Arrays.copyOf(stored.values(), content.getMaxDoc());
        long minimum = stored.minimum();
        long maximum = stored.maximum();
        try {
            SegmentUpdates.ValueLookup lookup = Objects.requireNonNull(updates).openValues(fieldName);
            DocIdSetIterator documents = iterateUpdatedDocuments();
            for (int docId = documents.nextDoc(); docId < values.length; docId = documents.nextDoc()) {
                values[docId] = lookup.readValue(docId, values[docId]);
                minimum = Math.min(minimum, values[docId]);
                maximum = Math.max(maximum, values[docId]);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new MemoryReader.DenseValues(values, minimum, maximum);
    }

    public StateKey getKey() {
        return key;
    }

    /** Compares the live documents, and the doc values of the fields that {@code fieldFilter} selects. The cost is that of sorting the changes. */
    public Difference compareWith(StateKey earlier, Predicate<String> fieldFilter) {
        if (earlier.lineageId != key.lineageId) {
            return new Difference.Unknown();
        }
        if (key.countChanges(earlier, fieldFilter) == 0) {
            return new Difference.Unchanged();
        }
        ChangeLog.Changes deletions = earlier.isBefore(key) ? history.copyDeletions(earlier, key) : null;
        if (deletions == null) {
            return new Difference.Unknown();
        }
        Map<String, ChangeLog.Changes> changesByField = new HashMap<>();
        for (String fieldName : key.updateCounts.keySet()) {
            if (fieldFilter.test(fieldName) && earlier.getUpdateCount(fieldName) != key.getUpdateCount(fieldName)) {
                ChangeLog.Changes changes = history.copyUpdates(fieldName, earlier, key);
                if (changes == null) {
                    return new Difference.Unknown();
                }
                changesByField.put(fieldName, changes);
            }
        }
        int[] deletedDocIds = deletions.docIds();
        Arrays.sort(deletedDocIds);
        if (changesByField.isEmpty()) {
            return new Difference.Changed(deletedDocIds, new int[0], this);
        }
        int[] updatedDocIds = changesByField.values().stream()
                .flatMapToInt(changes -> Arrays.stream(changes.docIds()))
                .filter(docId -> liveDocs == null || liveDocs.get(docId))
                .sorted()
                .distinct()
                .toArray();
        SegmentUpdates reverted = new RevertedUpdates(Objects.requireNonNull(updates), changesByField);
        return new Difference.Changed(
                deletedDocIds, updatedDocIds, createInitial(content, liveDocs, liveCount, reverted));
    }

    /**
     * Copies into {@code docIds}, oldest first, the documents that were deleted since a state of this lineage had {@code
     * earlierDeletedCount} deleted ones, which is at most this state's count. Returns false if the log lacks them.
     */
    public boolean readDeletions(int earlierDeletedCount, int[] docIds) {
        return history.readLastDeletions(key, reader.numDeletedDocs() - earlierDeletedCount, docIds);
    }

    /** Returns null if the derived index has no version for this state, or if that has expired. */
    public <V> @Nullable V findVersion(DerivedIndex.Key<V> indexKey) {
        return indexKey.getVersionClass().cast(versions.get(indexKey));
    }

    public <V> void putVersion(DerivedIndex.Key<V> indexKey, V version) {
        versions.put(indexKey, version);
    }

    public void removeVersion(DerivedIndex.Key<?> indexKey) {
        versions.remove(indexKey);
    }
}
