package dev.tidemark.rig.wan;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/**
 * One direction of the link between two regions: a FIFO queue in front of a rate cap, followed by a fixed delay. All
 * connections of the link share it. Confined to {@link #getLoop()}, which both directions share.
 */
final class LinkDirection {
    /** A connection stops reading while its last bytes would wait in the queue for longer than this. */
    static final long MAX_QUEUE_NANOS = Duration.ofMillis(200).toNanos();

    /** Stands for no cap, and bounds the bytes in flight. */
    private static final long MAX_BITS_PER_SECOND = 4_000_000_000L;

    private static final double PACKET_BYTES = 1448;
    private static final int MAX_RETRANSMISSION_COUNT = 8;

    private final EventLoop loop;
    private final long delayNanos;
    private final Set<Pipe> stalledPipes = new LinkedHashSet<>();
    private double nanosPerByte;
    private long queueEndNanos = System.nanoTime();
    private WanCommand.Loss loss = WanCommand.Loss.NONE;
    private boolean cut;

    LinkDirection(EventLoop loop, WanSpec.Link link) {
        this.loop = loop;
        this.delayNanos = link.roundTripMicros() * 1_000 / 2;
        setCap(link.bitsPerSecond());
    }

    EventLoop getLoop() {
        return loop;
    }

    long getDelayNanos() {
        return delayNanos;
    }

    boolean isCut() {
        return cut;
    }

    /** Appends {@code byteCount} bytes to the queue, and returns the time at which the last one leaves it. */
    long reserveCapacity(int byteCount, long nowNanos) {
        queueEndNanos = Math.max(queueEndNanos, nowNanos) + (long) (byteCount * nanosPerByte);
        return queueEndNanos;
    }

    /** Returns how long TCP takes to repair the losses among {@code byteCount} bytes that wait for {@code queueNanos}. */
    long sampleRepairNanos(int byteCount, long queueNanos) {
        boolean overflows = loss.queueMicros() > 0 && queueNanos > loss.queueMicros() * 1_000;
        double lossProbability =
                overflows ? 1 : 1 - Math.pow(1 - loss.packetRatio(), Math.ceil(byteCount / PACKET_BYTES));
        int retransmissionCount = 0;
        while (retransmissionCount < MAX_RETRANSMISSION_COUNT
                && ThreadLocalRandom.current().nextDouble() < lossProbability) {
            retransmissionCount++;
            lossProbability = loss.packetRatio();
        }
        return retransmissionCount * 2L * delayNanos;
    }

    /** Resumes {@code pipe} when the cut heals. */
    void addStalledPipe(Pipe pipe) {
        stalledPipes.add(pipe);
    }

    void removeStalledPipe(Pipe pipe) {
        stalledPipes.remove(pipe);
    }

    void applyCommand(WanCommand command) {
        switch (command.action()) {
            case RELOAD -> {}
            case CUT -> cut = true;
            case LIMIT -> setCap(command.bitsPerSecond());
            case LOSE -> loss = command.loss();
            case HEAL -> {
                cut = false;
                List<Pipe> pipes = List.copyOf(stalledPipes);
                stalledPipes.clear();
                pipes.forEach(Pipe::advanceTransfer);
            }
        }
    }

    private void setCap(long bitsPerSecond) {
        nanosPerByte = 8e9 / (bitsPerSecond == 0 ? MAX_BITS_PER_SECOND : bitsPerSecond);
    }
}
