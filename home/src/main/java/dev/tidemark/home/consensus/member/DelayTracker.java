package dev.tidemark.home.consensus.member;

import dev.tidemark.home.consensus.LogIndexes;
import dev.tidemark.home.consensus.ResourceDelays;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.function.ToLongFunction;

/** Computes a node's {@link ResourceDelays} from periodic samples, as medians over time. Not thread-safe. */
final class DelayTracker {
    /** Divides no usual period of a CPU quota, which could otherwise stop the process only between two samples. */
    static final Duration SAMPLE_INTERVAL = Duration.ofMillis(13);

    private static final int WINDOW_SLOT_COUNT = 31;

    /** A batch waits for one sync, but for several consecutive reads. A limit on a disk's operations can slow only the reads. */
    private static final int READS_PER_SYNC = 10;

    private final Backlog unsyncedEntries = new Backlog();
    private final Backlog unappliedEntries = new Backlog();
    private final Deque<ResourceDelays> window =
            new ArrayDeque<>(Collections.nCopies(WINDOW_SLOT_COUNT, ResourceDelays.NONE));

    /** Adds a sample that was taken {@code wakeUpDelayNanos} late, and returns the delays. {@code readAgeNanos} is the age of the oldest running read of the store. */
    ResourceDelays recordSample(
            LogIndexes indexes, long readAgeNanos, long wakeUpDelayNanos, long roundTripNanos, long nowNanos) {
        ResourceDelays sample = new ResourceDelays(
                Math.max(
                                unsyncedEntries.pollAgeNanos(indexes.appended(), indexes.synced(), nowNanos),
                                READS_PER_SYNC * readAgeNanos)
                        / 1_000,
                unappliedEntries.pollAgeNanos(indexes.committed(), indexes.applied(), nowNanos) / 1_000,
                wakeUpDelayNanos / 1_000,
                roundTripNanos / 1_000);
        // A late sample also stands for those that were missed.
        int slotCount = Math.clamp(1 + wakeUpDelayNanos / SAMPLE_INTERVAL.toNanos(), 1, WINDOW_SLOT_COUNT);
        for (int i = 0; i < slotCount; i++) {
            window.removeFirst();
            window.addLast(sample);
        }
        return new ResourceDelays(
                computeMedian(ResourceDelays::diskMicros),
                computeMedian(ResourceDelays::applyMicros),
                computeMedian(ResourceDelays::cpuMicros),
                computeMedian(ResourceDelays::networkMicros));
    }

    private long computeMedian(ToLongFunction<ResourceDelays> component) {
        return window.stream().mapToLong(component).sorted().toArray()[WINDOW_SLOT_COUNT / 2];
    }

    /** The entries that have entered a stage and not left it. */
    private static final class Backlog {
        /** Bounds the memory while a stage hangs. */
        private static final int MAX_ARRIVAL_COUNT = 10_000;

        private record Arrival(long index, long nanoTime) {}

        private final Deque<Arrival> arrivals = new ArrayDeque<>();

        long pollAgeNanos(long enteredIndex, long completedIndex, long nowNanos) {
            // A new leader may have truncated the log.
            while (!arrivals.isEmpty() && arrivals.getLast().index() > enteredIndex) {
                arrivals.removeLast();
            }
            if (arrivals.size() < MAX_ARRIVAL_COUNT) {
                arrivals.addLast(new Arrival(enteredIndex, nowNanos));
            }
            while (!arrivals.isEmpty() && arrivals.getFirst().index() <= completedIndex) {
                arrivals.removeFirst();
            }
            return arrivals.isEmpty() ? 0 : nowNanos - arrivals.getFirst().nanoTime();
        }
    }
}
