package dev.tidemark.channel.stream;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How a source gets its records.
 *
 * @param connected whether records flow to it from a log node
 * @param reachesLeader whether that log node, which may be the source itself, is the Raft leader
 * @param pullsWanCopy whether it is a relay that pulls its region's WAN copy
 * @param access the best way in which a relay could pull that copy
 * @param path the relays between the source and the log node, nearest first
 * @param roundTripNanos the sum of the round trips along {@code path}
 * @param reachableSeqNo the highest position of the sources from which a relay could pull that copy, or 0
 * @param slowPeers the members of the source's group that it finds slow, as in {@link PeerMonitor} and {@link SendRateMonitor}
 * @param logRegion the region of the log node, if known
 * @param copiesRetainedLog as {@link RetainedLogCopy#isCopying} of a relay
 */
public record Upstream(
        boolean connected,
        boolean reachesLeader,
        boolean pullsWanCopy,
        Access access,
        List<String> path,
        long roundTripNanos,
        long reachableSeqNo,
        List<String> slowPeers,
        @Nullable String logRegion,
        boolean copiesRetainedLog) {
    public static final Upstream NONE = new Upstream(false, false, false, Access.NONE, List.of(), 0, 0);

    /** From best to worst. */
    public enum Access {
        DIRECT,
        THROUGH_REGION,
        /**
         * The relay reaches no source outside its region's relays or cannot write its log, or it or its sources are behind
         * its peers or theirs, or its peers report it as slow.
         */
        NONE
    }

    public Upstream {
        slowPeers = Objects.requireNonNullElse(slowPeers, List.of());
    }

    public Upstream(
            boolean connected,
            boolean reachesLeader,
            boolean pullsWanCopy,
            Access access,
            List<String> path,
            long roundTripNanos,
            long reachableSeqNo) {
        this(
                connected,
                reachesLeader,
                pullsWanCopy,
                access,
                path,
                roundTripNanos,
                reachableSeqNo,
                List.of(),
                null,
                false);
    }

    public Upstream withSlowPeers(List<String> peers) {
        return new Upstream(
                connected,
                reachesLeader,
                pullsWanCopy,
                access,
                path,
                roundTripNanos,
                reachableSeqNo,
                peers,
                logRegion,
                copiesRetainedLog);
    }

    public Upstream withLogRegion(@Nullable String region) {
        return new Upstream(
                connected,
                reachesLeader,
                pullsWanCopy,
                access,
                path,
                roundTripNanos,
                reachableSeqNo,
                slowPeers,
                region,
                copiesRetainedLog);
    }

    public Upstream withRetainedLogCopy(boolean copying) {
        return new Upstream(
                connected,
                reachesLeader,
                pullsWanCopy,
                access,
                path,
                roundTripNanos,
                reachableSeqNo,
                slowPeers,
                logRegion,
                copying);
    }

    public static Upstream ofLogNode(boolean leader) {
        return new Upstream(true, leader, false, Access.DIRECT, List.of(), 0, 0);
    }
}
