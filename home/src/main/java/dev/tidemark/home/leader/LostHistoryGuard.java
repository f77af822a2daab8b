package dev.tidemark.home.leader;

import dev.tidemark.channel.readpoint.RegionStatus;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.History;
import dev.tidemark.home.sequencer.Proposer;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the positions of new writes above the watermark of any history that home has lost, which would otherwise meet them as a
 * {@code min_watermark}. Log nodes that all start on empty or old disks cannot know of that loss, and a region that is cut off
 * cannot either. So unless every region follows this history, the first write after such a start continues at the wall clock.
 * Confined to the term's event loop.
 */
public final class LostHistoryGuard {
    private static final Logger LOG = LoggerFactory.getLogger(LostHistoryGuard.class);

    /** The year 2112. A wrong clock must leave positions exact in a client that reads JSON numbers as doubles. */
    private static final Instant MAX_CLOCK = Instant.EPOCH.plus(1L << 52, ChronoUnit.MICROS);

    private final Proposer proposer;
    private final RegionMonitor regions;
    private final LongSupplier unusedSeqNo;
    private boolean checked;
    private long highestLostSeqNo = -1;

    /** {@code unusedSeqNo} returns the position of the wall clock, or 0 if the term is not to skip any. */
    LostHistoryGuard(Proposer proposer, RegionMonitor regions, LongSupplier unusedSeqNo) {
        this.proposer = proposer;
        this.regions = regions;
        this.unusedSeqNo = unusedSeqNo;
    }

    /** Returns the microseconds since 1970, which grow faster than any log. */
    public static long computeUnusedSeqNo(Instant now) {
        return ChronoUnit.MICROS.between(Instant.EPOCH, now.isBefore(MAX_CLOCK) ? now : MAX_CLOCK);
    }

    /** Takes a position that a region holds or has served, and that home's history lacks. */
    void addLostPosition(History.Position position) {
        highestLostSeqNo = Math.max(highestLostSeqNo, position.seqNo());
    }

    /** Returns the highest lost position of this term's reports, or -1. The log of a relay that reports it may follow home. */
    long getHighestLostSeqNo() {
        return highestLostSeqNo;
    }

    /** Must precede each write of the term. */
    void maybeSkipPositions() {
        if (checked) {
            return;
        }
        checked = true;
        long clockSeqNo = unusedSeqNo.getAsLong();
        if (clockSeqNo == 0) {
            return;
        }
        Catalog catalog = proposer.getCatalog();
        List<String> unverifiedRegions = new ArrayList<>(catalog.topology().listRegions());
        regions.listRecentStatuses().stream()
                .filter(this::followsThisHistory)
                .forEach(status -> unverifiedRegions.remove(status.region()));
        long restoreSeqNo = catalog.history().findPossibleRestoreSeqNo(proposer.getNextSeqNo() - 1);
        // These positions exceed the clock only if it is wrong, or was.
        long lostSeqNo = Math.max(restoreSeqNo, regions.findLostSeqNo());
        long seqNo = History.computeUnusedSeqNo(lostSeqNo, clockSeqNo);
        // A rollback can also have lost the addition of a region.
        boolean mayLackRegions = restoreSeqNo > 0;
        if (seqNo > proposer.getNextSeqNo() && (mayLackRegions || !unverifiedRegions.isEmpty())) {
            LOG.info(
                    "writes continue after seq_no {}, because the regions {} or unknown ones may hold later positions than home",
                    seqNo,
                    unverifiedRegions);
            var _ = proposer.proposeCatalog(catalog.withSeqNo(seqNo), null);
        }
    }

    /** A relay is connected only through sources whose history agrees with its own, and enters an epoch only if a peer's does too. */
    boolean followsThisHistory(RegionStatus status) {
        return !status.link().needsReseed()
                && status.link().parentRegion() != null
                && status.link().receivedSeqNo()
                        >= proposer.getCatalog().history().epochs().getLast().firstSeqNo()
                && !proposer.getCatalog().history().hasSkipped(status.link().receivedSeqNo())
                && status.link().receivedSeqNo() <= proposer.getAppendedSeqNo();
    }
}
