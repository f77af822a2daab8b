package dev.tidemark.mapping;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.index.IndexableField;
import org.jspecify.annotations.Nullable;

/** How one schema reads the parts of a source that an update changes. Immutable. */
public final class SourceMappings {
    /** Whether such a field accepts a value does not depend on its other values. */
    private static final Set<Class<?>> MULTI_VALUED_TYPES =
            Set.of(TextMapping.class, KeywordMapping.class, NumericMapping.class, GeoPointMapping.class);

    private static final Set<NumericType> INTEGER_TYPES =
            Set.of(NumericType.LONG, NumericType.INTEGER, NumericType.SHORT, NumericType.BYTE);

    private final Schema schema;
    private final boolean independentMembers;
    private final Set<String> lenientFieldNames;

    public SourceMappings(Schema schema) {
        this.schema = schema;
        independentMembers = Stream.concat(
                        schema.getAllFields().stream().map(field -> field.copyTargets),
                        schema.listTemplateTargets().stream())
                .flatMap(List::stream)
                .allMatch(target -> MULTI_VALUED_TYPES.contains(target.getClass()));
        lenientFieldNames = schema.getAllFields().stream()
                .filter(FieldMapping::ignoresMalformed)
                .map(FieldMapping::getName)
                .collect(Collectors.toUnmodifiableSet());
    }

    /** Returns the mapping that reads the values at {@code path}, which may be in a {@code nested} object, or null if none does. */
    public @Nullable Mapping findMapping(String path) {
        Mapping mapping = schema.findMapping(path);
        NestedMapping nested = mapping == null ? schema.findEnclosingNested(path) : null;
        if (nested != null) {
            mapping = nested.getMappingsByPath().get(path);
        }
        return mapping != null && schema.readsPath(path) ? mapping : null;
    }

    public boolean isNested(String path) {
        return findMapping(path) instanceof ObjectMapping object && object.nested() != null;
    }

    /** Returns whether a source is valid if each of its top-level members is valid by itself, and no two of them spell the same path. */
    public boolean hasIndependentMembers() {
        return independentMembers;
    }

    /** Returns whether {@link #listLenientFields} can name another field than {@code path} for a source that has only that path. */
    public boolean mayCopyToLenientField(String path) {
        AttributeFields attributes = schema.getAttributeFields();
        return !lenientFieldNames.isEmpty() && !attributes.isAttribute(path) && !attributes.isUnindexed(path);
    }

    /** Returns the fields with {@code ignore_malformed} in which {@code source} has an indexed value. */
    public Set<String> listLenientFields(byte[] source) {
        return schema.listFieldValues("", source, lenientFieldNames, () -> {}).stream()
                .map(IndexableField::name)
                .collect(Collectors.toSet());
    }

    /** Returns whether the mapping's {@code _source} omits a scalar at {@code path}. */
    public boolean hidesPath(String path) {
        return HiddenFields.hidesPath(schema, path);
    }

    /** Returns whether a scalar at {@code path} is hidden, and is no mapped number, whose exact value any search can read. */
    public boolean concealsPath(String path) {
        return hidesPath(path) && !(findMapping(path) instanceof NumericMapping number && number.isSearchable());
    }

    /** Returns whether {@code path} is mapped as a searchable integer, whose sum with another integer any search can predict. */
    public boolean isSearchableInteger(String path) {
        return findMapping(path) instanceof NumericMapping number
                && number.isSearchable()
                && !number.isScaled()
                && INTEGER_TYPES.contains(number.getType());
    }

    /** Returns the paths of the mapped fields, of the members of their geo points, the {@code includes}, and the {@code excludes} without a wildcard. */
    public Stream<String> streamNamedPaths() {
        Stream<String> pointMembers = schema.getAllFields().stream()
                .filter(GeoPointMapping.class::isInstance)
                .flatMap(point -> GeoPoint.OBJECT_NOTATIONS.stream()
                        .flatMap(List::stream)
                        .map(key -> point.getName() + "." + key));
        return Stream.of(
                        schema.getAllFields().stream().map(FieldMapping::getName),
                        pointMembers,
                        schema.getSourceIncludes().stream(),
                        schema.getSourceExcludes().stream().filter(pattern -> !pattern.contains("*")))
                .flatMap(paths -> paths);
    }

    /** Returns whether the {@code excludes} of the mapping's {@code _source} may select a path below {@code path}. */
    public boolean mayExcludeDescendant(String path) {
        String childPrefix = path + ".";
        return schema.getSourceExcludes().stream().anyMatch(pattern -> {
            int wildcardIndex = pattern.indexOf('*');
            return pattern.startsWith(childPrefix)
                    || (wildcardIndex >= 0 && childPrefix.startsWith(pattern.substring(0, wildcardIndex)));
        });
    }
}
