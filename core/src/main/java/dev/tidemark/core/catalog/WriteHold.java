package dev.tidemark.core.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidemark.core.ApiException;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The state of a home that has lost writes, and accepts only the rows of exports. Any other write would be resolved against a document that lacks
 * the writes after the backup, and would then win over them. It covers all indexes at once, because the restored aliases and index names
 * may be outdated too.
 *
 * @param backupSeqNo the position after which home has lost writes, or 0 if it was not restored from a backup
 * @param pendingIndexNames the indexes that a loaded export's region had, and whose own export is not loaded. Empty until the first load.
 * @param reseedDeferred whether the record that ends the hold also re-seeds the regions
 * @param loadedSeqNo the position of the lost history through which every loaded index has its writes. Release 0.4.0 drops it, and those
 *     indexes are then pending again.
 * @param mergedChanges null until home has repeated a lost change of the catalog. Release 0.4.0 drops it.
 */
public record WriteHold(
        long backupSeqNo,
        List<String> loadedIndexNames,
        List<String> pendingIndexNames,
        boolean reseedDeferred,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long loadedSeqNo,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable MergedChanges mergedChanges) {
    public static final String DESCRIPTION =
            "home was restored or has lost a part of its log, and holds writes; run 'tidemark load' for the export of"
                    + " each index, or 'tidemark resume-writes' to continue without the exports";

    /** The hold of a home that has learned of its loss from a region. */
    public static final WriteHold WITHOUT_BACKUP = new WriteHold(0, List.of(), List.of(), false, 0);

    public WriteHold(
            long backupSeqNo,
            List<String> loadedIndexNames,
            List<String> pendingIndexNames,
            boolean reseedDeferred,
            long loadedSeqNo) {
        this(backupSeqNo, loadedIndexNames, pendingIndexNames, reseedDeferred, loadedSeqNo, null);
    }

    /** Returns the hold for a restore of {@code saved}. A backup from within a hold also lacks the writes that this earlier hold awaited. */
    public static WriteHold createForBackup(Catalog saved, long backupSeqNo) {
        WriteHold earlier = saved.writeHold();
        return earlier == null
                ? new WriteHold(backupSeqNo, List.of(), List.of(), false, 0)
                : new WriteHold(earlier.backupSeqNo(), List.of(), List.of(), false, 0, earlier.mergedChanges());
    }

    public WriteHold withReseedDeferred(boolean deferred) {
        return new WriteHold(backupSeqNo, loadedIndexNames, pendingIndexNames, deferred, loadedSeqNo, mergedChanges);
    }

    /** No further export has an index of {@code purgedIndexNames}, so the result does not await one. */
    public WriteHold recordMerge(MergedChanges changes, List<String> purgedIndexNames) {
        Predicate<String> isKept = name -> !purgedIndexNames.contains(name);
        return new WriteHold(
                backupSeqNo,
                loadedIndexNames.stream().filter(isKept).toList(),
                pendingIndexNames.stream().filter(isKept).toList(),
                reseedDeferred,
                loadedSeqNo,
                changes);
    }

    /** Status 429: nothing was executed, and the request may be repeated. */
    public static ApiException createRefusal() {
        return new ApiException(429, "cluster_block_exception", DESCRIPTION);
    }

    /** Returns this hold with every loaded index pending again, unless their exports reach {@code lostSeqNo}. */
    public WriteHold discardOutdatedLoads(long lostSeqNo) {
        if (loadedSeqNo >= lostSeqNo) {
            return this;
        }
        List<String> pending = Stream.concat(loadedIndexNames.stream(), pendingIndexNames.stream())
                .toList();
        return new WriteHold(backupSeqNo, List.of(), pending, reseedDeferred, 0, mergedChanges);
    }

    /** Returns the hold after a complete load of the export of {@code indexName} through {@code exportSeqNo}, or null if no index is pending then. */
    public @Nullable WriteHold recordLoad(
            String indexName, List<String> regionIndexNames, long sharedSeqNo, long exportSeqNo) {
        if (sharedSeqNo < backupSeqNo) {
            throw new ApiException(
                    409,
                    "write_hold_conflict_exception",
                    "home still holds writes: the export of index [" + indexName
                            + "] shares home's history only through seq_no " + sharedSeqNo
                            + ", so it lacks the writes after the backup's seq_no " + backupSeqNo);
        }
        List<String> loaded = Stream.concat(loadedIndexNames.stream(), Stream.of(indexName))
                .distinct()
                .sorted()
                .toList();
        List<String> pending = Stream.concat(pendingIndexNames.stream(), regionIndexNames.stream())
                .filter(name -> !loaded.contains(name))
                .distinct()
                .sorted()
                .toList();
        long seqNo = loadedIndexNames.isEmpty() ? exportSeqNo : Math.min(loadedSeqNo, exportSeqNo);
        return pending.isEmpty()
                ? null
                : new WriteHold(backupSeqNo, loaded, pending, reseedDeferred, seqNo, mergedChanges);
    }
}
