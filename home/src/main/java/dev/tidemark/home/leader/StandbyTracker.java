package dev.tidemark.home.leader;

import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.runtime.EventLoop;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Tracks the standbys of one region: the replicas that have reached the read point, and have kept advancing close behind it
 * since. Flow control waits for the second of them in each shard, because the point cannot move back to it when the first
 * is lost. A replica that has restarted, has stalled or is far too slow is no standby. Confined to the term's event loop.
 */
final class StandbyTracker {
    /** Exceeds one step of a replica that has a backlog. */
    private static final Duration STALL_TIMEOUT = Duration.ofMillis(1_500);

    /** Slower writes have not helped a replica that is this far behind the point. */
    private static final Duration MAX_DELAY = Duration.ofSeconds(4);

    private record Advance(long seqNo, long nanoTime, boolean standby) {}

    private final EventLoop loop;
    private final NavigableMap<Long, Long> pointSeqNosByTime = new TreeMap<>();
    private final Map<ShardId, Map<String, Advance>> advancesByShard = new HashMap<>();

    StandbyTracker(EventLoop loop) {
        this.loop = loop;
    }

    /** Takes the applied positions by shard and node, and returns the lowest one of any shard's second standby. */
    long updatePositions(Map<ShardId, Map<String, Long>> positions, long pointSeqNo) {
        long nowNanos = loop.getNanoTime();
        pointSeqNosByTime.put(nowNanos, pointSeqNo);
        pointSeqNosByTime.headMap(nowNanos - MAX_DELAY.toNanos()).clear();
        long minimumSeqNo = pointSeqNosByTime.firstEntry().getValue();
        advancesByShard.keySet().retainAll(positions.keySet());
        positions.forEach((shard, positionsByNode) -> {
            Map<String, Advance> advances = advancesByShard.computeIfAbsent(shard, _ -> new HashMap<>());
            advances.keySet().retainAll(positionsByNode.keySet());
            long leadingSeqNo = Collections.max(positionsByNode.values());
            positionsByNode.forEach((node, seqNo) -> {
                Advance previous = advances.getOrDefault(node, new Advance(seqNo, nowNanos, false));
                // Holding the point shows no progress, because the point may stand still for another shard.
                boolean progressing = seqNo > previous.seqNo() || (seqNo > 0 && seqNo == leadingSeqNo);
                long advanceNanos = progressing ? nowNanos : previous.nanoTime();
                boolean remainsStandby = previous.standby()
                        && seqNo >= Math.max(previous.seqNo(), minimumSeqNo)
                        && nowNanos - advanceNanos <= STALL_TIMEOUT.toNanos();
                advances.put(
                        node, new Advance(seqNo, advanceNanos, remainsStandby || (progressing && seqNo >= pointSeqNo)));
            });
        });
        return advancesByShard.values().stream()
                .flatMap(advances -> advances.values().stream()
                        .filter(Advance::standby)
                        .map(Advance::seqNo)
                        .sorted(Comparator.reverseOrder())
                        .skip(1)
                        .limit(1))
                .reduce(Long.MAX_VALUE, Math::min);
    }
}
