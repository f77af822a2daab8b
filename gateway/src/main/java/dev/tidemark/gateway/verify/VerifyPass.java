package dev.tidemark.gateway.verify;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Futures;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.protocol.shard.ShardSearchRequest;
import dev.tidemark.protocol.verify.HomeVerifyProtocol.StoreChecksums;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Compares replicas with the home store over the whole hash space, a few bounded ranges at a time. Thread-safe. */
final class VerifyPass {
    private static final int WORKER_COUNT = 4;
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);

    /**
     * The parameters of a pass.
     *
     * @param minimumSeqNo a replica is compared only at or past this position
     * @param failureTimeout how long a replica, or home, may fail before it is abandoned
     * @param catchUpTimeout how long a replica may take to reach {@code minimumSeqNo}
     * @param currentTargets fetches the replicas that the catalog lists now, or nothing if home does not answer
     */
    record Options(
            long indexId,
            long minimumSeqNo,
            Duration failureTimeout,
            Duration catchUpTimeout,
            Supplier<Optional<List<ReplicaTarget>>> currentTargets) {}

    private final RoleContext context;
    private final Options options;
    private final List<ReplicaFindings> replicas;
    private final AtomicInteger nextLogNode = new AtomicInteger();
    private final AtomicLong finishedWidth = new AtomicLong();
    private final AtomicLong checkedCount = new AtomicLong();
    private final AtomicLong skippedCount = new AtomicLong();

    VerifyPass(RoleContext context, Options options, List<ReplicaTarget> targets) {
        this.context = context;
        this.options = options;
        this.replicas = targets.stream().map(ReplicaFindings::new).toList();
    }

    List<ReplicaFindings> getFindings() {
        return replicas;
    }

    double getProgress() {
        return (double) finishedWidth.get() / HashRange.HASH_COUNT;
    }

    long getCheckedCount() {
        return checkedCount.get();
    }

    long getSkippedCount() {
        return skippedCount.get();
    }

    /** Blocks until the pass has ended. An interrupt cancels it. */
    void compareReplicas() throws InterruptedException, ExecutionException {
        Queue<HashRange> segments = new ConcurrentLinkedQueue<>(listSegments());
        Callable<Boolean> worker = () -> {
            for (HashRange segment = segments.poll(); segment != null; segment = segments.poll()) {
                compareSegment(segment);
            }
            return true;
        };
        try (ExecutorService workers = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<Boolean> result : workers.invokeAll(Collections.nCopies(WORKER_COUNT, worker))) {
                result.get();
            }
        }
    }

    /** Cuts the hash space at every shard boundary, because regions may serve generations with other shard counts. */
    private List<HashRange> listSegments() {
        TreeSet<Long> bounds = new TreeSet<>();
        LongStream.rangeClosed(0, WORKER_COUNT).forEach(i -> bounds.add(i * HashRange.HASH_COUNT / WORKER_COUNT));
        for (ReplicaFindings replica : replicas) {
            bounds.add(replica.getTarget().range().start());
            bounds.add(replica.getTarget().range().end());
        }
        List<HashRange> segments = new ArrayList<>();
        while (bounds.size() > 1) {
            segments.add(new HashRange(bounds.removeFirst(), bounds.first()));
        }
        return segments;
    }

    private void compareSegment(HashRange segment) throws InterruptedException {
        for (long start = segment.start(); start < segment.end(); ) {
            if (Thread.interrupted()) {
                throw new InterruptedException();
            }
            long end = comparePrefix(new HashRange(start, segment.end()));
            finishedWidth.addAndGet(end - start);
            start = end;
        }
    }

    /** Retries until a prefix of {@code range} is compared on every replica that is not abandoned; returns its end. */
    private long comparePrefix(HashRange range) throws InterruptedException {
        Map<Object, Long> firstFailureNanos = new HashMap<>();
        while (true) {
            List<ReplicaFindings> holders = replicas.stream()
                    .filter(replica -> replica.getTarget().range().contains(range.start()))
                    .filter(replica -> replica.getAbandonReason() == null)
                    .toList();
            if (holders.isEmpty()) {
                return range.end();
            }
            try (RangeComparison comparison =
                    new RangeComparison(context.endpoint(), selectLogNode(), options.indexId())) {
                StoreChecksums home = comparison.comparePrefix(range, holders, options.minimumSeqNo());
                checkedCount.addAndGet(home.documentCount());
                skippedCount.addAndGet(home.changedIds().size());
                return home.checksums().range().end();
            } catch (RangeComparison.ReplicaException e) {
                Optional<List<ReplicaTarget>> listed = options.currentTargets().get();
                e.getCauses().forEach((replica, cause) -> {
                    boolean behind = hasStatus(cause, ShardSearchRequest.TICK_NOT_HELD_STATUS);
                    Duration timeout = behind ? options.catchUpTimeout() : options.failureTimeout();
                    if (listed.isPresent() && !listed.get().contains(replica.getTarget())) {
                        replica.markRetired();
                    } else if (hasFailedFor(timeout, List.of(replica, behind), firstFailureNanos)) {
                        replica.abortComparison(String.valueOf(cause.getMessage()));
                    }
                });
            } catch (CompletionException e) {
                if (hasStatus(Futures.unwrapFailure(e), 404)
                        || hasFailedFor(options.failureTimeout(), Role.LOG, firstFailureNanos)) {
                    throw e;
                }
            }
            Thread.sleep(RETRY_DELAY);
        }
    }

    private boolean hasFailedFor(Duration timeout, Object source, Map<Object, Long> firstFailureNanos) {
        long now = context.loop().getNanoTime();
        return now - firstFailureNanos.computeIfAbsent(source, _ -> now) >= timeout.toNanos();
    }

    private static boolean hasStatus(Throwable failure, int status) {
        return failure instanceof ApiException error && error.getStatus() == status;
    }

    /** Selects the responsive log nodes round-robin, which spreads the scans. It prefers those of this region. */
    private Address selectLogNode() {
        List<String> nodes = context.getTopology().listLogNodes();
        List<String> responsive =
                nodes.stream().filter(context.endpoint()::isResponsive).toList();
        List<String> candidates = Stream.of(
                        responsive.stream().filter(context::isInRegion).toList(), responsive)
                .filter(list -> !list.isEmpty())
                .findFirst()
                .orElse(nodes);
        return new Address(candidates.get(Math.floorMod(nextLogNode.getAndIncrement(), candidates.size())), Role.LOG);
    }
}
