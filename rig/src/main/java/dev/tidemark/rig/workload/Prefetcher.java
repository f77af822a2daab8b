package dev.tidemark.rig.workload;

import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Returns the values of a supplier in order, and computes them ahead on another thread. Generating a bulk takes
 * milliseconds, which would otherwise delay the requests that are scheduled meanwhile. Not thread-safe.
 */
public final class Prefetcher<T> implements Supplier<T> {
    private static final int CHUNK_SIZE = 256;

    private final Supplier<T> source;
    private Iterator<T> chunk = Collections.emptyIterator();
    private CompletableFuture<List<T>> nextChunk;

    public Prefetcher(Supplier<T> source) {
        this.source = source;
        nextChunk = startChunk();
    }

    @Override
    public T get() {
        if (!chunk.hasNext()) {
            chunk = nextChunk.join().iterator();
            nextChunk = startChunk();
        }
        return chunk.next();
    }

    private CompletableFuture<List<T>> startChunk() {
        return CompletableFuture.supplyAsync(
                () -> Stream.generate(source).limit(CHUNK_SIZE).toList());
    }
}
