package dev.tidemark.index.verify;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.index.apply.HeldTick;
import dev.tidemark.index.replica.ReplicaManager;
import dev.tidemark.index.store.Snapshot;
import dev.tidemark.protocol.shard.ShardSearchRequest;
import dev.tidemark.protocol.verify.DigestList;
import dev.tidemark.protocol.verify.DocumentDigest;
import dev.tidemark.protocol.verify.RangeChecksums;
import dev.tidemark.protocol.verify.ReplicaVerifyProtocol.ReplicaChecksumRequest;
import dev.tidemark.protocol.verify.ReplicaVerifyProtocol.ReplicaDiscardRequest;
import dev.tidemark.protocol.verify.ReplicaVerifyProtocol.ReplicaListRequest;
import dev.tidemark.protocol.verify.ReplicaVerifyProtocol.SnapshotLease;
import dev.tidemark.protocol.verify.ReplicaVerifyProtocol.SnapshotLeaseRelease;
import dev.tidemark.protocol.verify.ReplicaVerifyProtocol.SnapshotLeaseRequest;
import dev.tidemark.protocol.verify.VerifyExecutor;
import dev.tidemark.transport.Acknowledgement;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.RoleContext;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Answers verification requests from the replicas of one index node. Its leases are confined to the event loop. */
public final class ReplicaVerifyService implements AutoCloseable {
    private static final Duration LEASE_DURATION = Duration.ofMinutes(2);
    private static final int MAX_LEASE_COUNT = 64;
    private static final int MAX_SCAN_BYTES = 1 << 20;
    private static final int MAX_LISTED_DOCUMENT_COUNT = 100_000;

    private record Lease(ShardId shard, HeldTick held, EventLoop.Timer expiry) {}

    private final RoleContext context;
    private final ReplicaManager replicas;
    private final Executor diskExecutor;
    private final VerifyExecutor executor = new VerifyExecutor();
    private final Map<Long, Lease> leases = new HashMap<>();

    /** Registers the handlers. {@code diskExecutor} closes snapshots, which may delete files. */
    public ReplicaVerifyService(RoleContext context, ReplicaManager replicas, Executor diskExecutor) {
        this.context = context;
        this.replicas = replicas;
        this.diskExecutor = diskExecutor;
        Endpoint endpoint = context.endpoint();
        EventLoop loop = context.loop();
        endpoint.onRequest(SnapshotLeaseRequest.class, loop, (_, request) -> grantLease(request));
        endpoint.onMessage(SnapshotLeaseRelease.class, loop, (_, release) -> releaseLease(release.leaseId()));
        endpoint.onRequest(ReplicaChecksumRequest.class, loop, (_, request) -> computeChecksums(request));
        endpoint.onRequest(ReplicaListRequest.class, loop, (_, request) -> listDigests(request));
        endpoint.onRequest(
                ReplicaDiscardRequest.class,
                loop,
                (_, request) -> replicas.discardReplica(request.shard()).thenApply(_ -> new Acknowledgement()));
    }

    private CompletableFuture<SnapshotLease> grantLease(SnapshotLeaseRequest request) {
        if (leases.size() >= MAX_LEASE_COUNT) {
            throw ApiException.rejected(MAX_LEASE_COUNT + " snapshots are leased for verification");
        }
        HeldTick held = replicas.acquireNewestTick(request.shard(), request.minimumSeqNo())
                .orElseThrow(() -> new ApiException(
                        ShardSearchRequest.TICK_NOT_HELD_STATUS,
                        "replica_not_current_exception",
                        "the replica has not reached seq_no [" + request.minimumSeqNo() + "]"));
        // Random, so that the id of a lease from before a restart does not name another snapshot.
        long id = context.random().nextLong();
        leases.put(
                id, new Lease(request.shard(), held, context.loop().schedule(LEASE_DURATION, () -> releaseLease(id))));
        return CompletableFuture.completedFuture(
                new SnapshotLease(id, held.getSeqNo(), held.state().history()));
    }

    private void releaseLease(long id) {
        Lease lease = leases.remove(id);
        if (lease != null) {
            lease.expiry().cancel();
            closeSnapshot(lease.held());
        }
    }

    private void closeSnapshot(HeldTick held) {
        // A replica that has closed meanwhile makes this fail, which must not halt the process.
        CompletableFuture.runAsync(held::close, diskExecutor);
    }

    private CompletableFuture<RangeChecksums> computeChecksums(ReplicaChecksumRequest request) {
        Set<String> excludedIds = new HashSet<>(request.excludedIds());
        RangeChecksums checksums = RangeChecksums.createEmpty(request.range());
        return scanRanges(request.leaseId(), List.of(request.range()), checksums, document -> {
            if (!excludedIds.contains(document.id())) {
                checksums.addDocument(document);
            }
        });
    }

    private CompletableFuture<DigestList> listDigests(ReplicaListRequest request) {
        DigestList list = new DigestList(new ArrayList<>());
        return scanRanges(request.leaseId(), request.ranges(), list, document -> {
            if (list.digests().size() == MAX_LISTED_DOCUMENT_COUNT) {
                throw ApiException.illegalArgument("the differing ranges hold too many documents to list");
            }
            list.digests().add(document);
        });
    }

    private <T> CompletableFuture<T> scanRanges(
            long leaseId, List<HashRange> ranges, T result, Consumer<DocumentDigest> collector) {
        Lease lease = leases.get(leaseId);
        if (lease == null) {
            throw ApiException.unavailable("the lease of the snapshot has expired");
        }
        HeldTick held = lease.held().acquireReference();
        return executor.submitScan(() -> {
                    try {
                        for (HashRange range : ranges) {
                            scanRange(held.snapshot(), range, collector);
                        }
                        return result;
                    } catch (IOException e) {
                        replicas.failReplica(lease.shard(), e);
                        throw ApiException.unavailable("the replica is unreadable: " + e);
                    }
                })
                .whenComplete((_, _) -> closeSnapshot(held));
    }

    private static void scanRange(Snapshot snapshot, HashRange range, Consumer<DocumentDigest> collector)
            throws IOException {
        for (long start = range.start(); start < range.end(); ) {
            Snapshot.Scan scan = snapshot.scanRange(new HashRange(start, range.end()), MAX_SCAN_BYTES);
            scan.documents().forEach(document -> collector.accept(DocumentDigest.ofRecord(document)));
            start = scan.range().end();
        }
    }

    @Override
    public void close() {
        executor.close();
    }
}
