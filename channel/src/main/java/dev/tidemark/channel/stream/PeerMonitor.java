package dev.tidemark.channel.stream;

import dev.tidemark.channel.stream.Subscriber.Source;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.core.settings.LivenessTimeouts;
import dev.tidemark.transport.RoleContext;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Finds the peers that a log node or voting relay reports as slow. A subscriber cannot tell a slow source from a slow link, but the
 * source's peers do not share that link. See journal/standby-parent.md. Confined to the event loop.
 */
public final class PeerMonitor {
    private final RoleContext context;
    private final EventLoop loop;
    private final ProgressTracker ownProgress;
    private final Map<String, Long> reportNanosByPeer = new TreeMap<>();

    public PeerMonitor(RoleContext context) {
        this.context = context;
        loop = context.loop();
        ownProgress = new ProgressTracker(loop, Source::getProgressSeqNo);
    }

    /**
     * Returns the nodes that a majority of a group of {@code groupSize} reports, or that report themselves, unless those are all. One peer's report proves
     * nothing, because its sender may be the slow node. {@code ownReport} counts as one member's.
     */
    public static List<String> findSlowNodes(List<Source> members, List<String> ownReport, int groupSize) {
        List<String> reported = Stream.concat(
                        ownReport.stream(),
                        members.stream().flatMap(member -> member.status().upstream().slowPeers().stream()))
                .toList();
        List<String> slowNodes = reported.stream()
                .distinct()
                .filter(node -> Collections.frequency(reported, node) > groupSize / 2
                        || members.stream()
                                .anyMatch(member -> member.address().node().equals(node)
                                        && member.status()
                                                .upstream()
                                                .slowPeers()
                                                .contains(node)))
                .toList();
        return slowNodes.size() < groupSize ? slowNodes : List.of();
    }

    /** Compares the last statuses of {@code peers}, however old, with those of their own region, this node included. Call it just before each poll. */
    public void comparePeers(List<Source> peers, long ownHeadSeqNo) {
        long nowNanos = loop.getNanoTime();
        long expiryNanos = loop.scaleTimeout(LivenessTimeouts.SLOW_PEER_EXPIRY.toNanos());
        reportNanosByPeer.values().removeIf(reportNanos -> nowNanos - reportNanos >= expiryNanos);
        // A peer that is merely behind a third one may have a slow parent.
        ownProgress.selectCurrent(List.of(), ownHeadSeqNo, nowNanos);
        long maxDelayNanos = loop.scaleTimeout(LivenessTimeouts.MAX_PEER_STATUS_DELAY.toNanos());
        for (Source peer : peers) {
            boolean late = peers.stream()
                    .anyMatch(
                            other -> other.status().echoNanos() - peer.status().echoNanos() > maxDelayNanos
                                    && context.getTopology()
                                            .areInSameRegion(
                                                    other.address().node(),
                                                    peer.address().node()));
            if (late
                    || (context.isInRegion(peer.address().node()) && !ownProgress.isCurrent(peer.getProgressSeqNo()))) {
                reportNanosByPeer.put(peer.address().node(), nowNanos);
            }
        }
    }

    public List<String> listSlowPeers() {
        return List.copyOf(reportNanosByPeer.keySet());
    }
}
