package dev.tidemark.home.consensus.member;

import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Topology;
import dev.tidemark.home.consensus.LeadershipPolicy.LeaderRound;
import dev.tidemark.home.consensus.MemberId;
import dev.tidemark.home.consensus.MemberIncarnations;
import dev.tidemark.home.consensus.RaftTimeouts;
import dev.tidemark.home.consensus.StateMachineDriver;
import dev.tidemark.home.consensus.StatusRound;
import dev.tidemark.home.consensus.TermAppends;
import dev.tidemark.home.consensus.ratis.RatisMember;
import dev.tidemark.transport.RoleContext;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A leader's periodic work: it polls the log nodes, and keeps the membership current. Confined to the loop. */
final class LeaderMaintenance {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderMaintenance.class);
    private static final long POLL_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();

    private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(1);

    private final RoleContext context;
    private final StateMachineDriver driver;
    private final MemberIncarnations incarnations;
    private final RaftTimeouts timeouts;
    private final FollowerLagTracker followerLag = new FollowerLagTracker();
    private volatile CompletableFuture<?> membershipChange = CompletableFuture.completedFuture(null);
    private CompletableFuture<?> statusRound = CompletableFuture.completedFuture(null);
    private List<MemberId> pendingMembers = List.of();
    private long lastPollNanos;

    /** The highest term in the last round, until {@link #maintainGroup} has handled it. */
    private long highestReportedTerm;

    /** The nodes that no member listed in the last round of this term, during which no change was in progress. */
    private volatile Set<String> formerMembers = Set.of();

    private volatile boolean failoverDelayed;

    private volatile @Nullable LeaderRound lastRound;

    /** The last term in which the next membership change was the removal of this node. */
    private volatile @Nullable TermAppends removalTerm;

    LeaderMaintenance(
            RoleContext context, StateMachineDriver driver, MemberIncarnations incarnations, RaftTimeouts timeouts) {
        this.timeouts = timeouts;
        this.context = context;
        this.driver = driver;
        this.incarnations = incarnations;
        this.lastPollNanos = context.loop().getNanoTime();
    }

    /** Thread-safe. */
    boolean hasLeftGroup(String node) {
        return formerMembers.contains(node);
    }

    /** Thread-safe. */
    boolean isFailoverDelayed() {
        return failoverDelayed;
    }

    /** Thread-safe. */
    @Nullable
    LeaderRound getLastRound() {
        return lastRound;
    }

    /** Thread-safe. */
    boolean isRemovalPlanned(TermAppends led) {
        return led.equals(removalTerm);
    }

    /** Thread-safe. */
    boolean isChangingMembers() {
        return !membershipChange.isDone();
    }

    void maintainGroup(RatisMember member) throws IOException {
        // No node joins while one reports a later term than the leader. An inactive node sends no Raft message, and
        // Ratis ignores the term of a node that it is admitting.
        long reportedTerm = highestReportedTerm;
        highestReportedTerm = 0;
        if (reportedTerm > member.getTerm()) {
            LOG.info("stepping down, because a log node has term {}", reportedTerm);
            member.raiseTerm(reportedTerm, "term in a status");
        }
        TermAppends led = driver.getLeaderTerm();
        if (led != null && !led.hasEnded()) {
            member.checkAdmissionTimeout();
            if (statusRound.isDone() && context.loop().getNanoTime() - lastPollNanos >= POLL_INTERVAL_NANOS) {
                lastPollNanos = context.loop().getNanoTime();
                statusRound = updateMembership(member, led);
            }
            return;
        }
        formerMembers = Set.of();
        failoverDelayed = false;
    }

    /** Completes the accepted appends and hands leadership over, if this node leads. Blocks for a bounded time. */
    void transferLeadership(RatisMember member) {
        TermAppends led = driver.getLeaderTerm();
        if (led != null) {
            awaitCompletion(led.drainAppends());
            awaitCompletion(member.resignLeadership(context.getTopology().listLogNodes()));
        }
    }

    private CompletableFuture<?> updateMembership(RatisMember member, TermAppends led) {
        Topology topology = context.getTopology();
        List<String> logNodes = topology.listLogNodes();
        boolean isChangePending = isChangingMembers();
        return StatusRound.pollAsLeader(
                        context, incarnations, logNodes, member.getIdentity(), member.listAppliedMembers())
                .thenAcceptAsync(
                        round -> {
                            highestReportedTerm = led.hasEnded() ? 0 : round.findHighestTerm(member.getIdentity());
                            lastRound = new LeaderRound(round, System.nanoTime());
                            SpareFence.sendFences(context, round);
                            failoverDelayed = followerLag.pollFailoverDelayed(
                                    context.node().name(), logNodes.size(), round);
                            if (isChangePending) {
                                maybeAbortChange(member, round);
                            } else {
                                changeMembers(member, led, round);
                            }
                            formerMembers = !isChangePending
                                            && !isChangingMembers()
                                            && round.findAnswer(context.node().name())
                                                    .isPresent()
                                    ? collectFormerMembers(topology, round)
                                    : Set.of();
                        },
                        context.loop());
    }

    /** A node's own answer does not count, because a leader sends nothing more to a member that it has removed. */
    private static Set<String> collectFormerMembers(Topology topology, StatusRound round) {
        return topology.nodes().stream()
                .filter(node -> node.hasRole(Role.LOG))
                .map(NodeSpec::name)
                .filter(node -> round.answers().stream()
                        .filter(answer -> !answer.identity().id().node().equals(node))
                        .noneMatch(answer -> answer.listMemberNodes().contains(node)))
                .collect(Collectors.toUnmodifiableSet());
    }

    private void changeMembers(RatisMember member, TermAppends led, StatusRound round) {
        Topology topology = context.getTopology();
        List<MemberId> members = member.listStableMembers();
        Optional<List<MemberId>> change = MembershipPlanner.planChange(member.getIdentity(), members, topology, round);
        if (led.hasEnded() || members.isEmpty() || change.isEmpty()) {
            return;
        }
        if (!change.get().contains(member.getIdentity().id())) {
            // A successor removes this node sooner than an election after its removal would end.
            removalTerm = led;
            return;
        }
        LOG.info("changing the members from {} to {}", members, change.get());
        pendingMembers = change.get();
        membershipChange = member.changeMembers(pendingMembers);
    }

    private void maybeAbortChange(RatisMember member, StatusRound round) {
        Topology topology = context.getTopology();
        List<MemberId> members = member.listStableMembers();
        List<MemberId> next = MembershipPlanner.planChange(member.getIdentity(), members, topology, round)
                .orElse(members);
        if (!members.isEmpty()
                && MembershipPlanner.shouldAbortChange(members, pendingMembers, next, topology.listLogNodes())) {
            LOG.info("aborting the change of the members to {}", pendingMembers);
            member.abortAdmission();
        }
    }

    private void awaitCompletion(CompletableFuture<?> future) {
        future.handle((_, _) -> true)
                .completeOnTimeout(
                        false, timeouts.extendTimeout(HANDOVER_TIMEOUT).toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }
}
