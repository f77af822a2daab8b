package dev.tidemark.channel.stream;

import dev.tidemark.channel.stream.StreamMessages.Frame;
import dev.tidemark.core.record.Batch;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Joins the fragments of one batch at a time. Not thread-safe. */
final class BatchAssembler {
    private @Nullable ByteBuffer payload;

    /** Returns whether {@code frame} continues the incomplete batch, or starts a batch if there is none. */
    boolean isNextFragment(Frame frame) {
        return payload == null
                ? frame.offsetBytes() == 0
                : frame.offsetBytes() == payload.position()
                        && frame.batch().payload().length + frame.remainingBytes() == payload.remaining();
    }

    /** Adds the next fragment, and returns the batch if that is now complete. */
    @Nullable
    Batch addFragment(Frame frame) {
        Batch fragment = frame.batch();
        if (payload == null && frame.remainingBytes() == 0) {
            return fragment;
        }
        ByteBuffer buffer =
                payload != null ? payload : ByteBuffer.allocate(fragment.payload().length + frame.remainingBytes());
        buffer.put(fragment.payload());
        payload = buffer.hasRemaining() ? buffer : null;
        return buffer.hasRemaining()
                ? null
                : new Batch(fragment.firstSeqNo(), fragment.lastSeqNo(), fragment.tick(), buffer.array());
    }
}
