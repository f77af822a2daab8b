package dev.tidemark.index.search.execution;

/** The ways in which the planner reads packed rows. */
public enum AccessMethod {
    TABLE_SCAN,
    INDEX_SCAN,
    GROUP_SCAN,
    SORTED_SLICES,
    KEY_BANDS,
    COPIED_WORDS
}
