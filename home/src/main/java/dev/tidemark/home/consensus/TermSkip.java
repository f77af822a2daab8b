package dev.tidemark.home.consensus;

/**
 * A start that may have lost entries skips Raft terms. That separates its terms from those of the lost history, and records in
 * the log itself, for every later leader, that such a start has happened.
 */
public final class TermSkip {
    /** A restart takes more milliseconds than this, and failed elections take fewer terms. */
    private static final long MIN_TERM_COUNT = 1_001;

    private TermSkip() {}

    /** Returns the wall clock's milliseconds, or the smallest skip after {@code lastTerm} if the clock is behind that. */
    public static long computeTerm(long lastTerm) {
        return Math.max(System.currentTimeMillis(), lastTerm + MIN_TERM_COUNT);
    }

    public static boolean isSkip(long earlierTerm, long laterTerm) {
        return laterTerm - earlierTerm >= MIN_TERM_COUNT;
    }
}
