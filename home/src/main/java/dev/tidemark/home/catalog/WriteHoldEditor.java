package dev.tidemark.home.catalog;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.ChangePositions.HeldRange;
import dev.tidemark.core.catalog.WriteHold;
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
        return hold == null
                ? editor.catalog()
                : replaceHold(hold.discardOutdatedLoads(lostSeqNo)
                        .recordLoad(
                                request.indexName(),
                                request.regionIndexNames(),
                                request.sharedSeqNo(),
                                Math.max(request.getCoverage().seqNo(), lostSeqNo)));
    }

    public Catalog setReseedDeferred(boolean deferred) {
        WriteHold hold = editor.catalog().writeHold();
        return hold == null ? editor.catalog() : replaceHold(hold.withReseedDeferred(deferred));
    }

    public Catalog releaseHold() {
        return replaceHold(null);
    }

    private Catalog replaceHold(@Nullable WriteHold hold) {
        Catalog catalog = editor.catalog();
        WriteHold previous = catalog.writeHold();
        if (Objects.equals(hold, previous)) {
            return catalog;
        }
        Catalog next = catalog.withSeqNo(editor.seqNo()).withWriteHold(hold);
        if (hold != null || previous == null || previous.backupSeqNo() == 0) {
            return next;
        }
        HeldRange range = new HeldRange(previous.backupSeqNo(), editor.seqNo());
        return next.withIndexes(next.indexes().stream()
                .map(index -> index.withChanges(index.changes().withHeldRange(range)))
                .toList());
    }
}
