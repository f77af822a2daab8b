package dev.tidemark.home.consensus.member;

import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.LostHistories;
import dev.tidemark.core.catalog.Membership;
import dev.tidemark.core.config.Role;
import dev.tidemark.home.consensus.LogPosition;
import dev.tidemark.home.consensus.MemberIdentity;
import dev.tidemark.home.consensus.MemberIdentity.Group;
import dev.tidemark.home.consensus.StatusRound;
import dev.tidemark.home.consensus.TermSkip;
import dev.tidemark.home.consensus.ratis.LogStorage;
import dev.tidemark.home.consensus.ratis.RatisMember;
import dev.tidemark.home.consensus.ratis.RestoredGroup;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.Message;
import dev.tidemark.transport.RoleContext;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops log nodes that can elect a second leader: those of a group that a restore has replaced, and spares with disks on which they
 * were still the whole group. The leader sends this message to its spares; the topology gossip reaches the other replaced nodes, and
 * takes any route. {@code models/restore_fence.pml} checks which of two groups is fenced.
 *
 * @param resumeSeqNo that of the leader's catalog, which orders two restored groups
 * @param history that of the leader's catalog; null from release 0.4.0
 */
public record SpareFence(
        MemberIdentity leader,
        long term,
        long resumeSeqNo,
        @Nullable History history) implements Message {
    private static final Logger LOG = LoggerFactory.getLogger(SpareFence.class);

    public SpareFence(MemberIdentity leader, long term, long resumeSeqNo) {
        this(leader, term, resumeSeqNo, null);
    }

    /** Sends a fence to each spare if {@code round} shows a working leader. */
    static void sendFences(RoleContext context, StatusRound round) {
        long resumeSeqNo = context.membership().getResumeSeqNo();
        round.findWorkingLeader().ifPresent(status -> {
            SpareFence fence = new SpareFence(
                    status.identity(),
                    status.term(),
                    resumeSeqNo,
                    context.membership().getHomeHistory());
            for (String spare : context.getTopology().logMembership().spareNodes()) {
                context.endpoint().send(new Address(spare, Role.LOG), Lane.CONTROL, fence);
            }
        });
    }

    /** Fences this node if it has learned that a restore has replaced its history. */
    static void maybeFenceReplacedNode(RoleContext context, @Nullable RatisMember member, LogStorage storage) {
        context.membership()
                .findReplacingTopology(context.node().name())
                .ifPresent(topology -> applyFence(
                        context,
                        member,
                        storage,
                        _ -> Optional.of("a restore has replaced its group with that of " + topology.listLogNodes())));
    }

    void maybeFenceNode(RoleContext context, @Nullable RatisMember member, LogStorage storage) {
        applyFence(context, member, storage, group -> findReason(context, group, member));
    }

    /** {@code member} is null while no server runs. The stored fence then applies to the next one. */
    private static void applyFence(
            RoleContext context,
            @Nullable RatisMember member,
            LogStorage storage,
            Function<Group, Optional<String>> reasonFinder) {
        try {
            Optional<MemberIdentity> identity =
                    member != null ? Optional.of(member.getIdentity()) : storage.readIdentity(LogPosition.NONE);
            identity.map(MemberIdentity::group).flatMap(reasonFinder).ifPresent(reason -> {
                if (member != null) {
                    member.excludeFromGroup(reason);
                }
                if (storage.readFence().isEmpty()) {
                    storage.writeFence(reason);
                    LOG.error(
                            "log node [{}] is fenced: {}. To save its writes, stop it and run 'tidemark export --data-dir'",
                            context.node().name(),
                            reason);
                }
            });
        } catch (UncheckedIOException e) {
            LOG.warn("cannot read the identity or store the fence: {}", e.getMessage());
        }
    }

    private Optional<String> findReason(RoleContext context, Group group, @Nullable RatisMember member) {
        String leaderNode = leader.id().node();
        Group leaderGroup = Objects.requireNonNull(leader.group());
        if (!group.equals(leaderGroup)) {
            // A crash can leave the store without a catalog, unless it began with a restore.
            return Optional.of("a restore has replaced its group with the one that [" + leaderNode + "] leads")
                    .filter(_ -> RestoredGroup.isRestored(leaderGroup)
                            && (!RestoredGroup.isRestored(group)
                                    || resumeSeqNo > context.membership().getResumeSeqNo()));
        }
        return Optional.of("its disk is from before it became a spare of the group that [" + leaderNode + "] leads")
                .filter(_ -> member != null && hasSecondLeader(member, context.membership()));
    }

    /**
     * A start from old disks skips terms, and begins another history. That distinguishes it from a delayed fence of a leader that was since
     * removed. If the old disks list that leader as a spare, each group sends fences to the other, and only the histories can order them.
     */
    private boolean hasSecondLeader(RatisMember member, Membership membership) {
        long memberTerm = member.getTerm();
        return member.findLeader().isPresent()
                && (membership.getTopology().findNode(leader.id().node()).isEmpty()
                        ? TermSkip.isSkip(Math.min(term, memberTerm), Math.max(term, memberTerm))
                        : history != null && LostHistories.isRollbackOf(membership.getHomeHistory(), history));
    }
}
