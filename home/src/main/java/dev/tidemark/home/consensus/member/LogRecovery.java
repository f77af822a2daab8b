package dev.tidemark.home.consensus.member;

import dev.tidemark.core.config.RecoveryOverride;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.home.consensus.LogPosition;
import dev.tidemark.home.consensus.MemberAckMarker.AcknowledgedState;
import dev.tidemark.home.consensus.MemberId;
import dev.tidemark.home.consensus.MemberIdentity;
import dev.tidemark.home.consensus.MemberIdentity.Group;
import dev.tidemark.home.consensus.MemberIncarnations;
import dev.tidemark.home.consensus.MemberStatus;
import dev.tidemark.home.consensus.StatusRound;
import dev.tidemark.home.consensus.VoteLowerBounds;
import dev.tidemark.home.consensus.ratis.RestoredGroup;
import dev.tidemark.transport.RelayTopologyPoll;
import dev.tidemark.transport.RoleContext;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides how a started log node may take part in Raft; {@code models/log_restart.pml} checks the rule. An old disk
 * looks like a current one, so the node has three safe choices, of which it takes the first that is possible:
 *
 * <ul>
 *   <li>Keep its member id, with the floors of its {@code MemberAckMarker}. An acknowledgement marker lacks the promises that the
 *       member has made on another machine, so a majority must know no later {@linkplain MemberIncarnations incarnation}.
 *   <li>Keep its member id, after hearing from <em>every</em> member twice. Each vote and acknowledgement that it may have
 *       forgotten was given to one of them, so their terms and logs bound its promises. A majority does not: the
 *       candidate that holds a forgotten vote may be outside it.
 *   <li>Take a new id, which a working leader then swaps in. The old id has crashed for good, as Raft permits.
 * </ul>
 *
 * <p>If a majority has rebooted on old disks, no node knows the terms of the history that those disks have lost. So a node that
 * has neither an acknowledgement marker nor an active majority raises its term floor to the wall clock; see {@code LogStorage.skipAbandonedTerms}.
 *
 * <p>Confined to the context's event loop.
 */
final class LogRecovery {
    /** Receives the decisions. Founding or joining a group ends the recovery. */
    interface Listener {
        /** The node is a founder of {@code group}. It must recover again as a member: it may have been one before. */
        void bootstrapGroup(Group group);

        /** The node must rejoin under {@code identity}; it has caught up once it has applied {@code leaderPosition}. */
        void joinGroup(MemberIdentity identity, boolean keepLog, LogPosition leaderPosition);

        /** The node may act under its id. Called again whenever the log floor falls, until {@link #stopRounds}. */
        void resumeMember(long incarnation, VoteLowerBounds floors);
    }

    private static final Logger LOG = LoggerFactory.getLogger(LogRecovery.class);
    private static final Duration ROUND_INTERVAL = Duration.ofMillis(100);
    private static final Duration ACK_MARKER_DELAY = Duration.ofSeconds(1);
    private static final long WARNING_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

    private final RoleContext context;
    private final EventLoop loop;
    private final boolean forced;
    private final MemberIncarnations incarnations;
    private final LongUnaryOperator termSkip;
    private final long startNanos;
    private final Listener listener;
    private final RelayTopologyPoll relayPoll;
    private final Set<String> reportedNodes = new TreeSet<>();

    /** Null once it is known to be invalid. */
    private @Nullable AcknowledgedState ackMarker;

    private @Nullable VoteLowerBounds firstRoundBounds;
    private @Nullable VoteLowerBounds floors;

    /** The incarnation number of the acknowledgement marker, or the one that this recovery has taken, or -1. */
    private long incarnation;

    private long lastWarningNanos;
    private boolean stopped;

    private LogRecovery(
            RoleContext context,
            MemberIncarnations incarnations,
            boolean forced,
            @Nullable AcknowledgedState ackMarker,
            LongUnaryOperator termSkip,
            Listener listener) {
        this.context = context;
        this.termSkip = termSkip;
        this.loop = context.loop();
        this.forced = forced;
        this.incarnations = incarnations;
        this.ackMarker = ackMarker;
        this.incarnation = ackMarker == null ? -1 : ackMarker.incarnation();
        this.startNanos = loop.getNanoTime();
        this.listener = listener;
        this.relayPoll = new RelayTopologyPoll(context);
        this.lastWarningNanos = loop.getNanoTime();
    }

    /** Starts the first round. For {@code forced}, see {@link RecoveryOverride#FORCE_RECOVERY}, and for {@code termSkip}, {@code TermSkip.computeTerm}. */
    static LogRecovery startRounds(
            RoleContext context,
            MemberIncarnations incarnations,
            boolean forced,
            @Nullable AcknowledgedState ackMarker,
            LongUnaryOperator termSkip,
            Listener listener) {
        LogRecovery recovery =
                new LogRecovery(context, incarnations, forced, forced ? null : ackMarker, termSkip, listener);
        recovery.startRound();
        return recovery;
    }

    void stopRounds() {
        stopped = true;
    }

    private void startRound() {
        Set<String> nodes = new TreeSet<>(context.getTopology().listLogNodes());
        nodes.add(context.node().name());
        reportedNodes.stream()
                .filter(node -> context.getTopology().findNode(node).isPresent())
                .forEach(nodes::add);
        var _ = StatusRound.pollNodes(context, incarnations, nodes)
                .thenAccept(round -> loop.execute(() -> finishRound(round)));
    }

    private void finishRound(StatusRound round) {
        if (stopped) {
            return;
        }
        round.findAnswer(context.node().name()).ifPresent(own -> {
            if (own.identity().group() == null) {
                decideAsEmpty(own, round);
            } else {
                decideAsMember(own, round);
            }
        });
        if (!stopped) {
            loop.schedule(ROUND_INTERVAL, this::startRound);
        }
    }

    private void decideAsEmpty(MemberStatus own, StatusRound round) {
        for (MemberStatus answer : round.answers()) {
            Group group = answer.identity().group();
            if (group != null
                    && own.identity().damage() == null
                    && group.founders().contains(own.identity().id())) {
                bootstrapGroup(group);
                return;
            }
        }
        Optional<MemberStatus> leader = round.findWorkingLeader();
        if (leader.isPresent()) {
            joinLeader(leader.get(), false);
        } else if (round.answers().stream().map(MemberStatus::identity).anyMatch(MemberIdentity::hasHistory)) {
            warnPeriodically("has no usable log, and waits for the other log nodes to elect a leader");
        } else {
            warnPeriodically(
                    "is empty, and reaches no log node with a history. For a new cluster, run 'tidemark bootstrap'."
                            + " Otherwise start the log nodes that have their disks and list them in cluster.yaml, or restore a backup");
        }
    }

    private void decideAsMember(MemberStatus own, StatusRound round) {
        Optional<MemberStatus> leader = round.findWorkingLeader();
        if (leader.isPresent() && !leader.get().sharesGroupWith(own)) {
            if (own.lastPosition().equals(LogPosition.NONE) && own.term() == 0) {
                joinLeader(leader.get(), false);
            } else {
                warnPeriodically("holds another history than the leader ["
                        + leader.get().identity().id().node() + "]; empty its data directory to make it join");
            }
            return;
        }
        List<MemberStatus> answers =
                round.answers().stream().filter(own::sharesGroupWith).toList();
        MemberStatus best = answers.stream()
                .max(Comparator.comparing(
                                (MemberStatus answer) -> !answer.members().isEmpty())
                        .thenComparing(MemberStatus::lastPosition))
                .orElseThrow();
        List<String> memberNodes = best.listMemberNodes();
        reportedNodes.addAll(memberNodes);
        List<String> unresponsiveNodes = round.listUnresponsiveNodes(memberNodes);

        boolean complete = !memberNodes.isEmpty() && unresponsiveNodes.isEmpty();
        boolean mayBeRolledBack =
                !best.lastPosition().equals(LogPosition.NONE) && !round.hasActiveMajority(best.members());
        AcknowledgedState acknowledged = floors == null
                        && incarnation == incarnations.getNumber(context.node().name())
                ? ackMarker
                : null;
        if (acknowledged != null && 2 * countAnswers(answers, memberNodes) > memberNodes.size()) {
            if (complete || loop.getNanoTime() - startNanos >= ACK_MARKER_DELAY.toNanos()) {
                LOG.info("recovering from the acknowledgement marker");
                floors = acknowledged.floors();
                listener.resumeMember(incarnation, floors);
            }
        } else if (acknowledged != null) {
            warnPeriodically("cannot vote before a majority of " + memberNodes + " answers with a usable log");
        } else if (complete && mayBeRolledBack && floors == null && !forced) {
            findTopologyBlocker(best, round)
                    .ifPresentOrElse(this::warnPeriodically, () -> acceptCompleteRound(answers, true));
        } else if (complete) {
            acceptCompleteRound(answers, mayBeRolledBack);
        } else if (floors != null) {
            LOG.debug("keeps the floors {}: {} did not answer", floors, unresponsiveNodes);
        } else if (leader.isPresent()) {
            joinLeader(leader.get(), true);
        } else if (forced && 2 * unresponsiveNodes.size() < memberNodes.size()) {
            LOG.warn(
                    "recovery is forced without an answer from {}; the local disk is assumed current",
                    unresponsiveNodes);
            acceptCompleteRound(answers, mayBeRolledBack);
        } else {
            warnPeriodically(
                    "cannot vote before " + unresponsiveNodes + " answer, because its disk may be old. Start or"
                            + " replace them, or see the option --force-recovery");
        }
    }

    /**
     * Old disks may agree on a configuration whose members have since left the group, and would elect a second leader; see
     * {@code models/second_home.pml}. A restore has abandoned any later topology that the relays know.
     */
    private Optional<String> findTopologyBlocker(MemberStatus best, StatusRound round) {
        boolean followsRestore = best.lastPosition().equals(RestoredGroup.POSITION)
                && RestoredGroup.isRestored(
                        Objects.requireNonNull(best.identity().group()));
        Optional<Topology> topology = followsRestore ? Optional.of(context.getTopology()) : relayPoll.pollTopology();
        if (topology.isEmpty()) {
            return Optional.of(
                    "cannot vote before the voting relays of another region answer, or of two in a cluster of four or more"
                            + " regions, because its disk may be older than a move of home. Start or reconnect a region, or see the option --force-recovery");
        }
        List<String> logNodes = topology.get().listLogNodes();
        List<MemberStatus> answers = round.answers().stream()
                .filter(answer -> answer.identity().group() == null || answer.sharesGroupWith(best))
                .toList();
        return 2 * countAnswers(answers, logNodes) > logNodes.size()
                ? Optional.empty()
                : Optional.of(
                        "cannot vote before a majority of " + logNodes
                                + " answers, because its disk may be older than their admission. Start them, or see the option --force-recovery");
    }

    private static long countAnswers(List<MemberStatus> answers, List<String> nodes) {
        return answers.stream()
                .filter(answer -> nodes.contains(answer.identity().id().node()))
                .count();
    }

    private void acceptCompleteRound(List<MemberStatus> answers, boolean mayBeRolledBack) {
        if (floors == null
                && incarnation != incarnations.getNumber(context.node().name())) {
            // The next two rounds store the number on every member, which invalidates any acknowledgement marker on
            // another machine.
            firstRoundBounds = null;
            ackMarker = null;
            try {
                incarnation = incarnations.incrementNumber(context.node().name());
            } catch (UncheckedIOException e) {
                warnPeriodically("cannot store its incarnation number: " + e.getMessage());
            }
            return;
        }
        VoteLowerBounds reported = firstRoundBounds == null ? VoteLowerBounds.NONE : firstRoundBounds;
        for (MemberStatus answer : answers) {
            reported = reported.raiseTo(answer.term(), answer.lastPosition());
        }
        if (ackMarker != null && ackMarker.confirmedLog().compareTo(reported.log()) > 0) {
            warnPeriodically("has confirmed the log through " + ackMarker.confirmedLog() + ", but the best log ends at "
                    + reported.log() + ", so it does not vote. Restore a current disk, or accept the loss of those"
                    + " entries with the option --force-recovery");
            reported = reported.raiseTo(0, ackMarker.confirmedLog());
        }
        // In one round, a node can answer before it receives an entry or a vote, and the other holder after it has
        // lost its disk. The next round polls the first node again.
        if (firstRoundBounds == null) {
            firstRoundBounds = reported;
            return;
        }
        firstRoundBounds = null;
        if (floors == null) {
            floors = mayBeRolledBack
                    ? reported.raiseTo(termSkip.applyAsLong(reported.log().term()), LogPosition.NONE)
                    : reported;
            listener.resumeMember(incarnation, floors);
        } else if (reported.log().compareTo(floors.log()) < 0) {
            // The floor was an unsynced tail that its leader has lost, so no candidate could ever reach it. Any two
            // complete rounds bound the forgotten acknowledgements.
            floors = new VoteLowerBounds(floors.term(), reported.log());
            listener.resumeMember(incarnation, floors);
        }
    }

    private void bootstrapGroup(Group group) {
        stopRounds();
        listener.bootstrapGroup(group);
    }

    private void joinLeader(MemberStatus leader, boolean keepLog) {
        stopRounds();
        // The id is always fresh: the stored one may be from an old disk, and have been a member since.
        MemberId id = MemberId.generateId(context.node().name(), context.random());
        listener.joinGroup(new MemberIdentity(id, leader.identity().group(), null), keepLog, leader.lastPosition());
    }

    private void warnPeriodically(String message) {
        if (loop.getNanoTime() - lastWarningNanos >= WARNING_INTERVAL_NANOS) {
            lastWarningNanos = loop.getNanoTime();
            LOG.warn("log node [{}] {}", context.node().name(), message);
        }
    }
}
