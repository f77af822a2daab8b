package dev.tidemark.core.record;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import org.apache.lucene.util.BytesRef;

/**
 * Compresses a block on its own, so that a stream can start at any block. Layout: a format byte, the decompressed
 * length (int), and a zstd frame of the block. A frame of its {@link DigramCodec} encoding is only read. Thread-safe.
 */
final class BlockCompressor {
    private static final byte ZSTD_FORMAT = 3;
    private static final byte DIGRAM_ZSTD_FORMAT = 4;
    private static final int HEADER_BYTES = 1 + Integer.BYTES;
    static final int DEFAULT_LEVEL = 3;

    /** Takes half of the default level's time, for 4% more bytes. */
    static final int FAST_LEVEL = 1;

    private static final int MAX_IDLE_CONTEXT_COUNT = 8;
    private static final Queue<ZstdCompressCtx> IDLE_COMPRESSORS = new ArrayBlockingQueue<>(MAX_IDLE_CONTEXT_COUNT);
    private static final Queue<ZstdDecompressCtx> IDLE_DECOMPRESSORS = new ArrayBlockingQueue<>(MAX_IDLE_CONTEXT_COUNT);

    private BlockCompressor() {}

    /** The {@code block} must start at offset 0. */
    static byte[] compressBlock(BytesRef block, int level) {
        byte[] output = new byte[HEADER_BYTES + Math.toIntExact(Zstd.compressBound(block.length))];
        ByteBuffer.wrap(output).put(ZSTD_FORMAT).putInt(block.length);
        ZstdCompressCtx context = Objects.requireNonNullElseGet(IDLE_COMPRESSORS.poll(), ZstdCompressCtx::new);
        try {
            int frameLength = context.setLevel(level)
                    .compressByteArray(
                            output, HEADER_BYTES, output.length - HEADER_BYTES, block.bytes, 0, block.length);
            return Arrays.copyOf(output, HEADER_BYTES + frameLength);
        } finally {
            if (!IDLE_COMPRESSORS.offer(context)) {
                context.close();
            }
        }
    }

    static int getDecompressedLength(byte[] compressed) {
        if (compressed[0] != ZSTD_FORMAT && compressed[0] != DIGRAM_ZSTD_FORMAT) {
            throw new IllegalArgumentException("unsupported record format [" + compressed[0] + "]");
        }
        return ByteBuffer.wrap(compressed).getInt(1);
    }

    static BytesRef decompressBlock(byte[] compressed) {
        int length = getDecompressedLength(compressed);
        int frameLength = compressed.length - HEADER_BYTES;
        byte[] content = new byte[Math.toIntExact(Zstd.getFrameContentSize(compressed, HEADER_BYTES, frameLength))];
        ZstdDecompressCtx context = Objects.requireNonNullElseGet(IDLE_DECOMPRESSORS.poll(), ZstdDecompressCtx::new);
        try {
            context.decompressByteArray(content, 0, content.length, compressed, HEADER_BYTES, frameLength);
        } finally {
            if (!IDLE_DECOMPRESSORS.offer(context)) {
                context.close();
            }
        }
        return new BytesRef(
                compressed[0] == ZSTD_FORMAT ? content : DigramCodec.decodeBytes(content, length), 0, length);
    }
}
