package dev.tidemark.transport.netty;

import dev.tidemark.core.runtime.Threads;
import dev.tidemark.transport.Lane;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;

/**
 * Decodes large responses to client requests off the I/O threads, which also carry writes and the live stream. Millions of numbers take
 * about a second. Each connection has at most one such response here, which bounds their memory. Thread-safe.
 */
final class LargeResponseDecoder implements AutoCloseable {
    static final int MIN_BODY_BYTES = 4 << 20;

    private final Set<Connection> busyConnections = ConcurrentHashMap.newKeySet();
    private final ExecutorService threads;

    LargeResponseDecoder(int threadCount) {
        threads = Threads.createPool("transport-decoder", threadCount);
    }

    /** Returns false if the caller must run {@code decoding} itself. */
    boolean trySubmit(Connection connection, Frame frame, Runnable decoding) {
        if (frame.body().length < MIN_BODY_BYTES
                || connection.getLane() != Lane.REQUEST
                || !busyConnections.add(connection)) {
            return false;
        }
        threads.execute(() -> {
            try {
                decoding.run();
            } finally {
                busyConnections.remove(connection);
            }
        });
        return true;
    }

    @Override
    public void close() {
        threads.shutdown();
    }
}
