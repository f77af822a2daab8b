package dev.tidemark.index.lucene;

import dev.tidemark.index.updates.IndexedUpdate;
import dev.tidemark.index.updates.TableMerge;
import dev.tidemark.index.updates.UpdateTables;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.index.SegmentReader;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * The result of a flush or merge, until it replaces its inputs. Those read only content, while the inputs keep taking
 * deletions and updates, so the successor receives all of them through the doc maps. One thread at a time uses it.
 */
final class SegmentSuccessor implements Closeable {
    /** Bounds the decoded updates that wait for the next state. */
    private static final int MAX_PENDING_UPDATES = 8192;

    /** {@code docMap} returns -1 for a document that the successor lacks. {@code subscription} is null if all are deleted. */
    record Input(int maxDoc, IntUnaryOperator docMap, MutableSegment.@Nullable Subscription subscription) {}

    private record Feed(ChangeQueue queue, IntUnaryOperator docMap) {}

    private final SegmentReader reader;
    private final DiskSegment segment;
    private final List<Feed> feeds = new ArrayList<>();
    private int pendingUpdateCount;

    private SegmentSuccessor(SegmentReader reader, List<Input> inputs, UpdateTables updates, WriterServices services)
            throws IOException {
        this.reader = reader;
        FixedBitSet liveDocs = new FixedBitSet(reader.maxDoc());
        for (Input input : inputs) {
            MutableSegment.Subscription subscription = input.subscription();
            if (subscription != null) {
                feeds.add(new Feed(subscription.laterChanges(), input.docMap()));
                mapLiveDocs(input, subscription.liveDocs(), liveDocs);
            }
        }
        segment = DiskSegment.openSegment(reader, liveDocs, updates, services);
        reader.incRef();
    }

    /** {@code docMap} maps the {@code maxDoc} documents of {@code buffer} to those of {@code reader}, in any order. */
    static SegmentSuccessor createForFlush(
            SegmentReader reader, BufferSegment buffer, int maxDoc, IntUnaryOperator docMap, WriterServices services)
            throws IOException {
        MutableSegment.Subscription subscription = buffer.subscribeChanges();
        try (Closeable _ = subscription.files()) {
            UpdateTables updates = subscription.updates().reorderDocuments(docMap);
            return new SegmentSuccessor(reader, List.of(new Input(maxDoc, docMap, subscription)), updates, services);
        }
    }

    /** Each doc map of {@code inputs} keeps the order of doc ids. It releases the files of their subscriptions. */
    static SegmentSuccessor createForMerge(SegmentReader reader, List<Input> inputs, WriterServices services)
            throws IOException {
        List<Closeable> files = new ArrayList<>();
        TableMerge merge = new TableMerge();
        for (Input input : inputs) {
            MutableSegment.Subscription subscription = input.subscription();
            if (subscription != null) {
                files.add(subscription.files());
                merge.addTables(subscription.updates().getTables(), input.docMap());
            }
        }
        try (Closeable _ = () -> IOUtils.close(files)) {
            return new SegmentSuccessor(
                    reader, inputs, services.getUpdateFiles().mergeSegments(merge), services);
        }
    }

    /** The writer deletes only what a published state has deleted, so every live document has a new doc id. */
    private static void mapLiveDocs(Input input, @Nullable Bits liveDocs, FixedBitSet newLiveDocs) {
        for (int docId = 0; docId < input.maxDoc(); docId++) {
            if (liveDocs == null || liveDocs.get(docId)) {
                newLiveDocs.set(input.docMap().applyAsInt(docId));
            }
        }
    }

    DiskSegment getSegment() {
        return segment;
    }

    /** Applies the changes that the inputs have published since the last call. */
    void applyQueuedChanges() throws IOException {
        for (Feed feed : feeds) {
            for (ChangeQueue.Node changes = feed.queue().pollChanges();
                    changes != null;
                    changes = feed.queue().pollChanges()) {
                if (changes.updates != null) {
                    changes.updates.visitUpdates(
                            (docId, update) -> applyUpdate(feed.docMap().applyAsInt(docId), update));
                }
                for (int docId : changes.deletedDocIds) {
                    segment.markDeleted(feed.docMap().applyAsInt(docId));
                }
            }
        }
        publishState();
    }

    private void applyUpdate(int docId, IndexedUpdate update) throws IOException {
        if (!segment.tryApplyUpdate(docId, update)) {
            throw new CorruptIndexException(
                    "document " + docId + " has lost a value of "
                            + update.docValues().keySet(),
                    reader.toString());
        }
        if (++pendingUpdateCount >= MAX_PENDING_UPDATES) {
            publishState();
        }
    }

    private void publishState() throws IOException {
        pendingUpdateCount = 0;
        segment.publishState();
    }

    /** Follows the adoption, after which the segment has another reader and its owner closes it. */
    void releaseReader() throws IOException {
        reader.decRef();
    }

    /** Discards a successor that has not been adopted. */
    @Override
    public void close() throws IOException {
        IOUtils.close(segment, this::releaseReader);
    }
}
