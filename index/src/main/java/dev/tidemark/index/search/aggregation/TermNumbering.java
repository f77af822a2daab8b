package dev.tidemark.index.search.aggregation;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.tidemark.core.runtime.HeapBudget.FixedPool;
import dev.tidemark.query.aggregation.TermList;
import dev.tidemark.query.aggregation.TermPool;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.lucene.util.BytesRef;

/**
 * Numbers the terms of a field alike in all segments of the node, so that a search groups documents without reading
 * terms. A new segment changes no number. Once the numbering is full, it assigns no further number. Thread-safe.
 */
final class TermNumbering {
    /** For all fields together. One field takes at most three quarters. */
    private static final long MAX_TOTAL_BYTES = FixedPool.TERM_NUMBERINGS.getBytes();

    private static final int MAX_FIELD_COUNT = 1024;

    /** A full numbering is replaced at this age, which frees the numbers of terms that no document has any more. */
    private static final Duration RETENTION = Duration.ofMinutes(10);

    private static final AtomicLong NEXT_ID = new AtomicLong();

    private static final LoadingCache<String, TermNumbering> BY_FIELD = Caffeine.newBuilder()
            .maximumSize(MAX_FIELD_COUNT)
            .expireAfterAccess(RETENTION)
            .executor(Runnable::run)
            .build(_ -> new TermNumbering(MAX_TOTAL_BYTES / 4 * 3));

    final long id = NEXT_ID.incrementAndGet();
    private final long creationNanos = System.nanoTime();
    private final long maxBytes;
    private final TermPool pool = new TermPool();
    private volatile long heapBytes;
    private volatile boolean full;

    TermNumbering(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    static TermNumbering ofField(String fieldName) {
        TermNumbering numbering = BY_FIELD.get(fieldName);
        if (numbering.full && System.nanoTime() - numbering.creationNanos > RETENTION.toNanos()) {
            BY_FIELD.asMap().remove(fieldName, numbering);
        }
        return numbering;
    }

    /** Returns {@link TermPool#NO_NUMBER} for a term that will never have a number. */
    synchronized int assignNumber(BytesRef term) {
        if (full) {
            return pool.findNumber(term);
        }
        int number = pool.assignNumber(term);
        if (pool.getHeapBytes() != heapBytes) {
            heapBytes = pool.getHeapBytes();
            long totalBytes = BY_FIELD.asMap().values().stream()
                    .mapToLong(numbering -> numbering.heapBytes)
                    .sum();
            full = heapBytes > maxBytes || totalBytes > MAX_TOTAL_BYTES;
        }
        return number;
    }

    /** The result has every number that the caller has read, with or without synchronization. */
    synchronized TermList getTerms() {
        return pool.getTerms();
    }
}
