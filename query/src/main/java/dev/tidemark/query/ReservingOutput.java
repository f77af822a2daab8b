package dev.tidemark.query;

import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.util.function.LongConsumer;

/** A byte buffer that reports each write before it allocates memory for it. Not thread-safe. */
public final class ReservingOutput extends OutputStream {
    /** The buffer doubles as it grows, and is copied at the end. */
    public static final int HEAP_BYTES_PER_BYTE = 3;

    private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();
    private final LongConsumer onWrite;

    /** {@code onWrite} receives the length of each write, and refuses it by throwing. */
    public ReservingOutput(LongConsumer onWrite) {
        this.onWrite = onWrite;
    }

    @Override
    public void write(int value) {
        onWrite.accept(1);
        buffer.write(value);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
        onWrite.accept(length);
        buffer.write(bytes, offset, length);
    }

    public byte[] toByteArray() {
        return buffer.toByteArray();
    }
}
