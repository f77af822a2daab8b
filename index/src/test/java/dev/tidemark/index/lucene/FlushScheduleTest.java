package dev.tidemark.index.lucene;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FlushScheduleTest {
    private static final long TICK_NANOS = Duration.ofMillis(50).toNanos();
    private static final long MAX_BYTES = 64 << 20;
    private static final int FLUSH_TICK_COUNT = 6;

    private final Random random = new Random(1);
    private long nowNanos;

    /** A buffer that grows at a constant rate. */
    private final class SimulatedBuffer {
        final FlushSchedule schedule;
        long byteCount;
        int remainingFlushTicks;
        Runnable onFlushEnd = () -> {};

        SimulatedBuffer(FlushSchedule.RunningFlushes node) {
            schedule = new FlushSchedule(node, () -> nowNanos, random);
        }

        /** Returns whether it is flushing. */
        boolean advanceTick(long bytesPerTick) {
            byteCount += bytesPerTick;
            if (--remainingFlushTicks == 0) {
                onFlushEnd.run();
            }
            Runnable onEnd = remainingFlushTicks > 0 ? null : schedule.tryRegisterFlush(byteCount, MAX_BYTES);
            if (onEnd != null) {
                onFlushEnd = onEnd;
                remainingFlushTicks = FLUSH_TICK_COUNT;
                byteCount = 0;
            }
            return remainingFlushTicks > 0;
        }
    }

    /** The first rate reaches the age limit, and the second the size limit. */
    @ParameterizedTest
    @ValueSource(longs = {100_000, 500_000})
    void shardsOfANodeRarelyFlushTogether(long bytesPerTick) {
        FlushSchedule.RunningFlushes node = new FlushSchedule.RunningFlushes();
        assertThat(measureOverlapRatio(4, () -> node, bytesPerTick)).isLessThan(0.02);
    }

    @ParameterizedTest
    @ValueSource(longs = {100_000, 500_000})
    void copiesOfAShardRarelyFlushTogether(long bytesPerTick) {
        assertThat(measureOverlapRatio(2, FlushSchedule.RunningFlushes::new, bytesPerTick))
                .isLessThan(0.06);
    }

    @Test
    void defersAFifthConcurrentFlushOnlyIfItsBufferIsSmall() {
        FlushSchedule.RunningFlushes node = new FlushSchedule.RunningFlushes();
        List<FlushSchedule> schedules = Stream.generate(() -> new SimulatedBuffer(node).schedule)
                .limit(6)
                .toList();
        nowNanos = FlushSchedule.MAX_AGE_NANOS;
        List<Runnable> smallFlushes = schedules.stream()
                .limit(4)
                .map(schedule -> Objects.requireNonNull(schedule.tryRegisterFlush(1, MAX_BYTES)))
                .toList();
        assertThat(schedules.get(4).tryRegisterFlush(1, MAX_BYTES)).isNull();
        assertThat(schedules.get(5).tryRegisterFlush(MAX_BYTES / 2, MAX_BYTES)).isNotNull();

        smallFlushes.getFirst().run();
        assertThat(schedules.get(4).tryRegisterFlush(1, MAX_BYTES)).isNotNull();
    }

    /** Returns the ticks with several flushes, as a share of those with any. */
    private double measureOverlapRatio(
            int bufferCount, Supplier<FlushSchedule.RunningFlushes> nodes, long bytesPerTick) {
        List<SimulatedBuffer> buffers = Stream.generate(nodes)
                .limit(bufferCount)
                .map(SimulatedBuffer::new)
                .toList();
        int flushingTickCount = 0;
        int overlappingTickCount = 0;
        for (; nowNanos < Duration.ofHours(2).toNanos(); nowNanos += TICK_NANOS) {
            int flushCount = 0;
            for (SimulatedBuffer buffer : buffers) {
                flushCount += buffer.advanceTick(bytesPerTick) ? 1 : 0;
            }
            flushingTickCount += flushCount > 0 ? 1 : 0;
            overlappingTickCount += flushCount > 1 ? 1 : 0;
        }
        assertThat(flushingTickCount).isGreaterThan(1000);
        return (double) overlappingTickCount / flushingTickCount;
    }
}
