package dev.tidemark.core.record;

/** The state of one document after a saved write. */
public sealed interface DocumentRecord extends LogRecord {
    long indexId();

    String id();

    long version();

    /** A document whose {@code source} is UTF-8 JSON. */
    record Put(long seqNo, long indexId, String id, long version, byte[] source) implements DocumentRecord {}

    /** A tombstone. */
    record Delete(long seqNo, long indexId, String id, long version) implements DocumentRecord {}
}
