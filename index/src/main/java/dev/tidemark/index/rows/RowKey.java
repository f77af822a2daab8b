package dev.tidemark.index.rows;

import java.util.function.LongUnaryOperator;

/** The key by which a copy sorts its rows: {@code function} maps the code of {@code field} to {@code bitCount} bits. */
public record RowKey(PackedField field, int bitCount, LongUnaryOperator function) {
    /** The key is the code itself. */
    public RowKey(PackedField field) {
        this(field, field.bitCount(), LongUnaryOperator.identity());
    }
}
