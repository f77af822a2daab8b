package dev.tidemark.index.segment;

/** Identifies a segment at all ticks. It is not public, so that only {@link ContentCache} can key a cache by it. */
record ContentKey(Object identity) {}
