package dev.tidemark.core.mapping;

import java.util.Map;
import java.util.TreeMap;

/** Finds the differences between two mappings that make an unchanged query match other documents. */
public final class MappingChanges {
    private MappingChanges() {}

    /** Returns, by field name, how {@code next} drops or retypes the values that {@code previous} indexes. */
    public static Map<String, String> findBreakingChanges(Schema previous, Schema next) {
        Map<String, String> changes = new TreeMap<>();
        for (FieldMapping field : previous.getFields()) {
            String name = field.getName();
            if (!(next.findMapping(name) instanceof FieldMapping nextField)) {
                changes.put(name, "is dropped");
                continue;
            }
            if (!nextField.getTypeName().equals(field.getTypeName())) {
                changes.put(name, "changes from " + field.getTypeName() + " to " + nextField.getTypeName());
            } else if (isSearchable(field) && !isSearchable(nextField)) {
                changes.put(name, "is no longer indexed");
            }
            for (FieldMapping target : field.copyTargets) {
                if (!nextField.copyTargets.contains(next.findMapping(target.getName()))) {
                    changes.putIfAbsent(target.getName(), "no longer receives the values of [" + name + "]");
                }
            }
        }
        return changes;
    }

    private static boolean isSearchable(FieldMapping field) {
        return field.isIndexed() || field.hasDocValues();
    }
}
