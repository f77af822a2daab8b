package dev.tidemark.gateway.http;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.config.CoreSettings;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.zip.Inflater;
import java.util.zip.InflaterInputStream;
import java.util.zip.ZipException;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;

/** Accumulates a request body within the size limit and the memory budget. Not thread-safe. */
final class BodyBuffer {
    private static final byte[] EMPTY = new byte[0];
    private static final int INFLATE_STEP_BYTES = 16 * 1024;

    private final RequestBudget.Reservation reservation;
    private final long maxBytes;
    private final long contentLength;
    private byte[] bytes = EMPTY;
    private int length;

    /** @param contentLength negative if unknown */
    BodyBuffer(RequestBudget.Reservation reservation, long maxBytes, long contentLength) {
        this.reservation = reservation;
        this.maxBytes = maxBytes;
        this.contentLength = contentLength;
    }

    static void checkSize(long byteCount, long maxBytes) {
        if (byteCount > maxBytes) {
            throw new ApiException(
                    413,
                    "content_too_long_exception",
                    "the request body exceeds [" + CoreSettings.MAX_REQUEST_BYTES.key() + "] of [" + maxBytes
                            + "] bytes");
        }
    }

    int getLength() {
        return length;
    }

    /** Grows with the bytes received, so that a client cannot occupy the budget by announcing a length. */
    void appendBytes(ByteBuf chunk) {
        int chunkLength = chunk.readableBytes();
        long requiredBytes = (long) length + chunkLength;
        if (requiredBytes > bytes.length) {
            checkSize(requiredBytes, maxBytes);
            long capacity = contentLength < 0
                    ? Math.min(requiredBytes + length / 2, maxBytes)
                    : Math.min(requiredBytes * 8, contentLength);
            reservation.reserveBytes(capacity - bytes.length);
            bytes = Arrays.copyOf(bytes, Math.toIntExact(capacity));
        }
        chunk.readBytes(bytes, length, chunkLength);
        length += chunkLength;
    }

    byte[] toByteArray() {
        if (length < bytes.length) {
            bytes = Arrays.copyOf(bytes, length);
        }
        return bytes;
    }

    /** Returns the decompressed body, to which the size limit and the budget apply as it grows. */
    BodyBuffer decompressBody(String encoding) {
        BodyBuffer output = new BodyBuffer(reservation, maxBytes, -1);
        InputStream compressed = new ByteArrayInputStream(bytes, 0, length);
        // GZIPInputStream would take a truncated or corrupt header of a later member for the end of the body.
        try (Inflater inflater = new Inflater();
                InputStream input = encoding.equals("deflate")
                        ? new InflaterInputStream(compressed, inflater)
                        : GzipCompressorInputStream.builder()
                                .setInputStream(compressed)
                                .setDecompressConcatenated(true)
                                .get()) {
            byte[] step = new byte[INFLATE_STEP_BYTES];
            for (int count = input.read(step); count >= 0; count = input.read(step)) {
                output.appendBytes(Unpooled.wrappedBuffer(step, 0, count));
            }
            // The stream reports this case as the end of the data.
            if (inflater.needsDictionary()) {
                throw new ZipException("a preset dictionary is not supported");
            }
            if (inflater.finished() && inflater.getBytesRead() < length) {
                throw new ZipException("bytes follow the end of the compressed data");
            }
            return output;
        } catch (IOException e) {
            throw ApiException.illegalArgument("the request body does not match Content-Encoding [" + encoding + "]: "
                    + (e instanceof EOFException ? "it is truncated" : e.getMessage()));
        }
    }
}
