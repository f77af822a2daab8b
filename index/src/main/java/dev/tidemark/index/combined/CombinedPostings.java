package dev.tidemark.index.combined;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One term in several fields of a segment. Thread-safe.
 *
 * @param union the documents with the term in any field, and one column of impacts per field
 */
public record CombinedPostings(PostingArray union, List<Field> fields) {
    /**
     * The term in one field.
     *
     * @param ownList the field's postings with one column of impacts, if they are a small part of the union
     * @param maxImpacts impacts of which one has the highest score under any weight; empty if the field lacks the term
     */
    @SuppressWarnings("ArrayRecordComponent")
    public record Field(int docFreq, @Nullable PostingArray ownList, int[] maxImpacts) {}

    List<PostingArray> listArrays() {
        return Stream.concat(
                        Stream.of(union), fields.stream().map(Field::ownList).filter(Objects::nonNull))
                .toList();
    }
}
