package dev.tidemark.tools.export;

import dev.tidemark.core.catalog.CompletedRecovery;
import dev.tidemark.protocol.history.BackupContents;
import dev.tidemark.protocol.history.ServedIndex;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.apache.lucene.util.IOFunction;
import org.jspecify.annotations.Nullable;

/**
 * What home has already taken from a lost history, which shares its own through {@code sharedSeqNo}.
 *
 * @param recovery null unless home's last recovery was from that position
 */
record EarlierRecovery(@Nullable CompletedRecovery recovery, long sharedSeqNo) {
    EarlierRecovery {
        recovery = recovery != null && recovery.backupSeqNo() == sharedSeqNo ? recovery : null;
    }

    /** Returns whether home has had {@code lostIndex}, even if it has purged it since. */
    boolean hasLoadedIndex(ServedIndex lostIndex) {
        return lostIndex.id() <= getExportSeqNo();
    }

    /** A client may create an index during the hold, which then gets the rows of the lost index of that name. */
    boolean hasLoadedUnderNewId(ServedIndex homeIndex) {
        return recovery != null
                && recovery.exportSeqNo() > 0
                && homeIndex.id() > sharedSeqNo
                && homeIndex.id() <= recovery.endSeqNo()
                && !homeIndex.isRestoredAfter(sharedSeqNo);
    }

    /** Returns whether an operator has restored {@code homeIndex} from a deletion since the recovery. A copy that a load creates does not count. */
    boolean isRestoredByOperator(ServedIndex homeIndex) {
        return homeIndex.id() <= Math.max(sharedSeqNo, getExportSeqNo()) && homeIndex.isRestoredAfter(getForkSeqNo());
    }

    /** The directories replace those that {@code recover} has recorded. */
    MergeBase openMergeBase(
            @Nullable Path backupDirectory,
            @Nullable Path exportDirectory,
            IOFunction<Path, BackupContents> backupOpener,
            ExportHeader later)
            throws IOException {
        if (recovery == null) {
            return new MergeBase(
                    backupDirectory == null && exportDirectory == null
                            ? null
                            : backupOpener.apply(selectDirectory(backupDirectory, Optional.empty(), "--backup")),
                    exportDirectory,
                    later,
                    this);
        }
        Optional<CompletedRecovery.Directories> recorded = Optional.ofNullable(recovery.directories());
        return new MergeBase(
                backupOpener.apply(selectDirectory(
                        backupDirectory, recorded.map(CompletedRecovery.Directories::backup), "--backup")),
                selectDirectory(exportDirectory, recorded.map(CompletedRecovery.Directories::exports), "--exports"),
                later,
                this);
    }

    /** Returns the last position at which home had only states of the lost history. */
    long getForkSeqNo() {
        return recovery == null ? sharedSeqNo : recovery.endSeqNo();
    }

    long getExportSeqNo() {
        return recovery == null ? 0 : recovery.exportSeqNo();
    }

    private static Path selectDirectory(@Nullable Path given, Optional<String> recorded, String option)
            throws IOException {
        Path directory = Optional.ofNullable(given)
                .or(() -> recorded.map(Path::of))
                .orElseThrow(() -> new IOException("home has recorded no directory for " + option));
        if (!Files.isDirectory(directory)) {
            throw new IOException(directory + " is not a directory");
        }
        return directory;
    }
}
