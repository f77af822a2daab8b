package dev.tidemark.home.consensus;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.lucene.util.IOUtils;

/** Waits for file and network operations that run on other threads. */
public final class BlockingFutures {
    private BlockingFutures() {}

    /** Returns the result of {@code operation}, or throws its own exception. */
    public static <T> T awaitResult(Future<T> operation) throws IOException {
        try {
            return operation.get();
        } catch (ExecutionException e) {
            throw IOUtils.rethrowAlways(Objects.requireNonNull(e.getCause()));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while waiting for an operation");
        }
    }
}
