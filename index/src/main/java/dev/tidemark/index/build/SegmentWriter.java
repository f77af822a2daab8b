package dev.tidemark.index.build;

import dev.tidemark.index.runtime.TaskScope;
import dev.tidemark.index.search.cache.FieldLengthFile;
import dev.tidemark.index.segment.ContentIds;
import dev.tidemark.index.source.SourceFormat;
import dev.tidemark.mapping.StoredDocuments;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.lucene.codecs.Codec;
import org.apache.lucene.codecs.DocValuesFormat;
import org.apache.lucene.codecs.StoredFieldsWriter;
import org.apache.lucene.codecs.lucene104.Lucene104Codec;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.SegmentInfo;
import org.apache.lucene.index.SegmentWriteState;
import org.apache.lucene.search.Sort;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.TrackingDirectoryWrapper;
import org.apache.lucene.util.IOSupplier;
import org.apache.lucene.util.InfoStream;
import org.apache.lucene.util.StringHelper;
import org.apache.lucene.util.Version;
import org.jspecify.annotations.Nullable;

/** Writes each file of one new segment once. The files are independent, so the threads of the build divide them. */
final class SegmentWriter {
    /** Each field names its own formats of postings and doc values. */
    static final Codec CODEC = new Lucene104Codec();

    private static final Set<String> STORED_FIELD_ENDINGS = Set.of(".fdt", ".fdx", ".fdm");
    private static final Set<String> POINT_ENDINGS = Set.of(".kdd", ".kdi", ".kdm");

    private final SegmentFields fields;
    private final SegmentTarget target;
    private final BuildContext context;
    private final TrackingDirectoryWrapper directory;
    private final SegmentWriteState state;
    private final FileSuffixes suffixes = new FileSuffixes();

    SegmentWriter(SegmentFields fields, Sort sort, SegmentTarget target, BuildContext context) {
        this.fields = fields;
        this.target = target;
        this.context = context;
        directory = new TrackingDirectoryWrapper(new ReportingDirectory(target.directory(), context));
        LinkedFiles linkedFiles = fields.findLinkedFiles();
        SegmentInfo info = createSegmentInfo(
                target.directory(),
                target.name(),
                fields.getDocuments().getDocCount(),
                linkedFiles == null
                        ? StringHelper.randomId()
                        : linkedFiles.info().getId(),
                sort);
        if (linkedFiles != null) {
            linkedFiles.info().getAttributes().forEach(info::putAttribute);
            ContentIds.assignContentId(info);
        }
        state = new SegmentWriteState(
                InfoStream.NO_OUTPUT, directory, info, fields.getInfos(), null, IOContext.DEFAULT);
    }

    static SegmentInfo createSegmentInfo(
            Directory directory, String name, int docCount, byte[] id, @Nullable Sort sort) {
        return new SegmentInfo(
                directory,
                Version.LATEST,
                Version.LATEST,
                name,
                docCount,
                false,
                false,
                CODEC,
                BuiltSegment.DIAGNOSTICS,
                id,
                Map.of(),
                sort);
    }

    BuiltSegment writeSegment() throws IOException {
        Set<String> fileNames = new HashSet<>(linkFiles());
        List<String> updateFileNames = new CopyOnWriteArrayList<>();
        try (FieldLengthFile lengths = FieldLengthFile.createFile(state)) {
            // The longest tasks start first.
            List<TaskScope.Action> tasks =
                    new ArrayList<>(new PostingsWriter(fields, state, lengths, context).createTasks(suffixes));
            addColumnTasks(tasks);
            tasks.add(() -> updateFileNames.addAll(
                    UpdateCopier.copyUpdates(fields.getDocuments(), fields.linksColumns(), target.directory())));
            context.runTasks(tasks);
            lengths.finishFile();
        }
        SegmentInfo info = state.segmentInfo;
        CODEC.fieldInfosFormat().write(directory, info, "", state.fieldInfos, IOContext.DEFAULT);
        fileNames.addAll(directory.getCreatedFiles());
        info.setFiles(fileNames);
        CODEC.segmentInfoFormat().write(directory, info, IOContext.DEFAULT);
        return new BuiltSegment(info, List.copyOf(updateFileNames), fields.findLinkedFiles() != null);
    }

    private List<String> linkFiles() throws IOException {
        LinkedFiles linkedFiles = fields.findLinkedFiles();
        if (linkedFiles == null) {
            return List.of();
        }
        fields.listFields(fields::hasLinkedPostings)
                .forEach(field -> suffixes.keepFiles(FileSuffixes.Kind.POSTINGS, field));
        fields.listFields(fields::hasLinkedDocValues)
                .forEach(field -> suffixes.keepFiles(FileSuffixes.Kind.DOC_VALUES, field));
        return linkedFiles.linkFiles(
                ending -> suffixes.isKept(ending)
                        || STORED_FIELD_ENDINGS.contains(ending)
                        || (fields.linksColumns() && POINT_ENDINGS.contains(ending)),
                target);
    }

    private void addColumnTasks(List<TaskScope.Action> tasks) {
        List<FieldInfo> columns = new ArrayList<>(fields.listFields(
                field -> field.getDocValuesType() != DocValuesType.NONE && !fields.hasLinkedDocValues(field)));
        FieldInfo sourceField = fields.getField(StoredDocuments.SOURCE_FIELD);
        if (columns.remove(sourceField)) {
            SourceFormat format = (SourceFormat) context.getServices().getDocValuesFormat(sourceField.name);
            String suffix = suffixes.assignFiles(FileSuffixes.Kind.DOC_VALUES, format.getName(), List.of(sourceField));
            tasks.add(() -> copySources(format, suffix));
        }
        if (state.fieldInfos.hasPointValues() && !fields.linksColumns()) {
            tasks.add(() -> createColumnWriter()
                    .writePoints(
                            fields.listFields(field -> field.getPointDimensionCount() > 0),
                            context.getServices().getMaxBufferBytes()));
        }
        if (!columns.isEmpty()) {
            DocValuesFormat format = context.getServices().getDocValuesFormat(columns.getFirst().name);
            String suffix = suffixes.assignFiles(FileSuffixes.Kind.DOC_VALUES, format.getName(), columns);
            tasks.add(() -> createColumnWriter().writeDocValues(format, suffix, columns));
        }
        tasks.add(() -> createColumnWriter().writeNorms());
        if (fields.findLinkedFiles() == null) {
            tasks.add(this::writeStoredFields);
        }
    }

    private ColumnWriter createColumnWriter() {
        return new ColumnWriter(state, fields::getSelection);
    }

    /** The sources stay as they were indexed, without the patches of the updates. */
    private void copySources(SourceFormat format, String suffix) throws IOException {
        Selection documents = fields.getDocuments();
        List<IOSupplier<BinaryDocValues>> inputs = documents.getInputs().stream()
                .<IOSupplier<BinaryDocValues>>map(input ->
                        () -> DocValues.getBinary(FilterLeafReader.unwrap(input), StoredDocuments.SOURCE_FIELD))
                .toList();
        format.copyValues(
                new SegmentWriteState(state, suffix),
                inputs,
                documents.getInputs().stream().mapToInt(input -> input.maxDoc()).toArray(),
                documents::getInputIndex,
                documents::getInputDocId);
    }

    /** No document has a stored field, but Lucene requires their files. */
    private void writeStoredFields() throws IOException {
        int docCount = state.segmentInfo.maxDoc();
        try (StoredFieldsWriter writer =
                CODEC.storedFieldsFormat().fieldsWriter(directory, state.segmentInfo, IOContext.DEFAULT)) {
            for (int docId = 0; docId < docCount; docId++) {
                writer.startDocument();
                writer.finishDocument();
            }
            writer.finish(docCount);
        }
    }
}
