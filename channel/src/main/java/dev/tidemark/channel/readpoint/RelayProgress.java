package dev.tidemark.channel.readpoint;

import dev.tidemark.core.runtime.EventLoop;
import java.time.Duration;
import java.util.function.LongSupplier;

/** Tells whether a position of this relay has reached the value that its target had a short time ago. Confined to the loop. */
final class RelayProgress {
    /** The position may trail its target by one to two intervals. */
    private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(1_500);

    private final LongSupplier position;
    private long sampledSeqNo;
    private long requiredSeqNo;

    RelayProgress(EventLoop loop, LongSupplier position, LongSupplier target) {
        this.position = position;
        loop.schedulePeriodically(SAMPLE_INTERVAL, () -> {
            requiredSeqNo = sampledSeqNo;
            sampledSeqNo = target.getAsLong();
        });
    }

    long getRequiredSeqNo() {
        return requiredSeqNo;
    }

    boolean isCurrent() {
        return position.getAsLong() >= requiredSeqNo;
    }
}
