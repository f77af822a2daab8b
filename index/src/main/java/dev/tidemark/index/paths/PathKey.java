package dev.tidemark.index.paths;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Identifies an access path in all segments of an index.
 *
 * @param copyFieldName for {@link Kind#COPY_COLUMN}, the key field of the copy; otherwise null
 * @param combination for {@link Kind#COMBINED}, the terms; otherwise null
 */
public record PathKey(
        Kind kind,
        String fieldName,
        @Nullable String copyFieldName,
        @Nullable Combination combination) {
    /** The terms of {@code band} in {@code fieldNames}, which ascend. */
    public record Combination(List<String> fieldNames, int band) {}

    public enum Kind {
        /** The field's codes in the row table. */
        FIELD,
        /** A copy of the rows, grouped by the field's term, or by the cell of its point. */
        GROUPED,
        /** A copy of the rows, ordered by the field's value. */
        ORDERED,
        /** The field's codes in a copy. */
        COPY_COLUMN,
        /** One posting list for each frequent term of some text fields, of which the field is the first. */
        COMBINED
    }

    public PathKey(Kind kind, String fieldName) {
        this(kind, fieldName, null);
    }

    public PathKey(Kind kind, String fieldName, @Nullable String copyFieldName) {
        this(kind, fieldName, copyFieldName, null);
    }

    public static PathKey createCombined(List<String> fieldNames, int band) {
        return new PathKey(Kind.COMBINED, fieldNames.getFirst(), null, new Combination(fieldNames, band));
    }
}
