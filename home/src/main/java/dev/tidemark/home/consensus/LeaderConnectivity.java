package dev.tidemark.home.consensus;

import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Topology;
import dev.tidemark.home.consensus.MemberStatus.Activity;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Detects a leader that replicates, but that fewer writers can reach than could reach one of its followers. Not thread-safe. */
public final class LeaderConnectivity {
    /** The log nodes, and the regions, to which a log node cannot connect. Of a region, only relays and gateways count. */
    public record Outages(List<String> logNodes, List<String> regions) {
        public static Outages detectOutages(Topology topology, Predicate<String> isResponsive) {
            List<NodeSpec> clients = topology.nodes().stream()
                    .filter(node ->
                            node.roles().contains(Role.RELAY) || node.roles().contains(Role.GATEWAY))
                    .toList();
            return new Outages(
                    topology.listLogNodes().stream()
                            .filter(isResponsive.negate())
                            .toList(),
                    clients.stream()
                            .map(NodeSpec::region)
                            .distinct()
                            .filter(region -> clients.stream()
                                    .noneMatch(node -> node.region().equals(region) && isResponsive.test(node.name())))
                            .toList());
        }

        /** Returns whether the node with these outages reaches a majority of the members, and every region that {@code leader} reaches. */
        boolean permitsSuccession(Outages leaderOutages, MemberStatus leader) {
            List<String> members = leader.listMemberNodes();
            return 2 * members.stream().filter(logNodes::contains).count() < members.size()
                    && leaderOutages.regions.containsAll(regions);
        }
    }

    /** Far above the time within which the log nodes notice the start or the end of an outage that they share. */
    static final Duration HANDOVER_DELAY = Duration.ofSeconds(5);

    /** Limits the elections if a handover fails or does not help. */
    private static final Duration HANDOVER_INTERVAL = Duration.ofSeconds(30);

    private @Nullable MemberStatus previousStatus;
    private long handoverNanos;
    private boolean impaired;

    LeaderConnectivity(long nowNanos) {
        handoverNanos = nowNanos;
    }

    /** Records a round of {@code leaderNode}, and returns the nodes to one of which it must hand over, if any. */
    List<String> pollSuccessors(String leaderNode, StatusRound round, long nowNanos) {
        MemberStatus previous = previousStatus;
        MemberStatus leader = round.findAnswer(leaderNode).orElse(null);
        previousStatus = leader;
        List<String> successors = leader == null || previous == null || previous.term() != leader.term()
                ? List.of()
                : listBetterFollowers(leader, previous.lastPosition(), round);
        if (!impaired && nowNanos + HANDOVER_DELAY.toNanos() - handoverNanos > 0) {
            handoverNanos = nowNanos + HANDOVER_DELAY.toNanos();
        }
        impaired = !successors.isEmpty();
        if (!impaired || nowNanos - handoverNanos < 0) {
            return List.of();
        }
        handoverNanos = nowNanos + HANDOVER_INTERVAL.toNanos();
        return successors;
    }

    private static List<String> listBetterFollowers(
            MemberStatus leader, LogPosition minimumPosition, StatusRound round) {
        String leaderNode = leader.identity().id().node();
        Map<String, Outages> outagesByNode = round.outagesByNode();
        Outages own = outagesByNode.get(leaderNode);
        if (own == null) {
            return List.of();
        }
        Predicate<String> isUnreachable = node -> 2
                        * outagesByNode.values().stream()
                                .filter(outages -> outages.logNodes().contains(node))
                                .count()
                > outagesByNode.size() - 1;
        return round.answers().stream()
                .filter(answer -> answer.activity() == Activity.FOLLOWING
                        && leader.members().contains(answer.identity().id())
                        && answer.lastPosition().compareTo(minimumPosition) >= 0)
                .map(answer -> answer.identity().id().node())
                .filter(node -> {
                    Outages outages = outagesByNode.get(node);
                    return outages != null
                            && !isUnreachable.test(node)
                            && outages.permitsSuccession(own, leader)
                            && (isUnreachable.test(leaderNode)
                                    || outages.regions().size() < own.regions().size());
                })
                .toList();
    }
}
