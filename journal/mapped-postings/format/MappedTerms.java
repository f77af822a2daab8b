package dev.tidemark.index.postings;

import java.io.IOException;
import org.apache.lucene.index.ImpactsEnum;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.Terms;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.RandomAccessInput;

/** One field of a segment. Thread-safe. */
public final class MappedTerms extends Terms {
    /** The files that a segment's fields share. They are mapped, so reads at an absolute offset are thread-safe. */
    record SegmentFiles(
            IndexInput dictionary,
            RandomAccessInput dictionaryWords,
            MappedFile lists,
            RandomAccessInput positions,
            int maxDoc) {}

    private final SegmentFiles files;
    private final FieldHeader header;
    private final IndexOptions options;

    MappedTerms(SegmentFiles files, FieldHeader header, IndexOptions options) {
        this.files = files;
        this.header = header;
        this.options = options;
    }

    @Override
    public MappedTermsEnum iterator() {
        return new MappedTermsEnum(this, header, files.dictionary().clone(), files.dictionaryWords());
    }

    /** Verifies the whole list, so that its loops need not. */
    MappedPostings openPostings(TermHeader term) throws IOException {
        long byteCount = MappedPostings.computeTotalBytes(term, files.maxDoc(), hasFreqs());
        return new MappedPostings(
                files.lists().accessRange(term.listOffset(), byteCount), term, files.maxDoc(), hasFreqs());
    }

    ImpactsEnum openCursor(TermHeader term) throws IOException {
        return new MappedPostingsEnum(openPostings(term), hasPositions() ? files.positions() : null);
    }

    @Override
    public long size() {
        return header.termCount();
    }

    @Override
    public long getSumTotalTermFreq() {
        return header.sumTotalTermFreq();
    }

    @Override
    public long getSumDocFreq() {
        return header.sumDocFreq();
    }

    @Override
    public int getDocCount() {
        return header.docCount();
    }

    @Override
    public boolean hasFreqs() {
        return MappedPostingsFormat.hasFrequencies(options);
    }

    @Override
    public boolean hasPositions() {
        return MappedPostingsFormat.hasPositions(options);
    }

    @Override
    public boolean hasOffsets() {
        return false;
    }

    @Override
    public boolean hasPayloads() {
        return false;
    }
}
