package dev.tidemark.index.memory;

import java.io.Closeable;
import java.io.IOException;
import java.util.Objects;
import org.apache.lucene.codecs.CodecUtil;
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
 * segment's bytes, and here they take page cache in place of heap. Every append precedes every read. Not thread-safe.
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
        length += value.length;
        return offset;
    }

    /** Replaces the content of {@code value}. The first call verifies the file. */
    void readValue(int offset, int valueLength, BytesRef value) throws IOException {
        if (input == null) {
            IndexOutput written = Objects.requireNonNull(output);
            CodecUtil.writeFooter(written);
            written.close();
            input = directory.openInput(written.getName(), IOContext.DEFAULT);
            CodecUtil.checksumEntireFile(input);
        }
        value.bytes = ArrayUtil.growNoCopy(value.bytes, valueLength);
        value.length = valueLength;
        input.seek(offset);
        input.readBytes(value.bytes, 0, valueLength);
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
