package dev.tidemark.mapping;

import dev.tidemark.core.catalog.Layout;
import dev.tidemark.mapping.ObjectMapping.Dynamic;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares what two layouts reveal of the fields that a {@code _source} filter hides: their sources, and their indexed values. */
public final class HiddenFields {
    private static final List<String> GEO_POINT_SUFFIXES = List.of("", ".lat", ".lon", ".geohash", ".coordinates");

    private HiddenFields() {}

    /**
     * Returns names or patterns of the hidden fields that an administrator must confirm before {@code next} replaces {@code previous}, which is null for
     * a new index. Those are the fields of which {@code next} may reveal more, and the ones that it begins to hide, but reveals through other fields.
     */
    public static List<String> listNewExposures(@Nullable Layout previous, Layout next) {
        Set<String> names = listCopiedFields(next);
        if (previous != null) {
            if (!names.isEmpty()) {
                names.removeAll(listCopiedFields(previous));
            }
            names.addAll(listExposedFields(previous, next, field -> isRequestedField(Schema.of(previous), field)));
        }
        return List.copyOf(names);
    }

    /** Returns names or patterns of the fields that {@code served} hides, and of which {@code other} may reveal more. */
    public static List<String> listExposedFields(Layout served, Layout other) {
        return listExposedFields(served, other, _ -> false);
    }

    private static List<String> listExposedFields(Layout served, Layout other, Predicate<FieldMapping> isExempt) {
        Schema servedSchema = Schema.of(served);
        Set<String> names = new TreeSet<>(MappingChanges.listExposedPatterns(servedSchema, Schema.of(other)));
        if (!names.isEmpty() || !servedSchema.hidesFields()) {
            return List.copyOf(names);
        }
        IndexedValues before = new IndexedValues(served);
        IndexedValues after = new IndexedValues(other);
        after.streamSourceFields()
                .filter(field -> !before.listTargets(field.getName()).containsAll(after.listTargets(field.getName())))
                .filter(field -> hidesField(servedSchema, field) && !isExempt.test(field))
                .forEach(field -> names.add(field.getName()));
        if (after.getSchema().findCopyingTemplates() != null) {
            // A pattern that selects other copied paths would not show that a template begins to copy one which loses
            // its mapping.
            Stream<String> unmappedPaths = servedSchema.listMappedPaths().stream()
                    .filter(path -> after.getSchema().appliesTemplates(path) && hidesPath(servedSchema, path));
            Stream.concat(streamHidingPatterns(servedSchema), unmappedPaths)
                    .filter(pattern -> !listTemplateCopies(before, pattern, servedSchema)
                            .containsAll(listTemplateCopies(after, pattern, servedSchema)))
                    .forEach(names::add);
        }
        return List.copyOf(names);
    }

    /** Returns the hidden fields that are not searchable themselves, but whose values a multi-field, a {@code copy_to} or a template indexes. */
    private static Set<String> listCopiedFields(Layout layout) {
        Schema schema = Schema.of(layout);
        Set<String> names = new TreeSet<>();
        if (schema.hidesFields()) {
            IndexedValues values = new IndexedValues(layout);
            values.streamSourceFields()
                    .filter(field -> !field.isSearchable()
                            && !values.listTargets(field.getName()).isEmpty()
                            && hidesField(schema, field))
                    .forEach(field -> names.add(field.getName()));
            streamHidingPatterns(schema)
                    .filter(pattern ->
                            !listTemplateCopies(values, pattern, schema).isEmpty())
                    .forEach(names::add);
        }
        return names;
    }

    /**
     * Returns whether {@code schema} asks to add {@code field}, and only its {@code includes} omit that. Such a filter shortens the responses of a
     * client that maps its searched fields as it finds them.
     */
    private static boolean isRequestedField(Schema schema, FieldMapping field) {
        return schema.findDynamic(field.getName()) == Dynamic.TRUE
                && streamPaths(field).noneMatch(path -> MappingChanges.selectsPath(schema.getSourceExcludes(), path));
    }

    /** The pattern {@code *} stands for the paths that {@code includes} omit. */
    private static Stream<String> streamHidingPatterns(Schema schema) {
        return Stream.concat(
                schema.getSourceExcludes().stream(),
                schema.getSourceIncludes().isEmpty() ? Stream.empty() : Stream.of("*"));
    }

    /** Returns the copies of the unmapped values at or below {@code pattern}, which {@code hidingSchema} hides. */
    private static List<IndexedValues.TemplateCopy> listTemplateCopies(
            IndexedValues values, String pattern, Schema hidingSchema) {
        List<String> exemptPatterns =
                pattern.equals("*") && !hidingSchema.getSourceExcludes().contains("*")
                        ? hidingSchema.getSourceIncludes()
                        : List.of();
        return Stream.of(pattern, pattern + ".*")
                .flatMap(variant -> values.listTemplateCopies(variant, exemptPatterns).stream())
                .toList();
    }

    private static boolean hidesField(Schema schema, FieldMapping field) {
        return streamPaths(field).anyMatch(path -> hidesPath(schema, path));
    }

    private static Stream<String> streamPaths(FieldMapping field) {
        List<String> suffixes = field instanceof GeoPointMapping ? GEO_POINT_SUFFIXES : List.of("");
        return suffixes.stream().map(suffix -> field.getName() + suffix);
    }

    static boolean hidesPath(Schema schema, String path) {
        return schema.getHiddenPaths().containsPath(path);
    }
}
