package dev.tidemark.index.paths;

import org.jspecify.annotations.Nullable;

/**
 * Identifies an access path in all segments of an index.
 *
 * @param copyFieldName for {@link Kind#COPY_COLUMN}, the key field of the copy; otherwise null
 */
public record PathKey(Kind kind, String fieldName, @Nullable String copyFieldName) {
    public enum Kind {
        /** The field's codes in the row table. */
        FIELD,
        /** A copy of the rows, grouped by the field's term, or by the cell of its point. */
        GROUPED,
        /** A copy of the rows, ordered by the field's value. */
        ORDERED,
        /** The field's codes in a copy. */
        COPY_COLUMN
    }

    public PathKey(Kind kind, String fieldName) {
        this(kind, fieldName, null);
    }
}
