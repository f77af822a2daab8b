package dev.tidemark.index.lucene;

import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdDictDecompress;
import com.github.luben.zstd.ZstdException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.Collections;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.apache.lucene.codecs.DocValuesConsumer;
import org.apache.lucene.codecs.DocValuesFormat;
import org.apache.lucene.codecs.DocValuesProducer;
import org.apache.lucene.codecs.lucene90.Lucene90DocValuesFormat;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.index.EmptyDocValuesProducer;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.FilterBinaryDocValues;
import org.apache.lucene.index.SegmentReadState;
import org.apache.lucene.index.SegmentWriteState;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;

/**
 * Binary doc values that are compressed one by one, with a zstd dictionary trained on their segment, so that a hit still
 * costs one read. Release 0.3.0 wrote them, and this build only reads them. See journal/source-compression.md.
 *
 * <p>The values are stored in Lucene's format, and the dictionary in an attribute of the segment. A segment without one is not compressed.
 */
public final class CompressedSourceFormat extends DocValuesFormat {
    private static final String DICTIONARY_ATTRIBUTE = "TidemarkSource.dictionary";

    /** Longer values were not compressed, so that a corrupt length cannot cause a large allocation. */
    private static final int MAX_COMPRESSED_VALUE_BYTES = 1 << 20;

    /** Contexts hold native memory, and merges run on short-lived threads, so they are pooled instead of thread-local. */
    private static final Queue<ZstdDecompressCtx> DECOMPRESSORS =
            Collections.asLifoQueue(new ConcurrentLinkedDeque<>());

    private static final DocValuesFormat DELEGATE = new Lucene90DocValuesFormat();

    /** Lucene's service loader calls this. */
    public CompressedSourceFormat() {
        super("TidemarkSource1");
    }

    @Override
    public DocValuesConsumer fieldsConsumer(SegmentWriteState state) {
        throw new UnsupportedOperationException("the format " + getName() + " is read-only");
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

    /**
     * {@code value} is its length as a variable-length int and a zstd frame, or 0 and the value itself. The result is {@code buffer}, or a
     * part of {@code value}.
     */
    private static BytesRef decompressValue(BytesRef value, ZstdDictDecompress dictionary, BytesRef buffer)
            throws IOException {
        ByteArrayDataInput prefix = new ByteArrayDataInput(value.bytes, value.offset, value.length);
        int length = prefix.readVInt();
        int offset = prefix.getPosition();
        int remainingBytes = value.offset + value.length - offset;
        if (length == 0) {
            return new BytesRef(value.bytes, offset, remainingBytes);
        }
        if (length < 0 || length > MAX_COMPRESSED_VALUE_BYTES) {
            throw new CorruptIndexException("a compressed value has the length " + length, "_source");
        }
        buffer.bytes = ArrayUtil.growNoCopy(buffer.bytes, length);
        ZstdDecompressCtx decompressor = Objects.requireNonNullElseGet(DECOMPRESSORS.poll(), ZstdDecompressCtx::new);
        try {
            buffer.length = decompressor
                    .loadDict(dictionary)
                    .decompressByteArray(buffer.bytes, 0, length, value.bytes, offset, remainingBytes);
            return buffer;
        } catch (ZstdException e) {
            throw new CorruptIndexException("cannot decompress a value", "_source", e);
        } finally {
            decompressor.reset();
            DECOMPRESSORS.add(decompressor);
        }
    }

    private static final class DecompressedValues extends FilterBinaryDocValues {
        private final ZstdDictDecompress dictionary;
        private final BytesRef buffer = new BytesRef();

        DecompressedValues(BinaryDocValues compressed, ZstdDictDecompress dictionary) {
            super(compressed);
            this.dictionary = dictionary;
        }

        @Override
        public BytesRef binaryValue() throws IOException {
            return decompressValue(in.binaryValue(), dictionary, buffer);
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
            return new DecompressedValues(delegate.getBinary(field), dictionary);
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
