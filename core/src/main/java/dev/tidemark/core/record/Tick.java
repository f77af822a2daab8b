package dev.tidemark.core.record;

/**
 * Closes a visibility interval. Readers, commits and read points exist only at ticks.
 *
 * @param number counts ticks from 1 without gaps
 * @param catalogSeqNo the {@code seqNo} of the catalog in force at this tick
 */
public record Tick(long seqNo, long number, long catalogSeqNo) implements LogRecord {
    /** The position before the first record. */
    public static final Tick ZERO = new Tick(0, 0, 0);

    /** Returns the count of trailing zero bits in {@code number}. A replica that is behind skips low levels. */
    public int getLevel() {
        return Long.numberOfTrailingZeros(number);
    }

    public static Tick selectNewer(Tick first, Tick second) {
        return first.seqNo >= second.seqNo ? first : second;
    }
}
