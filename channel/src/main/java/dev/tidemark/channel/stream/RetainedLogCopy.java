package dev.tidemark.channel.stream;

import dev.tidemark.channel.log.SegmentLog;
import dev.tidemark.channel.log.SeqNoRange;
import dev.tidemark.channel.log.StartPoint;
import dev.tidemark.channel.stream.StreamMessages.SegmentStartRequest;
import dev.tidemark.channel.stream.Subscriber.Source;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Extends a log backwards with the segments that a peer retains, newest first, so that replacing each disk in turn does not shorten the
 * retention. It only creates each empty segment, which {@link HoleRepair} then fills. Confined to the event loop.
 */
public final class RetainedLogCopy {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(5);

    private final RoleContext context;
    private final SegmentLog log;
    private final HoleRepair repair;

    /** Whether a request, the creation of its segment, or the delay after its failure is under way. */
    private boolean waiting;

    private boolean failed;
    private boolean copying;

    public RetainedLogCopy(RoleContext context, SegmentLog log, HoleRepair repair) {
        this.context = context;
        this.log = log;
        this.repair = repair;
    }

    /** Returns whether a peer has records that this log has yet to copy, and is able to send them. */
    public boolean isCopying() {
        return copying && !failed;
    }

    /** Call it after each {@link HoleRepair#startRepair}. */
    public void copyNextSegment(List<Source> peers) {
        if (waiting || repair.isRepairing()) {
            return;
        }
        SeqNoRange firstRange = log.listRanges().getFirst();
        long firstSeqNo = firstRange.afterSeqNo();
        Optional<Source> source = peers.stream()
                .filter(peer -> peer.status().continuesAfter(firstSeqNo - 1)
                        && !peer.conflictsWith(log.getHistory(), log.getHeadSeqNo()))
                .findFirst();
        copying = source.isPresent() && firstSeqNo > log.getServedStartSeqNo() && log.hasUnusedRetention();
        if (copying) {
            waiting = true;
            repair.markCopyHole(firstSeqNo);
            context.endpoint()
                    .call(source.get().address(), Lane.CONTROL, new SegmentStartRequest(firstSeqNo), CALL_TIMEOUT)
                    .whenComplete((start, _) -> context.loop().execute(() -> createSegment(start)));
        }
    }

    private void createSegment(@Nullable StartPoint start) {
        failed = start == null
                || start.afterSeqNo() < log.getServedStartSeqNo()
                || log.getHistory()
                        .conflictsWith(
                                log.getHeadSeqNo(), start.checkpoint().catalog().history(), start.afterSeqNo());
        if (start == null || failed) {
            context.loop().schedule(RETRY_DELAY, () -> waiting = false);
        } else {
            log.prependSegment(start);
            log.sync().thenRun(() -> waiting = false);
        }
    }
}
