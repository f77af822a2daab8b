package dev.tidemark.home.consensus;

/** The last index of a member's log that has reached each stage. */
public record LogIndexes(long appended, long synced, long committed, long applied) {
    public static final LogIndexes NONE = new LogIndexes(-1, -1, -1, -1);
}
