package dev.tidemark.channel.stream;

import dev.tidemark.channel.ShardFilter;
import dev.tidemark.channel.log.SeqNoRange;
import dev.tidemark.channel.log.StartPoint;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.record.Batch;
import dev.tidemark.transport.ChannelMessage;
import dev.tidemark.transport.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The subscription protocol. Any message may be lost, duplicated or reordered, so each carries cumulative state.
 * Timestamps are on the publisher's monotonic clock.
 */
public final class StreamMessages {
    private static final long FRAME_OVERHEAD_BYTES = 128;

    private StreamMessages() {}

    /** Returns the credit that {@code batch} consumes. */
    public static long getCreditBytes(Batch batch) {
        return batch.payload().length + FRAME_OVERHEAD_BYTES;
    }

    /**
     * Opens a subscription, and is repeated until the publisher answers.
     *
     * @param history the subscriber's history, known through {@code afterSeqNo}
     * @param filter null for whole batches
     */
    public record Subscribe(
            long subscriptionId,
            long afterSeqNo,
            History history,
            @Nullable ShardFilter filter,
            long creditBytes) implements ChannelMessage {}

    /**
     * One batch, or a fragment of its payload. The frames of a subscription are numbered from 0, and their batches are
     * consecutive.
     *
     * @param offsetBytes the bytes of the batch's payload that the previous frames carry
     * @param remainingBytes the bytes of the batch's payload that the next frames carry
     */
    public record Frame(
            long subscriptionId, long frameNumber, long sentNanos, Batch batch, int offsetBytes, int remainingBytes)
            implements ChannelMessage {}

    /** Identifies a block of consecutive frames, whose encoding has {@code byteCount} bytes. */
    public record BlockId(long lastFrameNumber, long sentNanos, int byteCount) {}

    /** A part of a block or of its parity, as {@link BlockCodec} encodes it. */
    public record BlockSymbol(long subscriptionId, BlockId block, int index, byte[] data) implements ChannelMessage {}

    /** Travels beside the frames. Its acknowledgement reveals the loss of any frame that was sent before it. */
    public record StreamHeartbeat(long subscriptionId, long sentNanos, long headSeqNo) implements ChannelMessage {}

    /**
     * Acknowledges frames and grants credit.
     *
     * @param nextFrameNumber the first frame that has not arrived
     * @param bufferedFrames a little-endian bit set, in which bit i means that {@code nextFrameNumber + i} has arrived
     * @param receivedBytes the credit bytes of all distinct frames that have arrived
     * @param creditBytes the publisher may start a frame while it has sent less than this in total
     * @param echoNanos the newest {@code sentNanos} that has arrived
     * @param lateMessageCount the messages that arrived as late as after a lost packet.
     * @param echoQueueNanos the queueing delay of the message of {@code echoNanos}
     */
    public record Credit(
            long subscriptionId,
            long nextFrameNumber,
            byte[] bufferedFrames,
            long receivedBytes,
            long creditBytes,
            long echoNanos,
            long lateMessageCount,
            long echoQueueNanos)
            implements ChannelMessage {}

    /** Ends a subscription sooner than its expiry would. */
    public record Unsubscribe(long subscriptionId) implements ChannelMessage {}

    /** The publisher refuses or has ended a subscription. */
    public record Refusal(long subscriptionId, EndReason reason) implements ChannelMessage {}

    /** Why a subscription ended. */
    public enum EndReason {
        HISTORY_MISMATCH,
        /** The publisher's log does not hold the next record. */
        POSITION_UNAVAILABLE,
        /** The publisher has restarted, or has let the subscription expire. */
        UNKNOWN_SUBSCRIPTION,
        TIMEOUT
    }

    /** Asks for a {@link SourceStatus}, which echoes {@code sentNanos}, a time on the sender's clock. {@code headSeqNo} is the sender's position, or 0. */
    public record SourceQuery(long sentNanos, long headSeqNo) implements ChannelMessage {}

    /**
     * What a log node or relay can serve.
     *
     * @param ranges as {@link SegmentLog#listRanges} returns them
     * @param limitSeqNo the position after which a relay's shards and leaf relays wait for its voting peers, or 0
     */
    public record SourceStatus(
            long echoNanos,
            List<SeqNoRange> ranges,
            long replayStartSeqNo,
            History history,
            Upstream upstream,
            long limitSeqNo)
            implements ChannelMessage {
        public long getHeadSeqNo() {
            return ranges.getLast().lastSeqNo();
        }

        /** Returns the position through which the source serves shards and leaf relays. */
        public long getServedSeqNo() {
            return limitSeqNo == 0 ? getHeadSeqNo() : Math.min(limitSeqNo, getHeadSeqNo());
        }

        /** Returns whether the source holds the record that follows {@code seqNo}. */
        public boolean continuesAfter(long seqNo) {
            return ranges.stream().anyMatch(range -> range.continuesAfter(seqNo));
        }

        /** Returns whether the source holds the record that follows {@code seqNo}, or has yet to receive it. */
        public boolean canServe(long seqNo) {
            return seqNo >= getHeadSeqNo() || continuesAfter(seqNo);
        }
    }

    /** Asks for the start of the segment that holds the record {@code seqNo}. Fails with status 503 if none does. Needs cluster version 0.5. */
    public record SegmentStartRequest(long seqNo) implements Request<StartPoint> {
        @Override
        public Class<StartPoint> getResponseType() {
            return StartPoint.class;
        }
    }

    /**
     * Asks where a stream can restart after a gap at {@code afterSeqNo}. Fails with status 503 if nowhere yet.
     *
     * @param fromReplayFloor whether to restart early enough for the region's replicas to replay, or at the newest tick
     */
    public record StartPointRequest(long afterSeqNo, boolean fromReplayFloor) implements Request<StartPoint> {
        @Override
        public Class<StartPoint> getResponseType() {
            return StartPoint.class;
        }
    }
}
