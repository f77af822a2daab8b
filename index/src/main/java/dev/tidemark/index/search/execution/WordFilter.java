package dev.tidemark.index.search.execution;

/** A clause whose fields are all in one column of the rows. Stateless. */
public interface WordFilter {
    /** Keeps the matches among the first {@code count} {@code words}, which are an array of the {@link Workspace}; returns their number. */
    int retainWords(long[] words, int count);
}
