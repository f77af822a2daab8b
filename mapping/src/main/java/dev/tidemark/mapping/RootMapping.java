package dev.tidemark.mapping;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A parsed {@code mappings} object.
 *
 * @param copyingTemplates null unless a dynamic template has a {@code copy_to}
 * @param copiesNestedValues whether the templates also apply within the first level of {@code nested}
 */
record RootMapping(
        ObjectMapping object,
        @Nullable DynamicTemplates copyingTemplates,
        boolean copiesNestedValues,
        SkippedCopies skippedCopies,
        boolean indexesUnmappedPaths,
        List<String> sourceIncludes,
        List<String> sourceExcludes) {}
