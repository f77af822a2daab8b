package dev.tidemark.mapping;

import dev.tidemark.core.ApiException;
import dev.tidemark.mapping.ObjectMapping.Dynamic;

/** The fields of {@code newer} whose values a search under {@code served} misses. */
public record AddedFields(Schema served, Schema newer) {
    /** Returns whether {@code served} treats the added field {@code name} as absent because {@code dynamic: strict} forbids it. */
    public boolean isForbiddenAddition(String name) {
        return !name.contains("*") && served.findDynamic(name) == Dynamic.STRICT && !isAbsentInNewer(name);
    }

    private boolean isAbsentInNewer(String name) {
        try {
            return newer.findMapping(name) == null && newer.resolveField(name) == null;
        } catch (ApiException _) {
            // The field is dynamic or nested, so a document may have it.
            return false;
        }
    }
}
