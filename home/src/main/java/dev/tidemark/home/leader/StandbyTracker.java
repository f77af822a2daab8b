package dev.tidemark.home.leader;

import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.runtime.EventLoop;
import java.time.Duration;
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

    private record Advance(long seqNo, long nanoTime) {}

    private final EventLoop loop;
    private final NavigableMap<Long, Long> pointSeqNosByTime = new TreeMap<>();
    private final Map<ShardId, Map<String, Advance>> standbysByShard = new HashMap<>();

    StandbyTracker(EventLoop loop) {
        this.loop = loop;
    }

    /** Takes the applied positions by shard and node, and returns the lowest one of any shard's second standby. */
    long updatePositions(Map<ShardId, Map<String, Long>> positions, long pointSeqNo) {
        long nowNanos = loop.getNanoTime();
        pointSeqNosByTime.put(nowNanos, pointSeqNo);
        pointSeqNosByTime.headMap(nowNanos - MAX_DELAY.toNanos()).clear();
        long minimumSeqNo = pointSeqNosByTime.firstEntry().getValue();
        standbysByShard.keySet().retainAll(positions.keySet());
        positions.forEach((shard, positionsByNode) -> {
            Map<String, Advance> standbys = standbysByShard.computeIfAbsent(shard, _ -> new HashMap<>());
            standbys.keySet().retainAll(positionsByNode.keySet());
            positionsByNode.forEach((node, seqNo) -> {
                Advance previous = standbys.get(node);
                if (seqNo >= pointSeqNo || (previous != null && seqNo > previous.seqNo())) {
                    standbys.put(node, new Advance(seqNo, nowNanos));
                } else if (previous != null && seqNo < previous.seqNo()) {
                    standbys.remove(node);
                }
            });
            standbys.values()
                    .removeIf(advance ->
                            advance.seqNo() < minimumSeqNo || nowNanos - advance.nanoTime() > STALL_TIMEOUT.toNanos());
        });
        return standbysByShard.values().stream()
                .flatMap(standbys -> standbys.values().stream()
                        .map(Advance::seqNo)
                        .sorted(Comparator.reverseOrder())
                        .skip(1)
                        .limit(1))
                .reduce(Long.MAX_VALUE, Math::min);
    }
}
