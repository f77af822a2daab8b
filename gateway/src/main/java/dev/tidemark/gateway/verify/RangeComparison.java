package dev.tidemark.gateway.verify;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Futures;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.protocol.verify.DigestList;
import dev.tidemark.protocol.verify.HomeVerifyProtocol.StoreChecksumRequest;
import dev.tidemark.protocol.verify.HomeVerifyProtocol.StoreChecksums;
import dev.tidemark.protocol.verify.HomeVerifyProtocol.StoreListRequest;
import dev.tidemark.protocol.verify.RangeChecksums;
import dev.tidemark.protocol.verify.ReplicaVerifyProtocol.ReplicaChecksumRequest;
import dev.tidemark.protocol.verify.ReplicaVerifyProtocol.ReplicaListRequest;
import dev.tidemark.protocol.verify.ReplicaVerifyProtocol.SnapshotLease;
import dev.tidemark.protocol.verify.ReplicaVerifyProtocol.SnapshotLeaseRelease;
import dev.tidemark.protocol.verify.ReplicaVerifyProtocol.SnapshotLeaseRequest;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;

/**
 * One attempt to compare a prefix of a hash range on one log node with the replicas that hold it. It blocks.
 *
 * <p>Each replica leases a snapshot at some position W, and home is then read at a position M at or past every W. With
 * B the least W, a document whose {@code seqNo} at M is at most B has not changed between B and M, so every replica
 * must hold exactly that state. Home names the other ids, and both sides leave them out.
 */
final class RangeComparison implements AutoCloseable {
    private static final Duration LEASE_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration SCAN_TIMEOUT = Duration.ofSeconds(60);
    private static final int RANGES_PER_LISTING = 8;

    /** Replicas did not answer. Any other exception of a comparison is a failure of the log node. */
    static final class ReplicaException extends RuntimeException {
        private final transient Map<ReplicaFindings, Throwable> causes;

        ReplicaException(Map<ReplicaFindings, Throwable> causes) {
            super(null, null, false, false);
            this.causes = causes;
        }

        Map<ReplicaFindings, Throwable> getCauses() {
            return causes;
        }
    }

    private record Descent(List<Difference> differences, boolean incomplete) {}

    private final Endpoint endpoint;
    private final Address logNode;
    private final long indexId;
    private final Map<ReplicaFindings, SnapshotLease> leases = new LinkedHashMap<>();

    RangeComparison(Endpoint endpoint, Address logNode, long indexId) {
        this.endpoint = endpoint;
        this.logNode = logNode;
        this.indexId = indexId;
    }

    /** Returns home's side of the compared prefix. Adds to the findings only if it returns. */
    StoreChecksums comparePrefix(HashRange range, List<ReplicaFindings> replicas, long minimumSeqNo) {
        callReplicas(
                replicas,
                replica -> new SnapshotLeaseRequest(replica.getTarget().shard(), minimumSeqNo),
                LEASE_TIMEOUT,
                leases);
        LongSummaryStatistics positions =
                leases.values().stream().mapToLong(SnapshotLease::seqNo).summaryStatistics();
        StoreChecksums home = callHome(new StoreChecksumRequest(indexId, range, positions.getMin(), positions.getMax()))
                .join();
        leases.forEach((replica, lease) -> {
            // Repairing such a replica would discard the only copy of its history.
            if (lease.history().conflictsWith(lease.seqNo(), home.history(), home.mark())) {
                throw new ReplicaException(
                        Map.of(replica, ApiException.unavailable("its history conflicts with the history of home")));
            }
        });
        HashRange prefix = home.checksums().range();
        Map<ReplicaFindings, RangeChecksums> checksums = new LinkedHashMap<>();
        callReplicas(
                replicas,
                replica -> new ReplicaChecksumRequest(getLease(replica).id(), prefix, home.changedIds()),
                SCAN_TIMEOUT,
                checksums);
        Map<ReplicaFindings, Descent> descents = new LinkedHashMap<>();
        checksums.forEach((replica, actual) -> descents.put(
                replica, descendIntoRanges(replica, home.checksums().listDifferingRanges(actual))));
        descents.forEach(
                (replica, descent) -> replica.addRange(prefix.getWidth(), descent.differences(), descent.incomplete()));
        return home;
    }

    private Descent descendIntoRanges(ReplicaFindings replica, List<HashRange> ranges) {
        SnapshotLease lease = getLease(replica);
        List<Difference> differences = new ArrayList<>();
        for (int i = 0; i < ranges.size(); i += RANGES_PER_LISTING) {
            if (differences.size() >= replica.getRemainingCapacity()) {
                return new Descent(differences, true);
            }
            List<HashRange> listed = List.copyOf(ranges.subList(i, Math.min(i + RANGES_PER_LISTING, ranges.size())));
            CompletableFuture<DigestList> expected = callHome(new StoreListRequest(indexId, listed, lease.seqNo()));
            Map<ReplicaFindings, DigestList> actual = new LinkedHashMap<>();
            callReplicas(List.of(replica), _ -> new ReplicaListRequest(lease.id(), listed), SCAN_TIMEOUT, actual);
            differences.addAll(Difference.compareDocuments(
                    expected.join().digests(),
                    Objects.requireNonNull(actual.get(replica)).digests(),
                    lease.seqNo()));
        }
        return new Descent(differences, false);
    }

    private SnapshotLease getLease(ReplicaFindings replica) {
        return Objects.requireNonNull(leases.get(replica));
    }

    private <R> CompletableFuture<R> callHome(Request<R> request) {
        return endpoint.call(logNode, Lane.BULK, request, SCAN_TIMEOUT);
    }

    /** Calls the replicas in parallel. Fills {@code responses} also if it then throws for those that failed. */
    private <R> void callReplicas(
            List<ReplicaFindings> replicas,
            Function<ReplicaFindings, Request<R>> requestFactory,
            Duration timeout,
            Map<ReplicaFindings, R> responses) {
        Map<ReplicaFindings, CompletableFuture<R>> calls = new LinkedHashMap<>();
        replicas.forEach(replica -> calls.put(
                replica,
                endpoint.call(replica.getTarget().getAddress(), Lane.BULK, requestFactory.apply(replica), timeout)));
        Map<ReplicaFindings, Throwable> failures = new LinkedHashMap<>();
        calls.forEach((replica, call) -> {
            try {
                responses.put(replica, call.join());
            } catch (CompletionException e) {
                failures.put(replica, Futures.unwrapFailure(e));
            }
        });
        if (!failures.isEmpty()) {
            throw new ReplicaException(failures);
        }
    }

    @Override
    public void close() {
        leases.forEach((replica, lease) ->
                endpoint.send(replica.getTarget().getAddress(), Lane.CONTROL, new SnapshotLeaseRelease(lease.id())));
    }
}
