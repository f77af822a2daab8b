package dev.tidemark.mapping;

import java.util.function.LongConsumer;

/** Announces the heap that the current thread is about to allocate for one document, so that its indexer can make it wait first. */
public final class DocumentHeap {
    /** A Lucene field with a short value, and its element in a list. */
    static final int FIELD_BYTES = 80;

    private static final ScopedValue<LongConsumer> METER = ScopedValue.newInstance();

    private DocumentHeap() {}

    /** Calls {@code task}, and passes the byte count of each of its allocations to {@code meter}, which may block. */
    public static <T, X extends Throwable> T callMetered(LongConsumer meter, ScopedValue.CallableOp<T, X> task)
            throws X {
        return ScopedValue.where(METER, meter).call(task);
    }

    /** Returns the meter of the enclosing {@link #callMetered}, or else one that does nothing. */
    public static LongConsumer getMeter() {
        return METER.orElse(_ -> {});
    }
}
