package dev.tidemark.home.consensus.ratis;

import dev.tidemark.home.consensus.MemberId;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.util.PeerProxyMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces the gRPC connections to a member that answers the transport's heartbeats again, or that answers them but nothing
 * on its Raft port. TCP doubles its retransmission timeout during a partition, so the old connections would deliver nothing
 * for up to as long again. Confined to the loop.
 */
final class ConnectionResetter {
    private static final Logger LOG = LoggerFactory.getLogger(ConnectionResetter.class);
    private static final long MIN_OUTAGE_NANOS = Duration.ofSeconds(1).toNanos();

    private final RaftServer.Division division;
    private final Map<RaftPeerId, Long> outageStartNanos = new HashMap<>();
    private final Map<RaftPeerId, Long> silenceStartNanos = new ConcurrentHashMap<>();
    private final Map<RaftPeerId, ReplyTimeout> replyTimeouts = new HashMap<>();
    private long lastCheckNanos = System.nanoTime();

    ConnectionResetter(RaftServer.Division division) {
        this.division = division;
    }

    /** Records a reply from the Raft port of {@code member}. Thread-safe. */
    void recordReply(RaftPeerId member) {
        silenceStartNanos.remove(member);
    }

    /** Call it periodically; {@code isResponsive} tests a node name. Only a leader has {@code followers}. */
    void resetAfterOutage(Predicate<String> isResponsive, List<FollowerInfo> followers) {
        long nowNanos = System.nanoTime();
        List<RaftPeerId> members = division.getRaftConf().getAllPeers().stream()
                .map(RaftPeer::getId)
                .filter(id -> !id.equals(division.getId()))
                .toList();
        outageStartNanos.keySet().retainAll(members);
        replyTimeouts
                .keySet()
                .retainAll(followers.stream().map(FollowerInfo::getId).toList());
        for (FollowerInfo follower : followers) {
            long silenceNanos = follower.getLastRpcResponseTime().elapsedTime().toLong(TimeUnit.NANOSECONDS);
            replyTimeouts
                    .computeIfAbsent(follower.getId(), _ -> new ReplyTimeout())
                    .observeFollower(follower.getMatchIndex(), nowNanos - silenceNanos);
        }
        // This process sends no probes while it is paused.
        silenceStartNanos.keySet().retainAll(nowNanos - lastCheckNanos < MIN_OUTAGE_NANOS ? members : List.of());
        lastCheckNanos = nowNanos;
        for (RaftPeerId member : members) {
            ReplyTimeout timeout = replyTimeouts.computeIfAbsent(member, _ -> new ReplyTimeout());
            if (!isResponsive.test(MemberId.parseId(member.toString()).node())) {
                outageStartNanos.putIfAbsent(member, nowNanos);
            } else if (nowNanos - Objects.requireNonNullElse(outageStartNanos.remove(member), nowNanos)
                            >= MIN_OUTAGE_NANOS
                    || nowNanos - silenceStartNanos.computeIfAbsent(member, _ -> nowNanos)
                            >= timeout.getTimeout().toNanos()) {
                silenceStartNanos.remove(member);
                timeout.recordReset(division.getRaftLog().getLastCommittedIndex(), nowNanos);
                Thread.startVirtualThread(() -> resetConnections(member));
            }
        }
    }

    /** Ratis's own reset waits 3 s for the streams of each channel to end, so they are cancelled first. Blocks. */
    private void resetConnections(RaftPeerId member) {
        PeerProxyMap<?> clients =
                GuardedRpcType.getServices(division.getRaftServer()).getProxies();
        try {
            RatisShutdown.listChannels(clients.getProxy(member)).forEach(ManagedChannel::shutdownNow);
            clients.resetProxy(member);
        } catch (IOException | RuntimeException e) {
            // The server may be closing.
            LOG.debug("cannot reset the connections to member {}: {}", member, e.toString());
        }
    }
}
