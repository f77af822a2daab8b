package dev.tidemark.rig.bench;

import dev.tidemark.rig.local.ShutdownHooks;
import java.util.concurrent.CompletableFuture;

/** While it is open, SIGINT and SIGTERM interrupt the thread that opened it, and the JVM exits once it is closed. */
final class ExitDeferral implements AutoCloseable {
    private final CompletableFuture<Boolean> closed = new CompletableFuture<>();
    private final Thread hook;

    ExitDeferral() {
        Thread owner = Thread.currentThread();
        hook = new Thread(() -> {
            owner.interrupt();
            closed.join();
        });
        Runtime.getRuntime().addShutdownHook(hook);
    }

    @Override
    public void close() {
        closed.complete(true);
        ShutdownHooks.removeHook(hook);
    }
}
