package dev.tidemark.index.memory;

import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.index.DocValuesSkipIndexType;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.index.IndexableFieldType;
import org.apache.lucene.index.VectorEncoding;
import org.apache.lucene.index.VectorSimilarityFunction;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** The postings, norms, doc values and points of one field. One thread adds values while others read views. */
final class MemoryField {
    private final String name;
    private final ArrayAllocator allocator;
    private final Vocabularies vocabularies;
    private final @Nullable SpillFile spillFile;
    private final boolean logsTokens;
    private final LongColumn norms;
    private final LongColumn points;
    private final AtomicReference<SortedPoints> sortedPoints = new AtomicReference<>(SortedPoints.EMPTY);

    /**
     * Holds numbers, ids in {@code valueTerms}, or the offset and length of a range of {@code valueBytes} or the spill
     * file.
     */
    private final LongColumn values;

    private final TermTable valueTerms;
    private final byte[] minimumPoint = new byte[Long.BYTES];
    private final byte[] maximumPoint = new byte[Long.BYTES];
    private byte[] valueBytes = new byte[0];
    private int valueByteCount;
    private int currentDocId = -1;
    private @Nullable OccurrenceStore postings;
    private @Nullable FieldInverter inverter;

    private IndexOptions indexOptions = IndexOptions.NONE;
    private boolean omitsNorms;
    private DocValuesType docValuesType = DocValuesType.NONE;
    private DocValuesSkipIndexType skipIndexType = DocValuesSkipIndexType.NONE;
    private int dimensionCount;

    /** With {@code logsTokens}, the field can only be flushed. */
    MemoryField(
            String name,
            ArrayAllocator allocator,
            Vocabularies vocabularies,
            @Nullable SpillFile spillFile,
            boolean logsTokens) {
        this.logsTokens = logsTokens;
        this.vocabularies = vocabularies;
        this.spillFile = spillFile;
        this.name = name;
        this.allocator = allocator;
        norms = new LongColumn(allocator);
        points = new LongColumn(allocator);
        values = new LongColumn(allocator);
        valueTerms = new TermTable(allocator);
        Arrays.fill(minimumPoint, (byte) 0xff);
    }

    /** Returns false if it has already been called with {@code docId}. */
    boolean tryBeginDocument(int docId) {
        boolean isFirstCall = docId != currentDocId;
        currentDocId = docId;
        return isFirstCall;
    }

    void addValue(int docId, IndexableField field, Analyzer analyzer, TokenBatch batch) throws IOException {
        IndexableFieldType type = field.fieldType();
        if (type.docValuesType() != DocValuesType.NONE) {
            docValuesType = type.docValuesType();
            skipIndexType = type.docValuesSkipIndexType();
            values.addValue(docId, encodeDocValue(field));
        }
        if (type.pointDimensionCount() > 0) {
            dimensionCount = type.pointDimensionCount();
            addPoint(docId, field.binaryValue());
        }
        if (type.indexOptions() != IndexOptions.NONE) {
            indexOptions = type.indexOptions();
            omitsNorms = type.omitNorms();
            if (postings == null) {
                boolean hasFrequencies = indexOptions != IndexOptions.DOCS;
                postings = logsTokens && hasFrequencies
                        ? new TokenLog(
                                allocator, vocabularies.getVocabulary(name).getTerms())
                        : new InvertedIndex(allocator, hasFrequencies);
            }
            if (inverter == null) {
                inverter = new FieldInverter(postings, vocabularies, batch, docId);
            }
            inverter.invertValue(field, analyzer);
        }
    }

    /** Follows the last value of a document, also of one that has failed. */
    void finishDocument(int docId) {
        if (inverter != null && !omitsNorms) {
            norms.addValue(docId, inverter.computeNorm(name, indexOptions));
        }
        inverter = null;
    }

    int findLastDocId(BytesRef term) {
        return postings instanceof InvertedIndex index ? index.findLastDocId(term) : -1;
    }

    @Nullable
    Long findOnlyValue(int docId) {
        return values.findOnlyValue(docId);
    }

    View createView(int fieldNumber) {
        FieldInfo info = new FieldInfo(
                name,
                fieldNumber,
                false,
                omitsNorms,
                false,
                indexOptions,
                docValuesType,
                skipIndexType,
                -1,
                new HashMap<>(),
                dimensionCount,
                dimensionCount,
                dimensionCount == 0 ? 0 : Long.BYTES / dimensionCount,
                0,
                VectorEncoding.FLOAT32,
                VectorSimilarityFunction.EUCLIDEAN,
                false,
                false);
        return new View(
                info,
                postings == null ? null : postings.createView(),
                norms.createView(),
                values.createView(),
                valueTerms.createView(),
                valueBytes,
                spillFile,
                points.createView(),
                sortedPoints,
                minimumPoint.clone(),
                maximumPoint.clone());
    }

    private long encodeDocValue(IndexableField field) throws IOException {
        return switch (docValuesType) {
            case NUMERIC, SORTED_NUMERIC -> field.numericValue().longValue();
            case SORTED_SET -> valueTerms.addTerm(field.binaryValue());
            case BINARY -> appendBytes(field.binaryValue());
            case SORTED, NONE ->
                throw new IllegalArgumentException("field [" + name + "] has unsupported doc values " + docValuesType);
        };
    }

    private long appendBytes(BytesRef value) throws IOException {
        if (spillFile != null) {
            return (long) spillFile.appendValue(value) << Integer.SIZE | value.length;
        }
        int offset = valueByteCount;
        valueByteCount = Math.addExact(offset, value.length);
        valueBytes = allocator.ensureLength(valueBytes, valueByteCount);
        System.arraycopy(value.bytes, value.offset, valueBytes, offset, value.length);
        return (long) offset << Integer.SIZE | value.length;
    }

    private void addPoint(int docId, BytesRef point) {
        if (point.length != Long.BYTES) {
            throw new IllegalArgumentException("field [" + name + "] has a point of " + point.length + " bytes, not 8");
        }
        points.addValue(docId, (long) BitUtil.VH_LE_LONG.get(point.bytes, point.offset));
        int width = Long.BYTES / dimensionCount;
        for (int start = 0; start < Long.BYTES; start += width) {
            int offset = point.offset + start;
            if (Arrays.compareUnsigned(point.bytes, offset, offset + width, minimumPoint, start, start + width) < 0) {
                System.arraycopy(point.bytes, offset, minimumPoint, start, width);
            }
            if (Arrays.compareUnsigned(point.bytes, offset, offset + width, maximumPoint, start, start + width) > 0) {
                System.arraycopy(point.bytes, offset, maximumPoint, start, width);
            }
        }
    }

    /** The field at one moment. Thread-safe. */
    @SuppressWarnings("ArrayRecordComponent")
    record View(
            FieldInfo info,
            OccurrenceStore.@Nullable View postings,
            LongColumn.View norms,
            LongColumn.View values,
            TermTable.View valueTerms,
            byte[] valueBytes,
            @Nullable SpillFile spillFile,
            LongColumn.View points,
            AtomicReference<SortedPoints> sortedPoints,
            byte[] minimumPoint,
            byte[] maximumPoint) {
        View reorderColumns(DocumentOrder order) {
            return new View(
                    info,
                    postings,
                    norms.reorderDocuments(order),
                    values.reorderDocuments(order),
                    valueTerms,
                    valueBytes,
                    spillFile,
                    points.reorderDocuments(order),
                    sortedPoints,
                    minimumPoint,
                    maximumPoint);
        }
    }
}
