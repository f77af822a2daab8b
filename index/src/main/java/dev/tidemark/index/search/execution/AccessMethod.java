package dev.tidemark.index.search.execution;

/** The ways in which the planner reads access paths. */
public enum AccessMethod {
    TABLE_SCAN,
    INDEX_SCAN,
    GROUP_SCAN,
    SORTED_SLICES,
    KEY_BANDS,
    COPIED_WORDS,
    COMBINED_POSTINGS,
    POSTING_ROWS,
    UNORDERED_SCAN,
    WORD_COUNTERS
}
