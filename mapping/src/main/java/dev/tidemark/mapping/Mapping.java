package dev.tidemark.mapping;

/** A node of the mapping tree. Immutable once its {@link Schema} is built. */
public sealed interface Mapping permits ObjectMapping, FieldMapping, UnmappedField {
    /** Returns the full dotted path. */
    String getName();
}
