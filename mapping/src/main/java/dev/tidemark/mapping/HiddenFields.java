package dev.tidemark.mapping;

import dev.tidemark.core.catalog.Layout;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Compares what two layouts reveal of the fields that a {@code _source} filter hides: their sources, and their indexed values. */
public final class HiddenFields {
    private static final List<String> GEO_POINT_SUFFIXES = List.of("", ".lat", ".lon", ".geohash", ".coordinates");

    private HiddenFields() {}

    /** Returns names or patterns of the fields that {@code served} hides, and of which {@code other} may reveal more. */
    public static List<String> listExposedFields(Layout served, Layout other) {
        Schema servedSchema = Schema.of(served);
        Schema schema = Schema.of(other);
        List<String> exposedPatterns = MappingChanges.listExposedPatterns(servedSchema, schema);
        if (!exposedPatterns.isEmpty() || !servedSchema.hidesFields()) {
            return exposedPatterns;
        }
        if (schema.findCopyingTemplates() != null) {
            // A template copies unmapped fields, whose names are unknown.
            return served.computeDefinitionDigest().equals(other.computeDefinitionDigest()) ? List.of() : List.of("*");
        }
        Set<String> changedNames = MappingChanges.findChanges(served, other).keySet();
        // Indexing version 4 differs from 3 only by the fields that it adds.
        boolean changesRules = Math.min(served.indexingVersion(), 3) != Math.min(other.indexingVersion(), 3);
        Predicate<FieldMapping> isChanged = field -> changesRules
                || changedNames.contains(field.getName())
                || !hasSameAnalysis(servedSchema.findField(field.getName()), field);
        return schema.getAllFields().stream()
                .filter(field -> schema.readsPath(field.getName()))
                .filter(field -> !servedSchema.readsPath(field.getName())
                        || isChanged.test(field)
                        || field.copyTargets.stream().anyMatch(isChanged))
                .filter(field -> hidesField(servedSchema, field))
                .map(FieldMapping::getName)
                .toList();
    }

    private static boolean hasSameAnalysis(@Nullable FieldMapping servedField, FieldMapping field) {
        return servedField != null && servedField.listAnalysisDefinitions().equals(field.listAnalysisDefinitions());
    }

    private static boolean hidesField(Schema schema, FieldMapping field) {
        List<String> suffixes = field instanceof GeoPointMapping ? GEO_POINT_SUFFIXES : List.of("");
        return suffixes.stream().anyMatch(suffix -> hidesPath(schema, field.getName() + suffix));
    }

    private static boolean hidesPath(Schema schema, String path) {
        return MappingChanges.selectsPath(schema.getSourceExcludes(), path)
                || !(schema.getSourceIncludes().isEmpty()
                        || MappingChanges.selectsPath(schema.getSourceIncludes(), path));
    }
}
