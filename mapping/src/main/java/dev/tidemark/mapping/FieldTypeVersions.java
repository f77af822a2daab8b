package dev.tidemark.mapping;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.ClusterVersion;
import dev.tidemark.core.catalog.Layout;
import java.util.List;

/** Keeps a field type or an analysis component out of the catalog until every node can parse it. */
public final class FieldTypeVersions {
    private FieldTypeVersions() {}

    public static void checkLayout(Layout layout, Catalog catalog) {
        List<String> analysisTypes = Schema.of(layout).getVersion04AnalysisTypes();
        if (!analysisTypes.isEmpty() && !catalog.supports(ClusterVersion.V0_4)) {
            throw ApiException.illegalArgument("the analysis components " + analysisTypes + " need the cluster version "
                    + ClusterVersion.V0_4.getLabel() + "; upgrade every node");
        }
        for (FieldMapping field : Schema.of(layout).getFields()) {
            if (!catalog.supports(field.getRequiredVersion())) {
                throw ApiException.illegalArgument("field [" + field.getName() + "] has the type ["
                        + field.getTypeName() + "], which needs the cluster version "
                        + field.getRequiredVersion().getLabel() + "; upgrade every node");
            }
        }
    }
}
