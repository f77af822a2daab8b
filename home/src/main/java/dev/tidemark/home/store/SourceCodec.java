package dev.tidemark.home.store;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdDictCompress;
import com.github.luben.zstd.ZstdDictDecompress;
import java.lang.ref.Cleaner;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the values of the {@code sources} column family for one index: the source's {@code seqNo} (long), a format
 * byte, and the source, compressed on its own with the index's dictionary if there is one. A compaction then copies
 * half the bytes and compresses nothing, and a lookup decompresses one document instead of a block. Thread-safe.
 */
final class SourceCodec {
    static final SourceCodec PLAIN = new SourceCodec(null);

    private static final byte PLAIN_FORMAT = 0;
    private static final byte ZSTD_FORMAT = 1;
    private static final int HEADER_BYTES = Long.BYTES + 1;
    private static final int ZSTD_LEVEL = 2;
    private static final Cleaner CLEANER = Cleaner.create();

    /** The native dictionaries, and the idle contexts, of which there is at most one of each kind per thread. */
    private record Contexts(
            ZstdDictCompress compression,
            ZstdDictDecompress decompression,
            Queue<ZstdCompressCtx> compressors,
            Queue<ZstdDecompressCtx> decompressors) {
        void closeAll() {
            compressors.forEach(ZstdCompressCtx::close);
            decompressors.forEach(ZstdDecompressCtx::close);
            compression.close();
            decompression.close();
        }
    }

    private final @Nullable Contexts contexts;

    private SourceCodec(@Nullable Contexts contexts) {
        this.contexts = contexts;
    }

    /** Returns a codec that frees its native memory when it has become unreachable. */
    static SourceCodec ofDictionary(byte[] dictionary) {
        Contexts contexts = new Contexts(
                new ZstdDictCompress(dictionary, ZSTD_LEVEL),
                new ZstdDictDecompress(dictionary),
                new ConcurrentLinkedQueue<>(),
                new ConcurrentLinkedQueue<>());
        SourceCodec codec = new SourceCodec(contexts);
        CLEANER.register(codec, contexts::closeAll);
        // A broken native binding must stop the node before it stores a source that it cannot read back.
        if (!Arrays.equals(codec.decodeSource(codec.encodeValue(0, dictionary)), dictionary)) {
            throw new IllegalStateException("zstd does not restore what it compressed with a dictionary");
        }
        return codec;
    }

    boolean hasDictionary() {
        return contexts != null;
    }

    static long decodeSeqNo(byte[] value) {
        return ByteBuffer.wrap(value).getLong();
    }

    byte[] encodeValue(long seqNo, byte[] source) {
        if (contexts == null) {
            return ByteBuffer.allocate(HEADER_BYTES + source.length)
                    .putLong(seqNo)
                    .put(PLAIN_FORMAT)
                    .put(source)
                    .array();
        }
        byte[] value = new byte[HEADER_BYTES + Math.toIntExact(Zstd.compressBound(source.length))];
        ByteBuffer.wrap(value).putLong(seqNo).put(ZSTD_FORMAT);
        ZstdCompressCtx idle = contexts.compressors.poll();
        ZstdCompressCtx context =
                idle != null ? idle : new ZstdCompressCtx().setDictID(false).loadDict(contexts.compression);
        try {
            int frameLength = context.compressByteArray(
                    value, HEADER_BYTES, value.length - HEADER_BYTES, source, 0, source.length);
            return Arrays.copyOf(value, HEADER_BYTES + frameLength);
        } finally {
            contexts.compressors.add(context);
            Reference.reachabilityFence(this);
        }
    }

    /** Returns null if the value needs a dictionary and this codec has none. */
    byte @Nullable [] decodeSource(byte[] value) {
        if (value[HEADER_BYTES - 1] == PLAIN_FORMAT) {
            return Arrays.copyOfRange(value, HEADER_BYTES, value.length);
        }
        if (contexts == null) {
            return null;
        }
        int frameLength = value.length - HEADER_BYTES;
        byte[] source = new byte[Math.toIntExact(Zstd.getFrameContentSize(value, HEADER_BYTES, frameLength))];
        ZstdDecompressCtx idle = contexts.decompressors.poll();
        ZstdDecompressCtx context = idle != null ? idle : new ZstdDecompressCtx().loadDict(contexts.decompression);
        try {
            context.decompressByteArray(source, 0, source.length, value, HEADER_BYTES, frameLength);
            return source;
        } finally {
            contexts.decompressors.add(context);
            Reference.reachabilityFence(this);
        }
    }
}
