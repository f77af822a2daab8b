package dev.tidemark.rig.bench;

import com.github.luben.zstd.ZstdInputStream;
import com.github.luben.zstd.ZstdOutputStream;
import dev.tidemark.core.Json;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import tools.jackson.core.JacksonException;

/** The versioned, checksummed encoding of state files and of messages between bench processes. */
final class CompressedCbor {
    private static final int FORMAT_VERSION = 1;

    private CompressedCbor() {}

    static byte[] encodeValue(Object value) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        bytes.write(FORMAT_VERSION);
        try (OutputStream output = new ZstdOutputStream(bytes).setChecksum(true)) {
            output.write(Json.BINARY_MAPPER.writeValueAsBytes(value));
        }
        return bytes.toByteArray();
    }

    /** {@code origin} names the file or the process in an error. */
    static <T> T decodeValue(byte[] bytes, Class<T> type, String origin) throws IOException {
        if (bytes.length == 0 || bytes[0] != FORMAT_VERSION) {
            throw new IOException(origin + " is not in bench format version " + FORMAT_VERSION);
        }
        try (InputStream input = new ZstdInputStream(new ByteArrayInputStream(bytes, 1, bytes.length - 1))) {
            return Json.BINARY_MAPPER.readValue(input.readAllBytes(), type);
        } catch (IOException | JacksonException e) {
            throw new IOException(origin + " is corrupt: " + e.getMessage(), e);
        }
    }
}
