package dev.tidemark.query.dsl;

import dev.tidemark.core.Wildcards;
import dev.tidemark.mapping.FieldMapping;
import dev.tidemark.mapping.Schema;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Resolves field names that may contain {@code *}, and records the patterns. Not thread-safe. */
public final class FieldPatterns {
    private final Set<String> expandedPatterns = new LinkedHashSet<>();

    /** Returns the field that {@code pattern} names, or those that it matches and {@code wildcardFilter} accepts. */
    public List<FieldMapping> listFields(Schema schema, String pattern, Predicate<FieldMapping> wildcardFilter) {
        if (!pattern.contains("*")) {
            FieldMapping field = schema.resolveField(pattern);
            return field == null ? List.of() : List.of(field);
        }
        addPattern(schema, pattern);
        Wildcards.CompiledPattern compiled = Wildcards.compilePattern(pattern);
        return schema.getFields().stream()
                .filter(field -> wildcardFilter.test(field) && compiled.matchesText(field.getName()))
                .toList();
    }

    void addPattern(Schema schema, String pattern) {
        schema.checkPattern(pattern);
        // In a nested query, the mapping alone decides whether a pattern misses a field.
        if (schema.findScope() == null) {
            expandedPatterns.add(pattern);
        }
    }

    /** Returns the patterns so far. Only an index node can tell whether one misses an unmapped field of a document. */
    public Set<String> getExpandedPatterns() {
        return expandedPatterns;
    }
}
