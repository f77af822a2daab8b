package dev.tidemark.index.memory;

import java.io.Closeable;
import java.io.IOException;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * A temporary file for the binary doc values of a segment that will only be flushed. The sources are most of a
 * segment's bytes, and here they take page cache in place of heap. Each value is followed by its
 * checksum, which each read verifies. Every append precedes every read. Not thread-safe.
 */
public final class SpillFile implements Closeable {
    private final Directory directory;
    private @Nullable IndexOutput output;
    private @Nullable IndexInput input;
    private long length;

    /** Creates the file at the first append. */
    public SpillFile(Directory directory) {
        this.directory = directory;
    }

    long getLength() {
        return length;
    }

    /** Returns the offset of {@code value}. */
    int appendValue(BytesRef value) throws IOException {
        if (output == null) {
            output = directory.createTempOutput("backfill", "sources", IOContext.DEFAULT);
        }
        int offset = Math.toIntExact(length);
        output.writeBytes(value.bytes, value.offset, value.length);
        output.writeInt(computeChecksum(offset, value));
        length += value.length + Integer.BYTES;
        return offset;
    }

    /** Replaces the content of {@code value}. */
    void readValue(int offset, int valueLength, BytesRef value) throws IOException {
        if (input == null) {
            IndexOutput written = Objects.requireNonNull(output);
            written.close();
            input = directory.openInput(written.getName(), IOContext.DEFAULT);
        }
        value.bytes = ArrayUtil.growNoCopy(value.bytes, valueLength);
        value.length = valueLength;
        input.seek(offset);
        input.readBytes(value.bytes, 0, valueLength);
        if (input.readInt() != computeChecksum(offset, value)) {
            throw new CorruptIndexException("checksum mismatch in the value at offset " + offset, input);
        }
    }

    /** Includes {@code offset}, so that an intact value at another position does not pass. */
    private static int computeChecksum(int offset, BytesRef value) {
        CRC32C checksum = new CRC32C();
        checksum.update(value.bytes, value.offset, value.length);
        return (int) checksum.getValue() ^ ~offset;
    }

    /** Deletes the file. */
    @Override
    public void close() throws IOException {
        IndexOutput written = output;
        if (written != null) {
            output = null;
            IOUtils.close(written, input, () -> directory.deleteFile(written.getName()));
        }
    }
}
