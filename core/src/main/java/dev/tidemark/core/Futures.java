package dev.tidemark.core;

import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;

/** Helpers for {@link java.util.concurrent.CompletableFuture}. */
public final class Futures {
    private Futures() {}

    /** Returns the failure inside any {@link CompletionException} or {@link ExecutionException} wrappers. */
    public static Throwable unwrapFailure(Throwable failure) {
        Throwable cause = failure.getCause();
        boolean wrapped = failure instanceof CompletionException || failure instanceof ExecutionException;
        return wrapped && cause != null ? unwrapFailure(cause) : failure;
    }
}
