package dev.tidemark.index.source;

import java.io.IOException;
import org.apache.lucene.codecs.DocValuesConsumer;
import org.apache.lucene.codecs.DocValuesFormat;
import org.apache.lucene.codecs.DocValuesProducer;
import org.apache.lucene.index.SegmentReadState;
import org.apache.lucene.index.SegmentWriteState;

/**
 * One binary field that every document has. A large segment encodes each value with a {@link TokenTable}; a small one is soon
 * merged again, and stores it raw. See journal/source-compression.md.
 *
 * <p>The file has a header; the values; the file offset of each value, and of their end; the table's slots; their size, which is 0
 * without a table; the table's initial ratio; the size of the largest value; and a footer.
 */
public final class SourceFormat extends DocValuesFormat {
    static final String NAME = "TidemarkSource2";
    static final String EXTENSION = "src";
    static final int VERSION = 0;
    static final int OFFSET_BYTES = 5;

    private static final long DEFAULT_MIN_COMPRESSED_BYTES = 64 << 20;

    private final TableSelector selector;

    /** Lucene's service loader calls this too. An instance should write the segments of only one shard. */
    public SourceFormat() {
        this(DEFAULT_MIN_COMPRESSED_BYTES);
    }

    SourceFormat(long minCompressedBytes) {
        super(NAME);
        selector = new TableSelector(minCompressedBytes);
    }

    @Override
    public DocValuesConsumer fieldsConsumer(SegmentWriteState state) {
        return new SourceWriter(state, selector);
    }

    @Override
    public DocValuesProducer fieldsProducer(SegmentReadState state) throws IOException {
        return new SourceReader(state);
    }
}
