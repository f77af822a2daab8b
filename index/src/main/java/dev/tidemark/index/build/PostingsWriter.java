package dev.tidemark.index.build;

import dev.tidemark.index.merge.LengthCountingFields;
import dev.tidemark.index.merge.MergedTerms;
import dev.tidemark.index.runtime.TaskScope;
import dev.tidemark.index.search.cache.FieldLengthFile;
import dev.tidemark.mapping.StoredDocuments;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import org.apache.lucene.codecs.FieldsConsumer;
import org.apache.lucene.codecs.PostingsFormat;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.Fields;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.SegmentWriteState;
import org.apache.lucene.index.Terms;
import org.jspecify.annotations.Nullable;

/** Passes the postings of a new segment to their formats, in one group of fields per thread, and stores the field lengths. */
final class PostingsWriter {
    /** Each group has files and mappings of its own. */
    private static final int MAX_GROUP_COUNT = 4;

    private static final class Group {
        final List<FieldInfo> fields = new ArrayList<>();
        long occurrenceCount;
    }

    private record SizedField(FieldInfo info, long occurrenceCount) {}

    private final SegmentFields fields;
    private final SegmentWriteState state;
    private final FieldLengthFile lengthFile;
    private final BuildContext context;
    private final BuiltLengths knownLengths;

    PostingsWriter(SegmentFields fields, SegmentWriteState state, FieldLengthFile lengthFile, BuildContext context)
            throws IOException {
        knownLengths = new BuiltLengths(fields, context.getServices());
        this.fields = fields;
        this.state = state;
        this.lengthFile = lengthFile;
        this.context = context;
    }

    /** Returns the tasks, longest first. */
    List<TaskScope.Action> createTasks(FileSuffixes suffixes) throws IOException {
        List<FieldInfo> writtenFields = new ArrayList<>(fields.listFields(
                field -> field.getIndexOptions() != IndexOptions.NONE && !fields.hasLinkedPostings(field)));
        FieldInfo idField = fields.getField(StoredDocuments.ID_FIELD);
        boolean writesIds = writtenFields.remove(idField);
        List<List<FieldInfo>> groups = divideFields(writtenFields);
        if (writesIds) {
            groups.add(List.of(idField));
        }
        List<TaskScope.Action> tasks = new ArrayList<>();
        for (List<FieldInfo> group : groups) {
            PostingsFormat format = context.getServices().getPostingsFormat(group.getFirst().name);
            String suffix = suffixes.assignFiles(FileSuffixes.Kind.POSTINGS, format.getName(), group);
            tasks.add(() -> writeGroup(format, suffix, group));
        }
        tasks.add(() -> knownLengths.copyLinkedLengths(lengthFile));
        return tasks;
    }

    private List<List<FieldInfo>> divideFields(List<FieldInfo> writtenFields) throws IOException {
        List<SizedField> sizedFields = new ArrayList<>();
        for (FieldInfo field : writtenFields) {
            sizedFields.add(new SizedField(field, fields.countOccurrences(field.name)));
        }
        sizedFields.sort(Comparator.comparingLong(SizedField::occurrenceCount).reversed());
        List<Group> groups = new ArrayList<>();
        for (SizedField field : sizedFields) {
            if (groups.size() < Math.min(context.getThreadCount(), MAX_GROUP_COUNT)) {
                groups.add(new Group());
            }
            Group smallest = Collections.min(groups, Comparator.comparingLong(group -> group.occurrenceCount));
            smallest.fields.add(field.info());
            smallest.occurrenceCount += field.occurrenceCount() + 1;
        }
        return new ArrayList<>(groups.stream().map(group -> group.fields).toList());
    }

    private void writeGroup(PostingsFormat format, String suffix, List<FieldInfo> group) throws IOException {
        List<String> names = group.stream().map(field -> field.name).sorted().toList();
        Fields postings = new Fields() {
            @Override
            public Iterator<String> iterator() {
                return names.iterator();
            }

            @Override
            public @Nullable Terms terms(String name) throws IOException {
                return openTerms(name);
            }

            @Override
            public int size() {
                return names.size();
            }
        };
        try (FieldsConsumer consumer = format.fieldsConsumer(new SegmentWriteState(state, suffix))) {
            LengthCountingFields countingFields = new LengthCountingFields(postings, state, lengthFile, knownLengths);
            consumer.write(countingFields, new ColumnWriter(state, fields::getSelection).createNormsProducer());
            countingFields.finishField();
        }
    }

    private @Nullable Terms openTerms(String name) throws IOException {
        if (fields.isReindexed(name)) {
            return new RunTerms(fields.getRuns(), name, fields.getField(name).getIndexOptions());
        }
        Selection documents = fields.getDocuments();
        return MergedTerms.mergeTerms(documents.getDocIdMaps(), index -> {
            Terms terms = documents.getInputs().get(index).terms(name);
            return terms != null && name.equals(StoredDocuments.ID_FIELD)
                    ? new IdRangeTerms(terms, documents.getRange())
                    : terms;
        });
    }
}
