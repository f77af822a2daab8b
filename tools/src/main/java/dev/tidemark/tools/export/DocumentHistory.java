package dev.tidemark.tools.export;

import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.DocumentRecord.Put;
import dev.tidemark.core.record.DocumentRecord.Update;
import dev.tidemark.core.record.ExternalVersion;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Replays home's writes to the document of one exported row. Those through {@code forkSeqNo} give the base, which both homes had. The later
 * ones give the fields that home has changed, and show whether a load has already written the row. Not thread-safe.
 */
final class DocumentHistory {
    private final DocumentRecord row;
    private final long forkSeqNo;
    private final boolean deletesAreFinal;
    private final Set<String> changedPaths = new HashSet<>();
    private final Set<String> unversionedPaths = new HashSet<>();

    /** A put or a tombstone; null before the id's first write. */
    private @Nullable DocumentRecord state;

    private @Nullable DocumentRecord base;
    private long stateSeqNo;
    private boolean hasBase = true;
    private boolean hasEveryWrite = true;
    private boolean wasDeleted;

    /** The last position after the fork that the log lacks, or 0. */
    private long gapEndSeqNo;

    /** The result of the load that has written the row. */
    private @Nullable RowMerge earlierMerge;

    /** {@code state} is that at {@code stateSeqNo}, which is at most {@code forkSeqNo}. */
    DocumentHistory(
            DocumentRecord row,
            @Nullable DocumentRecord state,
            long stateSeqNo,
            long forkSeqNo,
            boolean deletesAreFinal) {
        this.row = row;
        this.state = state;
        this.stateSeqNo = stateSeqNo;
        this.forkSeqNo = forkSeqNo;
        this.deletesAreFinal = deletesAreFinal;
        base = state;
    }

    /** Records that the log lacks the positions after {@code afterSeqNo} through {@code lastSeqNo}. */
    void addGap(long afterSeqNo, long lastSeqNo) {
        hasBase &= afterSeqNo >= forkSeqNo;
        gapEndSeqNo = lastSeqNo > forkSeqNo ? lastSeqNo : 0;
    }

    /** The records and the gaps must come in the order of their positions. */
    void addRecord(DocumentRecord record) {
        DocumentRecord next = record instanceof Update update ? applyUpdate(update) : record;
        if (record.seqNo() <= forkSeqNo) {
            hasBase = next != null;
            base = next;
        } else if (next != null) {
            addChange(next);
        } else {
            hasEveryWrite = false;
        }
        if (next != null) {
            state = next;
            stateSeqNo = next.seqNo();
        }
    }

    /** Returns null if the replay lacks the put that {@code update} patches. */
    private @Nullable Put applyUpdate(Update update) {
        if (!(state instanceof Put put) || update.contentSeqNo() > stateSeqNo) {
            return null;
        }
        try {
            return update.applyTo(put.source());
        } catch (IllegalArgumentException _) {
            // The directories of the base have another state than home had.
            return null;
        }
    }

    private void addChange(DocumentRecord next) {
        // A gap between two consecutive writes has none of this document.
        hasEveryWrite &= gapEndSeqNo <= stateSeqNo || (hasBase && state != null && RowMerge.isNextWrite(state, next));
        if (earlierMerge == null && next instanceof Put put && put.fromLoad()) {
            earlierMerge = findEarlierMerge(put);
        }
        wasDeleted |= !(next instanceof Put);
        if (next instanceof Put put) {
            Set<String> paths = FieldMerge.collectChangedPaths(
                    state instanceof Put previous ? previous.source() : FieldMerge.EMPTY_SOURCE, put.source());
            changedPaths.addAll(paths);
            if (put.externalVersion().origin() != ExternalVersion.Origin.LAST_WRITE
                    || !put.externalVersion().equals(row.externalVersion())) {
                unversionedPaths.addAll(paths);
            }
        }
    }

    /** Returns null if {@code loaded} may have come from another row, as of a shorter export, or from an unknown state. It then counts as a change at home. */
    private @Nullable RowMerge findEarlierMerge(Put loaded) {
        if (!(row instanceof Put rowPut)
                || loaded.version() < row.version()
                || loaded.externalVersion().value() < row.externalVersion().value()) {
            return null;
        }
        RowMerge planned = state == null ? RowMerge.NONE : mergeWith(state);
        if (planned.write() != null && RowMerge.hasSameSource(planned.write(), loaded)) {
            return new RowMerge(null, planned.conflict());
        }
        // A higher version is that of a merge, whose conflicts only a complete replay gives.
        boolean hasNoConflict = loaded.version() == row.version() || (hasBase && hasEveryWrite);
        return hasNoConflict && RowMerge.hasSameSource(rowPut, loaded) ? RowMerge.NONE : null;
    }

    /** Returns what the row still needs. The log must have been read through the position of {@code stored}, which is home's document. */
    RowMerge mergeRow(DocumentRecord stored) {
        if (stored.seqNo() > stateSeqNo) {
            addRecord(stored);
        } else if (stored.seqNo() == stateSeqNo && state instanceof Put put && stored instanceof Put storedPut) {
            hasEveryWrite &= RowMerge.hasSameSource(put, storedPut);
        }
        if (earlierMerge != null) {
            return earlierMerge;
        }
        return mergeWith(state != null && stateSeqNo > Math.max(forkSeqNo, stored.seqNo()) ? state : stored);
    }

    /** Returns whether the base is unknown, and no load has written the row. */
    boolean lacksBase() {
        return !hasBase && earlierMerge == null;
    }

    private RowMerge mergeWith(DocumentRecord current) {
        boolean isComplete = hasBase ? hasEveryWrite : gapEndSeqNo == 0 && current.seqNo() > forkSeqNo;
        HomeChanges changes = new HomeChanges(changedPaths, unversionedPaths, wasDeleted, isComplete);
        return hasBase
                ? RowMerge.mergeRow(base, row, current, changes, deletesAreFinal)
                : RowMerge.compareRow(row, current, changes);
    }
}
