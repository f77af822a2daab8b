package dev.tidemark.query.dsl;

import org.apache.lucene.search.Query;

/** A condition on the encoded doc values of a number, date or geo_point field. One matching value suffices. */
public sealed interface ColumnCondition permits NumericRange, NumericSet, GeoArea {
    String fieldName();

    /** Returns a lower bound of the matching values. */
    long lowest();

    /** Returns an upper bound of the matching values, which is at least {@link #lowest}. */
    long highest();

    boolean containsValue(long value);

    /** Returns pairs of an inclusive lowest and highest key, which cover all matching values. A point has the key of {@link GeoKeys}. */
    long[] listKeyRanges();

    /** Returns the equivalent query of Lucene, which also uses the field's points if it is {@code indexed}. */
    Query createLuceneQuery(boolean indexed);

    /** Keeps the documents whose element of {@code values} matches, and returns their number. It may overwrite those. */
    default int retainMatches(int[] docIds, long[] values, int count) {
        int retainedCount = 0;
        for (int i = 0; i < count; i++) {
            docIds[retainedCount] = docIds[i];
            retainedCount += containsValue(values[i]) ? 1 : 0;
        }
        return retainedCount;
    }
}
