package dev.tidemark.index.source;

import java.io.IOException;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.apache.lucene.codecs.DocValuesConsumer;
import org.apache.lucene.codecs.DocValuesFormat;
import org.apache.lucene.codecs.DocValuesProducer;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.SegmentReadState;
import org.apache.lucene.index.SegmentWriteState;
import org.apache.lucene.util.IOSupplier;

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

    /**
     * Writes a segment whose document {@code d} has the value of document {@code inputDocIds(d)} of the input {@code inputIndexes(d)}.
     * A value whose input has the selected table is not decoded. {@code maxDocs} has the size of each input.
     */
    public void copyValues(
            SegmentWriteState state,
            List<IOSupplier<BinaryDocValues>> inputs,
            int[] maxDocs,
            IntUnaryOperator inputIndexes,
            IntUnaryOperator inputDocIds)
            throws IOException {
        new SourceWriter(state, selector).copyValues(inputs, maxDocs, inputIndexes, inputDocIds);
    }

    @Override
    public DocValuesProducer fieldsProducer(SegmentReadState state) throws IOException {
        return new SourceReader(state);
    }
}
