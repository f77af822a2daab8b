package dev.tidemark.channel.readpoint;

import dev.tidemark.channel.readpoint.RegisterProtocol.Handover;
import dev.tidemark.channel.readpoint.RegisterProtocol.RegisterValue;
import dev.tidemark.core.StateMachine;
import dev.tidemark.core.config.NodeState;
import dev.tidemark.core.config.RecoveryOverride;
import dev.tidemark.core.config.VotingSet;
import dev.tidemark.transport.RoleContext;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The restart rule of a {@link MaxRegister} (I9). Any disk may be an old copy, so after every start the register answers only
 * at or above {@code minReadSeqNo}, which covers all points published before. That bound comes from merging both other
 * registers (see {@link UnprovenMerge}), from a handover, from the operator's override, or from home's commit position. A relay whose {@link RegisterAckMarker} proves its
 * disk current needs only one other register, which must be complete too. Without that proof and without the merge, a peer may not know
 * that the relay has moved to this machine. It then takes home's position only once no other machine can have a proof.
 *
 * <p>Sends no messages. Confined to the loop.
 */
final class RegisterRecovery {
    private static final Logger LOG = LoggerFactory.getLogger(RegisterRecovery.class);
    static final long UNKNOWN_SEQ_NO = Long.MAX_VALUE;

    /** The progress of the merge since this process started, or since the relay's vote last changed. */
    private sealed interface State {}

    private record Unmerged() implements State {}

    /** At {@code nanoTime}, the relay that this one replaces confirmed that it votes no more. */
    private record HandedOver(long nanoTime) implements State {}

    private sealed interface MergeResult extends State {
        /** The register after the merge. No position of home counts as lower. */
        long seqNo();

        /** When the merge ended. Until then, the previous voting set could pass any position of home. */
        long nanoTime();
    }

    /** The override has replaced the reply of one peer. The merge continues. */
    private record Forced(long seqNo, long nanoTime) implements MergeResult {}

    private record Merged(long seqNo, long nanoTime) implements MergeResult {}

    private static final Map<Class<? extends State>, Set<Class<? extends State>>> TRANSITIONS = Map.of(
            Unmerged.class, Set.of(Unmerged.class, HandedOver.class, Forced.class, Merged.class),
            HandedOver.class, Set.of(Unmerged.class, HandedOver.class, Forced.class, Merged.class),
            Forced.class, Set.of(Unmerged.class, Merged.class),
            Merged.class, Set.of(Unmerged.class));

    /** The version of the voting set that last changed this relay's vote, and the bound until then. */
    private record VoteChange(long version, long minReadSeqNo) {}

    private final RoleContext context;
    private final String localNode;
    private final RegisterStore store;
    private final RegisterAckMarker ackMarker;
    private final long startNanos;
    private final StateMachine<State> machine = new StateMachine<>(TRANSITIONS, new Unmerged());

    /** The peers that have answered a merge since this relay became a voter. */
    private final Set<String> answeredPeers = new HashSet<>();

    private long minReadSeqNo = UNKNOWN_SEQ_NO;
    private UnprovenMerge unprovenMerge;

    /** The lowest position of home that can become {@link #minReadSeqNo}. */
    private long homeBoundSeqNo = UNKNOWN_SEQ_NO;

    /** No earlier process of this relay has seen a catalog after this position of home. */
    private long firstHomeSeqNo = UNKNOWN_SEQ_NO;

    /** The incarnation numbers in the latest reply to a merge, or null before the first. */
    private @Nullable Map<String, Long> peerIncarnations;

    private VoteChange lastVoteChange = new VoteChange(-1, UNKNOWN_SEQ_NO);

    /** The override applies at most once, before the first merge of this process ends. */
    private boolean overrideAvailable;

    private boolean expiryWaitLogged;

    RegisterRecovery(RoleContext context, RegisterStore store, RegisterAckMarker ackMarker) {
        this.context = context;
        this.localNode = context.node().name();
        this.store = store;
        this.ackMarker = ackMarker;
        startNanos = context.loop().getNanoTime();
        unprovenMerge = new UnprovenMerge(context.loop());
        overrideAvailable = context.settings().get(RecoveryOverride.FORCE_RECOVERY);
    }

    long getMinReadSeqNo() {
        return minReadSeqNo;
    }

    long getFirstHomeSeqNo() {
        return firstHomeSeqNo;
    }

    /** Returns the bound to hand over to the relay that replaces this one in the voting set of {@code version}. */
    long getHandoverSeqNo(long version) {
        return lastVoteChange.version() == version ? lastVoteChange.minReadSeqNo() : UNKNOWN_SEQ_NO;
    }

    boolean isMerged() {
        return machine.getState() instanceof Merged;
    }

    boolean isJoining() {
        return localNode.equals(getVotingSet().joiningRelay());
    }

    boolean isVoting() {
        return getVotingSet().findVoter(localNode).isPresent();
    }

    /** A bound covers only the points that were published before it was taken, or while this relay voted. */
    void restartRecovery(long votingSetVersion) {
        machine.transitionTo(new Unmerged());
        lastVoteChange = new VoteChange(votingSetVersion, minReadSeqNo);
        ackMarker.discardProof();
        minReadSeqNo = UNKNOWN_SEQ_NO;
        homeBoundSeqNo = UNKNOWN_SEQ_NO;
        unprovenMerge = new UnprovenMerge(context.loop());
        answeredPeers.clear();
    }

    void recordMergeReply(String peer, RegisterValue value) {
        answeredPeers.add(peer);
        peerIncarnations = value.incarnations();
    }

    /** {@code values} are all three registers. Returns whether they give a bound only together with that of the leaving relay. */
    boolean finishMerge(long incarnation, List<RegisterValue> values) {
        machine.transitionTo(new Merged(getRegisterSeqNo(), context.loop().getNanoTime()));
        if (isOverrideAvailable() && !values.getFirst().empty()) {
            unprovenMerge.applyOverride();
        }
        overrideAvailable = false;
        ackMarker.recordMerge(incarnation);
        // Two empty registers may be the majority that held the point. Then only home can bound it.
        if (values.stream().filter(RegisterValue::empty).count() >= 2) {
            return false;
        }
        if (values.stream().filter(value -> value.complete() && !value.empty()).count() >= 2) {
            lowerMinReadSeqNo(getRegisterSeqNo());
            return false;
        }
        // Until a joining relay has voted, its register stands for that of the leaving one.
        boolean isReplacing = values.stream()
                .anyMatch(value ->
                        value.empty() && value.relay().equals(getVotingSet().joiningRelay()));
        if (!isReplacing) {
            startUnprovenMerge();
        }
        return isReplacing;
    }

    /** Takes the register that the leaving relay has read after the merge, and after it has stopped voting. */
    void mergeLeavingRegister(RegisterValue value) {
        store.raiseState(value.toEpochTick(), value.incarnations());
        if (!value.empty()) {
            startUnprovenMerge();
        }
    }

    private void startUnprovenMerge() {
        if (minReadSeqNo > getRegisterSeqNo()) {
            LOG.info(
                    "no two acknowledgement markers prove the read point {}. This relay votes once the region has caught up with home, or"
                            + " after {} s in which home is unreachable or holds writes, if no node knows a later point. See also the option --force-recovery",
                    getRegisterSeqNo(),
                    UnprovenMerge.TIMEOUT.toSeconds());
        }
        unprovenMerge.startTimeout(getRegisterSeqNo());
    }

    UnprovenMerge getUnprovenMerge() {
        return unprovenMerge;
    }

    void maybeTakeUnprovenMerge() {
        unprovenMerge.findBound().ifPresent(this::lowerMinReadSeqNo);
    }

    void acceptHandover(Handover handover) {
        store.raiseState(handover.value().toEpochTick(), handover.value().incarnations());
        if (!hasMergeResult()) {
            machine.transitionTo(new HandedOver(context.loop().getNanoTime()));
        }
        if (handover.floorSeqNo() != UNKNOWN_SEQ_NO
                && firstHomeSeqNo < getVotingSet().version()) {
            lowerMinReadSeqNo(Math.max(handover.floorSeqNo(), getRegisterSeqNo()));
        }
    }

    /** Two complete registers include every published point, because each was confirmed by two of the three. */
    void maybeRecoverFromAckMarker(List<RegisterValue> values) {
        if (hasAckMarkerProof()
                && values.stream().filter(RegisterValue::complete).count() >= 2) {
            lowerMinReadSeqNo(getRegisterSeqNo());
        }
    }

    /** The override asserts that this disk is current. One that is evidently not still needs the bound from home. */
    void maybeForceRecovery(String unresponsivePeer, List<RegisterValue> values) {
        if (!isOverrideAvailable() || values.size() < 2) {
            return;
        }
        LOG.warn("recovery of the read point is forced without an answer from relay [{}]", unresponsivePeer);
        overrideAvailable = false;
        machine.transitionTo(new Forced(getRegisterSeqNo(), context.loop().getNanoTime()));
        if (!isJoining() && !values.getFirst().empty()) {
            lowerMinReadSeqNo(getRegisterSeqNo());
        }
    }

    /** The operator has judged the state at the start of this process, so the override covers no vote that home grants later. */
    private boolean isOverrideAvailable() {
        return overrideAvailable
                && getVotingSet()
                        .findVoter(localNode)
                        .filter(voter -> voter.joinVersion() <= firstHomeSeqNo)
                        .isPresent();
    }

    /**
     * Takes a commit position of home. It does not bound the points of a replaced relay that is not fenced yet. Nor does it bound those
     * of a history that home has lost, which two relays can publish until a point has passed the restore.
     */
    void offerHomePosition(long probeNanoTime, long seqNo, BooleanSupplier hasPassedRestores) {
        firstHomeSeqNo = Math.min(firstHomeSeqNo, seqNo);
        boolean fenced = switch (machine.getState()) {
            case Unmerged _ -> false;
            case HandedOver(long nanoTime) -> probeNanoTime - nanoTime >= 0;
            case MergeResult result -> probeNanoTime - result.nanoTime() >= 0;
        };
        if (isVoting() && (!isJoining() || fenced) && seqNo < minReadSeqNo && excludesLostPoints(hasPassedRestores)) {
            long boundSeqNo =
                    machine.getState() instanceof MergeResult result ? Math.max(seqNo, result.seqNo()) : seqNo;
            homeBoundSeqNo = Math.min(homeBoundSeqNo, boundSeqNo);
            maybeTakeHomePosition();
        }
    }

    /** With the drain of a peer that has not answered, the operator abandons the points that only that peer may hold. */
    private boolean excludesLostPoints(BooleanSupplier hasPassedRestores) {
        return hasMergeResult()
                || hasPassedRestores.getAsBoolean()
                || streamActivePeers().allMatch(answeredPeers::contains);
    }

    void maybeTakeHomePosition() {
        if (homeBoundSeqNo >= minReadSeqNo) {
            return;
        }
        boolean hasPeerIncarnations =
                peerIncarnations != null && store.getDurableState().includesIncarnations(peerIncarnations);
        if (hasPeerIncarnations
                ? hasMergeResult() || hasWaitedForExpiry() || ackMarker.excludesOtherProofs(getHighestIncarnation())
                : hasWaitedForExpiry() && areBothPeersDrained()) {
            lowerMinReadSeqNo(homeBoundSeqNo);
        }
    }

    void maybeLogExpiryWait() {
        if (!expiryWaitLogged && minReadSeqNo == UNKNOWN_SEQ_NO && homeBoundSeqNo != UNKNOWN_SEQ_NO) {
            expiryWaitLogged = true;
            LOG.warn(
                    "this relay votes once both peers answer, or with one of them at most {} s after its start, because no two acknowledgement markers prove the read point",
                    RegisterAckMarker.EXPIRY_WAIT.toSeconds());
        }
    }

    /** Two dead peers are replaced only on this relay's report, and until then no point can be published. */
    boolean areBothPeersDrained() {
        return streamActivePeers().findAny().isEmpty();
    }

    boolean hasWaitedForExpiry() {
        return context.loop().getNanoTime() - startNanos >= RegisterAckMarker.EXPIRY_WAIT.toNanos();
    }

    boolean hasAckMarkerProof() {
        return ackMarker.hasProof(getHighestIncarnation());
    }

    long getHighestIncarnation() {
        return store.getPendingState().getIncarnation(localNode);
    }

    /** Takes a bound on all points published before this process started. The lowest bound serves soonest. */
    private void lowerMinReadSeqNo(long seqNo) {
        if (minReadSeqNo == UNKNOWN_SEQ_NO) {
            LOG.info("the read point resumes at or after seq_no {}", seqNo);
        }
        minReadSeqNo = Math.min(minReadSeqNo, seqNo);
    }

    private boolean hasMergeResult() {
        return machine.getState() instanceof MergeResult;
    }

    private Stream<String> streamActivePeers() {
        return getVotingSet().listRelays().stream()
                .filter(relay ->
                        !relay.equals(localNode) && context.getTopology().getState(relay) == NodeState.ACTIVE);
    }

    private VotingSet getVotingSet() {
        return store.getPendingState().votingSet();
    }

    private long getRegisterSeqNo() {
        return store.getPendingState().tick().seqNo();
    }
}
