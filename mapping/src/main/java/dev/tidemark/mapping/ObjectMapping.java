package dev.tidemark.mapping;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The root of a mapping, or an object field.
 *
 * @param enabled false if the object's content is kept in {@code _source} without being indexed
 * @param nestedStructure the names and objects against which the content of a {@code nested} field is validated, if it is
 * @param nested the indexed content of a {@code nested} field. The object itself is disabled, so that only a {@code nested} query sees that.
 */
public record ObjectMapping(
        String name,
        Dynamic dynamic,
        boolean enabled,
        Map<String, Mapping> properties,
        @Nullable ObjectMapping nestedStructure,
        @Nullable NestedMapping nested)
        implements Mapping {
    /** Takes any value of a field in a {@code nested} object that OpenSearch would index, but Tidemark does not. */
    static final ObjectMapping UNINDEXED_VALUE = new ObjectMapping("", Dynamic.NESTED, false, Map.of());

    /** The treatment of a field that the mapping lacks. It is never indexed. */
    public enum Dynamic {
        /** A document may contain it; a search that names it is rejected, and so is a pattern that could select it in a live document. */
        UNSPECIFIED,
        /** The mapping asks to add it. As {@link #UNSPECIFIED}, but such a pattern is rejected whatever the documents contain. */
        TRUE,
        /** The field is part of a {@code nested} object. A search that names it is rejected. */
        NESTED,
        /** As {@link #NESTED}, and a document that contains it is rejected unless its value is null. */
        NESTED_STRICT,
        /** A document may contain it; a search treats it as absent. */
        FALSE,
        /** A document that contains it is rejected; a search treats it as absent. */
        STRICT
    }

    ObjectMapping(String name, Dynamic dynamic, boolean enabled, Map<String, Mapping> properties) {
        this(name, dynamic, enabled, properties, null, null);
    }

    static ObjectMapping createNested(String name, @Nullable ObjectMapping structure, @Nullable NestedMapping nested) {
        return new ObjectMapping(name, Dynamic.NESTED, false, Map.of(), structure, nested);
    }

    /** Returns the innermost object above or at {@code relativePath}. */
    ObjectMapping findEnclosingObject(String relativePath) {
        ObjectMapping parent = this;
        for (String childName : relativePath.split("\\.", -1)) {
            if (!(parent.properties.get(childName) instanceof ObjectMapping child)) {
                break;
            }
            parent = child;
        }
        return parent;
    }

    @Override
    public String getName() {
        return name;
    }
}
