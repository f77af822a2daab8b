package dev.tidemark.home.consensus.member;

import dev.tidemark.core.config.Topology;
import dev.tidemark.home.consensus.MemberId;
import dev.tidemark.home.consensus.MemberIdentity;
import dev.tidemark.home.consensus.MemberStatus.Activity;
import dev.tidemark.home.consensus.StatusRound;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Converges the Raft configuration, one node at a time, on the topology's log nodes under their current ids. A replaced node leaves in the
 * change that admits its successor: with both as members, their zone could have half of the votes.
 */
final class MembershipPlanner {
    /** The most urgent comes first. */
    private enum Admission {
        NEW_ID,
        SUCCESSOR,
        ADDITIONAL_NODE
    }

    private MembershipPlanner() {}

    /** Returns the next configuration after {@code members}, if a change is due and can be committed. */
    static Optional<List<MemberId>> planChange(
            MemberIdentity leader, List<MemberId> members, Topology topology, StatusRound round) {
        List<String> logNodes = topology.listLogNodes();
        Optional<String> replacedNode = topology.findReplacedLogNode();
        Stream<List<MemberId>> admissions = logNodes.stream()
                .flatMap(node -> round.findAnswer(node).stream())
                .filter(answer -> Objects.equals(answer.identity().group(), leader.group())
                        && answer.activity() != Activity.INACTIVE)
                .map(answer -> answer.identity().id())
                .filter(id -> !members.contains(id))
                .filter(id -> hasNode(members, id.node()) || !replacedNode.equals(Optional.of(id.node())))
                // A member that has lost its id weakens the group until it is replaced.
                .sorted(Comparator.comparing(id -> !hasNode(members, id.node())))
                .map(id -> {
                    String removedNode = hasNode(members, id.node()) ? id.node() : replacedNode.orElse(id.node());
                    return Stream.concat(removeNode(members, removedNode).stream(), Stream.of(id))
                            .toList();
                });
        Stream<List<MemberId>> removals = Stream.concat(
                        members.stream().map(MemberId::node).filter(node -> !logNodes.contains(node)),
                        replacedNode.stream().filter(_ -> logNodes.stream().allMatch(node -> hasNode(members, node))))
                .map(node -> removeNode(members, node));
        return Stream.concat(admissions, removals)
                .filter(round::hasActiveMajority)
                .findFirst();
    }

    /**
     * Returns whether the {@code pending} configuration, whose new member may never catch up, must yield: its node is no log node any more,
     * or {@code next} is more urgent. Equal changes never displace each other.
     */
    static boolean shouldAbortChange(
            List<MemberId> members, List<MemberId> pending, List<MemberId> next, List<String> logNodes) {
        return pending.stream().anyMatch(id -> !members.contains(id) && !logNodes.contains(id.node()))
                || (!members.containsAll(next)
                        && classifyAdmission(members, next).compareTo(classifyAdmission(members, pending)) < 0);
    }

    private static Admission classifyAdmission(List<MemberId> members, List<MemberId> next) {
        if (next.size() > members.size()) {
            return Admission.ADDITIONAL_NODE;
        }
        return next.stream().allMatch(id -> hasNode(members, id.node())) ? Admission.NEW_ID : Admission.SUCCESSOR;
    }

    private static boolean hasNode(List<MemberId> members, String node) {
        return members.stream().anyMatch(id -> id.node().equals(node));
    }

    private static List<MemberId> removeNode(List<MemberId> members, String node) {
        return members.stream().filter(id -> !id.node().equals(node)).toList();
    }
}
