package dev.tidemark.mapping;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.Layout;

/** Keeps a field type out of the catalog until every node can parse it. */
public final class FieldTypeVersions {
    private FieldTypeVersions() {}

    public static void checkLayout(Layout layout, Catalog catalog) {
        for (FieldMapping field : Schema.of(layout).getFields()) {
            if (!catalog.supports(field.getRequiredVersion())) {
                throw ApiException.illegalArgument("field [" + field.getName() + "] has the type ["
                        + field.getTypeName() + "], which needs the cluster version "
                        + field.getRequiredVersion().getLabel() + "; upgrade every node");
            }
        }
    }
}
