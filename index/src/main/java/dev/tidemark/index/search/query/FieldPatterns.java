package dev.tidemark.index.search.query;

import dev.tidemark.core.Wildcards;
import dev.tidemark.core.mapping.FieldMapping;
import dev.tidemark.core.mapping.Schema;
import java.util.List;
import java.util.function.Predicate;

/** Resolves field names that may contain {@code *}. */
public final class FieldPatterns {
    private FieldPatterns() {}

    /** Returns the field that {@code pattern} names, or those that it matches and {@code wildcardFilter} accepts. */
    public static List<FieldMapping> listFields(Schema schema, String pattern, Predicate<FieldMapping> wildcardFilter) {
        if (!pattern.contains("*")) {
            FieldMapping field = schema.resolveField(pattern);
            return field == null ? List.of() : List.of(field);
        }
        schema.checkPattern(pattern);
        return schema.getFields().stream()
                .filter(field -> wildcardFilter.test(field) && Wildcards.matchesWildcard(pattern, field.getName()))
                .toList();
    }
}
