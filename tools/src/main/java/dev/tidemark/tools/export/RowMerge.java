package dev.tidemark.tools.export;

import dev.tidemark.core.Json;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.DocumentRecord.Put;
import dev.tidemark.core.record.ExternalVersion;
import dev.tidemark.core.record.ExternalVersion.Origin;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What becomes of an exported row whose document home has written too. Without a write and a conflict, home lacks nothing of the row.
 *
 * @param write replaces home's document, if that is still at {@code write.seqNo()}
 * @param conflict the part of the row that home still lacks then
 */
record RowMerge(@Nullable Put write, @Nullable String conflict) {
    private static final RowMerge NONE = new RowMerge(null, null);

    /**
     * A pure function.
     *
     * @param base the last state that both homes had, or null if the id had none
     * @param mayHaveRow whether {@code current} was written after an earlier load had begun, and so may have or undo the row's changes
     */
    static RowMerge mergeRow(
            @Nullable DocumentRecord base,
            DocumentRecord row,
            DocumentRecord current,
            boolean mayHaveRow,
            boolean deletesAreFinal) {
        if (base != null && (row.version() < base.version() || isSameState(base, row))) {
            return NONE;
        }
        if (!(current instanceof Put currentPut)) {
            return !(row instanceof Put) || deletesAreFinal ? NONE : ofConflict("is deleted at home");
        }
        if (!(row instanceof Put rowPut)) {
            return ofConflict("is deleted in this row, but was written at home");
        }
        if (!(base instanceof Put basePut)) {
            return hasSameSource(rowPut, currentPut) ? NONE : ofConflict("was created by both homes");
        }
        return mergePuts(basePut, rowPut, currentPut, mayHaveRow, deletesAreFinal);
    }

    private static RowMerge mergePuts(Put base, Put row, Put current, boolean mayHaveRow, boolean deletesAreFinal) {
        long baseExternal = base.externalVersion().value();
        long rowExternal = row.externalVersion().value();
        long currentExternal = current.externalVersion().value();
        boolean bothAreVersioned = rowExternal > baseExternal && currentExternal > baseExternal;
        // The later write may have replaced the whole source or only some fields, and no state tells which.
        if (bothAreVersioned && rowExternal != currentExternal) {
            return rowExternal < currentExternal && hasSameSource(row, current)
                    ? NONE
                    : ofConflict("has the external version " + rowExternal + " in this row, and " + currentExternal
                            + " at home");
        }
        // With mayHaveRow, nothing is written, and an earlier merge has raised the version of current.
        if (!deletesAreFinal
                && !hasSameSource(row, current)
                && !(isProvenDescendant(base, row) && (mayHaveRow || isProvenDescendant(base, current)))) {
            return ofConflict("was written by both homes, and may have been deleted and created again by one of them");
        }
        FieldMerge fields = new FieldMerge(base.source(), row.source(), current.source());
        List<String> conflicts = new ArrayList<>();
        if (!fields.getConflictingPaths().isEmpty()) {
            conflicts.add("has other values of " + fields.getConflictingPaths() + " at home");
        }
        boolean isSameWrite = bothAreVersioned && row.externalVersion().origin() == Origin.LAST_WRITE;
        if (!fields.getEqualNumberPaths().isEmpty() && !isSameWrite) {
            if (!mayHaveRow) {
                conflicts.add("got the same numbers in " + fields.getEqualNumberPaths()
                        + " from both homes, so it lacks an increment if they are counters");
            } else if (!isSameState(row, current)) {
                conflicts.add(
                        "has the row's numbers in " + fields.getEqualNumberPaths()
                                + " at home; unless an earlier load has written them, it lacks an increment if they are counters");
            }
        }
        boolean hasChanges = !fields.getMergedPaths().isEmpty();
        if (hasChanges && mayHaveRow) {
            conflicts.add(
                    "has other values of " + fields.getMergedPaths() + " at home, written after an earlier load began");
        }
        if (hasChanges && !mayHaveRow && current.version() - base.version() > 1 && hasSameSource(base, current)) {
            return ofConflict("has other values of " + fields.getMergedPaths()
                    + " at home, where they may have been changed and changed back");
        }
        return new RowMerge(
                !mayHaveRow && (hasChanges || rowExternal > currentExternal) ? createWrite(row, current, fields) : null,
                conflicts.isEmpty() ? null : String.join(", and ", conflicts));
    }

    /** A delete and a creation take two versions, and change the {@code contentSeqNo}. That of an exported row is 0. */
    private static boolean isProvenDescendant(Put base, Put later) {
        return later.version() - base.version() == 1
                || isSameState(base, later)
                || (base.contentSeqNo() > 0 && later.contentSeqNo() == base.contentSeqNo());
    }

    /** The merge counts as an unversioned write after both states. */
    private static Put createWrite(Put row, Put current, FieldMerge fields) {
        ExternalVersion external =
                row.externalVersion().value() > current.externalVersion().value()
                        ? row.externalVersion()
                        : current.externalVersion();
        return new Put(
                current.seqNo(),
                current.indexId(),
                current.id(),
                Math.min(Math.max(row.version(), current.version()), Long.MAX_VALUE - 1) + 1,
                external.origin() == Origin.LAST_WRITE
                        ? new ExternalVersion(external.value(), Origin.EARLIER_PUT)
                        : external,
                Json.MAPPER.writeValueAsBytes(fields.getSource()));
    }

    private static boolean isSameState(DocumentRecord base, DocumentRecord row) {
        return base instanceof Put basePut
                ? row instanceof Put rowPut && row.version() == base.version() && hasSameSource(basePut, rowPut)
                : !(row instanceof Put);
    }

    private static boolean hasSameSource(Put first, Put second) {
        return FieldMerge.parseSource(first.source()).equals(FieldMerge.parseSource(second.source()));
    }

    private static RowMerge ofConflict(String conflict) {
        return new RowMerge(null, conflict);
    }
}
