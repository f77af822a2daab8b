package dev.tidemark.query.dsl;

import dev.tidemark.core.Wildcards;
import dev.tidemark.mapping.FieldMapping;
import dev.tidemark.mapping.Schema;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Resolves field names that may contain {@code *}, and records the patterns. Not thread-safe. */
public final class FieldPatterns {
    /** Has no value in any document. It replaces a name that the mapping lacks, which could be that of an internal field. */
    public static final String ABSENT_FIELD = "_ignored";

    private final Set<String> expandedPatterns = new LinkedHashSet<>();

    /** Returns the field that {@code pattern} names, or those that it matches and {@code wildcardFilter} accepts. */
    public List<FieldMapping> listFields(Schema schema, String pattern, Predicate<FieldMapping> wildcardFilter) {
        if (!pattern.contains("*")) {
            FieldMapping field = schema.resolveField(pattern);
            return field == null ? List.of() : List.of(field);
        }
        return expandPattern(schema, pattern, schema.getFields(), wildcardFilter);
    }

    /** As {@link #listFields}, for values that come from the source. It includes the fields of {@code nested} objects. */
    public List<FieldMapping> listSourceFields(Schema schema, String pattern) {
        if (pattern.contains("*")) {
            return expandPattern(schema, pattern, schema.getAllFields(), _ -> true);
        }
        FieldMapping field = schema.findField(pattern);
        return field != null && schema.findMapping(pattern) == null
                ? List.of(field)
                : listFields(schema, pattern, _ -> true);
    }

    private List<FieldMapping> expandPattern(
            Schema schema, String pattern, Collection<FieldMapping> fields, Predicate<FieldMapping> wildcardFilter) {
        addPattern(schema, pattern);
        Wildcards.CompiledPattern compiled = Wildcards.compilePattern(pattern);
        return fields.stream()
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
