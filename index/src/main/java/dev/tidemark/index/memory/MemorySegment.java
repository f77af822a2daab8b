package dev.tidemark.index.memory;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * An append-only Lucene segment on the heap, which is searchable without a flush. Opening a reader copies no document:
 * it notes the length of each array, and later documents only append. See journal/memory-segment.md.
 *
 * <p>One thread at a time uses the segment. Its readers are thread-safe, and run beside that thread without locks.
 */
public final class MemorySegment {
    /** The weight of spilled bytes against those of the heap, which keeps the offsets in a spill file within an int. */
    private static final int SPILLED_BYTES_PER_HEAP_BYTE = 4;

    private Analyzer analyzer;
    private final Vocabularies vocabularies;
    private final long initialVocabularyBytes;
    private final @Nullable SpillFile spillFile;
    private final boolean logsTokens;
    private final ArrayAllocator allocator = new ArrayAllocator();
    private final Map<String, MemoryField> fields = new LinkedHashMap<>();
    private final List<MemoryField> documentFields = new ArrayList<>();
    private final TokenBatch batch = new TokenBatch();
    private final AtomicLong publishedBytes = new AtomicLong();
    private final LongSupplier publishedSize = publishedBytes::get;
    private int docCount;

    public MemorySegment(Analyzer analyzer) {
        this(analyzer, new Vocabularies(), null);
    }

    /**
     * With a {@code spillFile}, the segment takes a fifth of the heap and less time per document, but its readers
     * support only one {@link MemoryReader#sortForFlush}, after the last document.
     */
    public MemorySegment(Analyzer analyzer, Vocabularies vocabularies, @Nullable SpillFile spillFile) {
        this(analyzer, vocabularies, spillFile, spillFile != null);
    }

    private MemorySegment(
            Analyzer analyzer, Vocabularies vocabularies, @Nullable SpillFile spillFile, boolean logsTokens) {
        this.logsTokens = logsTokens;
        this.analyzer = analyzer;
        this.vocabularies = vocabularies;
        this.spillFile = spillFile;
        initialVocabularyBytes = vocabularies.getAllocatedBytes();
    }

    /** Returns a segment that is cheaper to fill, whose readers support only one {@link MemoryReader#selectForRun}, after the last document. */
    public static MemorySegment createRunBuffer(Analyzer analyzer, Vocabularies vocabularies) {
        return new MemorySegment(analyzer, vocabularies, null, true);
    }

    public void setAnalyzer(Analyzer analyzer) {
        this.analyzer = analyzer;
    }

    /** Returns the next doc id. */
    public int getDocCount() {
        return docCount;
    }

    /** Includes the growth of the vocabularies. */
    public long getAllocatedBytes() {
        long heapBytes = allocator.getAllocatedBytes() + vocabularies.getAllocatedBytes() - initialVocabularyBytes;
        return spillFile == null ? heapBytes : Math.max(heapBytes, spillFile.getLength() / SPILLED_BYTES_PER_HEAP_BYTE);
    }

    /** Uses the next doc id also if it throws; the caller must then treat that id as deleted. */
    public void addDocument(Iterable<IndexableField> document) throws IOException {
        int docId = docCount++;
        try {
            for (IndexableField value : document) {
                MemoryField field = fields.computeIfAbsent(
                        value.name(), name -> new MemoryField(name, allocator, vocabularies, spillFile, logsTokens));
                if (field.tryBeginDocument(docId)) {
                    documentFields.add(field);
                }
                field.addValue(docId, value, analyzer, batch);
            }
        } finally {
            documentFields.forEach(field -> field.finishDocument(docId));
            documentFields.clear();
        }
    }

    /** Returns the highest doc id that has {@code term} in the field, or -1. */
    public int findLastDocId(String fieldName, BytesRef term) {
        MemoryField field = fields.get(fieldName);
        return field == null ? -1 : field.findLastDocId(term);
    }

    /** Returns the doc value of {@code docId} in a numeric field, or null unless it has exactly one. */
    public @Nullable Long findOnlyValue(String fieldName, int docId) {
        MemoryField field = fields.get(fieldName);
        return field == null ? null : field.findOnlyValue(docId);
    }

    /** Returns the documents added so far, in order of arrival. The reader holds only heap, and need not be closed. */
    public MemoryReader openReader() {
        Map<String, MemoryField.View> views = new LinkedHashMap<>();
        fields.forEach((name, field) -> views.put(name, field.createView(views.size())));
        publishedBytes.set(getAllocatedBytes());
        return new MemoryReader(views, DocumentOrder.createArrivalOrder(docCount), publishedSize);
    }
}
