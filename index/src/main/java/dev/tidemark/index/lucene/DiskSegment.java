package dev.tidemark.index.lucene;

import dev.tidemark.mapping.StoredDocuments;
import java.io.IOException;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** A segment of the {@code IndexWriter}. */
final class DiskSegment extends MutableSegment {
    private final TermsEnum idTerms;
    private LeafReader segment;
    private @Nullable PostingsEnum postings;

    /** Null until the flush after the one that produced this segment. */
    private volatile @Nullable IdFilter idFilter;

    DiskSegment(LeafReader segment) throws IOException {
        super(copyLiveDocs(segment));
        this.segment = segment;
        idTerms = Terms.getTerms(segment, StoredDocuments.ID_FIELD).iterator();
    }

    /** Takes a newer reader of the same segment, whose deletions are among this one's. */
    void replaceReader(LeafReader newerSegment) {
        segment = newerSegment;
        invalidateReader();
    }

    /** Runs on the flush thread. */
    void ensureIdFilter() throws IOException {
        if (idFilter == null) {
            idFilter = new IdFilter(segment);
        }
    }

    @Override
    int findLiveDocId(BytesRef idTerm, int hash) throws IOException {
        IdFilter filter = idFilter;
        if ((filter == null || filter.mayContain(hash)) && idTerms.seekExact(idTerm)) {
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
    LeafReader openBaseReader() {
        return segment;
    }

    private static FixedBitSet copyLiveDocs(LeafReader segment) {
        FixedBitSet copy = new FixedBitSet(segment.maxDoc());
        copy.set(0, segment.maxDoc());
        Bits liveDocs = segment.getLiveDocs();
        if (liveDocs != null) {
            liveDocs.applyMask(copy, 0);
        }
        return copy;
    }
}
