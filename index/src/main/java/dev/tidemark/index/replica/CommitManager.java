package dev.tidemark.index.replica;

import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.core.settings.IndexSettings;
import dev.tidemark.index.apply.HeldTick;
import dev.tidemark.index.apply.HeldTicks;
import dev.tidemark.index.runtime.TaskScope;
import dev.tidemark.index.store.Commit;
import dev.tidemark.index.store.ShardStorage;
import dev.tidemark.index.store.Snapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Writes, verifies and deletes the commits of one replica. Confined to the event loop.
 *
 * <p>A regular commit is made from the snapshot at the published point, never a later one, so the replica always has a
 * commit from which it can replay to the point (I5). Only a backfill or a peer copy adds a commit past the point, and
 * the commit at the point then stays until the point has passed the new one.
 */
final class CommitManager {
    private static final Duration LEASE_DURATION = Duration.ofSeconds(30);
    private static final int MAX_PROGRESS_INTERVAL_COUNT = 6;
    private static final long SCRUB_BYTES_PER_SECOND = 8 << 20;
    private static final Comparator<Commit> AGE_ORDER = Comparator.comparingLong(Commit::getSeqNo)
            .thenComparing(commit -> commit.state().isExact())
            .thenComparingLong(Commit::id);

    /** Keeps a commit on disk while a peer copies it. */
    private record Lease(long commitId, long expiryNanos) {}

    private final TaskScope scope;
    private final ShardStorage storage;
    private final EventLoop loop;
    private final RandomGenerator random;
    private final Executor executor;
    private final long commitIntervalNanos;
    private final long scrubIntervalNanos;

    /** Oldest first. */
    private final List<Commit> commits = new ArrayList<>();

    private final List<Commit> obsoleteCommits = new ArrayList<>();
    private final Map<String, Lease> leasesByNode = new HashMap<>();
    /** The writer's newest snapshot, to which this holds no reference, and whether it has been committed. */
    private @Nullable Snapshot writerSnapshot;

    private boolean writerSnapshotCommitted;
    private int runningTaskCount;
    private int progressIntervalCount = 1;
    private boolean reachedPoint;
    private boolean writingPoint;
    private boolean writingProgress;
    private boolean scrubbing;
    private long nextPointCommitNanos;
    private long nextProgressCommitNanos;
    private long nextScrubNanos;

    CommitManager(NodeServices services, TaskScope scope, ShardStorage storage, Executor executor) {
        this.scope = scope;
        this.storage = storage;
        loop = services.context().loop();
        random = services.context().random();
        this.executor = executor;
        commitIntervalNanos =
                services.context().settings().get(IndexSettings.COMMIT_INTERVAL).toNanos();
        scrubIntervalNanos =
                services.context().settings().get(IndexSettings.SCRUB_INTERVAL).toNanos();
        nextPointCommitNanos = loop.getNanoTime();
        nextProgressCommitNanos = loop.getNanoTime() + commitIntervalNanos;
        nextScrubNanos = loop.getNanoTime() + scrubIntervalNanos;
    }

    void addCommit(Commit commit) {
        commits.removeIf(existing -> existing.id() == commit.id());
        obsoleteCommits.removeIf(existing -> existing.id() == commit.id());
        commits.add(commit);
        commits.sort(AGE_ORDER);
    }

    /** Adds the exact commit that ends a backfill or a copy. No earlier backfill will be resumed. */
    void addRestoredCommit(Commit commit) {
        retireCommits(existing -> !existing.state().isExact());
        progressIntervalCount = 1;
        addCommit(commit);
    }

    void retireCommits(Predicate<Commit> isObsolete) {
        List<Commit> retired = commits.stream().filter(isObsolete).toList();
        commits.removeAll(retired);
        obsoleteCommits.addAll(retired);
    }

    /** Returns the commits, oldest first. */
    List<Commit> listCommits() {
        return List.copyOf(commits);
    }

    Optional<Commit> findNewestCommit() {
        return commits.reversed().stream().findFirst();
    }

    Optional<Commit> findExactCommit(long maximumSeqNo) {
        return commits.reversed().stream()
                .filter(commit -> commit.state().isExact() && commit.getSeqNo() <= maximumSeqNo)
                .findFirst();
    }

    /** Returns the oldest commit at or after {@code startSeqNo}, or that position if there is none. */
    long findOldestSeqNo(long startSeqNo) {
        return commits.stream()
                .mapToLong(Commit::getSeqNo)
                .filter(seqNo -> seqNo >= startSeqNo)
                .findFirst()
                .orElse(startSeqNo);
    }

    /**
     * Keeps the commit for the next request of {@code peerNode}, in place of any other. Returns false if it has been
     * deleted.
     */
    boolean renewLease(String peerNode, long commitId) {
        Predicate<Commit> matchesId = commit -> commit.id() == commitId;
        boolean exists =
                commits.stream().anyMatch(matchesId) || obsoleteCommits.stream().anyMatch(matchesId);
        if (exists) {
            leasesByNode.put(peerNode, new Lease(commitId, loop.getNanoTime() + LEASE_DURATION.toNanos()));
        }
        return exists;
    }

    void endLease(String peerNode, long commitId) {
        leasesByNode.computeIfPresent(peerNode, (_, lease) -> lease.commitId() == commitId ? null : lease);
    }

    /** Runs a task that reads commits. None is deleted meanwhile. */
    <T> void submitTask(TaskScope.Task<T> task, Consumer<T> onResult) {
        runningTaskCount++;
        scope.submitTask(executor, task, result -> {
            runningTaskCount--;
            onResult.accept(result);
        });
    }

    /** Notes a snapshot of the writer. At a tick that is committed already, it has the same documents in fewer files. */
    void observeWriterSnapshot(Snapshot snapshot) {
        writerSnapshotCommitted &= snapshot.equals(writerSnapshot);
        writerSnapshot = snapshot;
    }

    /** Commits the newest of {@code heldTicks} at or before the point, once per interval or if {@code urgent}. */
    void maybeCommitPoint(HeldTicks heldTicks, long pointSeqNo, boolean urgent) {
        // The commit from which the replica has caught up may be older than the log that the relays keep (I5).
        boolean reachesPoint = !reachedPoint && heldTicks.containsTick(pointSeqNo);
        if (writingPoint || (!urgent && !reachesPoint && loop.getNanoTime() - nextPointCommitNanos < 0)) {
            return;
        }
        reachedPoint |= reachesPoint;
        HeldTick held = heldTicks.findNewest(pointSeqNo).orElse(null);
        Commit previous = findExactCommit(pointSeqNo).orElse(null);
        if (held == null) {
            return;
        }
        boolean reopened = !writerSnapshotCommitted && held.snapshot().equals(writerSnapshot);
        if (previous != null && previous.getSeqNo() >= held.getSeqNo() + (reopened ? 1 : 0)) {
            return;
        }
        writerSnapshotCommitted |= reopened;
        writingPoint = true;
        writeCommit(held.acquireReference(), previous, false, commit -> {
            writingPoint = false;
            nextPointCommitNanos = loop.getNanoTime() + commitIntervalNanos;
            addCommit(commit);
        });
    }

    boolean isProgressCommitDue() {
        return !writingProgress && loop.getNanoTime() - nextProgressCommitNanos >= 0;
    }

    /** Takes over the snapshot of an unfinished backfill, and commits it unless another is being committed. */
    void commitProgress(HeldTick held) {
        if (!isProgressCommitDue()) {
            scope.releaseResource(executor, held);
            return;
        }
        writingProgress = true;
        writeCommit(held, null, false, commit -> {
            writingProgress = false;
            // Each commit stalls the shard for a flush and leaves a small segment, so a long backfill commits less
            // often.
            progressIntervalCount = Math.min(2 * progressIntervalCount, MAX_PROGRESS_INTERVAL_COUNT);
            // The shards of a region start together, and must not all stall at once.
            nextProgressCommitNanos = loop.getNanoTime()
                    + (long) (random.nextDouble(0.5, 1) * progressIntervalCount * commitIntervalNanos);
            addCommit(commit);
        });
    }

    /** Takes over, commits and warms the first exact snapshot after a backfill. Verifying it fills the page cache. */
    void commitBackfillResult(HeldTick held, Runnable onCommitted) {
        writeCommit(held, null, true, commit -> {
            addRestoredCommit(commit);
            onCommitted.run();
        });
    }

    /**
     * Verifies the next part of the newest commit if that is due, or all of it if {@code forced}. Searches verify only
     * the blocks that they read.
     */
    void maybeScrub(boolean forced) {
        if (scrubbing || commits.isEmpty() || (!forced && loop.getNanoTime() - nextScrubNanos < 0)) {
            return;
        }
        scrubbing = true;
        long commitId =
                findExactCommit(Long.MAX_VALUE).orElse(commits.getLast()).id();
        submitTask(() -> forced ? storage.verifyCommit(commitId) : storage.scrubCommit(commitId), byteCount -> {
            scrubbing = false;
            long pacedNanos =
                    Duration.ofSeconds(byteCount / SCRUB_BYTES_PER_SECOND).toNanos();
            nextScrubNanos = loop.getNanoTime() + Math.max(scrubIntervalNanos, pacedNanos);
        });
    }

    /**
     * Keeps the newest commit, the newest exact one at or before the point, and the exact ones past the point. Without
     * {@code keepsLeases}, it keeps no other commit for a peer.
     */
    void pruneCommits(long pointSeqNo, boolean keepsLeases) {
        Commit base = findExactCommit(pointSeqNo).orElse(null);
        retireCommits(commit -> commit.state().isExact()
                ? base != null && AGE_ORDER.compare(commit, base) < 0
                : !commit.equals(commits.getLast()));
        leasesByNode.values().removeIf(lease -> !keepsLeases || loop.getNanoTime() - lease.expiryNanos() >= 0);
        for (Commit commit : List.copyOf(obsoleteCommits)) {
            if (runningTaskCount == 0
                    && leasesByNode.values().stream().noneMatch(lease -> lease.commitId() == commit.id())) {
                obsoleteCommits.remove(commit);
                scope.submitAction(executor, () -> storage.deleteCommit(commit.id()), () -> {});
            }
        }
    }

    private void writeCommit(HeldTick held, @Nullable Commit replaceable, boolean verified, Consumer<Commit> onDone) {
        submitTask(
                () -> {
                    try (held) {
                        Commit commit = storage.writeCommit(held.snapshot(), held.state(), replaceable);
                        if (verified) {
                            storage.verifyCommit(commit.id());
                            storage.finishBackfill(held.snapshot());
                        }
                        return commit;
                    }
                },
                onDone);
    }
}
