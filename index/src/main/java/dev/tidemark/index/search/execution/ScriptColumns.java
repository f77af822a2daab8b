package dev.tidemark.index.search.execution;

import dev.tidemark.index.paths.Column;
import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.query.dsl.ScoreScript;
import dev.tidemark.query.dsl.ValueFunction;
import java.io.IOException;

/** Lets a score script read its fields from the packed rows, where the updates are already applied. */
final class ScriptColumns {
    private ScriptColumns() {}

    static ValueFunction.SegmentValues openFunction(ValueFunction function, CachedSegment segment) throws IOException {
        if (!(function instanceof ScoreScript script)) {
            return function.openSegment(segment.getReader());
        }
        return script.bindFields(fieldName -> {
            Column column = segment.findColumn(fieldName);
            return column == null
                    ? ScoreScript.openDocValues(segment.getReader(), fieldName)
                    : new ColumnValues(column);
        });
    }

    private record ColumnValues(Column column) implements ScoreScript.FieldValues {
        @Override
        public int countValues(int docId) {
            return column.hasValue(docId) ? 1 : 0;
        }

        @Override
        public long readMinValue(int docId) {
            return column.readValue(docId, 0);
        }
    }
}
