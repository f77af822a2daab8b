package dev.tidemark.channel.backfill;

import dev.tidemark.channel.stream.Subscriber.Source;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.transport.Address;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Keeps backfills off the leader while a follower serves them. A follower's status shows only its channel, so its store can be
 * stale or unusable although it seems current. Confined to the event loop.
 */
final class BackfillSourceFilter {
    /** A source is avoided once all its requests have failed for this long. */
    private static final Duration FAILURE_TIMEOUT = Duration.ofSeconds(5);

    /** It is tried again this long after its last failure. Exceeds the time between two requests that time out. */
    private static final Duration RETRY_DELAY = BackfillForwarder.CALL_TIMEOUT.multipliedBy(2);

    private record FailurePeriod(long startNanos, long endNanos) {}

    private final EventLoop loop;
    private final Map<Address, FailurePeriod> failuresBySource = new HashMap<>();

    BackfillSourceFilter(EventLoop loop) {
        this.loop = loop;
    }

    void recordResult(Address source, boolean succeeded) {
        long nowNanos = loop.getNanoTime();
        if (succeeded) {
            failuresBySource.remove(source);
        } else {
            failuresBySource.compute(
                    source,
                    (_, period) -> new FailurePeriod(period == null ? nowNanos : period.startNanos(), nowNanos));
        }
    }

    /** {@code isNearest} accepts the sources in the region from which the live stream comes. */
    List<Source> selectSources(List<Source> sources, Predicate<Source> isNearest) {
        failuresBySource.values().removeIf(period -> loop.getNanoTime() - period.endNanos() > RETRY_DELAY.toNanos());
        return preferSources(
                preferSources(preferSources(sources, this::isWorking), isNearest),
                source -> !source.status().upstream().reachesLeader());
    }

    private boolean isWorking(Source source) {
        FailurePeriod period = failuresBySource.get(source.address());
        return period == null || period.endNanos() - period.startNanos() < FAILURE_TIMEOUT.toNanos();
    }

    private static List<Source> preferSources(List<Source> sources, Predicate<Source> isPreferred) {
        List<Source> preferred = sources.stream().filter(isPreferred).toList();
        return preferred.isEmpty() ? sources : preferred;
    }
}
