package dev.tidemark.transport;

import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Holds back the flushes of what one thread sends, so that the messages to one node share a system call and a packet.
 * An I/O thread otherwise writes each message before the sender has encoded the next.
 */
public final class SendBatch {
    private static final ScopedValue<Set<Runnable>> DEFERRED_FLUSHES = ScopedValue.newInstance();

    private SendBatch() {}

    /** Runs {@code sender}, which must not block, and then flushes the request lanes that it has sent on. */
    public static void runBatched(Runnable sender) {
        Set<Runnable> flushes = new LinkedHashSet<>();
        try {
            ScopedValue.where(DEFERRED_FLUSHES, flushes).run(sender);
        } finally {
            flushes.forEach(Runnable::run);
        }
    }

    /** Runs {@code flush} once at the end of this thread's batch, or now if there is none. */
    public static void requestFlush(Runnable flush) {
        if (DEFERRED_FLUSHES.isBound()) {
            DEFERRED_FLUSHES.get().add(flush);
        } else {
            flush.run();
        }
    }
}
