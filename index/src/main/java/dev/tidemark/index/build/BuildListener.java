package dev.tidemark.index.build;

import java.io.IOException;

/** Observes one build. Thread-safe. */
public interface BuildListener {
    /**
     * Runs on each thread of the build, every few milliseconds of its work. An exception cancels the build, which throws it.
     *
     * @param doneFraction the share of the estimated work that is done, from 0 to 1
     */
    void reportProgress(double doneFraction) throws IOException;

    /** Receives the result's {@code unindexedDocumentError} as soon as it is known. An exception cancels the build. */
    default void reportUnindexedDocument(String error) throws IOException {}
}
