package dev.tidemark.home.consensus.member;

import dev.tidemark.core.ApiException;
import dev.tidemark.home.consensus.MemberId;
import dev.tidemark.home.consensus.MemberIdentity.Group;
import dev.tidemark.home.consensus.MemberStatus;
import dev.tidemark.home.consensus.StatusRound;
import dev.tidemark.transport.RoleContext;
import java.util.List;
import java.util.UUID;

/** Checks an operator's request for a new group. Emptied log nodes equal new ones, so they never create one by themselves. */
final class GroupBootstrap {
    private GroupBootstrap() {}

    /** Returns a group of all log nodes. Throws {@link ApiException} unless this node is the first, and {@code round} shows each one empty. */
    static Group createGroup(RoleContext context, StatusRound round) {
        for (MemberStatus answer : round.answers()) {
            if (answer.identity().hasHistory()) {
                throw new ApiException(
                        409,
                        "illegal_state_exception",
                        "the cluster is already bootstrapped: log node ["
                                + answer.identity().id().node() + "] holds a history");
            }
        }
        List<String> logNodes = context.getTopology().listLogNodes();
        // Two concurrent requests must not create one group each.
        if (logNodes.indexOf(context.node().name()) != 0) {
            throw ApiException.illegalArgument("log node [" + context.node().name() + "] is not the first of "
                    + logNodes + "; use a gateway that has the same log nodes in its cluster.yaml");
        }
        List<String> unresponsiveNodes = round.listUnresponsiveNodes(logNodes);
        if (!unresponsiveNodes.isEmpty()) {
            throw ApiException.unavailable(
                    "cannot bootstrap before the log nodes " + unresponsiveNodes + " report empty");
        }
        List<MemberId> founders = logNodes.stream()
                .map(node -> round.findAnswer(node).orElseThrow().identity().id())
                .toList();
        return new Group(new UUID(context.random().nextLong(), context.random().nextLong()), founders);
    }
}
