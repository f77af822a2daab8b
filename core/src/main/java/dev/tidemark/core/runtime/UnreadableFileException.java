package dev.tidemark.core.runtime;

import java.io.IOException;
import java.io.UncheckedIOException;

/** A read of an open file has failed. The cause may be a bad sector or a transient error, so it proves no corruption. */
public final class UnreadableFileException extends UncheckedIOException {
    public UnreadableFileException(String path, IOException cause) {
        super("cannot read " + path + ": " + cause.getMessage(), cause);
    }
}
