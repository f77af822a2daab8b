package dev.tidemark.channel.stream;

import dev.tidemark.channel.log.SegmentLog;
import dev.tidemark.channel.log.StartPoint;
import dev.tidemark.core.config.Role;
import dev.tidemark.transport.Address;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Restarts a relay directly after a re-seed, for as long as the log retains that position. Until a region has switched, no search shows the
 * later writes, so only its relays' logs can give them to an export. Confined to the event loop.
 */
final class ReseedReplay {
    private final SegmentLog log;
    private long cachedSeqNo;

    /** The start point at {@link #cachedSeqNo}. Its read scans a segment, and may outlast the request that began it. */
    private CompletableFuture<Optional<StartPoint>> cachedStart = CompletableFuture.completedFuture(Optional.empty());

    ReseedReplay(SegmentLog log) {
        this.log = log;
    }

    /** Call it after the log has taken a catalog, which may not be on disk yet. */
    void observeHead() {
        if (log.getHeadSeqNo() == log.getServedStartSeqNo()) {
            cachedSeqNo = log.getHeadSeqNo();
            cachedStart =
                    CompletableFuture.completedFuture(Optional.of(new StartPoint(cachedSeqNo, log.getCheckpoint())));
        }
    }

    /** Returns the start point of the latest re-seed, if {@code sender} is one of its relays, and {@code afterSeqNo} precedes it. */
    CompletableFuture<Optional<StartPoint>> findStartPoint(Address sender, long afterSeqNo) {
        long startSeqNo = log.getServedStartSeqNo();
        if (sender.role() != Role.RELAY
                || afterSeqNo == 0
                || afterSeqNo >= startSeqNo
                || log.listRanges().getLast().afterSeqNo() > startSeqNo) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        if (cachedSeqNo != startSeqNo
                || (cachedStart.isDone() && cachedStart.join().isEmpty())) {
            cachedSeqNo = startSeqNo;
            cachedStart = log.readStartPoint(startSeqNo);
        }
        return cachedStart.thenApply(found -> found.filter(start ->
                start.checkpoint().catalog().topology().findNode(sender.node()).isPresent()));
    }
}
