package dev.tidemark.index.build;

import dev.tidemark.index.segment.SegmentState;
import dev.tidemark.mapping.AffectedFields;
import dev.tidemark.mapping.Schema;
import dev.tidemark.mapping.StoredDocuments;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.FieldInfos;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.Terms;
import org.jspecify.annotations.Nullable;

/** The fields of a new segment, and for each whether it is indexed in the runs, copied from the old segments, or in a linked file. */
final class SegmentFields {
    private final Selection documents;
    private final List<Run> runs;
    private final Selection runDocuments;
    private final AffectedFields reindexedFields;
    private final @Nullable LinkedFiles linkedFiles;
    private final Map<String, FieldInfo> fieldsByName = new TreeMap<>();
    private final FieldInfos infos;
    private final boolean linksColumns;

    /** With {@code linkedFiles}, {@code documents} are all those of one segment. */
    SegmentFields(
            Selection documents,
            Runs runs,
            AffectedFields reindexedFields,
            Schema schema,
            @Nullable LinkedFiles linkedFiles)
            throws IOException {
        this.documents = documents;
        this.runs = runs.listRuns();
        this.reindexedFields = reindexedFields;
        this.linkedFiles = linkedFiles;
        runDocuments = runs.selectDocuments();
        // The linked files refer to the old numbers.
        int nextNumber = linkedFiles == null
                ? 0
                : streamFields(documents).mapToInt(field -> field.number).max().orElse(0) + 1;
        for (FieldInfo field : Stream.concat(
                        streamFields(documents).filter(old -> !isReindexed(old.name)), streamFields(runDocuments))
                .toList()) {
            if (!fieldsByName.containsKey(field.name)) {
                boolean isLinked = linkedFiles != null && !isReindexed(field.name);
                fieldsByName.put(
                        field.name,
                        copyField(
                                field,
                                isLinked ? field.number : nextNumber++,
                                isLinked ? field.attributes() : Map.of()));
            }
        }
        infos = new FieldInfos(fieldsByName.values().toArray(FieldInfo[]::new));
        linksColumns = linkedFiles != null && canLinkColumns(schema);
    }

    private static Stream<FieldInfo> streamFields(Selection selection) {
        List<FieldInfo> fields = new ArrayList<>();
        selection.getInputs().forEach(input -> input.getFieldInfos().forEach(fields::add));
        return fields.stream();
    }

    private static FieldInfo copyField(FieldInfo field, int number, Map<String, String> attributes) {
        return new FieldInfo(
                field.name,
                number,
                false,
                field.omitsNorms(),
                false,
                field.getIndexOptions(),
                field.getDocValuesType(),
                field.docValuesSkipIndexType(),
                -1,
                new HashMap<>(attributes),
                field.getPointDimensionCount(),
                field.getPointIndexDimensionCount(),
                field.getPointNumBytes(),
                0,
                field.getVectorEncoding(),
                field.getVectorSimilarityFunction(),
                false,
                false);
    }

    /** All points are in one file, and Lucene cannot read a file of doc values without the old info of each field in it. */
    private boolean canLinkColumns(Schema schema) {
        return streamFields(documents)
                        .filter(field -> isReindexed(field.name))
                        .noneMatch(field ->
                                field.getDocValuesType() != DocValuesType.NONE || field.getPointDimensionCount() > 0)
                && streamFields(runDocuments).noneMatch(field -> field.getPointDimensionCount() > 0)
                && SegmentState.resolveState(documents.getInputs().getFirst()).getUpdatedFieldNames().stream()
                        .allMatch(schema.getAttributeFields()::isAttribute);
    }

    FieldInfos getInfos() {
        return infos;
    }

    /** Returns the fields that pass {@code filter}, in name order. */
    List<FieldInfo> listFields(Predicate<FieldInfo> filter) {
        return fieldsByName.values().stream().filter(filter).toList();
    }

    FieldInfo getField(String name) {
        return Objects.requireNonNull(fieldsByName.get(name), name);
    }

    /** Returns the documents in the old segments. */
    Selection getDocuments() {
        return documents;
    }

    List<Run> getRuns() {
        return runs;
    }

    Selection getSelection(String fieldName) {
        return isReindexed(fieldName) ? runDocuments : documents;
    }

    /** The result is an estimate for a copied field. */
    long countOccurrences(String fieldName) throws IOException {
        if (isReindexed(fieldName)) {
            return runs.stream()
                    .mapToLong(run -> run.getPostings().countOccurrences(fieldName))
                    .sum();
        }
        double occurrenceCount = 0;
        double inputDocCount = 0;
        for (LeafReader input : documents.getInputs()) {
            occurrenceCount += Terms.getTerms(input, fieldName).getSumTotalTermFreq();
            inputDocCount += input.maxDoc();
        }
        return (long) (occurrenceCount / inputDocCount * documents.getDocCount());
    }

    boolean isReindexed(String fieldName) {
        return reindexedFields.containsField(fieldName);
    }

    @Nullable
    LinkedFiles findLinkedFiles() {
        return linkedFiles;
    }

    /** Returns whether the old doc values and points stay as they are. Otherwise the new ones include the attribute updates. */
    boolean linksColumns() {
        return linksColumns;
    }

    boolean hasLinkedPostings(FieldInfo field) {
        if (linkedFiles == null || isReindexed(field.name) || field.getIndexOptions() == IndexOptions.NONE) {
            return false;
        }
        // Lucene's format, which has the ids, has a file of positions exactly if any field of the segment has
        // positions.
        LeafReader input = documents.getInputs().getFirst();
        return !field.name.equals(StoredDocuments.ID_FIELD)
                || input.getFieldInfos().hasProx() == infos.hasProx();
    }

    boolean hasLinkedDocValues(FieldInfo field) {
        return linkedFiles != null
                && !isReindexed(field.name)
                && field.getDocValuesType() != DocValuesType.NONE
                && (linksColumns || field.name.equals(StoredDocuments.SOURCE_FIELD));
    }
}
