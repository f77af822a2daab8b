package dev.tidemark.mapping;

import dev.tidemark.core.ApiException;
import dev.tidemark.mapping.ObjectMapping.Dynamic;

/** The fields of {@code newer} whose values a search under {@code served} misses. */
public record AddedFields(Schema served, Schema newer) {
    /** Returns whether {@code served} treats the added field {@code name} as absent because {@code dynamic: strict} forbids it. */
    public boolean isForbiddenAddition(String name) {
        return !name.contains("*") && isForbiddenInServed(name) && !isAbsentInNewer(name);
    }

    private boolean isForbiddenInServed(String name) {
        NestedMapping nested = served.findEnclosingNested(name);
        return nested == null
                ? served.findDynamic(name) == Dynamic.STRICT
                : !nested.getMappingsByPath().containsKey(name)
                        && nested.findEnclosingObject(name).dynamic() == Dynamic.NESTED_STRICT;
    }

    private boolean isAbsentInNewer(String name) {
        NestedMapping nested = newer.findEnclosingNested(name);
        Schema schema = nested == null ? newer : newer.withScope(nested);
        try {
            return schema.findMapping(name) == null && schema.resolveField(name) == null;
        } catch (ApiException _) {
            // The field is dynamic or not indexed, so a document may have it.
            return false;
        }
    }
}
