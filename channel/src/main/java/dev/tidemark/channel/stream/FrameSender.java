package dev.tidemark.channel.stream;

import dev.tidemark.channel.stream.StreamMessages.Credit;
import dev.tidemark.channel.stream.StreamMessages.Frame;
import dev.tidemark.channel.stream.StreamMessages.StreamHeartbeat;
import dev.tidemark.channel.stream.StreamMessages.Subscribe;
import dev.tidemark.core.record.Batch;
import dev.tidemark.core.settings.LivenessTimeouts;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.RoleContext;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Delivers one subscription's frames reliably. A frame is lost once a message sent sufficiently later has arrived
 * without it; a queue on the link therefore never causes a retransmission. The subscriber's credit bounds the frames
 * that it retains. Confined to the event loop.
 */
final class FrameSender {
    private static final long TAIL_PROBE_NANOS = Duration.ofMillis(15).toNanos();

    private static final long LOCAL_REORDER_NANOS = Duration.ofMillis(3).toNanos();
    private static final long WAN_REORDER_NANOS = Duration.ofMillis(15).toNanos();
    private static final long MAX_REORDER_NANOS = Duration.ofMillis(200).toNanos();
    private static final long CERTAIN_LOSS_NANOS = Duration.ofMillis(1500).toNanos();

    /** Early retransmissions, which may be spurious, add at most this fraction to the stream. */
    private static final double RETRANSMIT_RATIO = 0.05;

    private static final long MAX_RETRANSMIT_BUDGET_BYTES = 256 << 10;

    /** A batch can have megabytes. On a slow link, only smaller frames can be paced, and show that the stream advances. */
    private static final int MAX_WAN_FRAME_BYTES = 32 << 10;

    private static final long LOCAL_WINDOW_BYTES = 8 << 20;

    // A node's shards share one connection, so the frames of a generation that does not serve delay all others.
    private static final long BACKGROUND_WINDOW_BYTES = 1 << 20;
    private static final long MIN_BACKGROUND_WINDOW_BYTES = 128 << 10;
    private static final long MAX_BACKGROUND_ROUND_TRIP_NANOS =
            Duration.ofMillis(300).toNanos();

    private final RoleContext context;
    private final Address subscriber;
    private final long subscriptionId;
    private final long minReorderNanos;
    private final int maxFrameBytes;
    private final Counter retransmitCounter;
    private final BooleanSupplier background;

    /** Null inside a region. */
    private final @Nullable SendPacer pacer;

    private final NavigableMap<Long, Frame> unacknowledged = new TreeMap<>();

    private final ParityPolicy parityPolicy;

    /** The unacknowledged frames that wait for their block to fill. */
    private final List<Frame> blockFrames = new ArrayList<>();

    private long blockBytes;

    /** The batch of which only the first {@code fragmentOffset} bytes have been sent. */
    private @Nullable Batch partialBatch;

    private int fragmentOffset;
    private long reorderNanos;
    private long minRoundTripNanos = Long.MAX_VALUE;
    private long roundTripNanos;
    private long frameCount;
    private long sentSeqNo;
    private long sentBytes;
    private long receivedBytes;
    private long creditBytes;
    private long retransmitBudgetBytes = MAX_RETRANSMIT_BUDGET_BYTES;
    private long lastSentNanos;

    private long lastReceivedNanos;
    private long newestEchoNanos;
    private long echoQueueNanos;

    FrameSender(
            RoleContext context,
            Address subscriber,
            Subscribe request,
            LogRate logRate,
            Counter retransmitCounter,
            BooleanSupplier background) {
        this.background = background;
        this.context = context;
        this.subscriber = subscriber;
        this.subscriptionId = request.subscriptionId();
        this.sentSeqNo = request.afterSeqNo();
        this.creditBytes = request.creditBytes();
        this.retransmitCounter = retransmitCounter;
        this.minReorderNanos = context.isInRegion(subscriber.node()) ? LOCAL_REORDER_NANOS : WAN_REORDER_NANOS;
        this.reorderNanos = minReorderNanos;
        this.lastReceivedNanos = context.loop().getNanoTime();
        this.newestEchoNanos = lastReceivedNanos;

        this.pacer = context.isInRegion(subscriber.node())
                ? null
                : new SendPacer(logRate, request.afterSeqNo(), lastReceivedNanos);
        this.parityPolicy = new ParityPolicy(subscriber.node(), lastReceivedNanos);
        this.maxFrameBytes = pacer != null ? MAX_WAN_FRAME_BYTES : Integer.MAX_VALUE;
    }

    /** Returns whether another batch may start. */
    boolean canSend() {
        return partialBatch == null && sentBytes < creditBytes && admitsFrame();
    }

    private boolean admitsFrame() {
        long nowNanos = context.loop().getNanoTime();
        return pacer == null
                ? fitsLocalWindow(sentBytes - receivedBytes)
                : pacer.tryAdmit(sentBytes, getInFlightNanos(nowNanos), nowNanos);
    }

    private boolean fitsLocalWindow(long inFlightBytes) {
        long backgroundBytes = roundTripNanos > MAX_BACKGROUND_ROUND_TRIP_NANOS
                ? MIN_BACKGROUND_WINDOW_BYTES
                : BACKGROUND_WINDOW_BYTES;
        return inFlightBytes < backgroundBytes || (inFlightBytes < LOCAL_WINDOW_BYTES && !background.getAsBoolean());
    }

    /** Returns the age of the first unacknowledged frame that no later message has overtaken, or 0. */
    long getInFlightNanos(long nowNanos) {
        for (Frame frame : unacknowledged.values()) {
            if (frame.sentNanos() - newestEchoNanos > 0) {
                return nowNanos - frame.sentNanos();
            }
        }
        return 0;
    }

    /** Returns the position through which the subscriber has acknowledged every frame. */
    long getAcknowledgedSeqNo() {
        return unacknowledged.isEmpty()
                ? sentSeqNo
                : unacknowledged.firstEntry().getValue().batch().firstSeqNo() - 1;
    }

    /** Returns how long the first unacknowledged record has waited beyond a round trip. It is negative before the first acknowledgement. */
    long getLagNanos(HeadTimeline timeline) {
        return timeline.getLagNanos(getAcknowledgedSeqNo(), context.loop().getNanoTime()) - minRoundTripNanos;
    }

    /** Records that the subscription has reached the head of the log. */
    void endBacklog() {
        if (pacer != null && partialBatch == null) {
            pacer.endBacklog();
        }
    }

    /** Names what limits the stream, for a log message. */
    String describeLimit() {
        if (sentBytes >= creditBytes) {
            return "credit";
        }
        String delay =
                Duration.ofNanos(context.loop().getNanoTime() - newestEchoNanos).toMillis() + " ms round trip";
        return pacer == null ? delay : delay + " at " + Math.round(pacer.getBytesPerSecond() * 8e-6) + " Mbit/s";
    }

    boolean isDrained() {
        return unacknowledged.isEmpty() && partialBatch == null;
    }

    boolean isExpired() {
        return context.loop().getNanoTime() - lastReceivedNanos > LivenessTimeouts.SUBSCRIBER_TIMEOUT.toNanos();
    }

    void sendBatch(Batch batch) {
        sentSeqNo = batch.lastSeqNo();
        fragmentOffset = 0;
        sendNextFragment(batch);
        sendRemainingFragments();
    }

    /** Sends as much of the last batch's remainder as the pacer admits. */
    void sendRemainingFragments() {
        while (partialBatch != null && admitsFrame()) {
            sendNextFragment(partialBatch);
        }
    }

    private void sendNextFragment(Batch batch) {
        int totalBytes = batch.payload().length;
        int offset = fragmentOffset;
        fragmentOffset += Math.min(maxFrameBytes, totalBytes - offset);
        partialBatch = fragmentOffset < totalBytes ? batch : null;
        Batch fragment = totalBytes <= maxFrameBytes
                ? batch
                : new Batch(
                        batch.firstSeqNo(),
                        batch.lastSeqNo(),
                        batch.tick(),
                        Arrays.copyOfRange(batch.payload(), offset, fragmentOffset));
        long bytes = StreamMessages.getCreditBytes(fragment);
        sentBytes += bytes;
        retransmitBudgetBytes =
                Math.min(MAX_RETRANSMIT_BUDGET_BYTES, retransmitBudgetBytes + (long) (bytes * RETRANSMIT_RATIO));
        Frame frame =
                recordFrame(new Frame(subscriptionId, frameCount++, 0, fragment, offset, totalBytes - fragmentOffset));
        if (pacer != null) {
            pacer.chargeBytes(bytes);
        }
        if (!parityPolicy.shouldEncode(lastSentNanos)) {
            flushBlock();
            context.endpoint().send(subscriber, Lane.LIVE, frame);
            return;
        }
        blockFrames.add(frame);
        blockBytes += bytes;
        // Records are invisible until their tick, so waiting for it adds no lag.
        if (blockBytes >= BlockCodec.FULL_BLOCK_BYTES || (batch.tick() != null && partialBatch == null)) {
            flushBlock();
        }
    }

    private void flushBlock() {
        if (!blockFrames.isEmpty()) {
            blockFrames.replaceAll(this::recordFrame);
            BlockCodec.encodeBlock(blockFrames)
                    .forEach(symbol -> context.endpoint().send(subscriber, Lane.CODED, symbol));
            blockFrames.clear();
            blockBytes = 0;
        }
    }

    /** Turns parity on or off. */
    void updateParity(HeadTimeline timeline, long headSeqNo) {
        if (pacer == null) {
            return;
        }
        // The lag at the last acknowledgement's departure, which losses in the reverse direction do not raise.
        long lagNanos = timeline.getLagNanos(getAcknowledgedSeqNo(), newestEchoNanos) + echoQueueNanos;
        parityPolicy.updateState(lagNanos, context.loop().getNanoTime());
        if (parityPolicy.tryOpenConnection(context.loop().getNanoTime())) {
            sendHeartbeat(Lane.CODED, headSeqNo);
        }
    }

    void sendHeartbeat(long headSeqNo) {
        sendHeartbeat(Lane.LIVE, headSeqNo);
    }

    private void sendHeartbeat(Lane lane, long headSeqNo) {
        flushBlock();
        lastSentNanos = context.loop().getNanoTime();
        context.endpoint().send(subscriber, lane, new StreamHeartbeat(subscriptionId, lastSentNanos, headSeqNo));
    }

    void sendHeartbeatIfDue(long headSeqNo) {
        if (context.loop().getNanoTime() - lastSentNanos
                >= (needsTailProbe()
                        ? computeProbeIntervalNanos()
                        : context.loop().scaleTimeout(LivenessTimeouts.POLL_INTERVAL.toNanos()))) {
            sendHeartbeat(headSeqNo);
        }
    }

    /** An index node has a subscription per replica, and probes at a fixed rate would fill the queue of one that is slow. */
    private long computeProbeIntervalNanos() {
        long waitedNanos =
                lastSentNanos - unacknowledged.firstEntry().getValue().sentNanos();
        return pacer != null
                ? TAIL_PROBE_NANOS
                : Math.clamp(waitedNanos / 2, TAIL_PROBE_NANOS, LivenessTimeouts.SUBSCRIBER_TIMEOUT.toNanos() / 5);
    }

    /** Inside a region, a tick follows any other frame in time to reveal its loss. */
    private boolean needsTailProbe() {
        return !unacknowledged.isEmpty()
                && (pacer != null
                        || unacknowledged.values().stream()
                                .anyMatch(frame -> frame.batch().tick() != null));
    }

    /** Returns false if {@code credit} acknowledges a frame, or echoes the clock, of an earlier subscription with the same id. */
    boolean handleCredit(Credit credit) {
        // The subscriber echoes its highest timestamp. One from before a reboot would hide every loss of a frame.
        if (credit.nextFrameNumber() > frameCount
                || credit.echoNanos() - context.loop().getNanoTime() > 0) {
            return false;
        }
        lastReceivedNanos = context.loop().getNanoTime();
        creditBytes = Math.max(creditBytes, credit.creditBytes());
        receivedBytes = Math.max(receivedBytes, credit.receivedBytes());
        parityPolicy.recordLateMessages(credit.lateMessageCount(), lastReceivedNanos);

        BitSet buffered = BitSet.valueOf(credit.bufferedFrames());
        unacknowledged
                .headMap(credit.nextFrameNumber() + buffered.length())
                .values()
                .removeIf(frame -> {
                    long bitIndex = frame.frameNumber() - credit.nextFrameNumber();
                    boolean received = bitIndex < 0 || buffered.get((int) bitIndex);
                    if (received) {
                        adjustReorderWindow(frame);
                    }
                    return received;
                });
        if (credit.echoNanos() - newestEchoNanos > 0) {
            newestEchoNanos = credit.echoNanos();
            echoQueueNanos = credit.echoQueueNanos();
            roundTripNanos = lastReceivedNanos - newestEchoNanos;
            minRoundTripNanos = Math.min(minRoundTripNanos, roundTripNanos);
            if (pacer != null) {
                pacer.recordRoundTrip(newestEchoNanos, receivedBytes, lastReceivedNanos);
            }
            retransmitLostFrames();
        }
        return true;
    }

    /** A frame that is acknowledged within half a round trip of its retransmission was late, not lost. */
    private void adjustReorderWindow(Frame acknowledged) {
        boolean spurious = minRoundTripNanos != Long.MAX_VALUE
                && lastReceivedNanos - acknowledged.sentNanos() < minRoundTripNanos / 2;
        reorderNanos = Math.clamp(
                spurious ? reorderNanos + reorderNanos / 4 : reorderNanos - reorderNanos / 512,
                minReorderNanos,
                MAX_REORDER_NANOS);
    }

    private void retransmitLostFrames() {
        // The connections of a WAN stream queue separately, so one can overtake another by as much as the queue is
        // long.
        long queueNanos = pacer == null ? 0 : roundTripNanos - minRoundTripNanos;
        long overtakingNanos = newestEchoNanos - queueNanos;
        List<Frame> overtaken = unacknowledged.values().stream()
                .filter(frame -> overtakingNanos - frame.sentNanos() > reorderNanos)
                .toList();
        for (Frame frame : overtaken) {
            if (pacer != null && !pacer.refillBudget(lastReceivedNanos)) {
                return;
            }
            if (retransmitBudgetBytes > 0) {
                retransmitBudgetBytes -= StreamMessages.getCreditBytes(frame.batch());
            } else if (overtakingNanos - frame.sentNanos() < CERTAIN_LOSS_NANOS) {
                continue;
            }
            retransmitCounter.increment();
            flushBlock();
            if (pacer != null) {
                pacer.chargeBytes(StreamMessages.getCreditBytes(frame.batch()));
            }
            context.endpoint().send(subscriber, Lane.LIVE, recordFrame(frame));
        }
    }

    /** Returns {@code frame} with the current time, and retains it until it is acknowledged. */
    private Frame recordFrame(Frame frame) {
        lastSentNanos = context.loop().getNanoTime();
        Frame stamped = new Frame(
                subscriptionId,
                frame.frameNumber(),
                lastSentNanos,
                frame.batch(),
                frame.offsetBytes(),
                frame.remainingBytes());
        unacknowledged.put(stamped.frameNumber(), stamped);
        return stamped;
    }
}
