package dev.tidemark.index.memory;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.LongSupplier;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.ByteVectorValues;
import org.apache.lucene.index.CodecReader;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.DocValuesSkipper;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.FieldInfos;
import org.apache.lucene.index.FloatVectorValues;
import org.apache.lucene.index.LeafMetaData;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PointValues;
import org.apache.lucene.index.SlowCodecReaderWrapper;
import org.apache.lucene.index.SortedDocValues;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.index.StoredFieldVisitor;
import org.apache.lucene.index.StoredFields;
import org.apache.lucene.index.TermVectors;
import org.apache.lucene.index.Terms;
import org.apache.lucene.search.AcceptDocs;
import org.apache.lucene.search.KnnCollector;
import org.apache.lucene.search.Sort;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.Version;
import org.jspecify.annotations.Nullable;

/** The documents of a {@link MemorySegment} at one moment, without deletions. Thread-safe. */
public final class MemoryReader extends LeafReader {
    private final Map<String, MemoryField.View> fields;
    private final DocumentOrder order;
    private final FieldInfos fieldInfos;
    private final LeafMetaData metaData;
    private final LongSupplier segmentBytes;

    MemoryReader(Map<String, MemoryField.View> fields, DocumentOrder order, LongSupplier segmentBytes) {
        this.segmentBytes = segmentBytes;
        this.fields = fields;
        this.order = order;
        fieldInfos = new FieldInfos(
                fields.values().stream().map(MemoryField.View::info).toArray(FieldInfo[]::new));
        metaData = new LeafMetaData(Version.LATEST.major, Version.LATEST, order.getSort(), false);
    }

    /**
     * Returns the {@code liveDocs} in the order of {@code sort}, for {@code IndexWriter.addIndexes} alone: the field
     * statistics still count the omitted documents, and that method computes its own.
     */
    public SortedDocuments sortForFlush(@Nullable Bits liveDocs, Sort sort) throws IOException {
        DocumentOrder sortedOrder = DocumentOrder.createSortedOrder(this, liveDocs, sort);
        return new SortedDocuments(
                SlowCodecReaderWrapper.wrap(reorderDocuments(sortedOrder)), sortedOrder::getReaderDocId);
    }

    /** Returns the ascending {@code docIds}, at most {@link InvertedRun#MAX_DOC_COUNT}, for their columns and {@link #invertField}. */
    public MemoryReader selectForRun(int[] docIds) {
        return reorderDocuments(DocumentOrder.createOrder(docIds, maxDoc(), Sort.INDEXORDER));
    }

    /** Returns null if the field {@code name} has no terms. This reader is a result of {@link #selectForRun}. */
    public @Nullable InvertedRun invertField(String name) {
        MemoryField.View field = fields.get(name);
        return field == null || field.postings() == null
                ? null
                : field.postings().invertRun(order);
    }

    private MemoryReader reorderDocuments(DocumentOrder newOrder) {
        Map<String, MemoryField.View> newFields = new LinkedHashMap<>(fields);
        newFields.replaceAll((_, field) -> field.reorderColumns(newOrder));
        return new MemoryReader(newFields, newOrder, segmentBytes);
    }

    /** {@code docMap} maps a doc id in order of arrival to that in {@code reader}, or to -1 for an omitted document. */
    public record SortedDocuments(CodecReader reader, IntUnaryOperator docMap) {}

    /** The values of a numeric field by doc id, and their extremes. The array must not be modified. */
    public record DenseValues(long[] values, long minimum, long maximum) {}

    /** Returns null unless every document has exactly one number in the field {@code name}. */
    public @Nullable DenseValues findDenseValues(String name) {
        MemoryField.View field = findField(name, DocValuesType.SORTED_NUMERIC);
        field = field == null ? findField(name, DocValuesType.NUMERIC) : field;
        return field == null
                        || field.values().docCount() != maxDoc()
                        || field.values().getValueCount() != maxDoc()
                ? null
                : new DenseValues(
                        field.values().values(),
                        field.values().minimum(),
                        field.values().maximum());
    }

    /** Returns the size of the segment at its latest reader. All readers of one segment return the same instance. */
    public LongSupplier getSegmentBytes() {
        return segmentBytes;
    }

    /** Returns, by doc id, what a document adds to the {@link Terms#getSumTotalTermFreq} of field {@code name}. */
    public IntToLongFunction getFieldLengths(String name) {
        MemoryField.View field = fields.get(name);
        return field != null && field.postings() instanceof InvertedIndex.ListView index ? index::getLength : _ -> 0;
    }

    @Override
    public @Nullable Terms terms(String name) {
        MemoryField.View field = fields.get(name);
        return field == null || field.postings() == null || field.postings().docCount() == 0
                ? null
                : new MemoryTerms(field.postings(), field.info().getIndexOptions(), order);
    }

    @Override
    public @Nullable NumericDocValues getNormValues(String name) {
        MemoryField.View field = fields.get(name);
        return field == null || !field.info().hasNorms()
                ? null
                : MemoryDocValues.createNumeric(new ColumnCursor(field.norms(), order));
    }

    @Override
    public @Nullable NumericDocValues getNumericDocValues(String name) {
        MemoryField.View field = findField(name, DocValuesType.NUMERIC);
        return field == null ? null : MemoryDocValues.createNumeric(new ColumnCursor(field.values(), order));
    }

    @Override
    public @Nullable BinaryDocValues getBinaryDocValues(String name) {
        MemoryField.View field = findField(name, DocValuesType.BINARY);
        return field == null
                ? null
                : new MemoryDocValues.Binary(
                        new ColumnCursor(field.values(), order), field.valueBytes(), field.spillFile());
    }

    @Override
    public @Nullable SortedNumericDocValues getSortedNumericDocValues(String name) {
        MemoryField.View field = findField(name, DocValuesType.SORTED_NUMERIC);
        if (field == null) {
            return null;
        }
        ColumnCursor cursor = new ColumnCursor(field.values(), order);
        return field.values().getValueCount() == field.values().docCount()
                ? DocValues.singleton(MemoryDocValues.createNumeric(cursor))
                : cursor;
    }

    @Override
    public @Nullable SortedSetDocValues getSortedSetDocValues(String name) {
        MemoryField.View field = findField(name, DocValuesType.SORTED_SET);
        return field == null
                ? null
                : new MemoryDocValues.SortedSet(new ColumnCursor(field.values(), order), field.valueTerms());
    }

    @Override
    public @Nullable PointValues getPointValues(String name) {
        MemoryField.View field = fields.get(name);
        return field == null || field.info().getPointDimensionCount() == 0 ? null : new MemoryPoints(field, order);
    }

    @Override
    public FieldInfos getFieldInfos() {
        return fieldInfos;
    }

    @Override
    public LeafMetaData getMetaData() {
        return metaData;
    }

    @Override
    public int numDocs() {
        return order.getDocCount();
    }

    @Override
    public int maxDoc() {
        return order.getDocCount();
    }

    @Override
    public StoredFields storedFields() {
        return new StoredFields() {
            @Override
            public void document(int docId, StoredFieldVisitor visitor) {}
        };
    }

    @Override
    public TermVectors termVectors() {
        return TermVectors.EMPTY;
    }

    @Override
    public @Nullable Bits getLiveDocs() {
        // Only with live docs does a merge drop the doc-values terms of the documents that the order omits.
        return order.isSorted() ? new Bits.MatchAllBits(maxDoc()) : null;
    }

    @Override
    public @Nullable SortedDocValues getSortedDocValues(String name) {
        return null;
    }

    @Override
    public @Nullable DocValuesSkipper getDocValuesSkipper(String name) {
        return null;
    }

    @Override
    public @Nullable FloatVectorValues getFloatVectorValues(String name) {
        return null;
    }

    @Override
    public @Nullable ByteVectorValues getByteVectorValues(String name) {
        return null;
    }

    @Override
    public void searchNearestVectors(String name, float[] target, KnnCollector collector, AcceptDocs acceptDocs) {}

    @Override
    public void searchNearestVectors(String name, byte[] target, KnnCollector collector, AcceptDocs acceptDocs) {}

    @Override
    public @Nullable CacheHelper getCoreCacheHelper() {
        return null;
    }

    @Override
    public @Nullable CacheHelper getReaderCacheHelper() {
        return null;
    }

    @Override
    public void checkIntegrity() {}

    @Override
    public String toString() {
        return "the segment in memory";
    }

    @Override
    protected void doClose() {}

    private MemoryField.@Nullable View findField(String name, DocValuesType type) {
        MemoryField.View field = fields.get(name);
        return field != null && field.info().getDocValuesType() == type ? field : null;
    }
}
