package dev.tidemark.home.consensus.member;

import dev.tidemark.home.consensus.StatusRound;
import dev.tidemark.transport.RoleContext;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Tells a spare log node that it has left the group. A leader sends nothing more to a member that it has removed. Confined to the loop. */
final class RemovalDetector {
    private final RoleContext context;
    private @Nullable CompletableFuture<StatusRound> round;

    RemovalDetector(RoleContext context) {
        this.context = context;
    }

    /** Returns whether this node is a spare that neither a working leader nor any other log node lists as a member. */
    boolean pollRemoved() {
        String node = context.node().name();
        if (!context.getTopology().isSpareLogNode(node)) {
            round = null;
        } else if (round == null) {
            round = StatusRound.pollWithoutIncarnations(context);
        } else if (round.isDone()) {
            StatusRound completed = round.join();
            round = null;
            return completed.findWorkingLeader().isPresent()
                    && completed.answers().stream()
                            .noneMatch(answer -> answer.listMemberNodes().contains(node));
        }
        return false;
    }
}
