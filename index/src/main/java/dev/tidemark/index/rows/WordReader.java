package dev.tidemark.index.rows;

/** Random access to the words of one column. */
public interface WordReader {
    long readValue(int index);

    /** Reads the values at the first {@code count} {@code indexes}, which may be in any order. */
    void readValues(int[] indexes, int count, long[] values);

    /** Returns the reader whose values this one has, if it is a view of another. */
    default WordReader getSource() {
        return this;
    }
}
