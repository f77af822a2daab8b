package dev.tidemark.channel.stream;

import dev.tidemark.channel.log.SegmentLog;
import dev.tidemark.channel.log.SeqNoRange;
import dev.tidemark.channel.stream.StreamMessages.EndReason;
import dev.tidemark.core.record.Batch;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.RoleContext;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fills the holes of a log, newest first, from any source that holds their records. Confined to the event loop. */
public final class HoleRepair implements InboundStream.Sink {
    private static final Logger LOG = LoggerFactory.getLogger(HoleRepair.class);
    private static final long WINDOW_BYTES = 8 << 20;

    /** Limits a copy of the retained log to this much per round trip, and so the queue that it adds before a WAN link's live records. */
    private static final long WAN_COPY_WINDOW_BYTES = 256 << 10;

    private final RoleContext context;
    private final SegmentLog log;
    private final Subscriber subscriber;
    private long holeEndSeqNo;
    private long windowBytes = WINDOW_BYTES;
    private long copyEndSeqNo;
    private boolean repairing;

    public HoleRepair(RoleContext context, SegmentLog log, Subscriber subscriber) {
        this.context = context;
        this.log = log;
        this.subscriber = subscriber;
    }

    /** Starts a repair, unless one is running, from the first of {@code sources} that can serve a hole. */
    public void startRepair(List<Subscriber.Source> sources) {
        List<SeqNoRange> ranges = log.listRanges();
        for (int i = ranges.size() - 1; i > 0 && !repairing; i--) {
            long afterSeqNo = ranges.get(i - 1).lastSeqNo();
            holeEndSeqNo = ranges.get(i).afterSeqNo();
            // The log's history at its head describes the hole too, so the source must agree through the hole's end.
            Optional<Subscriber.Source> source = sources.stream()
                    .filter(candidate -> candidate.status().continuesAfter(afterSeqNo)
                            && candidate.status().getHeadSeqNo() >= holeEndSeqNo
                            && !candidate.conflictsWith(log.getHistory(), holeEndSeqNo))
                    .findFirst();
            // A log that has synced nothing lists an empty range at 0, which has no segment.
            if (source.isPresent() && log.getSyncedSeqNo() > 0) {
                Address address = source.get().address();
                LOG.info("repairing seqNo {} to {} from node {}", afterSeqNo + 1, holeEndSeqNo, address.node());
                repairing = true;
                windowBytes = holeEndSeqNo == copyEndSeqNo && !context.isInRegion(address.node())
                        ? WAN_COPY_WINDOW_BYTES
                        : WINDOW_BYTES;
                subscriber.openStream(address, afterSeqNo, log.getHistory(), null, this);
            }
        }
    }

    /** Marks the hole that ends at {@code endSeqNo} as a part of a {@link RetainedLogCopy}, for which no subscriber waits. */
    void markCopyHole(long endSeqNo) {
        copyEndSeqNo = endSeqNo;
    }

    boolean isRepairing() {
        return repairing;
    }

    @Override
    public long getAvailableBytes() {
        return Math.min(windowBytes, WINDOW_BYTES - log.getUnsyncedBytes());
    }

    @Override
    public void onBatch(InboundStream stream, Batch batch) {
        boolean fits = batch.lastSeqNo() <= holeEndSeqNo
                && !log.getHistory().conflictsWith(batch.lastSeqNo(), stream.getHistory(), batch.lastSeqNo());
        if (fits) {
            log.fillHole(batch);
        }
        if (!fits || batch.lastSeqNo() == holeEndSeqNo) {
            stream.close();
            finishRepair();
        }
    }

    @Override
    public void onEnd(InboundStream stream, EndReason reason) {
        finishRepair();
    }

    private void finishRepair() {
        log.sync().thenRun(() -> repairing = false);
    }
}
