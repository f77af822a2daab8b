package dev.tidemark.index.lucene;

import com.github.luben.zstd.ZstdDictDecompress;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Base64;
import org.apache.lucene.codecs.DocValuesConsumer;
import org.apache.lucene.codecs.DocValuesFormat;
import org.apache.lucene.codecs.DocValuesProducer;
import org.apache.lucene.codecs.lucene90.Lucene90DocValuesFormat;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.EmptyDocValuesProducer;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.FilterBinaryDocValues;
import org.apache.lucene.index.SegmentInfo;
import org.apache.lucene.index.SegmentReadState;
import org.apache.lucene.index.SegmentWriteState;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IOFunction;

/**
 * Binary doc values that are compressed one by one, with a zstd dictionary trained on their segment, so that a hit still
 * costs one read. Small segments are soon merged again, and are not compressed. See journal/source-compression.md.
 *
 * <p>The values are stored in Lucene's format, and the dictionary in an attribute of the segment.
 */
public final class CompressedSourceFormat extends DocValuesFormat {
    private static final String DICTIONARY_ATTRIBUTE = "TidemarkSource.dictionary";
    private static final int DEFAULT_MIN_DOC_COUNT = 100_000;
    private static final DocValuesFormat DELEGATE = new Lucene90DocValuesFormat();

    private final int minDocCount;

    /** Lucene's service loader calls this. */
    public CompressedSourceFormat() {
        this(DEFAULT_MIN_DOC_COUNT);
    }

    /** Segments with fewer than {@code minDocCount} documents are not compressed. */
    CompressedSourceFormat(int minDocCount) {
        super("TidemarkSource1");
        this.minDocCount = minDocCount;
    }

    @Override
    public DocValuesConsumer fieldsConsumer(SegmentWriteState state) throws IOException {
        DocValuesConsumer delegate = DELEGATE.fieldsConsumer(state);
        return state.segmentInfo.maxDoc() < minDocCount
                ? delegate
                : new CompressingConsumer(delegate, state.segmentInfo);
    }

    @Override
    public DocValuesProducer fieldsProducer(SegmentReadState state) throws IOException {
        String dictionary = state.segmentInfo.getAttribute(DICTIONARY_ATTRIBUTE);
        DocValuesProducer delegate = DELEGATE.fieldsProducer(state);
        return dictionary == null
                ? delegate
                : new DecompressingProducer(
                        delegate, new ZstdDictDecompress(Base64.getDecoder().decode(dictionary)));
    }

    private static BinaryDocValues transformValues(BinaryDocValues values, IOFunction<BytesRef, BytesRef> transform) {
        return new FilterBinaryDocValues(values) {
            @Override
            public BytesRef binaryValue() throws IOException {
                return transform.apply(in.binaryValue());
            }
        };
    }

    private static final class CompressingConsumer extends DocValuesConsumer {
        private final DocValuesConsumer delegate;
        private final SegmentInfo segment;

        CompressingConsumer(DocValuesConsumer delegate, SegmentInfo segment) {
            this.delegate = delegate;
            this.segment = segment;
        }

        @Override
        public void addBinaryField(FieldInfo field, DocValuesProducer values) throws IOException {
            byte[] dictionary = SourceCompressor.trainDictionary(values.getBinary(field), segment.maxDoc());
            segment.putAttribute(DICTIONARY_ATTRIBUTE, Base64.getEncoder().encodeToString(dictionary));
            try (SourceCompressor compressor = new SourceCompressor(dictionary)) {
                delegate.addBinaryField(field, new EmptyDocValuesProducer() {
                    @Override
                    public BinaryDocValues getBinary(FieldInfo requested) throws IOException {
                        return transformValues(values.getBinary(requested), compressor::compressValue);
                    }
                });
            }
        }

        @Override
        public void addNumericField(FieldInfo field, DocValuesProducer values) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void addSortedField(FieldInfo field, DocValuesProducer values) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void addSortedNumericField(FieldInfo field, DocValuesProducer values) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void addSortedSetField(FieldInfo field, DocValuesProducer values) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void close() throws IOException {
            delegate.close();
        }
    }

    private static final class DecompressingProducer extends EmptyDocValuesProducer {
        private final DocValuesProducer delegate;
        private final ZstdDictDecompress dictionary;

        DecompressingProducer(DocValuesProducer delegate, ZstdDictDecompress dictionary) {
            this.delegate = delegate;
            this.dictionary = dictionary;
        }

        @Override
        public BinaryDocValues getBinary(FieldInfo field) throws IOException {
            BytesRef buffer = new BytesRef();
            return transformValues(
                    delegate.getBinary(field), value -> SourceCompressor.decompressValue(value, dictionary, buffer));
        }

        @Override
        public void checkIntegrity() {
            try {
                delegate.checkIntegrity();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        @Override
        public void close() {
            try (dictionary) {
                delegate.close();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
