package dev.tidemark.tools.export;

import dev.tidemark.core.Json;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.DocumentRecord.Put;
import dev.tidemark.core.record.ExternalVersion;
import dev.tidemark.core.record.ExternalVersion.Origin;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What becomes of an exported row whose document home has written too. Without a write and a conflict, home lacks nothing of the row.
 *
 * @param write replaces home's document, if that is still at {@code write.seqNo()}
 * @param conflict the part of the row that home still lacks then
 */
record RowMerge(@Nullable Put write, @Nullable String conflict) {
    static final RowMerge NONE = new RowMerge(null, null);

    /**
     * A pure function.
     *
     * @param base the last state that both homes had, or null if the id had none
     */
    static RowMerge mergeRow(
            @Nullable DocumentRecord base,
            DocumentRecord row,
            DocumentRecord current,
            HomeChanges home,
            boolean deletesAreFinal) {
        if (isContainedInBase(base, row)) {
            return NONE;
        }
        if (!(current instanceof Put currentPut)) {
            return !(row instanceof Put) || deletesAreFinal ? NONE : ofConflict("is deleted at home");
        }
        if (!(row instanceof Put rowPut)) {
            return ofConflict("is deleted in this row, but was written at home");
        }
        if (!(base instanceof Put basePut)) {
            return hasSameSource(rowPut, currentPut)
                    ? compareNumbers(rowPut, currentPut, home)
                    : ofConflict("was created by both homes");
        }
        boolean mayBeRecreated =
                home.hasDelete() || (!deletesAreFinal && !(home.isComplete() && isNextWrite(base, row)));
        return mergePuts(basePut, rowPut, currentPut, home, mayBeRecreated);
    }

    /** Returns whether the versions leave no room for a delete between two states. One with an equal external version keeps {@code _version}. */
    static boolean isNextWrite(DocumentRecord earlier, DocumentRecord later) {
        return later.version() - earlier.version() == 1
                && (!admitsRepeatedVersion(earlier)
                        || Stream.of(Origin.EARLIER_PUT, Origin.INEXACT_PUT)
                                .map(earlier.externalVersion()::withOrigin)
                                .anyMatch(later.externalVersion()::equals));
    }

    /** Returns whether any number of {@code external_gte} writes can follow {@code state} without raising its {@code _version}. */
    private static boolean admitsRepeatedVersion(DocumentRecord state) {
        ExternalVersion external = state.externalVersion();
        return external.origin() == Origin.LAST_WRITE || external.isInexactPut(state.version());
    }

    /** Returns whether the recovery has already loaded {@code row}, or a later one. */
    static boolean isContainedInBase(@Nullable DocumentRecord base, DocumentRecord row) {
        if (base == null || row.version() != base.version()) {
            return base != null && row.version() < base.version();
        }
        boolean mayBeRepeatedPut = base instanceof Put && admitsRepeatedVersion(base) && row.seqNo() > base.seqNo();
        return !mayBeRepeatedPut && isSameState(base, row);
    }

    /** Without a base nothing can be merged. {@code home} is complete only if it is certain that no load has written {@code current}. */
    static RowMerge compareRow(DocumentRecord row, DocumentRecord current, HomeChanges home) {
        if (!isSameState(row, current)) {
            return ofConflict(
                    "was written again after home had lost this row, and the state before both writes is unknown");
        }
        return home.isComplete() && row instanceof Put rowPut && current instanceof Put currentPut
                ? compareNumbers(rowPut, currentPut, home)
                : NONE;
    }

    /** For equal sources without a base, each number of which both homes may have counted up. Home takes a higher external version. */
    private static RowMerge compareNumbers(Put row, Put current, HomeChanges home) {
        FieldMerge fields = new FieldMerge(FieldMerge.EMPTY_SOURCE, row.source(), current.source(), Set.of());
        boolean isNewer =
                row.externalVersion().value() > current.externalVersion().value();
        return new RowMerge(
                isNewer ? createWrite(row, current, fields) : null, describeEqualNumbers(fields, row, current, home));
    }

    private static String describeUnsavedFields(FieldMerge fields) {
        List<String> paths = new ArrayList<>(fields.getMergedPaths());
        paths.addAll(fields.getConflictingPaths());
        return paths.isEmpty() ? "" : ", so its changes of " + paths + " are not saved";
    }

    private static RowMerge mergePuts(Put base, Put row, Put current, HomeChanges home, boolean mayBeRecreated) {
        long rowExternal = row.externalVersion().value();
        long currentExternal = current.externalVersion().value();
        // An unversioned write hides the puts with the external version of the base that have preceded it.
        boolean mayHaveRepeatedPut = admitsRepeatedVersion(base) && !hasSameSource(base, row);
        boolean bothAreVersioned =
                (mayHaveRepeatedPut || hasVersionedChange(base, row)) && hasVersionedChange(base, current);
        FieldMerge fields = new FieldMerge(base.source(), row.source(), current.source(), home.paths());
        // The later write may have replaced the whole source or only some fields, and no state tells which.
        if (bothAreVersioned && rowExternal != currentExternal) {
            return rowExternal < currentExternal && hasSameSource(row, current)
                    ? new RowMerge(null, describeEqualNumbers(fields, row, current, home))
                    : ofConflict("has the external version " + rowExternal + " in this row, and " + currentExternal
                            + " at home" + describeUnsavedFields(fields));
        }
        if (mayBeRecreated && !hasSameSource(row, current)) {
            return ofConflict("was written by both homes, and may have been deleted and created again by one of them");
        }
        List<String> conflicts = new ArrayList<>();
        if (!fields.getConflictingPaths().isEmpty()) {
            conflicts.add("has other values of " + fields.getConflictingPaths() + " at home");
        }
        Optional.ofNullable(describeEqualNumbers(fields, row, current, home)).ifPresent(conflicts::add);
        // The row has no history, so only a single write proves that it has not changed a field back.
        boolean isSingleWrite =
                row.version() - base.version() == 1 && !admitsRepeatedVersion(base) && !admitsRepeatedVersion(row);
        if (!isSingleWrite && !fields.getHomeOnlyPaths().isEmpty()) {
            conflicts.add("has other values of " + fields.getHomeOnlyPaths()
                    + " at home, which the row's writes may have changed and changed back");
        }
        boolean hasChanges = !fields.getMergedPaths().isEmpty();
        if (hasChanges && !home.isComplete()) {
            conflicts.add(
                    "has other values of " + fields.getMergedPaths() + " at home, whose log lacks some writes to it");
            return ofConflict(String.join(", and ", conflicts));
        }
        return new RowMerge(
                hasChanges || rowExternal > currentExternal ? createWrite(row, current, fields) : null,
                conflicts.isEmpty() ? null : String.join(", and ", conflicts));
    }

    /** A put with {@code external_gte} can change the source under the external version of {@code base}. */
    private static boolean hasVersionedChange(Put base, Put later) {
        return later.externalVersion().value() > base.externalVersion().value()
                || (later.externalVersion().origin() == Origin.LAST_WRITE && !hasSameSource(base, later));
    }

    /** Returns null if there are none, except those that a feed has set in both homes, by the write with the row's external version. */
    private static @Nullable String describeEqualNumbers(FieldMerge fields, Put row, Put current, HomeChanges home) {
        boolean hasSameFeed = home.isComplete()
                && row.externalVersion().origin() == Origin.LAST_WRITE
                && row.externalVersion().value() <= current.externalVersion().value();
        List<String> paths = fields.getEqualNumberPaths().stream()
                .filter(path -> !hasSameFeed || FieldMerge.containsPath(home.unversionedPaths(), path))
                .toList();
        return paths.isEmpty()
                ? null
                : "got the same numbers in " + paths
                        + " from both homes, so it lacks an increment if they are counters";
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

    static boolean isSameState(DocumentRecord base, DocumentRecord row) {
        return base instanceof Put basePut
                ? row instanceof Put rowPut && row.version() == base.version() && hasSameSource(basePut, rowPut)
                : !(row instanceof Put);
    }

    static boolean hasSameSource(Put first, Put second) {
        return FieldMerge.parseSource(first.source()).equals(FieldMerge.parseSource(second.source()));
    }

    private static RowMerge ofConflict(String conflict) {
        return new RowMerge(null, conflict);
    }
}
