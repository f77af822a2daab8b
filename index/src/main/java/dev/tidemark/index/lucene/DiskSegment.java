package dev.tidemark.index.lucene;

import dev.tidemark.index.segment.SegmentState;
import dev.tidemark.index.segment.TickChanges;
import dev.tidemark.index.updates.UpdateTables;
import dev.tidemark.mapping.StoredDocuments;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SegmentReader;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/** A segment of the {@code IndexWriter}, and its derived indexes. */
final class DiskSegment extends MutableSegment {
    private final TermsEnum idTerms;
    private final IdFilter idFilter;
    private final Map<String, SortedNumericDocValues> docValuesByField = new HashMap<>();
    private final DerivedIndexes derivedIndexes = new DerivedIndexes();
    private SegmentReader segment;
    private @Nullable PostingsEnum postings;

    /** Unless it throws, it takes over one reference to the files of {@code updates}. */
    private DiskSegment(SegmentReader segment, FixedBitSet liveDocs, UpdateTables updates) throws IOException {
        super(liveDocs, updates);
        this.segment = segment;
        idTerms = Terms.getTerms(segment, StoredDocuments.ID_FIELD).iterator();
        idFilter = new IdFilter(segment);
    }

    /**
     * Returns a segment that is ready for searches. It takes over {@code liveDocs}, and one reference to the files of
     * {@code updates}. The caller keeps {@code reader} open until {@link #replaceReader}.
     */
    static DiskSegment openSegment(
            SegmentReader reader, FixedBitSet liveDocs, UpdateTables updates, WriterServices services)
            throws IOException {
        try {
            DiskSegment segment = new DiskSegment(reader, liveDocs, updates);
            SegmentState state = segment.publishState();
            segment.derivedIndexes.buildIndexes(services.getDerivedIndexFactories(), services.getShard(), state);
            services.warmSegment(state.getReader());
            return segment;
        } catch (IOException | RuntimeException | InternalError e) {
            IOUtils.closeWhileHandlingException(updates::releaseFiles);
            throw e;
        }
    }

    /** Returns a mutable copy of the live bits of {@code reader}. */
    static FixedBitSet copyLiveDocs(LeafReader reader) {
        FixedBitSet copy = new FixedBitSet(reader.maxDoc());
        copy.set(0, reader.maxDoc());
        Bits liveDocs = reader.getLiveDocs();
        if (liveDocs != null) {
            liveDocs.applyMask(copy, 0);
        }
        return copy;
    }

    /** Takes a newer reader of the same segment, whose deletions are among this one's. */
    void replaceReader(SegmentReader newerSegment) {
        segment = newerSegment;
        docValuesByField.clear();
        invalidateContent();
    }

    boolean hasUnflushedDeletions() {
        return segment.numDocs() > getLiveCount();
    }

    @Override
    int findLiveDocId(BytesRef idTerm, int hash) throws IOException {
        if (idFilter.mayContain(hash) && idTerms.seekExact(idTerm)) {
            postings = idTerms.postings(postings, PostingsEnum.NONE);
            while (postings.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
                if (isLive(postings.docID())) {
                    return postings.docID();
                }
            }
        }
        return -1;
    }

    @Override
    @Nullable
    Long findStoredValue(String fieldName, int docId) throws IOException {
        SortedNumericDocValues values = docValuesByField.get(fieldName);
        if (values == null || values.docID() >= docId) {
            values = DocValues.getSortedNumeric(segment, fieldName);
            docValuesByField.put(fieldName, values);
        }
        return values.advanceExact(docId) && values.docValueCount() == 1 ? Long.valueOf(values.nextValue()) : null;
    }

    @Override
    LeafReader openBaseReader() {
        return segment;
    }

    @Override
    void onNewState(SegmentState newState, TickChanges changes) throws IOException {
        derivedIndexes.applyChanges(newState, changes);
    }
}
