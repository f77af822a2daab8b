package dev.tidemark.home.catalog;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.ChangePositions.HeldRange;
import dev.tidemark.core.catalog.CompletedRecovery;
import dev.tidemark.core.catalog.WriteHold;
import dev.tidemark.protocol.home.ExportCoverage;
import dev.tidemark.protocol.home.RecordLoadedExportRequest;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The transitions of the {@link WriteHold}. Each returns the catalog of {@code editor} itself if it changes nothing. */
public record WriteHoldEditor(CatalogEditor editor) {
    /** {@code lostSeqNo} is the highest position that a region has reported and home lacks. The export has it, or the operator accepts its loss. */
    public Catalog recordLoad(RecordLoadedExportRequest request, long lostSeqNo) {
        IndexNames.checkName(request.indexName());
        request.regionIndexNames().forEach(IndexNames::checkName);
        WriteHold hold = editor.catalog().writeHold();
        if (hold == null) {
            return editor.catalog();
        }
        long exportSeqNo = request.getCoverage().seqNo();
        // A longer export may be the only evidence of a region that cannot report.
        WriteHold current = hold.discardOutdatedLoads(Math.max(exportSeqNo, lostSeqNo));
        WriteHold next = current.recordLoad(
                request.indexName(),
                request.regionIndexNames(),
                request.sharedSeqNo(),
                Math.max(exportSeqNo, lostSeqNo));
        return next != null
                ? replaceHold(next)
                : endHold(
                        current.loadedIndexNames().isEmpty()
                                ? exportSeqNo
                                : Math.min(exportSeqNo, current.loadedSeqNo()),
                        null);
    }

    public Catalog setReseedDeferred(boolean deferred) {
        WriteHold hold = editor.catalog().writeHold();
        return hold == null ? editor.catalog() : replaceHold(hold.withReseedDeferred(deferred));
    }

    public Catalog releaseHold() {
        return endHold(0, null);
    }

    /** Ends the hold for a caller that has loaded every index through the end of {@code coverage}. */
    public Catalog completeHold(ExportCoverage coverage) {
        return endHold(coverage.seqNo(), coverage.directories());
    }

    private Catalog replaceHold(@Nullable WriteHold hold) {
        Catalog catalog = editor.catalog();
        return Objects.equals(hold, catalog.writeHold())
                ? catalog
                : catalog.withSeqNo(editor.seqNo()).withWriteHold(hold);
    }

    private Catalog endHold(long exportSeqNo, CompletedRecovery.@Nullable Directories directories) {
        WriteHold previous = editor.catalog().writeHold();
        Catalog next = replaceHold(null);
        if (previous == null || previous.backupSeqNo() == 0) {
            return next;
        }
        HeldRange range = new HeldRange(previous.backupSeqNo(), editor.seqNo());
        return next.withLastRecovery(
                        new CompletedRecovery(previous.backupSeqNo(), exportSeqNo, editor.seqNo(), directories))
                .withIndexes(next.indexes().stream()
                        .map(index -> index.withChanges(index.changes().withHeldRange(range)))
                        .toList());
    }
}
