package dev.tidemark.index.paths;

import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.record.AttributePatch;
import dev.tidemark.core.record.AttributeValue;
import dev.tidemark.core.record.ExternalVersion;
import dev.tidemark.index.segment.DerivedIndex;
import dev.tidemark.index.segment.DocumentUpdate;
import dev.tidemark.index.segment.SegmentState;
import dev.tidemark.index.segment.TickChanges;
import dev.tidemark.index.updates.IndexedUpdate;
import dev.tidemark.index.updates.UpdateEntry;
import dev.tidemark.index.updates.UpdateStore;
import dev.tidemark.index.updates.UpdateTables;
import dev.tidemark.mapping.StoredDocuments;
import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.lucene.document.LatLonDocValuesField;
import org.apache.lucene.document.LatLonPoint;
import org.apache.lucene.document.NumericDocValuesField;
import org.apache.lucene.document.SortedNumericDocValuesField;
import org.apache.lucene.document.SortedSetDocValuesField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IOUtils;

/** One disk segment that takes updates and deletions, and a model of its values at each tick. Not thread-safe. */
final class UpdatedSegment implements Closeable {
    static final int ROW_COUNT = 20_000;
    static final int BRAND_COUNT = 30;

    /** {@code values} has each single-valued field's value, or ordinal, by doc id; null where it is missing. */
    record Tick(SegmentState state, Map<String, Long[]> values, FixedBitSet liveDocs) {}

    private final Random random;
    private final DerivedIndex.Key<PathHandle> key;
    private final DirectoryReader reader;
    private final DerivedIndex<PathHandle> paths;
    private final UpdateStore updates = new UpdateStore(UpdateTables.EMPTY);
    private final Map<String, Long[]> values = new HashMap<>();
    private final FixedBitSet liveDocs = new FixedBitSet(ROW_COUNT);
    private final IntArrayList pendingDeletions = new IntArrayList();
    private final List<DocumentUpdate> pendingUpdates = new ArrayList<>();
    private long seqNo = ROW_COUNT;
    private volatile Tick tick;

    UpdatedSegment(AccessPathManager manager, long indexId, long seed) throws IOException {
        random = new Random(seed);
        key = manager.getKey();
        try (IndexWriter writer = new IndexWriter(new ByteBuffersDirectory(), new IndexWriterConfig())) {
            for (int docId = 0; docId < ROW_COUNT; docId++) {
                writer.addDocument(createDocument(docId));
            }
            reader = DirectoryReader.open(writer);
        }
        liveDocs.set(0, ROW_COUNT);
        SegmentState state =
                SegmentState.resolveState(reader.leaves().getFirst().reader());
        paths = manager.buildIndex(new ShardId(indexId, 1, 0), state);
        tick = applyChanges(state, TickChanges.EMPTY);
    }

    private List<IndexableField> createDocument(int docId) {
        List<IndexableField> fields = new ArrayList<>();
        fields.add(new NumericDocValuesField(StoredDocuments.CONTENT_SEQ_NO_FIELD, docId));
        fields.add(new SortedNumericDocValuesField("views", docId % 2));
        fields.add(new SortedNumericDocValuesField("bumped", -docId / 3));
        if (random.nextInt(10) > 0) {
            fields.add(new SortedNumericDocValuesField("price", random.nextInt(-50, 1000)));
            fields.add(new SortedNumericDocValuesField("wide", random.nextLong() >> random.nextInt(Long.SIZE)));
            fields.add(new LatLonDocValuesField("location", random.nextDouble(-90, 90), random.nextDouble(-180, 180)));
        }
        fields.forEach(
                field -> setModelValue(field.name(), docId, field.numericValue().longValue()));
        setModelValue(StoredDocuments.UPDATE_SEQ_NO_FIELD, docId, docId);
        if (fields.getLast() instanceof LatLonDocValuesField) {
            fields.add(new LatLonPoint("location", 0, 0));
        }
        if (random.nextInt(10) > 0) {
            int ordinal = random.nextInt(BRAND_COUNT);
            fields.add(new SortedSetDocValuesField("brand", new BytesRef(new byte[] {(byte) ordinal})));
            setModelValue("brand", docId, ordinal);
        }
        for (int size = docId == ROW_COUNT / 2 ? 0 : 1; size < 2; size++) {
            fields.add(new SortedNumericDocValuesField("sizes", size));
        }
        return fields;
    }

    private void setModelValue(String fieldName, int docId, long value) {
        values.computeIfAbsent(fieldName, _ -> new Long[ROW_COUNT])[docId] = value;
    }

    Tick getTick() {
        return tick;
    }

    /** Ignores a document that is deleted or lacks the field. */
    void updateValue(int docId, String fieldName, long value) throws IOException {
        Long oldValue = values.get(fieldName)[docId];
        if (oldValue == null || !liveDocs.get(docId)) {
            return;
        }
        IndexedUpdate previous = updates.findUpdate(docId);
        Map<String, Long> docValues = new HashMap<>(previous == null ? Map.of() : previous.docValues());
        docValues.put(fieldName, value);
        List<AttributeValue> literals = new ArrayList<>();
        docValues.forEach((name, docValue) -> literals.add(
                new AttributeValue(name, literals.size(), docValue.toString().getBytes(StandardCharsets.UTF_8))));
        UpdateEntry entry = new UpdateEntry(++seqNo, seqNo, ExternalVersion.NONE, new AttributePatch(literals));
        updates.putUpdate(docId, new IndexedUpdate(entry, docValues));
        pendingUpdates.add(
                new DocumentUpdate(docId, entry, List.of(new DocumentUpdate.ValueChange(fieldName, oldValue, value))));
        setModelValue(fieldName, docId, value);
        setModelValue(StoredDocuments.UPDATE_SEQ_NO_FIELD, docId, seqNo);
    }

    /** One of 20 values is far outside the initial ones. Low doc ids change repeatedly. */
    Tick publishRandomTick(int changeCount) throws IOException {
        for (int i = 0; i < changeCount; i++) {
            int docId = random.nextInt(random.nextInt(4) == 0 ? 200 : ROW_COUNT);
            long value = switch (random.nextInt(60)) {
                case 0 -> Long.MAX_VALUE;
                case 1 -> random.nextLong();
                case 2 -> random.nextInt();
                default -> random.nextInt(-50, 1000);
            };
            updateValue(docId, List.of("price", "views", "wide", "bumped").get(random.nextInt(4)), value);
            if (random.nextInt(20) == 0 && liveDocs.getAndClear(docId)) {
                pendingDeletions.add(docId);
            }
        }
        return publishTick();
    }

    Tick publishTick() throws IOException {
        TickChanges changes = new TickChanges(pendingDeletions.toArray(), List.copyOf(pendingUpdates));
        pendingDeletions.clear();
        pendingUpdates.clear();
        updates.sealUpdates(liveDocs.clone());
        SegmentState state = tick.state.createNext(
                tick.state.getContent(),
                liveDocs.clone(),
                liveDocs.cardinality(),
                updates.getSealedTables().findUpdates(),
                changes);
        tick = applyChanges(state, changes);
        return tick;
    }

    /** Publishes a state of another reader, and closes that reader, as a merge does with the segment that it replaces. */
    void publishClosedState() throws IOException {
        try (DirectoryReader other = DirectoryReader.open(reader.directory())) {
            applyChanges(SegmentState.resolveState(other.leaves().getFirst().reader()), TickChanges.EMPTY);
        }
    }

    private Tick applyChanges(SegmentState state, TickChanges changes) throws IOException {
        state.putVersion(key, paths.applyChanges(state, changes));
        Map<String, Long[]> copiedValues = new HashMap<>();
        values.forEach((fieldName, fieldValues) -> copiedValues.put(fieldName, fieldValues.clone()));
        return new Tick(state, copiedValues, liveDocs.clone());
    }

    @Override
    public void close() throws IOException {
        IOUtils.close(reader, paths);
    }
}
