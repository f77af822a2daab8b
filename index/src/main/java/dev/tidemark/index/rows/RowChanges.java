package dev.tidemark.index.rows;

/** The rows of a {@link RowTable} that one tick has written, before and after it, by ascending doc id. Immutable. */
public final class RowChanges {
    final int[] docIds;

    // By column, and then parallel to docIds.
    final long[][] oldWords;
    final long[][] newWords;

    RowChanges(int[] docIds, long[][] oldWords, long[][] newWords) {
        this.docIds = docIds;
        this.oldWords = oldWords;
        this.newWords = newWords;
    }

    long getOldCode(PackedField field, int changeIndex) {
        return field.extractCode(oldWords[field.columnIndex()][changeIndex]);
    }

    long getNewCode(PackedField field, int changeIndex) {
        return field.extractCode(newWords[field.columnIndex()][changeIndex]);
    }
}
