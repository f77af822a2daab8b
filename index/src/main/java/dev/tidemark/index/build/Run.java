package dev.tidemark.index.build;

import dev.tidemark.index.memory.MemoryReader;
import dev.tidemark.index.memory.MemorySegment;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.core.KeywordAnalyzer;
import org.apache.lucene.codecs.DocValuesFormat;
import org.apache.lucene.codecs.DocValuesProducer;
import org.apache.lucene.codecs.NormsProducer;
import org.apache.lucene.codecs.PointsReader;
import org.apache.lucene.codecs.lucene90.Lucene90DocValuesFormat;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.FieldInfos;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PointValues;
import org.apache.lucene.index.SegmentInfo;
import org.apache.lucene.index.SegmentReadState;
import org.apache.lucene.index.SegmentWriteState;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.util.IOUtils;
import org.apache.lucene.util.InfoStream;
import org.apache.lucene.util.StringHelper;
import org.jspecify.annotations.Nullable;

/**
 * The indexed fields of consecutive documents of a new segment, in temporary files. As a reader it has only the columns, and lacks
 * the points that {@link PointColumn} derives from doc values. Thread-safe.
 */
final class Run extends FilterLeafReader {
    private static final DocValuesFormat DOC_VALUES_FORMAT = new Lucene90DocValuesFormat();

    private static final Analyzer EMPTY_ANALYZER = new KeywordAnalyzer();

    private final SegmentInfo info;
    private final FieldInfos fieldInfos;
    private final List<Closeable> files = new ArrayList<>();
    private final RunPostingsFile postings;
    private final DocValuesProducer docValues;
    private final @Nullable NormsProducer norms;
    private final @Nullable PointsReader points;

    private Run(SegmentReadState state, RunPostingsFile postings, boolean hasPoints) throws IOException {
        super(new MemorySegment(EMPTY_ANALYZER).openReader());
        files.add(postings);
        info = state.segmentInfo;
        fieldInfos = state.fieldInfos;
        this.postings = postings;
        try {
            docValues = DOC_VALUES_FORMAT.fieldsProducer(state);
            files.add(docValues);
            norms = fieldInfos.hasNorms() ? info.getCodec().normsFormat().normsProducer(state) : null;
            files.add(norms);
            points = hasPoints ? info.getCodec().pointsFormat().fieldsReader(state) : null;
            files.add(points);
            postings.verifyChecksum();
            docValues.checkIntegrity();
            if (norms != null) {
                norms.checkIntegrity();
            }
            if (points != null) {
                points.checkIntegrity();
            }
        } catch (IOException | RuntimeException | InternalError e) {
            IOUtils.closeWhileHandlingException(files);
            throw e;
        }
    }

    /** Writes the documents {@code docIds} of {@code buffer} to files that start with {@code name}. The caller closes the result. */
    static Run writeRun(MemorySegment buffer, int[] docIds, Directory directory, String name) throws IOException {
        MemoryReader documents = buffer.openReader().selectForRun(docIds);
        FieldInfos fieldInfos = documents.getFieldInfos();
        SegmentInfo info =
                SegmentWriter.createSegmentInfo(directory, name, docIds.length, StringHelper.randomId(), null);
        Selection selection = Selection.selectAll(List.of(documents));
        ColumnWriter columns = new ColumnWriter(
                new SegmentWriteState(InfoStream.NO_OUTPUT, directory, info, fieldInfos, null, IOContext.DEFAULT),
                _ -> selection);
        List<FieldInfo> fields = new ArrayList<>();
        fieldInfos.forEach(fields::add);
        columns.writeDocValues(
                DOC_VALUES_FORMAT,
                "",
                fields.stream()
                        .filter(field -> field.getDocValuesType() != DocValuesType.NONE)
                        .toList());
        columns.writeNorms();
        fields.removeIf(field -> field.getPointDimensionCount() == 0 || PointColumn.isDerivable(field));
        if (!fields.isEmpty()) {
            // The buffer has held these points.
            columns.writePoints(fields, Long.MAX_VALUE);
        }
        return new Run(
                new SegmentReadState(directory, info, fieldInfos, IOContext.DEFAULT),
                RunPostingsFile.writeFile(documents, directory, name + ".run"),
                !fields.isEmpty());
    }

    RunPostingsFile getPostings() {
        return postings;
    }

    @Override
    public FieldInfos getFieldInfos() {
        return fieldInfos;
    }

    @Override
    public int maxDoc() {
        return info.maxDoc();
    }

    @Override
    public int numDocs() {
        return info.maxDoc();
    }

    @Override
    public @Nullable NumericDocValues getNormValues(String name) throws IOException {
        FieldInfo field = fieldInfos.fieldInfo(name);
        return norms == null || field == null || !field.hasNorms() ? null : norms.getNorms(field);
    }

    @Override
    public @Nullable SortedNumericDocValues getSortedNumericDocValues(String name) throws IOException {
        FieldInfo field = findField(name, DocValuesType.SORTED_NUMERIC);
        return field == null ? null : docValues.getSortedNumeric(field);
    }

    @Override
    public @Nullable SortedSetDocValues getSortedSetDocValues(String name) throws IOException {
        FieldInfo field = findField(name, DocValuesType.SORTED_SET);
        return field == null ? null : docValues.getSortedSet(field);
    }

    @Override
    public @Nullable BinaryDocValues getBinaryDocValues(String name) throws IOException {
        FieldInfo field = findField(name, DocValuesType.BINARY);
        return field == null ? null : docValues.getBinary(field);
    }

    @Override
    public @Nullable PointValues getPointValues(String name) throws IOException {
        return points == null || fieldInfos.fieldInfo(name) == null ? null : points.getValues(name);
    }

    @Override
    public @Nullable CacheHelper getCoreCacheHelper() {
        return null;
    }

    @Override
    public @Nullable CacheHelper getReaderCacheHelper() {
        return null;
    }

    @Override
    protected void doClose() throws IOException {
        IOUtils.close(files);
    }

    private @Nullable FieldInfo findField(String name, DocValuesType type) {
        FieldInfo field = fieldInfos.fieldInfo(name);
        return field != null && field.getDocValuesType() == type ? field : null;
    }
}
