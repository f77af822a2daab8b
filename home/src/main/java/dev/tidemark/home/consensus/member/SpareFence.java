package dev.tidemark.home.consensus.member;

import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Topology;
import dev.tidemark.home.consensus.MemberIdentity;
import dev.tidemark.home.consensus.StatusRound;
import dev.tidemark.home.consensus.TermSkip;
import dev.tidemark.home.consensus.ratis.LogStorage;
import dev.tidemark.home.consensus.ratis.RatisMember;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.Message;
import dev.tidemark.transport.RoleContext;
import java.io.UncheckedIOException;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stops spare log nodes that have elected a second leader, from disks on which they were still the whole group. */
public record SpareFence(MemberIdentity leader, long term) implements Message {
    private static final Logger LOG = LoggerFactory.getLogger(SpareFence.class);

    /** Sends a fence to each spare if {@code round} shows a working leader. */
    static void sendFences(RoleContext context, StatusRound round) {
        round.findWorkingLeader().ifPresent(status -> {
            SpareFence fence = new SpareFence(status.identity(), status.term());
            for (String spare : context.getTopology().logMembership().spareNodes()) {
                context.endpoint().send(new Address(spare, Role.LOG), Lane.CONTROL, fence);
            }
        });
    }

    /** A start from old disks skips terms. That distinguishes it from a delayed fence of a leader that was since removed. */
    void maybeExcludeMember(RatisMember member, Topology topology, LogStorage storage) {
        String leaderNode = leader.id().node();
        long memberTerm = member.getTerm();
        if (Objects.equals(member.getIdentity().group(), leader.group())
                && member.findLeader().isPresent()
                && topology.findNode(leaderNode).isEmpty()
                && TermSkip.isSkip(Math.min(term, memberTerm), Math.max(term, memberTerm))) {
            excludeMember(
                    member,
                    storage,
                    "its disk is from before it became a spare of the group that [" + leaderNode + "] leads");
        }
    }

    private static void excludeMember(RatisMember member, LogStorage storage, String reason) {
        member.excludeFromGroup(reason);
        try {
            if (storage.readFence().isEmpty()) {
                storage.writeFence(reason);
            }
        } catch (UncheckedIOException e) {
            LOG.warn("cannot store the fence, which a restart therefore lifts: {}", e.getMessage());
        }
    }
}
