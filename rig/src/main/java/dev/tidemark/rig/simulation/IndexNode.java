package dev.tidemark.rig.simulation;

import dev.tidemark.channel.backfill.BackfillClient;
import dev.tidemark.channel.client.RelayChannelClient;
import dev.tidemark.channel.readpoint.RegionLink;
import dev.tidemark.channel.readpoint.RelayRegionLink;
import dev.tidemark.channel.readpoint.ReplicaStatus;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.Tick;
import dev.tidemark.core.resources.WorkClass;
import dev.tidemark.index.apply.HeldTick;
import dev.tidemark.index.replica.NodeServices;
import dev.tidemark.index.replica.ReplicaManager;
import dev.tidemark.index.runtime.IndexMetrics;
import dev.tidemark.protocol.shard.ShardSearchRequest;
import dev.tidemark.simulator.SimulatedDisk;
import dev.tidemark.simulator.SimulatedResources;
import dev.tidemark.transport.Request;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The index role of one process: the real replicas on the in-memory storage, observed by the checkers. */
final class IndexNode {
    /** Reads every document of {@code shards} at the tick {@code seqNo}, in place of a search. */
    record ScanRequest(List<ShardId> shards, long seqNo) implements Request<ScanResponse> {
        @Override
        public Class<ScanResponse> getResponseType() {
            return ScanResponse.class;
        }
    }

    /** The documents of all requested shards. */
    record ScanResponse(List<DocumentRecord.Put> documents) {}

    /** A read with a {@code cpuTime} passes the node's read queue. Any other is answered after a random delay. */
    record ReadCost(SimulatedResources resources, Duration cpuTime) {}

    private final NodeSpec spec;
    private final MemoryNodeStorage storage;
    private final Checkers checkers;
    private final ReplicaManager manager;
    private final Map<ShardId, ReplicaStatus> statuses = new LinkedHashMap<>();
    private int failureCount;

    IndexNode(
            RoleContext context,
            MemoryNodeStorage storage,
            Executor positionExecutor,
            Checkers checkers,
            ReadCost readCost) {
        this.spec = context.node();
        this.storage = storage;
        this.checkers = checkers;
        RelayChannelClient channel = RelayChannelClient.start(context);
        NodeServices services = new NodeServices(
                context,
                storage,
                (afterSeqNo, history, filter, listener) -> channel.subscribe(
                        afterSeqNo,
                        history,
                        filter,
                        checkers.order().checkStream(spec.name(), afterSeqNo, filter, listener)),
                new BackfillClient(context)::fetchFromHome,
                IndexMetrics.registerMeters(context.metrics()));
        manager = new ReplicaManager(
                services,
                storage.listShards(),
                listener -> new CheckedLink(context, channel, positionExecutor, listener));
        context.endpoint()
                .onRequest(
                        ScanRequest.class,
                        readCost.cpuTime().isZero() ? context.resources().getExecutor(WorkClass.APPLY) : context.loop(),
                        (_, request) -> queueResponse(scanShards(request), readCost));
    }

    Map<ShardId, ReplicaStatus> getStatuses() {
        return statuses;
    }

    /** Counts the failures of replicas in this process. Each has an injected disk fault as its cause. */
    int getFailureCount() {
        return failureCount;
    }

    boolean holdsTick(ShardId shard, Tick tick) {
        ReplicaStatus status = statuses.get(shard);
        return status != null && status.heldTicks().contains(tick);
    }

    /** As a search does, the read has acquired its tick before it waits. */
    private static CompletableFuture<ScanResponse> queueResponse(ScanResponse response, ReadCost cost) {
        if (cost.cpuTime().isZero()) {
            return CompletableFuture.completedFuture(response);
        }
        return cost.resources()
                .getScheduler()
                .getReadQueue()
                .submitRead(false, 0, () -> {
                    cost.resources().consumeCpu(cost.cpuTime());
                    return response;
                })
                .exceptionally(failure -> {
                    throw ApiException.rejected("the search queue " + failure.getMessage());
                });
    }

    private ScanResponse scanShards(ScanRequest request) {
        List<DocumentRecord.Put> documents = new ArrayList<>();
        for (ShardId shard : request.shards()) {
            documents.addAll(readDocuments(shard, request.seqNo())
                    .orElseThrow(() -> new ApiException(
                            ShardSearchRequest.TICK_NOT_HELD_STATUS,
                            "tick_not_held",
                            shard + " lacks " + request.seqNo())));
        }
        return new ScanResponse(documents);
    }

    private Optional<List<DocumentRecord.Put>> readDocuments(ShardId shard, long seqNo) {
        return manager.acquireTick(shard, seqNo).map(acquired -> {
            try (HeldTick held = acquired.held()) {
                checkers.read().checkLayout(shard, seqNo, acquired.layout());
                return ((MemorySnapshot) held.snapshot()).listDocuments();
            }
        });
    }

    private final class CheckedLink implements RegionLink {
        private final RegionLink delegate;
        private long pointSeqNo;

        CheckedLink(
                RoleContext context, RelayChannelClient channel, Executor positionExecutor, Consumer<View> listener) {
            delegate = RelayRegionLink.start(
                    context, new SimulatedDisk(), positionExecutor, channel::isReceiving, () -> null, view -> {
                        channel.observeView(view);
                        checkers.observePoint(spec.region(), view.point());
                        pointSeqNo = view.point().seqNo();
                        listener.accept(view);
                    });
        }

        @Override
        public void updateReplica(ReplicaStatus status) {
            ReplicaId replica = new ReplicaId(spec.name(), status.shard());
            ReplicaStatus previous = statuses.put(status.shard(), status);
            for (Tick tick : status.heldTicks()) {
                if (previous == null || !previous.heldTicks().contains(tick)) {
                    checkers.read().checkHeldTick(replica, tick, readDocuments(status.shard(), tick.seqNo()));
                    checkers.durability().recordHeldTick(replica, tick);
                    checkers.cutover().recordHeldTick(spec.region(), status.shard(), tick);
                }
            }
            if (status.getState() == ReplicaStatus.State.FAILED
                    && !storage.hasInjectedError()
                    && !holdsLostTick(previous)) {
                throw new AssertionError("replica " + replica + " failed without a disk fault; see the log");
            }
            failureCount += status.getState() == ReplicaStatus.State.FAILED ? 1 : 0;
            delegate.updateReplica(status);
        }

        /** Such a replica must fail once its region follows a restored home. */
        private boolean holdsLostTick(@Nullable ReplicaStatus status) {
            return status != null && !status.heldTicks().stream().allMatch(checkers.read().history::containsTick);
        }

        @Override
        public void removeReplica(ShardId shard) {
            statuses.remove(shard);
            checkers.durability().recordWithdrawal(new ReplicaId(spec.name(), shard), pointSeqNo);
            delegate.removeReplica(shard);
        }
    }
}
