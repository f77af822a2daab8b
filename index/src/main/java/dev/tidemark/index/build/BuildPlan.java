package dev.tidemark.index.build;

import dev.tidemark.mapping.AffectedFields;
import dev.tidemark.mapping.Schema;
import java.util.List;

/**
 * What a build indexes from the sources. It copies the rest.
 *
 * @param reindexedSortKeys the fields of the new index sort, if the old doc values of one of them cannot order the documents
 */
record BuildPlan(AffectedFields reindexedFields, List<String> reindexedSortKeys) {
    static BuildPlan createPlan(BuildRequest request) {
        Schema schema = Schema.of(request.newLayout());
        AffectedFields fields = request.reindexesAll()
                ? AffectedFields.ALL
                : AffectedFields.compareLayouts(request.oldLayout(), request.newLayout());
        if (listSortFields(schema).stream().anyMatch(fields::containsField)) {
            return createFullPlan(schema);
        }
        // Copying needs the documents of each old segment in their old order.
        boolean keepsOrder = Schema.of(request.oldLayout()).getIndexSort().equals(schema.getIndexSort());
        return new BuildPlan(keepsOrder ? fields : AffectedFields.ALL, List.of());
    }

    static BuildPlan createFullPlan(Schema schema) {
        return new BuildPlan(AffectedFields.ALL, listSortFields(schema));
    }

    private static List<String> listSortFields(Schema schema) {
        return schema.getSortKeys().stream().map(key -> key.field().getName()).toList();
    }

    boolean permitsLinks() {
        return !reindexedFields.containsAll();
    }

    BuildMethod getMethod() {
        if (reindexedFields.containsAll()) {
            return BuildMethod.REINDEX_ALL;
        }
        return reindexedFields.requiresParsing() ? BuildMethod.REINDEX_FIELDS : BuildMethod.COPY;
    }
}
