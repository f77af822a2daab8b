package dev.tidemark.channel;

import dev.tidemark.core.record.Batch;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongSupplier;

/** Commits batches, and measures how long each tick takes to reach a subscriber. */
public final class LagRecorder {
    private record CommittedTick(long seqNo, long nanoTime) {}

    private final SimulatedChannel channel;
    private final LongSupplier receivedSeqNo;
    private final Deque<CommittedTick> undeliveredTicks = new ArrayDeque<>();
    private long maxLagNanos;

    public LagRecorder(SimulatedChannel channel, LongSupplier receivedSeqNo) {
        this.channel = channel;
        this.receivedSeqNo = receivedSeqNo;
    }

    /** Commits one document of {@code sourceBytes} every 20 ms, with a tick every 100 ms. */
    public void runWrites(Duration duration, int sourceBytes) {
        for (long i = 1; i <= duration.toMillis() / 20; i++) {
            commitBatch(channel.getHistory().addDocuments(1, sourceBytes, i % 5 == 0));
            runFor(Duration.ofMillis(20));
        }
    }

    public void commitBatch(Batch batch) {
        channel.commitBatch(batch);
        if (batch.tick() != null) {
            undeliveredTicks.addLast(new CommittedTick(batch.lastSeqNo(), channel.simulation.getNanoTime()));
        }
    }

    public void runFor(Duration duration) {
        for (long i = 0; i < duration.toMillis() / 10; i++) {
            channel.simulation.runFor(Duration.ofMillis(10));
            if (!undeliveredTicks.isEmpty()) {
                maxLagNanos = Math.max(
                        maxLagNanos,
                        channel.simulation.getNanoTime()
                                - undeliveredTicks.getFirst().nanoTime());
            }
            long seqNo = receivedSeqNo.getAsLong();
            undeliveredTicks.removeIf(tick -> tick.seqNo() <= seqNo);
        }
    }

    /** Returns the highest lag since the last call. A tick that is still undelivered counts with its age. */
    public Duration pollMaxLag() {
        Duration lag = Duration.ofNanos(maxLagNanos);
        maxLagNanos = 0;
        System.out.println("maxLagMs=" + lag.toMillis());
        return lag;
    }
}
