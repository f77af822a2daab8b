package dev.tidemark.index.build;

import dev.tidemark.core.resources.CurrentTask;
import dev.tidemark.index.memory.DocumentIndexer;
import dev.tidemark.index.memory.InvertedRun;
import dev.tidemark.index.memory.MemorySegment;
import dev.tidemark.index.memory.Vocabularies;
import dev.tidemark.index.runtime.TaskScope;
import dev.tidemark.mapping.AffectedFields;
import dev.tidemark.mapping.PartialParser;
import dev.tidemark.mapping.Schema;
import dev.tidemark.mapping.StepLimitException;
import dev.tidemark.mapping.StoredDocuments;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IOUtils;

/** Indexes some fields of the sources of a selection into {@link Runs}. Each thread takes consecutive documents at a time. */
final class RunIndexer {

    private static final int MAX_TASK_DOC_COUNT = InvertedRun.MAX_DOC_COUNT;

    private static final int DOCS_PER_REPORT = 32;

    private final Selection selection;
    private final Schema schema;
    private final PartialParser parser;
    private final Options options;
    private final Runs runs;
    private final long maxBufferBytes;
    private final Queue<Vocabularies> idleVocabularies = new ConcurrentLinkedQueue<>();

    /** {@code nanosPerDocument} is the work that each document counts as. */
    record Options(
            BuildContext context,
            Path temporaryPath,
            boolean limitsSteps,
            UnindexedDocuments unindexedDocuments,
            long nanosPerDocument) {}

    private RunIndexer(Selection selection, Schema schema, AffectedFields fields, Options options, Runs runs) {
        this.selection = selection;
        this.schema = schema;
        this.options = options;
        this.runs = runs;
        maxBufferBytes = options.context().getServices().getMaxBufferBytes();
        parser = new PartialParser(schema, fields);
    }

    /** The caller closes the result. A deleted document has no values in it, nor has one that cannot be indexed. */
    static Runs indexFields(Selection selection, Schema schema, AffectedFields fields, Options options)
            throws IOException {
        Runs runs = new Runs(options.temporaryPath());
        try {
            RunIndexer indexer = new RunIndexer(selection, schema, fields, options, runs);
            int docCount = selection.getDocCount();
            int threadCount = options.context().getThreadCount();
            // Equal tasks, whose count is a multiple of the threads, end together.
            int taskDocCount = Math.ceilDiv(
                    docCount, threadCount * Math.ceilDiv(Math.ceilDiv(docCount, threadCount), MAX_TASK_DOC_COUNT));
            List<TaskScope.Action> tasks = new ArrayList<>();
            for (int start = 0; start < docCount; start += taskDocCount) {
                int startDocId = start;
                tasks.add(() ->
                        indexer.new Task(startDocId).indexDocuments(Math.min(docCount, startDocId + taskDocCount)));
            }
            options.context().runTasks(tasks);
            return runs;
        } catch (IOException | RuntimeException | Error e) {
            IOUtils.closeWhileHandlingException(runs);
            throw e;
        }
    }

    /** Confined to its thread. */
    private final class Task {
        private final List<StoredDocuments> sources =
                selection.getInputs().stream().map(StoredDocuments::new).toList();

        /** The buffer's doc id of each document from {@code docBase} on. */
        private final IntArrayList bufferDocIds = new IntArrayList();

        private Vocabularies vocabularies = Objects.requireNonNullElseGet(idleVocabularies.poll(), Vocabularies::new);
        private MemorySegment buffer = MemorySegment.createRunBuffer(schema.getAnalyzer(), vocabularies);
        private int docBase;

        Task(int startDocId) {
            docBase = startDocId;
        }

        void indexDocuments(int endDocId) throws IOException {
            BuildContext context = options.context();
            for (int docId = docBase; docId < endDocId; docId++) {
                try (BuildServices.HeapMeter meter = context.getServices().openMeter(buffer::getAllocatedBytes)) {
                    if (!tryIndexDocument(docId, meter)) {
                        buffer.addDocument(List.of());
                    }
                    bufferDocIds.add(buffer.getDocCount() - 1);
                    if (buffer.getAllocatedBytes() > maxBufferBytes || docId == endDocId - 1) {
                        writeRun();
                    }
                }
                CurrentTask.yieldCpu();
                if (docId % DOCS_PER_REPORT == 0) {
                    context.recordWork(DOCS_PER_REPORT * options.nanosPerDocument());
                }
            }
            idleVocabularies.add(vocabularies);
        }

        private boolean tryIndexDocument(int docId, BuildServices.HeapMeter meter) throws IOException {
            int inputIndex = selection.getInputIndex(docId);
            int inputDocId = selection.getInputDocId(docId);
            LeafReader input = selection.getInputs().get(inputIndex);
            Bits liveDocs = input.getLiveDocs();
            UnindexedDocuments unindexed = options.unindexedDocuments();
            if ((liveDocs != null && !liveDocs.get(inputDocId)) || unindexed.containsDocument(input, inputDocId)) {
                return false;
            }
            StoredDocuments documents = sources.get(inputIndex);
            StoredDocuments.Content content = documents.readContent(inputDocId, documents.readContentSeqNo(inputDocId));
            byte[] source = BytesRef.deepCopyOf(content.source()).bytes;
            RuntimeException error;
            boolean isIndexed = false;
            try {
                error = DocumentIndexer.addDocument(
                                buffer,
                                schema,
                                meter,
                                onOmitted -> parser.parseFields(content.id(), source, options.limitsSteps(), onOmitted))
                        .orElse(null);
                isIndexed = true;
            } catch (StepLimitException e) {
                throw e;
            } catch (RuntimeException e) {
                error = e;
                unindexed.addDocument(input, inputDocId);
            }
            if (error != null) {
                unindexed.recordError(DocumentIndexer.describeFailure(content.id(), error));
            }
            return isIndexed;
        }

        private void writeRun() throws IOException {
            runs.addRun(docBase, buffer, bufferDocIds.toArray());
            docBase += bufferDocIds.size();
            bufferDocIds.clear();
            if (vocabularies.getAllocatedBytes() > 2 * maxBufferBytes) {
                vocabularies = new Vocabularies();
            }
            buffer = MemorySegment.createRunBuffer(schema.getAnalyzer(), vocabularies);
        }
    }
}
