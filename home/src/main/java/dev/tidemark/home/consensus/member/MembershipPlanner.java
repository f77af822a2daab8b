package dev.tidemark.home.consensus.member;

import dev.tidemark.home.consensus.MemberId;
import dev.tidemark.home.consensus.MemberIdentity;
import dev.tidemark.home.consensus.MemberStatus.Activity;
import dev.tidemark.home.consensus.StatusRound;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** Converges the Raft configuration, one node at a time, on the topology's log nodes under their current ids. */
final class MembershipPlanner {
    private MembershipPlanner() {}

    /** Returns the next configuration after {@code members}, if a change is due and can be committed. */
    static Optional<List<MemberId>> planChange(
            MemberIdentity leader, List<MemberId> members, List<String> logNodes, StatusRound round) {
        Stream<List<MemberId>> admissions = logNodes.stream()
                .flatMap(node -> round.findAnswer(node).stream())
                .filter(answer -> Objects.equals(answer.identity().group(), leader.group())
                        && answer.activity() != Activity.INACTIVE)
                .map(answer -> answer.identity().id())
                .filter(id -> !members.contains(id))
                // A member that has lost its id weakens the group until it is replaced.
                .sorted(Comparator.comparing(id -> !hasNode(members, id.node())))
                .map(id -> Stream.concat(removeNode(members, id.node()).stream(), Stream.of(id))
                        .toList());
        Stream<List<MemberId>> removals =
                members.stream().filter(id -> !logNodes.contains(id.node())).map(id -> removeNode(members, id.node()));
        return Stream.concat(admissions, removals)
                .filter(round::hasActiveMajority)
                .findFirst();
    }

    /**
     * Returns whether the {@code pending} configuration, whose new member may never catch up, must yield: its node is no log node any more,
     * or it would enlarge the group while {@code next} replaces a member. Equal changes never displace each other.
     */
    static boolean shouldAbortChange(
            List<MemberId> members, List<MemberId> pending, List<MemberId> next, List<String> logNodes) {
        return pending.stream().anyMatch(id -> !members.contains(id) && !logNodes.contains(id.node()))
                || (pending.size() > members.size() && next.size() == members.size() && !members.containsAll(next));
    }

    private static boolean hasNode(List<MemberId> members, String node) {
        return members.stream().anyMatch(id -> id.node().equals(node));
    }

    private static List<MemberId> removeNode(List<MemberId> members, String node) {
        return members.stream().filter(id -> !id.node().equals(node)).toList();
    }
}
