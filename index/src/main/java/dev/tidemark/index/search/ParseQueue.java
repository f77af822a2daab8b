package dev.tidemark.index.search;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Parses waiting searches in a row. Executing one evicts the parsers' code from the processor's caches, so a thread that
 * parses its own search then parses the next few. No thread waits for another. See journal/large-shard-costs.md. Thread-safe.
 */
final class ParseQueue<T> {
    static final int MAX_PARSED_AHEAD_COUNT = 7;

    private final Queue<Entry> entries = new ConcurrentLinkedQueue<>();

    /** Only a {@code small} search is parsed ahead, since that delays another. */
    Entry addSearch(Supplier<T> parser, boolean small) {
        Entry entry = new Entry(parser);
        if (small) {
            entries.add(entry);
        }
        return entry;
    }

    private void parseWaitingSearches() {
        for (int count = 0; count < MAX_PARSED_AHEAD_COUNT; ) {
            Entry entry = entries.poll();
            if (entry == null) {
                return;
            }
            if (entry.waiting) {
                entry.parseAhead();
                count++;
            }
        }
    }

    /** A search that may be parsed before its execution. */
    final class Entry implements AutoCloseable {
        private final Supplier<T> parser;
        private final AtomicReference<@Nullable T> result = new AtomicReference<>();
        private volatile boolean waiting = true;

        private Entry(Supplier<T> parser) {
            this.parser = parser;
        }

        /** Each call returns a result of its own. */
        T takeResult() {
            waiting = false;
            T parsed = result.getAndSet(null);
            if (parsed == null) {
                parsed = parser.get();
                parseWaitingSearches();
            }
            return parsed;
        }

        private void parseAhead() {
            try {
                result.set(parser.get());
            } catch (RuntimeException _) {
                // The search's own thread parses it again, and receives the failure.
            }
        }

        /** Must follow the end of the search, also if that was refused or answered without parsing. */
        @Override
        public void close() {
            waiting = false;
            for (Entry first = entries.peek(); first != null && !first.waiting; first = entries.peek()) {
                entries.remove(first);
            }
        }
    }
}
