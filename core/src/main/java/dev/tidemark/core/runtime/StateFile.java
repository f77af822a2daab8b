package dev.tidemark.core.runtime;

import dev.tidemark.core.Checksums;
import dev.tidemark.core.FormatVersion;
import dev.tidemark.core.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Optional;

/** A small file that holds one record: a format version, the record as CBOR, and a CRC-32C of both. */
public record StateFile<T>(Disk disk, String name, FormatVersion formatVersion, Class<T> type) {
    /** For a format of which this build reads one version. */
    public StateFile(Disk disk, String name, int formatVersion, Class<T> type) {
        this(disk, name, new FormatVersion(formatVersion, formatVersion), type);
    }

    /** The file's checksum does not match its contents. */
    public static final class CorruptFileException extends UncheckedIOException {
        public CorruptFileException(String path, String detail) {
            super("corrupt file " + path + ": " + detail, new IOException(detail));
        }
    }

    /** Returns the record, or empty if the file does not exist. Throws {@link CorruptFileException}. */
    public Optional<T> readValue() {
        return disk.readFile(name).map(bytes -> {
            int checksumOffset = bytes.length - Integer.BYTES;
            ByteBuffer buffer = ByteBuffer.wrap(bytes);
            if (checksumOffset < Integer.BYTES || buffer.getInt(checksumOffset) != computeChecksum(bytes)) {
                throw new CorruptFileException(disk.describeFile(name), "checksum mismatch");
            }
            formatVersion.checkReadable(buffer.getInt(0), "file " + disk.describeFile(name));
            return Json.BINARY_MAPPER.readValue(bytes, Integer.BYTES, checksumOffset - Integer.BYTES, type);
        });
    }

    /** Returns whether the file exists, and has the version that this build writes. */
    public boolean hasCurrentVersion() {
        return disk.readFile(name)
                .filter(bytes -> ByteBuffer.wrap(bytes).getInt(0) == formatVersion.current())
                .isPresent();
    }

    /** Replaces the record atomically and durably. */
    public void writeValue(T value) {
        byte[] body = Json.BINARY_MAPPER.writeValueAsBytes(value);
        ByteBuffer buffer = ByteBuffer.allocate(body.length + 2 * Integer.BYTES);
        buffer.putInt(formatVersion.current()).put(body).putInt(computeChecksum(buffer.array()));
        disk.replaceFile(name, buffer.array());
    }

    private static int computeChecksum(byte[] bytes) {
        return (int) Checksums.computeCrc32c(bytes, 0, bytes.length - Integer.BYTES);
    }
}
