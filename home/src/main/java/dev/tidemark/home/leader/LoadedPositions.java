package dev.tidemark.home.leader;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.LostHistories;
import dev.tidemark.core.catalog.WriteHold;
import dev.tidemark.protocol.home.ExportCoverage;

/** Lets the position of a lost write meet a {@code min_watermark} again once the exports of every index have brought that write back. */
final class LoadedPositions {
    private LoadedPositions() {}

    /** {@code next} is the successor of {@code previous} after a load through the end of {@code coverage}. */
    static Catalog includePositions(Catalog previous, Catalog next, ExportCoverage coverage) {
        WriteHold hold = previous.writeHold();
        if (hold == null || next.writeHold() != null || coverage.allowsMissingWrites()) {
            return next;
        }
        long completeSeqNo = coverage.gapSeqNo() > 0 ? coverage.gapSeqNo() : coverage.seqNo();
        long loadedSeqNo =
                hold.loadedIndexNames().isEmpty() ? completeSeqNo : Math.min(completeSeqNo, hold.loadedSeqNo());
        return next.withHistory(LostHistories.includeLoadedPositions(
                LostHistories.createHistory(coverage.epochs()), loadedSeqNo, next.history()));
    }
}
