package dev.tidemark.index.segment;

import java.util.stream.IntStream;

/** How a {@link SegmentState} differs from another one, in its live documents and in the values of some fields. */
public sealed interface Difference {
    /** The other state, which may be earlier or later, has the same live documents and values. */
    record Unchanged() implements Difference {}

    /**
     * Both arrays ascend, are disjoint, and have only documents that are live in the earlier state.
     *
     * @param earlier has the earlier values of the compared fields; its live documents are those of the later state.
     * It is the later state itself if none of those fields was updated.
     */
    record Changed(int[] deletedDocIds, int[] updatedDocIds, SegmentState earlier) implements Difference {
        /** Returns the deleted and the updated documents, ascending. */
        public int[] listDocIds() {
            return updatedDocIds.length == 0
                    ? deletedDocIds
                    : IntStream.concat(IntStream.of(deletedDocIds), IntStream.of(updatedDocIds))
                            .sorted()
                            .toArray();
        }
    }

    /** The other state is later, too old for the {@link ChangeLog}, or of another segment. */
    record Unknown() implements Difference {}
}
