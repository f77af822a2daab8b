package dev.tidemark.mapping;

import dev.tidemark.core.catalog.Layout;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Compares what two layouts index of the fields that a {@code _source} filter hides. Searches can read indexed values. */
public final class HiddenFields {
    private HiddenFields() {}

    /** Returns whether {@code other} may index the value of a hidden field in a way that {@code served} does not. */
    public static boolean mayIndexMore(Layout served, Layout other, Predicate<FieldMapping> isHidden) {
        if (served.mappingsJson().equals(other.mappingsJson())) {
            return false;
        }
        Schema schema = Schema.of(other);
        Schema servedSchema = Schema.of(served);
        Set<String> changedNames = MappingChanges.findChanges(served, other).keySet();
        // A template copies unmapped fields, whose names are unknown.
        return schema.findCopyingTemplates() != null
                || schema.getFields().stream()
                        .filter(field -> schema.readsPath(field.getName()))
                        .filter(field -> !servedSchema.readsPath(field.getName())
                                || Stream.concat(Stream.of(field), field.copyTargets.stream())
                                        .anyMatch(receiver -> changedNames.contains(receiver.getName())))
                        .anyMatch(isHidden);
    }
}
