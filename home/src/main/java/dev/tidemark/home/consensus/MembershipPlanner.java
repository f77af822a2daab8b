package dev.tidemark.home.consensus;

import dev.tidemark.home.consensus.MemberStatus.Activity;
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
                .map(id -> Stream.concat(removeNode(members, id.node()).stream(), Stream.of(id))
                        .toList());
        Stream<List<MemberId>> removals =
                members.stream().filter(id -> !logNodes.contains(id.node())).map(id -> removeNode(members, id.node()));
        return Stream.concat(admissions, removals)
                .filter(round::hasActiveMajority)
                .findFirst();
    }

    private static List<MemberId> removeNode(List<MemberId> members, String node) {
        return members.stream().filter(id -> !id.node().equals(node)).toList();
    }
}
