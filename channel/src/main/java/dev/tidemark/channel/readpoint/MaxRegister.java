package dev.tidemark.channel.readpoint;

import dev.tidemark.channel.readpoint.RegisterProtocol.Exchange;
import dev.tidemark.channel.readpoint.RegisterProtocol.RegisterMerge;
import dev.tidemark.channel.readpoint.RegisterProtocol.RegisterValue;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.record.Tick;
import dev.tidemark.core.runtime.Disk;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One relay's part of the max-register, with its restart rule (I9). Any disk may be an old copy, so after every start
 * the register answers only at or above a floor that covers all points published before. The floor comes from merging
 * both other registers, or from home's commit position. Confined to the loop.
 */
final class MaxRegister {
    private static final Logger LOG = LoggerFactory.getLogger(MaxRegister.class);
    private static final long UNKNOWN_FLOOR = Long.MAX_VALUE;
    private static final int MAX_WAITING_REQUESTS = 4_096;
    private static final Duration MERGE_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration MERGE_RETRY_DELAY = Duration.ofMillis(100);

    /** A request that is answered once {@code poll} returns true. */
    private record WaitingRequest(BooleanSupplier poll, CompletableFuture<RegisterValue> response) {}

    private final RoleContext context;
    private final String localNode;
    private final RegisterStore store;
    private final FreshnessTracker freshness;
    private final Deque<WaitingRequest> waitingRequests = new ArrayDeque<>();
    private Tick syncedTick = Tick.ZERO;
    private long floorSeqNo = UNKNOWN_FLOOR;
    private long minimumIncarnation;

    MaxRegister(RoleContext context, Disk disk, Executor diskExecutor, FreshnessTracker freshness) {
        this.context = context;
        this.localNode = context.node().name();
        this.freshness = freshness;
        store = new RegisterStore(disk, diskExecutor, context.loop(), this::pollWaitingRequests);
    }

    void start() {
        context.endpoint().onRequest(Exchange.class, context.loop(), (_, request) -> exchange(request.candidate()));
        context.endpoint().onRequest(RegisterMerge.class, context.loop(), (sender, request) -> {
            // The reply must follow the fence: a value read before it could miss a point that is then published with
            // a reply of the sender's previous incarnation.
            store.raise(Tick.ZERO, Map.of(sender.node(), request.incarnation()));
            return respondWhen(() -> store.getDurableState().getIncarnation(sender.node()) >= request.incarnation());
        });
        context.loop().execute(() -> mergePeers(0));
    }

    RegisterStore getStore() {
        return store;
    }

    Tick getSyncedTick() {
        return syncedTick;
    }

    /** Returns whether the relay's log has reached every point that was published before this process started. */
    boolean isRecovered() {
        return syncedTick.seqNo() >= floorSeqNo;
    }

    /** Returns whether the register is back at its floor. Until then, a second disk loss in the region is not covered. */
    boolean hasReachedFloor() {
        return isRecovered() && store.getDurableState().tick().seqNo() >= floorSeqNo;
    }

    void advanceSyncedTick(Tick tick) {
        syncedTick = tick;
        pollWaitingRequests();
    }

    /** Takes a bound on all points published before this process started. The lowest bound serves soonest. */
    void offerFloor(long seqNo) {
        if (floorSeqNo == UNKNOWN_FLOOR) {
            LOG.info("the read point resumes at or after seq_no {}", seqNo);
        }
        floorSeqNo = Math.min(floorSeqNo, seqNo);
    }

    private CompletableFuture<RegisterValue> exchange(Tick candidate) {
        if (!isRecovered()
                || Math.max(candidate.seqNo(), store.getPendingState().tick().seqNo()) < floorSeqNo) {
            throw ApiException.unavailable("relay [" + localNode + "] is recovering the read point");
        }
        // I5: a relay confirms only a tick that it has synced, so the log through a point is on a majority of the
        // disks.
        return respondWhen(() -> {
            RegisterState durable = store.getDurableState();
            if (durable.tick().seqNo() >= candidate.seqNo()) {
                return durable.tick().seqNo() >= floorSeqNo
                        && durable.tick().seqNo() <= syncedTick.seqNo()
                        && durable.getIncarnation(localNode) >= minimumIncarnation;
            }
            if (candidate.seqNo() <= syncedTick.seqNo()) {
                store.raise(candidate, Map.of());
            }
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

    private RegisterValue readValue() {
        RegisterState state = store.getDurableState();
        return new RegisterValue(
                localNode,
                state.tick(),
                state.incarnations(),
                !state.hasPublishedTick(),
                freshness.findLagNanos(state.tick()));
    }

    /** Round 0 learns the previous incarnation number; the next round stores a higher one on both peers. */
    private void mergePeers(long incarnation) {
        List<String> peers = context
                .getTopology()
                .listVotingRelays(context.node().region())
                .stream()
                .filter(relay -> !relay.equals(localNode))
                .toList();
        List<RegisterValue> values = new ArrayList<>(List.of(readValue()));
        for (String peer : peers) {
            mergePeer(peer, incarnation, value -> {
                values.add(value);
                if (values.size() <= peers.size()) {
                    return;
                }
                if (incarnation == 0) {
                    mergePeers(store.getPendingState().getIncarnation(localNode) + 1);
                    return;
                }
                minimumIncarnation = incarnation;
                // Two empty registers may be the majority that held the point. Then only home can bound it.
                if (values.stream().filter(RegisterValue::empty).count() < 2) {
                    offerFloor(store.getPendingState().tick().seqNo());
                }
            });
        }
    }

    private void mergePeer(String peer, long incarnation, Consumer<RegisterValue> onMerged) {
        context.endpoint()
                .call(new Address(peer, Role.RELAY), Lane.CONTROL, new RegisterMerge(incarnation), MERGE_TIMEOUT)
                .whenCompleteAsync(
                        (value, failure) -> {
                            if (failure == null) {
                                store.raise(value.tick(), value.incarnations());
                                onMerged.accept(value);
                            } else {
                                context.loop()
                                        .schedule(MERGE_RETRY_DELAY, () -> mergePeer(peer, incarnation, onMerged));
                            }
                        },
                        context.loop());
    }
}
