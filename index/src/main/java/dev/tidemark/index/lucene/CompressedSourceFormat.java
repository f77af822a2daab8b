package dev.tidemark.index.lucene;

import com.github.luben.zstd.ZstdDictDecompress;
import dev.tidemark.index.source.BinaryFieldConsumer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Base64;
import java.util.stream.IntStream;
import org.apache.lucene.codecs.DocValuesConsumer;
import org.apache.lucene.codecs.DocValuesFormat;
import org.apache.lucene.codecs.DocValuesProducer;
import org.apache.lucene.codecs.lucene90.Lucene90DocValuesFormat;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.EmptyDocValuesProducer;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.FilterBinaryDocValues;
import org.apache.lucene.index.MergeState;
import org.apache.lucene.index.SegmentInfo;
import org.apache.lucene.index.SegmentReadState;
import org.apache.lucene.index.SegmentWriteState;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Binary doc values that are compressed one by one, with a zstd dictionary trained on their segment, so that a hit still
 * costs one read. Small segments are soon merged again, and are not compressed. See journal/source-compression.md.
 *
 * <p>It is written only below cluster version 0.4.
 *
 * <p>The values are stored in Lucene's format, and the dictionary in an attribute of the segment. A merge keeps the
 * dictionary of an input that has most of its documents, and copies that input's values without decompressing them.
 */
public final class CompressedSourceFormat extends DocValuesFormat {
    private static final String DICTIONARY_ATTRIBUTE = "TidemarkSource.dictionary";
    private static final String REUSE_COUNT_ATTRIBUTE = "TidemarkSource.reuseCount";

    /** After this many merges that each replace a quarter of the documents, a tenth of those that trained a dictionary remain. */
    private static final int MAX_REUSE_COUNT = 8;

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
                        delegate, new ZstdDictDecompress(Base64.getDecoder().decode(dictionary)), state.segmentInfo);
    }

    private static final class DecompressedValues extends FilterBinaryDocValues {
        private final ZstdDictDecompress dictionary;
        private final BytesRef buffer = new BytesRef();

        /** The segment whose attributes have the dictionary. */
        final SegmentInfo segment;

        DecompressedValues(BinaryDocValues compressed, ZstdDictDecompress dictionary, SegmentInfo segment) {
            super(compressed);
            this.dictionary = dictionary;
            this.segment = segment;
        }

        BinaryDocValues getCompressedValues() {
            return in;
        }

        @Override
        public BytesRef binaryValue() throws IOException {
            return SourceCompressor.decompressValue(in.binaryValue(), dictionary, buffer);
        }
    }

    private static final class CompressingConsumer extends BinaryFieldConsumer {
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
                delegate.addBinaryField(field, compressValues(values, compressor));
            }
        }

        @Override
        public void mergeBinaryField(FieldInfo field, MergeState state) throws IOException {
            SegmentInfo mainInput = findMainInput(field.name, state);
            int reuseCount = mainInput == null
                    ? 0
                    : Integer.parseInt(mainInput.getAttributes().getOrDefault(REUSE_COUNT_ATTRIBUTE, "0")) + 1;
            if (mainInput == null || reuseCount > MAX_REUSE_COUNT) {
                super.mergeBinaryField(field, state);
                return;
            }
            String dictionary = mainInput.getAttribute(DICTIONARY_ATTRIBUTE);
            segment.putAttribute(DICTIONARY_ATTRIBUTE, dictionary);
            segment.putAttribute(REUSE_COUNT_ATTRIBUTE, Integer.toString(reuseCount));
            DocValuesProducer[] inputs = state.docValuesProducers.clone();
            try (SourceCompressor compressor =
                    new SourceCompressor(Base64.getDecoder().decode(dictionary))) {
                Arrays.setAll(state.docValuesProducers, i -> compressValues(inputs[i], compressor));
                delegate.mergeBinaryField(field, state);
            } finally {
                Arrays.setAll(state.docValuesProducers, i -> inputs[i]);
            }
        }

        /** Returns the compressed input that has at least half of the result's documents, if any. */
        private @Nullable SegmentInfo findMainInput(String fieldName, MergeState state) throws IOException {
            for (int i = 0; i < state.maxDocs.length; i++) {
                Bits liveDocs = state.liveDocs[i];
                long liveCount = liveDocs == null
                        ? state.maxDocs[i]
                        : IntStream.range(0, state.maxDocs[i])
                                .filter(liveDocs::get)
                                .count();
                if (2 * liveCount >= segment.maxDoc()
                        && state.docValuesProducers[i].getBinary(state.fieldInfos[i].fieldInfo(fieldName))
                                instanceof DecompressedValues values) {
                    return values.segment;
                }
            }
            return null;
        }

        /** Values that already have this segment's dictionary are passed on unchanged. */
        private DocValuesProducer compressValues(DocValuesProducer input, SourceCompressor compressor) {
            return new EmptyDocValuesProducer() {
                @Override
                public BinaryDocValues getBinary(FieldInfo field) throws IOException {
                    BinaryDocValues values = input.getBinary(field);
                    if (values instanceof DecompressedValues stored
                            && stored.segment
                                    .getAttribute(DICTIONARY_ATTRIBUTE)
                                    .equals(segment.getAttribute(DICTIONARY_ATTRIBUTE))) {
                        return stored.getCompressedValues();
                    }
                    return new FilterBinaryDocValues(values) {
                        @Override
                        public BytesRef binaryValue() throws IOException {
                            return compressor.compressValue(in.binaryValue());
                        }
                    };
                }
            };
        }

        @Override
        public void close() throws IOException {
            delegate.close();
        }
    }

    private static final class DecompressingProducer extends EmptyDocValuesProducer {
        private final DocValuesProducer delegate;
        private final ZstdDictDecompress dictionary;

        private final SegmentInfo segment;

        DecompressingProducer(DocValuesProducer delegate, ZstdDictDecompress dictionary, SegmentInfo segment) {
            this.segment = segment;
            this.delegate = delegate;
            this.dictionary = dictionary;
        }

        @Override
        public BinaryDocValues getBinary(FieldInfo field) throws IOException {
            return new DecompressedValues(delegate.getBinary(field), dictionary, segment);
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
