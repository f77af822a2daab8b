package dev.tidemark.index.postings;

import java.io.IOException;
import org.apache.lucene.codecs.FieldsConsumer;
import org.apache.lucene.codecs.FieldsProducer;
import org.apache.lucene.codecs.PostingsFormat;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.SegmentReadState;
import org.apache.lucene.index.SegmentWriteState;

/**
 * Postings that are searched directly from mapped files, with a lookup of any doc id in constant time. They have no
 * offsets or payloads, and norms must fit a byte. See journal/mapped-postings.md.
 */
public final class MappedPostingsFormat extends PostingsFormat {
    static final String NAME = "TidemarkMapped1";
    static final int VERSION = 0;
    static final String DICTIONARY_EXTENSION = "mpt";
    static final String LISTS_EXTENSION = "mpl";
    static final String POSITIONS_EXTENSION = "mpp";

    public MappedPostingsFormat() {
        super(NAME);
    }

    static boolean hasFrequencies(IndexOptions options) {
        return options.compareTo(IndexOptions.DOCS_AND_FREQS) >= 0;
    }

    static boolean hasPositions(IndexOptions options) {
        return options.compareTo(IndexOptions.DOCS_AND_FREQS_AND_POSITIONS) >= 0;
    }

    @Override
    public FieldsConsumer fieldsConsumer(SegmentWriteState state) {
        return new MappedFieldsConsumer(state);
    }

    @Override
    public FieldsProducer fieldsProducer(SegmentReadState state) throws IOException {
        return new MappedFieldsProducer(state);
    }
}
