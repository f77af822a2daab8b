package dev.tidemark.channel.readpoint;

import dev.tidemark.channel.readpoint.RegisterProtocol.PointProposal;
import dev.tidemark.channel.readpoint.WaitPolicy.RegionMode;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.record.Tick;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.core.settings.LivenessTimeouts;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Agrees on the next read point with one other relay, before any register has it. A register cannot move back, so one
 * relay's log and reports must not decide. Every tick in a register is thus synced on two relays (I5). {@code
 * models/point_advance.pml} and {@code models/lost_tick.pml} check this. Confined to the loop.
 */
final class PointProposer {
    /** A region with a higher lag is catching up. */
    private static final Duration MAX_FRESH_LAG = Duration.ofSeconds(5);

    private record ReceivedProposal(Tick tick, long epochId, long nanoTime) {}

    private final RoleContext context;
    private final EventLoop loop;
    private final MaxRegister register;
    private final ReplicaTable replicas;
    private final FreshnessTracker freshness;
    private final Map<String, ReceivedProposal> proposalsByPeer = new TreeMap<>();
    private Tick proposedTick = Tick.ZERO;
    private Tick acceptedTick = Tick.ZERO;

    PointProposer(RoleContext context, MaxRegister register, ReplicaTable replicas, FreshnessTracker freshness) {
        this.context = context;
        this.loop = context.loop();
        this.register = register;
        this.replicas = replicas;
        this.freshness = freshness;
    }

    void addPeerProposal(String peer, PointProposal proposal) {
        proposalsByPeer.put(peer, new ReceivedProposal(proposal.tick(), proposal.epochId(), loop.getNanoTime()));
    }

    /** Allows a tick to be proposed and accepted again, because its message or exchange may have failed. */
    void allowRetries() {
        proposedTick = Tick.ZERO;
        acceptedTick = Tick.ZERO;
    }

    /** Sends this relay's candidate to its peers, and returns a new one of theirs that it accepts. {@code history} is that of its log. */
    Optional<EpochTick> negotiateTick(History history) {
        RegisterState state = register.getStore().getPendingState();
        Tick point = state.publishedTick();
        Tick syncedTick = register.getSyncedTick();
        long expiryNanos = loop.getNanoTime() - loop.scaleTimeout(LivenessTimeouts.INDEX_NODE_TIMEOUT.toNanos());
        proposalsByPeer.keySet().retainAll(register.getVotingSet().listRelays());
        proposalsByPeer
                .values()
                .removeIf(proposal -> proposal.nanoTime() - expiryNanos < 0
                        || proposal.tick().seqNo() <= Math.max(point.seqNo(), acceptedTick.seqNo()));
        boolean mayPropose = syncedTick.seqNo() > Math.max(point.seqNo(), proposedTick.seqNo());
        if (!mayPropose && proposalsByPeer.isEmpty()) {
            return Optional.empty();
        }
        CandidateSelector selector = new CandidateSelector(
                context.node().region(),
                replicas,
                register.getStore().getCatalogs(),
                point,
                state.tick(),
                getModeByLag(point));
        if (mayPropose) {
            selector.selectCandidate(syncedTick)
                    .filter(tick -> tick.seqNo() > proposedTick.seqNo())
                    .ifPresent(tick -> maybeSendProposal(tick, history));
        }
        Optional<EpochTick> accepted = proposalsByPeer.values().stream()
                .filter(proposal ->
                        proposal.epochId() == 0 || agreesWithHistory(proposal.tick(), proposal.epochId(), history))
                .map(proposal -> new EpochTick(proposal.tick(), proposal.epochId()))
                .distinct()
                .filter(proposal ->
                        proposal.tick().seqNo() <= syncedTick.seqNo() && selector.acceptsProposal(proposal.tick()))
                .max(Comparator.comparingLong(proposal -> proposal.tick().seqNo()));
        acceptedTick = accepted.map(EpochTick::tick).orElse(acceptedTick);
        return accepted;
    }

    /**
     * A peer or a replica can hold ticks that a restored home has lost, at positions that this relay's log has passed. Before a
     * re-seed, the region serves whichever history it has.
     */
    private static boolean agreesWithHistory(Tick tick, long epochId, History history) {
        return tick.seqNo() < history.reseedSeqNo() || history.findEpochId(tick.seqNo()) == epochId;
    }

    private void maybeSendProposal(Tick tick, History history) {
        // The tick may come from a replica's report, so only its own catalog names its epoch.
        long epochId = register.getStore()
                .findCatalog(tick.catalogSeqNo())
                .orElseThrow()
                .history()
                .findEpochId(tick.seqNo());
        if (!agreesWithHistory(tick, epochId, history) || isHeldInOtherHistory(tick, history)) {
            return;
        }
        proposedTick = tick;
        for (String relay : register.getVotingSet().listRelays()) {
            if (!relay.equals(context.node().name())) {
                context.endpoint().send(new Address(relay, Role.RELAY), Lane.CONTROL, new PointProposal(tick, epochId));
            }
        }
    }

    /**
     * After a rollback of home, a lost epoch and a new one can have a catalog at the same position, so only the replica can name the history of
     * {@code tick}. An epoch that begins after this relay's log is no objection to the last tick of that log.
     */
    private boolean isHeldInOtherHistory(Tick tick, History history) {
        boolean isSyncedTick = tick.equals(register.getSyncedTick());
        return tick.seqNo() >= history.reseedSeqNo()
                && replicas.getLiveReplicasByNode().values().stream()
                        .flatMap(List::stream)
                        .filter(replica -> replica.heldTicks().contains(tick))
                        .map(ReplicaStatus::epoch)
                        .anyMatch(epoch -> epoch != null
                                && history.findEpochId(epoch.firstSeqNo()) != epoch.id()
                                && !(isSyncedTick && epoch.firstSeqNo() > tick.seqNo()));
    }

    /** A relay does not confirm a point below its minimum read position, so such a point is not worth keeping. */
    private RegionMode getModeByLag(Tick point) {
        Long lagNanos = freshness.findLagNanos(point);
        if (!register.hasReachedMinReadSeqNo()
                || (lagNanos != null && lagNanos <= loop.scaleTimeout(MAX_FRESH_LAG.toNanos()))) {
            return RegionMode.FRESH;
        }
        return lagNanos != null && lagNanos < WaitPolicy.RESTART_TIMEOUT.toNanos()
                ? RegionMode.SHORT_CATCH_UP
                : RegionMode.LONG_CATCH_UP;
    }
}
