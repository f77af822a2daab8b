package dev.tidemark.index.search;

import dev.tidemark.core.catalog.ShardId;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;

/** A replica's files could not be read. */
final class ShardReadException extends RuntimeException {
    private final transient ShardId shard;

    private ShardReadException(ShardId shard, Throwable cause) {
        super("failed to read shard [" + shard + "]: " + cause, cause);
        this.shard = shard;
    }

    /** Runs {@code read}, and attributes its I/O errors to {@code shard}. */
    static <T extends @Nullable Object> T readShard(ShardId shard, IOSupplier<T> read) {
        try {
            return read.get();
        } catch (IOException | UncheckedIOException | InternalError e) {
            // The JVM reports a fault in a memory-mapped file as InternalError. Other unchecked exceptions may be
            // caused by the request, which would then fail every replica in turn.
            throw new ShardReadException(shard, e);
        } catch (RuntimeException e) {
            // Lucene's readers of packed values wrap an IOException in a plain RuntimeException.
            throw e.getCause() instanceof IOException cause ? new ShardReadException(shard, cause) : e;
        }
    }

    ShardId getShard() {
        return shard;
    }
}
