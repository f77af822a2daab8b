package dev.tidemark.mapping;

import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/** The {@code type} of a leaf field. Code that needs a rule for each type switches over it without a default. */
public enum FieldType {
    TEXT,
    KEYWORD,
    LONG,
    INTEGER,
    SHORT,
    BYTE,
    DOUBLE,
    FLOAT,
    SCALED_FLOAT,
    RANK_FEATURE,
    DATE,
    BOOLEAN,
    GEO_POINT,
    KNN_VECTOR;

    public static Optional<FieldType> findType(String name) {
        return Stream.of(values()).filter(type -> type.getName().equals(name)).findFirst();
    }

    /** Returns the spelling in mappings. */
    public String getName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
