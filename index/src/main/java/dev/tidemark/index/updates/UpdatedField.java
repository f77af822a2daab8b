package dev.tidemark.index.updates;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** An attribute, and bounds of its updated doc values. */
record UpdatedField(String name, long minimum, long maximum) {
    UpdatedField widenBounds(UpdatedField other) {
        return new UpdatedField(name, Math.min(minimum, other.minimum), Math.max(maximum, other.maximum));
    }

    /** Returns the fields of {@code tables} by name, in ascending order. */
    static SortedMap<String, UpdatedField> mergeFields(List<UpdateTable> tables) {
        SortedMap<String, UpdatedField> fields = new TreeMap<>();
        for (UpdateTable table : tables) {
            table.getFields().forEach(field -> fields.merge(field.name, field, UpdatedField::widenBounds));
        }
        return fields;
    }
}
