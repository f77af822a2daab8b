package dev.tidemark.index.search.execution;

/** The estimates by which a conjunction chooses its lead; see journal/planner.md. */
public final class Costs {
    /** Reading one doc id from postings, and testing it against the next clause. */
    public static final double CANDIDATE_NANOS = 8;

    /** Testing one posting against a minimum score, which most fail. */
    static final double PRUNED_CANDIDATE_NANOS = 2;

    /** Reading one doc id from combined postings, and testing the row beside it or probing a filter. */
    static final double FILTERED_CANDIDATE_NANOS = 1;

    /** Testing one word of a row that follows the previous one. */
    public static final double ROW_SCAN_NANOS = 0.5;

    /** Reading one word of a row at a random doc id, in a batch. */
    static final double ROW_READ_NANOS = 12;

    /** Looking one doc id up in one posting list. */
    static final double PROBE_NANOS = 3;

    /** The cache misses at the start of a posting list. */
    static final double LIST_OPENING_NANOS = 500;

    /** Computing the checksum of one byte of a mapped file. */
    static final double VERIFIED_BYTE_NANOS = 0.05;

    /** Sorting one match of a copy by its doc id. */
    static final double SORT_NANOS = 8;

    /** The cache misses at the start of a copy's slices. */
    static final double COPY_OPENING_NANOS = 500;

    /** A search in Lucene's points, without its matches. */
    static final double POINTS_OPENING_NANOS = 30_000;

    private Costs() {}
}
