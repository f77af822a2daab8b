package dev.tidemark.home.consensus;

import java.util.Comparator;

/** The term and index of a log entry, ordered as Raft compares logs. The first entry has index 0. */
public record LogPosition(long term, long index) implements Comparable<LogPosition> {
    /** The position before the first entry. */
    public static final LogPosition NONE = new LogPosition(0, -1);

    private static final Comparator<LogPosition> ORDER =
            Comparator.comparingLong(LogPosition::term).thenComparingLong(LogPosition::index);

    @Override
    public int compareTo(LogPosition other) {
        return ORDER.compare(this, other);
    }
}
