package dev.tidemark.index.search.aggregation;

import java.io.IOException;

/** Adds documents to parent 0 of an aggregator, in any order, by their words in one column of the rows. Not thread-safe. */
interface WordCounter {
    /** {@code count} is positive. It leaves {@code words} as they are. */
    void countWords(long[] words, int count) throws IOException;
}
