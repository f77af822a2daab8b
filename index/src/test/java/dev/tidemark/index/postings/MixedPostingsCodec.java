package dev.tidemark.index.postings;

import java.util.concurrent.atomic.AtomicInteger;
import org.apache.lucene.codecs.PostingsFormat;
import org.apache.lucene.codecs.lucene104.Lucene104Codec;

/** Writes every fifth field in Lucene's postings format, so that an index has segments of both formats for each field. */
public final class MixedPostingsCodec extends Lucene104Codec {
    private static final int FIELDS_PER_OLD_FIELD = 5;

    private final PostingsFormat mappedFormat = new MappedPostingsFormat();
    private final AtomicInteger fieldCount = new AtomicInteger();

    @Override
    public PostingsFormat getPostingsFormatForField(String field) {
        return fieldCount.incrementAndGet() % FIELDS_PER_OLD_FIELD == 0
                ? super.getPostingsFormatForField(field)
                : mappedFormat;
    }
}
