package dev.tidemark.channel.relay;

import dev.tidemark.channel.stream.Subscriber;
import dev.tidemark.channel.stream.Subscriber.Source;
import dev.tidemark.core.config.Topology;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.RoleContext;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Selects the region whose log nodes a relay prefers: its own, which costs no WAN copy, or else the nearest. While the log nodes of its
 * own region lag, it avoids the leader's region, because they need that link to catch up.
 */
record LogRegionSelector(RoleContext context, Subscriber subscriber) {
    /** The parent's round trip counts with this factor, so that a stream does not alternate between two equally distant regions. */
    private static final double PARENT_DISTANCE_FACTOR = 0.8;

    /** Returns a test for the sources in the best region of {@code candidates}. Without a candidate, it accepts every source. */
    Predicate<Source> selectRegion(List<Source> candidates, @Nullable Address parent) {
        Topology topology = context.getTopology();
        boolean hasLogNodes = topology.listLogRegions().contains(context.node().region());
        Predicate<Source> sharesLinkWithRaft = source -> hasLogNodes
                && candidates.stream()
                        .anyMatch(other -> other.status().upstream().reachesLeader() && areInSameRegion(source, other));
        return candidates.stream()
                .min(Comparator.comparing((Source source) ->
                                !context.isInRegion(source.address().node()))
                        .thenComparing(sharesLinkWithRaft::test)
                        .thenComparingDouble(source -> (source.address().equals(parent) ? PARENT_DISTANCE_FACTOR : 1)
                                * (double) subscriber.getMinimumRoundTripNanos(source)))
                .<Predicate<Source>>map(best -> source -> areInSameRegion(source, best))
                .orElse(_ -> true);
    }

    private boolean areInSameRegion(Source source, Source other) {
        return context.getTopology()
                .areInSameRegion(source.address().node(), other.address().node());
    }
}
