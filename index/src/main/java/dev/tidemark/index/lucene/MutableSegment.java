package dev.tidemark.index.lucene;

import dev.tidemark.index.segment.DocumentUpdate;
import dev.tidemark.index.segment.SegmentContent;
import dev.tidemark.index.segment.SegmentState;
import dev.tidemark.index.segment.TickChanges;
import dev.tidemark.index.updates.IndexedUpdate;
import dev.tidemark.index.updates.SegmentUpdates;
import dev.tidemark.index.updates.UpdateStore;
import dev.tidemark.index.updates.UpdateTable;
import dev.tidemark.index.updates.UpdateTables;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * A segment with its current deletions and attribute updates. The {@code IndexWriter} learns the deletions at the next
 * flush, and the updates never. Only {@link #subscribeChanges} is thread-safe.
 */
abstract class MutableSegment implements Closeable {
    private final UpdateStore updates;
    private final IntArrayList pendingDeletions = new IntArrayList();
    private List<DocumentUpdate> pendingUpdates = new ArrayList<>();
    private FixedBitSet liveDocs;
    private int liveCount;
    private boolean contentChanged;
    private @Nullable SegmentState state;
    private ChangeQueue.Node lastChanges = ChangeQueue.Node.createEmpty();

    /** Takes over one reference to the files of {@code initialUpdates}. */
    MutableSegment(FixedBitSet liveDocs, UpdateTables initialUpdates) {
        this.liveDocs = liveDocs;
        liveCount = liveDocs.cardinality();
        updates = new UpdateStore(initialUpdates);
    }

    /**
     * Returns the doc id of the live document with {@code idTerm}, or -1. {@code hash} is its {@link IdFilter#hashId}.
     */
    abstract int findLiveDocId(BytesRef idTerm, int hash) throws IOException;

    /** Returns the numeric doc value with which {@code docId} was indexed, or null unless it has exactly one. */
    abstract @Nullable Long findStoredValue(String fieldName, int docId) throws IOException;

    /** Returns the documents as they were indexed, with none or some of the deletions. */
    abstract LeafReader openBaseReader();

    /** Runs before any other thread can see {@code newState}. */
    void onNewState(SegmentState newState, TickChanges changes) throws IOException {}

    final int getLiveCount() {
        return liveCount;
    }

    final UpdateStore getUpdateStore() {
        return updates;
    }

    final boolean isLive(int docId) {
        return docId < liveDocs.length() && liveDocs.get(docId);
    }

    final void markLive(int docId) {
        liveDocs = FixedBitSet.ensureCapacity(liveDocs, docId + 1);
        liveDocs.set(docId);
        liveCount++;
        invalidateContent();
    }

    /** {@code docId} is live. */
    final void markDeleted(int docId) {
        liveDocs.clear(docId);
        liveCount--;
        pendingDeletions.add(docId);
    }

    /** Returns false, and changes nothing, unless the document has exactly one value of each attribute of {@code update}. */
    final boolean tryApplyUpdate(int docId, IndexedUpdate update) throws IOException {
        IndexedUpdate previous = updates.findUpdate(docId);
        List<DocumentUpdate.ValueChange> values =
                new ArrayList<>(update.docValues().size());
        for (Map.Entry<String, Long> value : update.docValues().entrySet()) {
            Long oldValue = previous == null ? null : previous.docValues().get(value.getKey());
            oldValue = oldValue == null ? findStoredValue(value.getKey(), docId) : oldValue;
            if (oldValue == null) {
                return false;
            }
            values.add(new DocumentUpdate.ValueChange(value.getKey(), oldValue, value.getValue()));
        }
        updates.putUpdate(docId, update);
        pendingUpdates.add(new DocumentUpdate(docId, update.entry(), values));
        return true;
    }

    /** Makes the next state call {@link #openBaseReader}. */
    final void invalidateContent() {
        contentChanged = true;
    }

    /** Returns the current documents: the previous state, if nothing has changed. Later changes do not affect the result. */
    final synchronized SegmentState publishState() throws IOException {
        SegmentState previous = state;
        boolean keepsDocuments = !contentChanged && pendingDeletions.isEmpty();
        if (previous != null && keepsDocuments && pendingUpdates.isEmpty() && !updates.hasFinishedMerge()) {
            return previous;
        }
        SegmentContent content =
                previous == null || contentChanged ? new SegmentContent(openBaseReader()) : previous.getContent();
        FixedBitSet liveCopy =
                previous != null && keepsDocuments ? previous.getLiveDocs() : copyLiveDocs(content.getMaxDoc());
        UpdateTable newTable = updates.sealUpdates(liveCopy);
        SegmentUpdates tables = updates.getSealedTables().findUpdates();
        TickChanges changes = new TickChanges(pendingDeletions.toArray(), pendingUpdates);
        SegmentState next = previous == null
                ? SegmentState.createInitial(content, liveCopy, liveCount, tables)
                : previous.createNext(content, liveCopy, liveCount, tables, changes);
        lastChanges = lastChanges.appendChanges(changes.deletedDocIds(), newTable);
        pendingDeletions.clear();
        pendingUpdates = new ArrayList<>();
        contentChanged = false;
        state = next;
        onNewState(next, changes);
        return next;
    }

    /** Returns the last published state, whose update files the caller releases, and the changes of all later ones. */
    final synchronized Subscription subscribeChanges() throws IOException {
        UpdateTables tables = updates.getSealedTables();
        return new Subscription(
                Objects.requireNonNull(state).getLiveDocs(),
                tables,
                tables.acquireFiles(),
                new ChangeQueue(lastChanges));
    }

    /** {@code liveDocs} is null if no document is deleted. */
    record Subscription(@Nullable Bits liveDocs, UpdateTables updates, Closeable files, ChangeQueue laterChanges) {}

    /** Releases the update files. Snapshots have their own references. */
    @Override
    public void close() throws IOException {
        updates.close();
    }

    private @Nullable FixedBitSet copyLiveDocs(int maxDoc) {
        return liveCount == maxDoc
                ? null
                : new FixedBitSet(Arrays.copyOf(liveDocs.getBits(), FixedBitSet.bits2words(maxDoc)), maxDoc);
    }
}
