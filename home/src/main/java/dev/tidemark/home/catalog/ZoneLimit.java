package dev.tidemark.home.catalog;

import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The most copies of one shard that a zone may hold: the lowest count with which all copies fit on distinct nodes. Immutable. */
final class ZoneLimit {
    private final NodeLoads loads;
    private final int maxCopyCount;

    ZoneLimit(Collection<String> nodes, NodeLoads loads, int copyCount) {
        this.loads = loads;
        Collection<List<String>> zones = loads.groupByZone(nodes);
        maxCopyCount = IntStream.range(1, copyCount)
                .filter(limit -> zones.stream()
                                .mapToInt(zone -> Math.min(zone.size(), limit))
                                .sum()
                        >= copyCount)
                .findFirst()
                .orElse(copyCount);
    }

    int getMaxCopyCount() {
        return maxCopyCount;
    }

    /** Returns whether the zone of {@code node} has too many of a shard's {@code holders}. */
    boolean isExceeded(List<String> holders, String node) {
        return countCopies(holders, node) > maxCopyCount;
    }

    /** Returns whether the zone of {@code target} may hold one more copy, once {@code source} has given up its own. */
    boolean allowsCopy(List<String> holders, @Nullable String source, String target) {
        return countCopies(holders, target) - (source != null && loads.areInSameZone(source, target) ? 1 : 0)
                < maxCopyCount;
    }

    private long countCopies(List<String> holders, String node) {
        return holders.stream()
                .filter(holder -> loads.areInSameZone(holder, node))
                .count();
    }
}
