package dev.tidemark.index.search.aggregation;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Numbers the terms of a field alike in all segments of the node, so that a search counts them in one array. It is
 * bounded; a term without a number is counted in a map. Thread-safe.
 */
final class TermNumbering {
    static final int NO_NUMBER = -1;
    private static final int MAX_FIELD_COUNT = 16;

    /** A term takes up to about 200 bytes, so all numberings take at most a sixteenth of the heap. */
    private static final int MAX_TERM_COUNT =
            (int) Math.min(Character.MAX_VALUE, Runtime.getRuntime().maxMemory() / 16 / 200 / MAX_FIELD_COUNT);

    private static final int MAX_TERM_LENGTH = 64;

    private static final AtomicLong NEXT_ID = new AtomicLong();

    /** The expiry frees the numbers of terms that no document has any more. */
    private static final LoadingCache<String, TermNumbering> BY_FIELD = Caffeine.newBuilder()
            .maximumSize(MAX_FIELD_COUNT)
            .expireAfterWrite(Duration.ofHours(1))
            .executor(Runnable::run)
            .build(_ -> new TermNumbering());

    final long id = NEXT_ID.incrementAndGet();
    private final Map<String, Integer> numbers = new ConcurrentHashMap<>();

    /** An element is written before its number is published. */
    private final String[] terms = new String[MAX_TERM_COUNT];

    private TermNumbering() {}

    static TermNumbering ofField(String fieldName) {
        return BY_FIELD.get(fieldName);
    }

    int findNumber(String term) {
        return numbers.getOrDefault(term, NO_NUMBER);
    }

    int assignNumber(String term) {
        int number = findNumber(term);
        return number != NO_NUMBER || term.length() > MAX_TERM_LENGTH || numbers.size() == MAX_TERM_COUNT
                ? number
                : addTerm(term);
    }

    private synchronized int addTerm(String term) {
        int number = numbers.size();
        if (number < MAX_TERM_COUNT && !numbers.containsKey(term)) {
            terms[number] = term;
            numbers.put(term, number);
        }
        return findNumber(term);
    }

    String getTerm(int number) {
        String term = terms[number];
        if (term != null) {
            return term;
        }
        // The caller has read the number without synchronization.
        synchronized (this) {
            return terms[number];
        }
    }

    int getTermCount() {
        return numbers.size();
    }
}
