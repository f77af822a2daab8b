package dev.tidemark.core.record;

import java.util.Arrays;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;

/** Unlike Lucene's own growing output, it keeps the bytes in one array. */
public final class GrowingOutput extends DataOutput {
    private final BytesRefBuilder bytes = new BytesRefBuilder();

    public GrowingOutput(int capacity) {
        bytes.growNoCopy(capacity);
    }

    @Override
    public void writeByte(byte value) {
        bytes.append(value);
    }

    @Override
    public void writeBytes(byte[] source, int offset, int length) {
        bytes.append(source, offset, length);
    }

    BytesRef getBytes() {
        return bytes.get();
    }

    public byte[] copyBytes() {
        return Arrays.copyOf(bytes.bytes(), bytes.length());
    }
}
