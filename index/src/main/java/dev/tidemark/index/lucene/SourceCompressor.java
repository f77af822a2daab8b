package dev.tidemark.index.lucene;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdDictDecompress;
import com.github.luben.zstd.ZstdDictTrainer;
import com.github.luben.zstd.ZstdException;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.store.ByteArrayDataOutput;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;

/**
 * The encoding of one value of {@link CompressedSourceFormat}: its length as a variable-length int and a zstd frame, or 0
 * and the value itself. An instance is not thread-safe.
 */
final class SourceCompressor implements AutoCloseable {
    private static final int LEVEL = 1;
    private static final int DICTIONARY_BYTES = 32 << 10;
    private static final int SAMPLE_COUNT = 2000;
    private static final int MAX_SAMPLE_BYTES = 2048;

    /** Longer values are not compressed, so that a corrupt length cannot cause a large allocation. */
    private static final int MAX_COMPRESSED_VALUE_BYTES = 1 << 20;

    private static final int MAX_PREFIX_BYTES = 3;

    /** Contexts hold native memory, and merges run on short-lived threads, so they are pooled instead of thread-local. */
    private static final Queue<ZstdDecompressCtx> DECOMPRESSORS =
            Collections.asLifoQueue(new ConcurrentLinkedDeque<>());

    private final ZstdCompressCtx context;
    private final BytesRef output = new BytesRef();

    SourceCompressor(byte[] dictionary) {
        context = new ZstdCompressCtx()
                .setLevel(LEVEL)
                .setDictID(false)
                .setContentSize(false)
                .loadDict(dictionary);
    }

    /** Returns an empty dictionary if the values are too few or too short to train one. */
    static byte[] trainDictionary(BinaryDocValues values, int docCount) throws IOException {
        ZstdDictTrainer trainer = new ZstdDictTrainer(SAMPLE_COUNT * MAX_SAMPLE_BYTES, DICTIONARY_BYTES, LEVEL);
        int interval = Math.ceilDiv(docCount, SAMPLE_COUNT);
        while (values.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
            if (values.docID() % interval == 0) {
                BytesRef value = values.binaryValue();
                trainer.addSample(Arrays.copyOfRange(
                        value.bytes, value.offset, value.offset + Math.min(value.length, MAX_SAMPLE_BYTES)));
            }
        }
        try {
            return trainer.trainSamples();
        } catch (ZstdException _) {
            return new byte[0];
        }
    }

    /** The next call overwrites the result. */
    BytesRef compressValue(BytesRef value) throws IOException {
        boolean compressed = value.length > 0 && value.length <= MAX_COMPRESSED_VALUE_BYTES;
        output.bytes = ArrayUtil.growNoCopy(output.bytes, MAX_PREFIX_BYTES + (int) Zstd.compressBound(value.length));
        ByteArrayDataOutput prefix = new ByteArrayDataOutput(output.bytes);
        prefix.writeVInt(compressed ? value.length : 0);
        int offset = prefix.getPosition();
        if (compressed) {
            output.length = offset
                    + context.compressByteArray(
                            output.bytes,
                            offset,
                            output.bytes.length - offset,
                            value.bytes,
                            value.offset,
                            value.length);
        } else {
            System.arraycopy(value.bytes, value.offset, output.bytes, offset, value.length);
            output.length = offset + value.length;
        }
        return output;
    }

    /** The result is {@code buffer}, or a part of {@code value}. */
    static BytesRef decompressValue(BytesRef value, ZstdDictDecompress dictionary, BytesRef buffer) throws IOException {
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

    @Override
    public void close() {
        context.close();
    }
}
