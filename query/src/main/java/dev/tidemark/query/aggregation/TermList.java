package dev.tidemark.query.aggregation;

import org.apache.lucene.util.BytesRef;

/** Terms in one array: term {@code i} is the bytes from {@code offsets[i]} to {@code offsets[i + 1]}. Immutable. */
public record TermList(byte[] bytes, int[] offsets) {
    public BytesRef getTerm(int index) {
        return new BytesRef(bytes, offsets[index], offsets[index + 1] - offsets[index]);
    }
}
