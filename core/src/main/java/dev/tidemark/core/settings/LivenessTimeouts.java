package dev.tidemark.core.settings;

import java.time.Duration;

/**
 * Every timeout by which one role takes another for failed or behind, as a multiple of the interval at which nodes poll
 * each other. {@code LivenessTimeoutsTest} holds the order that they must keep. The setting {@code timer_scale} multiplies
 * all but those that say otherwise.
 */
public final class LivenessTimeouts {
    /** Between two status queries, reports of an index node, or heartbeats of an idle stream. */
    public static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    /** The default of {@code transport.heartbeat_timeout}. */
    public static final Duration HEARTBEAT_TIMEOUT = multiplyPollInterval(1.5);

    /** The default of {@code transport.wan_heartbeat_timeout}. */
    public static final Duration WAN_HEARTBEAT_TIMEOUT = multiplyPollInterval(5);

    /** The default of {@code raft.election_timeout}. Not scaled. */
    public static final Duration ELECTION_TIMEOUT = multiplyPollInterval(4);

    /** A source of the same region that has sent no status for this long is not live. */
    public static final Duration SOURCE_TIMEOUT = multiplyPollInterval(3.5);

    /** The same for a source in another region. */
    public static final Duration WAN_SOURCE_TIMEOUT = WAN_HEARTBEAT_TIMEOUT.plus(POLL_INTERVAL);

    /** The longest pause in the frames of a source whose statuses are lost. A lost packet blocks a connection for a round trip or two. */
    public static final Duration STREAMING_SOURCE_TIMEOUT = WAN_SOURCE_TIMEOUT.multipliedBy(2);

    /** A source lags if it lacks the position that another had this long ago. */
    public static final Duration MAX_SOURCE_LAG = multiplyPollInterval(4);

    /** A relay gives up the WAN copy if its sources lack the position that those of a peer had this long ago. */
    public static final Duration MAX_UPSTREAM_LAG = WAN_SOURCE_TIMEOUT;

    /** The stream to a voting peer is congested while a frame has been in flight for this long. */
    public static final Duration MAX_PEER_STREAM_DELAY = multiplyPollInterval(1.5);

    /** A node reports a peer as slow once another has answered a query that is this much newer, which takes two polls. */
    public static final Duration MAX_PEER_STATUS_DELAY = multiplyPollInterval(1.5);

    /** It keeps reporting that peer for this long after the peer was last late or lagging. */
    public static final Duration SLOW_PEER_EXPIRY = multiplyPollInterval(20);

    /** A subscriber suspects its source once the stream is this far behind. A lost packet costs less. */
    public static final Duration MAX_STREAM_LAG = multiplyPollInterval(8);

    /** It then prefers other sources for this long, and suspects none of them. */
    public static final Duration SUSPECTED_SOURCE_EXPIRY = multiplyPollInterval(300);

    /** A relay polls the other regions once no majority of the log nodes has sent a status for this long. */
    public static final Duration INDIRECT_POLL_DELAY = multiplyPollInterval(2.5);

    /** A relay that gains a way to home waits this long for the statuses of its peers before it pulls the WAN copy. */
    public static final Duration TAKEOVER_DELAY = multiplyPollInterval(3);

    /** A relay selects no parent for this long after it starts or resumes. */
    public static final Duration RELAY_WARM_UP = WAN_SOURCE_TIMEOUT;

    /** The peers have taken over from a relay whose process was paused for this long. */
    public static final Duration MAX_RELAY_PAUSE = multiplyPollInterval(10);

    /** A relay skips records only after no source has offered them for this long. */
    public static final Duration RELAY_GAP_DELAY = multiplyPollInterval(15);

    /** The same for the subscription of a shard. */
    public static final Duration SHARD_GAP_DELAY = multiplyPollInterval(4);

    /** A relay that has seen no leader for this long prefers a region that reaches one. */
    public static final Duration LEADER_TIMEOUT = multiplyPollInterval(30);

    /** A subscriber closes a stream on which nothing has arrived for this long. Not scaled. */
    public static final Duration STREAM_TIMEOUT = multiplyPollInterval(30);

    /** A source drops a subscriber that has sent no credit for this long. Not scaled. */
    public static final Duration SUBSCRIBER_TIMEOUT = multiplyPollInterval(50);

    /** A thread of the transport is blocked once it has used no CPU time for this long while a task waits for it. */
    public static final Duration BLOCKED_THREAD_TIMEOUT = multiplyPollInterval(10);

    /** So is one that uses CPU time, once that task has waited for this long. */
    public static final Duration BUSY_THREAD_TIMEOUT = multiplyPollInterval(300);

    /** Replaces {@link #BLOCKED_THREAD_TIMEOUT} for a role's loop, whose locks may be held for longer. */
    public static final Duration BLOCKED_LOOP_TIMEOUT = multiplyPollInterval(50);

    /** An index node that has not reported for this long is not live. */
    public static final Duration INDEX_NODE_TIMEOUT = multiplyPollInterval(7);

    /** Nor is one whose disk has not completed a small write for this long. */
    public static final Duration INDEX_DISK_TIMEOUT = multiplyPollInterval(100);

    /** An index node deletes a replica this long after it has withdrawn it from its reports. */
    public static final Duration REPLICA_DELETION_DELAY = INDEX_NODE_TIMEOUT.plus(multiplyPollInterval(3));

    /** Between two reports of a voting relay to the leader. */
    public static final Duration REGION_REPORT_INTERVAL = multiplyPollInterval(2);

    /** The longest time between two such reports of a relay that is up. */
    public static final Duration MAX_REGION_REPORT_GAP =
            REGION_REPORT_INTERVAL.multipliedBy(2).plus(POLL_INTERVAL);

    /** A request to home fails once no log node has been reachable for this long. */
    public static final Duration HOME_ROUTE_TIMEOUT = multiplyPollInterval(30);

    private LivenessTimeouts() {}

    private static Duration multiplyPollInterval(double factor) {
        return Duration.ofMillis(Math.round(POLL_INTERVAL.toMillis() * factor));
    }
}
