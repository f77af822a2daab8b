package dev.tidemark.index.paths;

import dev.tidemark.index.rows.PackedField;
import dev.tidemark.index.rows.RowChanges;
import dev.tidemark.index.rows.RowTable;
import dev.tidemark.index.rows.WordReader;
import dev.tidemark.index.segment.SegmentState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.util.Bits;

/** A {@link RowTable} with the codecs of its fields. Deleted documents keep their values. Not thread-safe. */
final class FieldTable {
    /** Above this, a field should be packed again, with more bits. */
    private static final int OUTLIER_REBUILD_THRESHOLD = 1024;

    /** Above this, a field is removed, since each tick copies its outliers. */
    private static final int MAX_OUTLIER_COUNT = 16 * OUTLIER_REBUILD_THRESHOLD;

    private static final class Field {
        final FieldSummary summary;
        final NavigableMap<Integer, Long> outliersByDocId = new TreeMap<>();
        FieldCodec codec;
        long[] samples = Column.NO_SAMPLES;

        Field(FieldSummary summary, PackedField bits) {
            this.summary = summary;
            codec = summary.createCodec(bits);
        }
    }

    private record FieldSource(FieldCodec codec, SingleValues source) {
        void addCodes(int start, int count, long[] words) throws IOException {
            long base = codec.getBase();
            int shift = codec.getField().shift();
            for (int i = source.readBatch(start, count) - 1; i >= 0; i--) {
                words[source.docIds[i] - start] |= (source.values[i] - base) << shift;
            }
        }
    }

    private final Map<String, Field> fields = new HashMap<>();
    private final Set<String> updatedFieldNames = new HashSet<>();
    private final List<Integer> wordBytes;
    private final List<MemoryBudget.Allocation> allocations = new ArrayList<>();
    private final boolean hasLiveness;
    private final RowTable rows;

    /** Reads the doc values of {@code state}. A table without {@code hasLiveness} is only for {@link #appendTable}. */
    FieldTable(
            SegmentState state,
            List<FieldSummary> summaries,
            Credits credits,
            boolean hasLiveness,
            MemoryBudget.Allocation allocation)
            throws IOException {
        RowLayout layout = RowLayout.computeLayout(summaries, credits, hasLiveness);
        this.hasLiveness = hasLiveness;
        wordBytes = new ArrayList<>(layout.wordBytes());
        allocations.add(allocation);
        List<List<FieldSource>> sourcesByColumn = Stream.<List<FieldSource>>generate(ArrayList::new)
                .limit(wordBytes.size())
                .toList();
        for (Map.Entry<FieldSummary, PackedField> entry : layout.fields().entrySet()) {
            Field field = new Field(entry.getKey(), entry.getValue());
            fields.put(field.summary.name(), field);
            sourcesByColumn
                    .get(entry.getValue().columnIndex())
                    .add(new FieldSource(field.codec, new SingleValues(state.getReader(), field.summary.name())));
        }
        Bits liveDocs = state.getLiveDocs();
        RowTable.WordSource wordSource = (columnIndex, start, count, words) -> {
            for (int i = 0; hasLiveness && columnIndex == 0 && i < count; i++) {
                words[i] = liveDocs == null || liveDocs.get(start + i) ? 1 : 0;
            }
            for (FieldSource source : sourcesByColumn.get(columnIndex)) {
                source.addCodes(start, count, words);
            }
        };
        rows = new RowTable(state.getContent().getMaxDoc(), wordBytes, wordSource, allocation);
        for (Field field : fields.values()) {
            if (state.hasUpdates(DerivedFields.getSourceName(field.summary.name()))) {
                updatedFieldNames.add(field.summary.name());
            }
            if (field.summary.monotonic()) {
                field.samples = Column.readSamples(
                        field.codec.getField(), getWords(field), getRows().rowCount());
            }
        }
    }

    /** Takes over the columns and the memory of {@code other}, which is at the same tick. */
    void appendTable(FieldTable other) {
        other.fields.values().forEach(field -> field.codec = field.codec.shiftColumn(wordBytes.size()));
        fields.putAll(other.fields);
        updatedFieldNames.addAll(other.updatedFieldNames);
        wordBytes.addAll(other.wordBytes);
        allocations.addAll(other.allocations);
        rows.appendColumns(other.rows);
    }

    RowChanges applyChanges(ValueChanges changes) {
        for (int i = 0; hasLiveness && i < changes.deletedDocIds().length; i++) {
            rows.setCode(changes.deletedDocIds()[i], PackedField.LIVENESS, 0);
        }
        changes.writesByField().forEach((sourceName, writes) -> {
            for (String fieldName : DerivedFields.listUpdatedNames(sourceName)) {
                Field field = fields.get(fieldName);
                if (field != null) {
                    updatedFieldNames.add(fieldName);
                    if (field.summary.type() != FieldSummary.Type.UPDATABLE_NUMBER || !tryWriteValues(field, writes)) {
                        fields.remove(fieldName);
                    }
                }
            }
        });
        return rows.publishChanges();
    }

    /** Returns false if the field now has too many outliers. */
    private boolean tryWriteValues(Field field, ValueChanges.Writes writes) {
        FieldCodec codec = field.codec;
        long minimum = codec.getMinimum();
        long maximum = codec.getMaximum();
        boolean outliersChanged = false;
        for (int i = 0; i < writes.docIds().size(); i++) {
            int docId = writes.docIds().get(i);
            long value = writes.values().get(i);
            rows.setCode(docId, codec.getField(), codec.encodeValue(value));
            minimum = Math.min(minimum, value);
            maximum = Math.max(maximum, value);
            if (codec.isOutlier(value)) {
                field.outliersByDocId.put(docId, value);
                outliersChanged = true;
            } else if (!field.outliersByDocId.isEmpty()) {
                outliersChanged |= field.outliersByDocId.remove(docId) != null;
            }
        }
        field.codec = codec.createNext(
                minimum, maximum, outliersChanged ? Outliers.copyValues(field.outliersByDocId) : codec.getOutliers());
        field.samples = Column.NO_SAMPLES;
        return field.outliersByDocId.size() <= MAX_OUTLIER_COUNT;
    }

    boolean hasOutgrownField() {
        return fields.values().stream().anyMatch(field -> field.outliersByDocId.size() > OUTLIER_REBUILD_THRESHOLD);
    }

    RowTable.Version getRows() {
        return rows.getVersion();
    }

    RowLayout getLayout() {
        return new RowLayout(
                fields.values().stream()
                        .collect(Collectors.toMap(field -> field.summary, field -> field.codec.getField())),
                List.copyOf(wordBytes));
    }

    List<MemoryBudget.Allocation> getAllocations() {
        return allocations;
    }

    /** Returns the fields in which some document, even a deleted one, may differ from its stored value. */
    Set<String> copyUpdatedFieldNames() {
        return Set.copyOf(updatedFieldNames);
    }

    Map<String, Column> createColumns() {
        Map<String, Column> columns = HashMap.newHashMap(fields.size());
        fields.forEach((fieldName, field) -> columns.put(
                fieldName,
                new Column(field.codec, getWords(field), getRows().rowCount(), field.summary.dense(), field.samples)));
        return columns;
    }

    private WordReader getWords(Field field) {
        return getRows().columns().get(field.codec.getField().columnIndex());
    }
}
