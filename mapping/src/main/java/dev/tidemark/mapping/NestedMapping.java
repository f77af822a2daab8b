package dev.tidemark.mapping;

import dev.tidemark.mapping.ObjectMapping.Dynamic;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.lucene.index.Term;
import org.jspecify.annotations.Nullable;

/**
 * The indexed content of a {@code nested} field. Its objects stay in the Lucene document of their source: each field has the values of all of them, and
 * the binary doc value at {@link #getPath} keeps them apart ({@link NestedObjects}). Immutable. See journal/nested-fields.md.
 */
public final class NestedMapping {
    public static final int MIN_INDEXING_VERSION = 4;

    /** The frequencies of its terms count objects and tokens. No mapped field's name starts with a dot. */
    static final String COUNTS_FIELD = ".nested_counts";

    private final ObjectMapping content;
    private final Map<String, Mapping> mappingsByPath;
    private final NavigableMap<String, String> unindexedReasons;
    private final NavigableSet<String> dynamicObjectPaths = new TreeSet<>();
    private final List<String> includedPaths;
    private final List<FieldMapping> fields;
    private final Map<String, Integer> ordinalsByName = new HashMap<>();

    /**
     * Both maps are sorted by path. {@code unindexedReasons} has the fields whose definitions are unsupported, and {@code includedPaths} those of them
     * with {@code include_in_parent}.
     */
    NestedMapping(
            ObjectMapping content,
            Map<String, Mapping> mappingsByPath,
            NavigableMap<String, String> unindexedReasons,
            List<String> includedPaths) {
        this.includedPaths = includedPaths;
        this.content = content;
        this.mappingsByPath = mappingsByPath;
        this.unindexedReasons = unindexedReasons;
        fields = mappingsByPath.values().stream()
                .filter(FieldMapping.class::isInstance)
                .map(FieldMapping.class::cast)
                .toList();
        fields.forEach(field -> ordinalsByName.put(field.getName(), ordinalsByName.size()));
        mappingsByPath.forEach((path, mapping) -> {
            if (mapping instanceof ObjectMapping object && object.dynamic() == Dynamic.NESTED) {
                dynamicObjectPaths.add(path);
            }
        });
    }

    public String getPath() {
        return content.name();
    }

    /** Returns the fields and multi-fields by ordinal. The list is the same throughout a generation. */
    public List<FieldMapping> getFields() {
        return fields;
    }

    /** Returns -1 unless {@code fieldName} is one of {@link #getFields}. */
    public int findOrdinal(String fieldName) {
        return ordinalsByName.getOrDefault(fieldName, -1);
    }

    /** Returns the term of the documents that have a value in the field {@code name}, or an object if that is {@link #getPath}. */
    public static Term createExistsTerm(String name) {
        return new Term(FieldMapping.FIELD_NAMES_FIELD, name);
    }

    /** Returns the term that occurs once for each object with a term in {@code fieldName}. */
    public static Term createObjectCountTerm(String fieldName) {
        return new Term(COUNTS_FIELD, "objects:" + fieldName);
    }

    /** Returns the term that occurs once for each token in {@code fieldName} but the first of its object. */
    public static Term createExtraTokenTerm(String fieldName) {
        return new Term(COUNTS_FIELD, "tokens:" + fieldName);
    }

    ObjectMapping getContent() {
        return content;
    }

    Map<String, Mapping> getMappingsByPath() {
        return mappingsByPath;
    }

    /** Returns false for an object of a second level of {@code nested}. */
    boolean containsObject(ObjectMapping object) {
        return object.equals(mappingsByPath.get(object.name()));
    }

    /** Returns the paths of the objects and fields, also of those whose definitions are unsupported. */
    Stream<String> streamPaths() {
        return Stream.concat(mappingsByPath.keySet().stream(), unindexedReasons.keySet().stream());
    }

    /** Throws if an object can have values that OpenSearch adds to it from a second level of {@code nested}. */
    public void checkIncludedObjects() {
        if (!includedPaths.isEmpty()) {
            throw Schema.createQueryError("[exists] of the [nested] object [" + getPath()
                    + "] would miss the values of " + includedPaths
                    + " with [include_in_parent], because only one level of [nested] is supported");
        }
    }

    /** Returns the innermost object above or at {@code path}, which starts with {@link #getPath} and a dot. */
    ObjectMapping findEnclosingObject(String path) {
        return content.findEnclosingObject(path.substring(getPath().length() + 1));
    }

    /** As {@link Schema#resolveField}, within a {@code nested} query. An object has no field outside its path. */
    @Nullable
    FieldMapping resolveField(String path) {
        if (mappingsByPath.get(path) instanceof FieldMapping field) {
            return field;
        }
        if (MappingParser.METADATA_FIELDS.contains(path)) {
            throw Schema.createQueryError("[nested] does not support the field [" + path + "] in its [query]");
        }
        checkIndexed(path);
        if (path.startsWith(getPath() + ".")
                && !mappingsByPath.containsKey(path)
                && findEnclosingObject(path).dynamic() == Dynamic.NESTED) {
            throw Schema.createQueryError("field [" + path
                    + "] is not in the mapping, so it is not indexed; add it with PUT /{index}/_mapping or a rebuild");
        }
        return null;
    }

    /** Throws if {@code path} is at or below a field whose definition is unsupported. */
    void checkIndexed(String path) {
        for (int end = path.length(); end > 0; end = path.lastIndexOf('.', end - 1)) {
            String reason = unindexedReasons.get(path.substring(0, end));
            if (reason != null) {
                throw Schema.createQueryError(
                        "field [" + path + "] in the [nested] object [" + getPath() + "] is not indexed: " + reason);
            }
        }
    }

    /** Throws if {@code pattern}, which has a {@code *}, could select a field of an object that is not indexed. */
    void checkPattern(String pattern) {
        String prefix = pattern.substring(0, pattern.indexOf('*'));
        String parentPath = prefix.substring(0, Math.max(0, prefix.lastIndexOf('.')));
        checkIndexed(parentPath);
        findFirstPath(unindexedReasons.navigableKeySet(), prefix).ifPresent(this::checkIndexed);
        boolean startsInDynamicObject = prefix.startsWith(getPath() + ".")
                && !(mappingsByPath.get(parentPath) instanceof FieldMapping)
                && findEnclosingObject(prefix + "*").dynamic() == Dynamic.NESTED;
        if (startsInDynamicObject || findFirstPath(dynamicObjectPaths, prefix).isPresent()) {
            throw Schema.createQueryError(
                    "pattern [" + pattern + "] could select unmapped fields of the [nested] object [" + getPath()
                            + "], which are not indexed; list the fields, or set [dynamic] to strict or false");
        }
    }

    /** No limit applies to the number of {@code paths}, so a search must not scan them. */
    private static Optional<String> findFirstPath(NavigableSet<String> paths, String prefix) {
        return Optional.ofNullable(paths.ceiling(prefix)).filter(path -> path.startsWith(prefix));
    }
}
