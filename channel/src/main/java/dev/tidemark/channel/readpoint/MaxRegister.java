package dev.tidemark.channel.readpoint;

import dev.tidemark.channel.readpoint.RegisterProtocol.Exchange;
import dev.tidemark.channel.readpoint.RegisterProtocol.Handover;
import dev.tidemark.channel.readpoint.RegisterProtocol.HandoverRequest;
import dev.tidemark.channel.readpoint.RegisterProtocol.RegisterMerge;
import dev.tidemark.channel.readpoint.RegisterProtocol.RegisterValue;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.VotingSet;
import dev.tidemark.core.record.Tick;
import dev.tidemark.core.runtime.Disk;
import dev.tidemark.protocol.home.CommitPosition;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One relay's part of the max-register, with the messages from which {@link RegisterRecovery} derives its minimum read position.
 *
 * <p>A merge ends with an incarnation number above every earlier one of the relay, after any series of single disk losses. It
 * stores a number only once all three relays have its predecessor, and no relay takes a bound before it has one peer's
 * numbers. The highest number that the merge finds is therefore at most one below any that was ever stored.
 *
 * <p>A relay that replaces another stores the new voting set on two relays of the old set, so that no old majority can
 * publish a point any more. These are both peers, whose replies then disqualify the leaving relay's; or one peer and
 * then the leaving relay, which hands its register over. Any one relay may therefore fail during a replacement. After a
 * power loss that precedes the first vote of the new relay, each relay merges the leaving one as a fourth register. {@code
 * models/relay_replacement.pml} checks this. Confined to the loop.
 */
final class MaxRegister {
    private static final Logger LOG = LoggerFactory.getLogger(MaxRegister.class);
    private static final int MAX_WAITING_REQUESTS = 4_096;
    private static final Duration MERGE_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration MERGE_RETRY_DELAY = Duration.ofMillis(100);
    private static final Duration INCARNATION_POLL_INTERVAL = Duration.ofSeconds(1);
    private static final int INCARNATION_INCREMENT = 2;

    /** One request to both peers. {@code values} begins with this relay's own. The first round only reads, and has no final number. */
    private record MergeRound(RegisterMerge request, long finalIncarnation, List<RegisterValue> values) {}

    /** A request that is answered once {@code poll} returns true. */
    private record WaitingRequest(BooleanSupplier poll, CompletableFuture<RegisterValue> response) {}

    private final RoleContext context;
    private final String localNode;
    private final RegisterStore store;
    private final RegisterAckMarker ackMarker;
    private final FreshnessTracker freshness;
    private final LaggingReplicaCache laggingReplicas;
    private final Deque<WaitingRequest> waitingRequests = new ArrayDeque<>();
    private final RegisterRecovery recovery;
    private Tick syncedTick = Tick.ZERO;
    private PointEpoch pointEpoch = PointEpoch.NONE;
    private long minimumIncarnation;

    MaxRegister(
            RoleContext context,
            Disk disk,
            AckMarkerStorage ackMarkerStorage,
            Executor diskExecutor,
            FreshnessTracker freshness,
            LaggingReplicaCache laggingReplicas) {
        this.context = context;
        this.localNode = context.node().name();
        this.freshness = freshness;
        this.laggingReplicas = laggingReplicas;
        store = new RegisterStore(disk, diskExecutor, context.loop(), this::pollWaitingRequests);
        ackMarker = new RegisterAckMarker(localNode, ackMarkerStorage, store.getDurableState());
        recovery = new RegisterRecovery(context, store, ackMarker);
    }

    void start() {
        context.endpoint()
                .onRequest(
                        Exchange.class,
                        context.loop(),
                        (_, request) -> exchangeTick(request.candidate(), request.epochId()));
        context.endpoint().onRequest(RegisterMerge.class, context.loop(), (sender, request) -> {
            // The reply must follow the fence: a value read before it could miss a point that is then published with
            // a reply of the sender's previous incarnation.
            store.raiseState(EpochTick.ZERO, Map.of(sender.node(), request.incarnation()));
            observeVotingSet(request.votingSet());
            return respondWhen(() -> store.getDurableState().getIncarnation(sender.node()) >= request.incarnation()
                    && store.getDurableState().votingSet().version()
                            >= request.votingSet().version());
        });
        context.endpoint().onRequest(HandoverRequest.class, context.loop(), (_, request) -> {
            long version = request.votingSet().version();
            observeVotingSet(request.votingSet());
            return respondWhen(() -> store.getDurableState().votingSet().version() >= version)
                    .thenApply(value -> new Handover(value, recovery.getHandoverSeqNo(version)));
        });
        VotingSet storedSet = getVotingSet();
        context.loop().execute(() -> mergePeers(storedSet, 0, 0));
        context.loop().schedulePeriodically(INCARNATION_POLL_INTERVAL, () -> {
            recordAckMarker();
            recovery.maybeTakeHomePosition();
            recovery.maybeTakeUnprovenMerge();
            recovery.maybeLogExpiryWait();
            pollOwnIncarnation();
        });
    }

    /**
     * A peer can learn the number of an earlier incarnation of this relay from the third relay, after it has answered the
     * merge. It would then fence every reply of this process. Adopting that number is what the merge's first round does.
     */
    private void pollOwnIncarnation() {
        if (!isVoting()) {
            return;
        }
        for (String peer : getVotingSet().listRelays()) {
            if (!peer.equals(localNode)) {
                context.endpoint()
                        .call(
                                new Address(peer, Role.RELAY),
                                Lane.CONTROL,
                                new RegisterMerge(0, VotingSet.UNKNOWN),
                                MERGE_TIMEOUT)
                        .thenAcceptAsync(
                                value -> {
                                    pointEpoch = pointEpoch.raiseTo(value.toEpochTick());
                                    store.raiseState(
                                            EpochTick.ZERO, Map.of(localNode, value.getIncarnation(localNode)));
                                },
                                context.loop());
            }
        }
    }

    VotingSet getVotingSet() {
        return store.getPendingState().votingSet();
    }

    boolean isVoting() {
        return recovery.isVoting();
    }

    boolean isJoining() {
        return recovery.isJoining();
    }

    /** Takes the set of a catalog or of a peer. A configuration file is no source, because it may name any relays. */
    void observeVotingSet(VotingSet votingSet) {
        VotingSet previous = getVotingSet();
        if (votingSet.version() <= previous.version()) {
            return;
        }
        boolean voteChanged = !votingSet.findVoter(localNode).equals(previous.findVoter(localNode));
        if (voteChanged && localNode.equals(votingSet.joiningRelay())) {
            store.setVoted(false);
        }
        store.raiseVotingSet(votingSet);
        if (voteChanged) {
            LOG.info("the voting relays are {}", votingSet.listRelays());
            recovery.restartRecovery(votingSet.version());
        }
        if (!recovery.isMerged()) {
            mergePeers(votingSet, 0, 0);
        }
    }

    RegisterStore getStore() {
        return store;
    }

    long getFirstHomeSeqNo() {
        return recovery.getFirstHomeSeqNo();
    }

    PointEpoch getPointEpoch() {
        RegisterState state = store.getPendingState();
        return pointEpoch.raiseTo(new EpochTick(state.tick(), state.epochId()));
    }

    Tick getSyncedTick() {
        return syncedTick;
    }

    /** Returns whether the relay's log has reached every point that was published before this process started. */
    boolean isRecovered() {
        return syncedTick.seqNo() >= recovery.getMinReadSeqNo();
    }

    /** Returns whether the register is back at its minimum read position. Until then, a second disk loss in the region is not covered. */
    boolean hasReachedMinReadSeqNo() {
        RegisterState durable = store.getDurableState();
        return isRecovered() && durable.voted() && durable.tick().seqNo() >= recovery.getMinReadSeqNo();
    }

    void advanceSyncedTick(Tick tick) {
        syncedTick = tick;
    }

    void offerHomePosition(long probeNanoTime, CommitPosition position) {
        recovery.offerHomePosition(
                probeNanoTime,
                position.seqNo(),
                () -> pointEpoch
                        .raiseTo(readValue().toEpochTick())
                        .hasPassedRestores(position.history(), position.seqNo()));
    }

    UnprovenMerge getUnprovenMerge() {
        return recovery.getUnprovenMerge();
    }

    boolean areBothPeersDrained() {
        return recovery.areBothPeersDrained();
    }

    private CompletableFuture<RegisterValue> exchangeTick(Tick candidate, long epochId) {
        if (!isRecovered()
                || Math.max(candidate.seqNo(), store.getPendingState().tick().seqNo()) < recovery.getMinReadSeqNo()) {
            throw ApiException.unavailable("relay [" + localNode + "] is recovering the read point");
        }
        // Two relays have synced the candidate. Waiting for this one too would stop reads while its log is behind.
        return respondWhen(() -> {
            RegisterState durable = store.getDurableState();
            if (durable.tick().seqNo() >= candidate.seqNo()) {
                boolean current = durable.tick().seqNo() >= recovery.getMinReadSeqNo()
                        && durable.getIncarnation(localNode) >= minimumIncarnation;
                if (current && !durable.voted()) {
                    // Otherwise the majority that holds the point could pass for two empty disks after a power loss.
                    store.setVoted(true);
                }
                return current && durable.voted();
            }
            store.raiseState(new EpochTick(candidate, epochId), Map.of());
            return false;
        });
    }

    private CompletableFuture<RegisterValue> respondWhen(BooleanSupplier poll) {
        if (poll.getAsBoolean()) {
            return CompletableFuture.completedFuture(readValue());
        }
        if (waitingRequests.size() == MAX_WAITING_REQUESTS) {
            waitingRequests
                    .removeFirst()
                    .response()
                    .completeExceptionally(ApiException.unavailable("relay [" + localNode + "] is behind"));
        }
        WaitingRequest request = new WaitingRequest(poll, new CompletableFuture<>());
        waitingRequests.add(request);
        return request.response();
    }

    private void pollWaitingRequests() {
        for (int remaining = waitingRequests.size(); remaining > 0; remaining--) {
            WaitingRequest request = waitingRequests.removeFirst();
            if (request.poll().getAsBoolean()) {
                request.response().complete(readValue());
            } else {
                waitingRequests.add(request);
            }
        }
    }

    /** Records the durable state in the acknowledgement marker, and returns whether the register is complete. */
    private boolean recordAckMarker() {
        RegisterState state = store.getDurableState();
        boolean hasReachedMinReadSeqNo = hasReachedMinReadSeqNo()
                && state.votingSet().findVoter(localNode).equals(getVotingSet().findVoter(localNode));
        ackMarker.recordState(state, hasReachedMinReadSeqNo, recovery.hasWaitedForExpiry());
        return hasReachedMinReadSeqNo || recovery.hasAckMarkerProof();
    }

    /** Every reply comes from here, so the acknowledgement marker has each state before another node does. */
    private RegisterValue readValue() {
        RegisterState state = store.getDurableState();
        boolean complete = recordAckMarker();
        Optional<Catalog> tickCatalog = store.findCatalog(state.tick().catalogSeqNo());
        return new RegisterValue(
                localNode,
                state.tick(),
                state.incarnations(),
                getVotingSet(),
                !state.voted(),
                complete,
                freshness.findLagNanos(state.tick()),
                tickCatalog
                        .map(catalog -> laggingReplicas.listReplicas(state.tick(), catalog))
                        .orElse(List.of()),
                state.epochId() != 0
                        ? state.epochId()
                        : tickCatalog
                                .map(Catalog::history)
                                .filter(history -> !history.epochs().isEmpty())
                                .map(History::getLastEpochId)
                                .orElse(0L));
    }

    /**
     * Round 0 learns the previous incarnation number; each later round stores one more on both peers. A newer voting set
     * ends the merge, because a replaced peer may lack the point.
     */
    private void mergePeers(VotingSet votingSet, long incarnation, long finalIncarnation) {
        if (votingSet.findVoter(localNode).isEmpty()) {
            return;
        }
        BooleanSupplier hasPredecessor = () -> store.getDurableState().getIncarnation(localNode) >= incarnation - 1;
        if (!hasPredecessor.getAsBoolean()) {
            respondWhen(hasPredecessor)
                    .whenCompleteAsync((_, _) -> mergePeers(votingSet, incarnation, finalIncarnation), context.loop());
            return;
        }
        MergeRound round = new MergeRound(
                new RegisterMerge(incarnation, votingSet), finalIncarnation, new ArrayList<>(List.of(readValue())));
        votingSet.listRelays().stream()
                .filter(relay -> !relay.equals(localNode))
                .forEach(peer -> mergePeer(peer, round));
    }

    private void mergePeer(String peer, MergeRound round) {
        RegisterMerge request = round.request();
        List<RegisterValue> values = round.values();
        context.endpoint()
                .call(new Address(peer, Role.RELAY), Lane.CONTROL, request, MERGE_TIMEOUT)
                .whenCompleteAsync(
                        (value, failure) -> {
                            if (failure == null) {
                                store.raiseState(value.toEpochTick(), value.incarnations());
                                observeVotingSet(value.votingSet());
                                values.add(value);
                                recovery.recordMergeReply(peer, value);
                                pointEpoch = pointEpoch.raiseTo(value.toEpochTick());
                            }
                            if (request.votingSet().version() != getVotingSet().version()) {
                                return;
                            }
                            recovery.maybeRecoverFromAckMarker(values);
                            if (failure != null) {
                                recovery.maybeForceRecovery(peer, values);
                                context.loop().schedule(MERGE_RETRY_DELAY, () -> mergePeer(peer, round));
                            } else if (values.size()
                                    == request.votingSet().voters().size()) {
                                finishRound(round);
                            } else if (request.incarnation() == 0 && isJoining()) {
                                requestHandover(request.votingSet());
                            }
                        },
                        context.loop());
    }

    /**
     * Must follow the merge of a peer: a leaving relay that restarts on an old disk then learns the new set from it. The
     * register that is handed over lacks the votes of an earlier process of this relay, so only the first one may use it.
     */
    private void requestHandover(VotingSet votingSet) {
        callLeavingRelay(votingSet, () -> !recovery.isMerged(), recovery::acceptHandover);
    }

    /** Repeats the request until the relay answers, {@code isNeeded} returns false, or another set replaces {@code votingSet}. */
    private void callLeavingRelay(VotingSet votingSet, BooleanSupplier isNeeded, Consumer<Handover> replyHandler) {
        String leavingRelay = votingSet.leavingRelay();
        if (leavingRelay == null
                || !isNeeded.getAsBoolean()
                || votingSet.version() != getVotingSet().version()) {
            return;
        }
        context.endpoint()
                .call(
                        new Address(leavingRelay, Role.RELAY),
                        Lane.CONTROL,
                        new HandoverRequest(votingSet),
                        MERGE_TIMEOUT)
                .whenCompleteAsync(
                        (handover, failure) -> {
                            if (failure != null) {
                                context.loop()
                                        .schedule(
                                                MERGE_RETRY_DELAY,
                                                () -> callLeavingRelay(votingSet, isNeeded, replyHandler));
                            } else if (votingSet.version() == getVotingSet().version()) {
                                replyHandler.accept(handover);
                            }
                        },
                        context.loop());
    }

    private void finishRound(MergeRound round) {
        RegisterMerge request = round.request();
        List<RegisterValue> values = round.values();
        long finalIncarnation = request.incarnation() == 0
                ? recovery.getHighestIncarnation() + INCARNATION_INCREMENT
                : round.finalIncarnation();
        if (request.incarnation() < finalIncarnation) {
            long lowestIncarnation = values.stream()
                    .skip(1)
                    .mapToLong(value -> value.getIncarnation(localNode))
                    .min()
                    .orElseThrow();
            mergePeers(
                    request.votingSet(),
                    Math.max(lowestIncarnation + 1, finalIncarnation - INCARNATION_INCREMENT),
                    finalIncarnation);
            return;
        }
        minimumIncarnation = request.incarnation();
        if (recovery.finishMerge(request.incarnation(), values)) {
            callLeavingRelay(request.votingSet(), () -> true, reply -> recovery.mergeLeavingRegister(reply.value()));
        }
    }
}
