package dev.tidemark.index.partition;

import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.index.partition.PartitionProtocol.PartitionRequest;
import dev.tidemark.index.runtime.TaskScope;
import dev.tidemark.index.store.Commit;
import dev.tidemark.index.store.ShardStorage;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node's partitions of one new shard, and the replicas that need them. Confined to the event loop. */
final class PartitionSet {
    private static final Logger LOG = LoggerFactory.getLogger(PartitionSet.class);
    private static final Duration LEASE_DURATION = Duration.ofSeconds(30);

    /** Covers a replica whose first request arrives after the others have fetched the partition. */
    private static final Duration MIN_RETENTION = Duration.ofSeconds(5);

    /** A restarted node opens its own replica of a generation that does not serve up to 60 s after the others. */
    private static final Duration RESTART_RETENTION = Duration.ofSeconds(90);

    /** Whether the node builds the whole shard itself, from hard links to its replica of the same range. */
    enum LinkChoice {
        UNKNOWN,
        ESTIMATING,
        LINKS,
        NO_LINKS
    }

    private record Lease(PartitionRequest request, long expiryNanos) {}

    private record Entry(Partition partition, long addedNanos) {}

    private final ShardId shard;
    private final ShardStorage storage;
    private final long openingId;
    private final EventLoop loop;
    private final Executor executor;
    private final TaskScope scope;
    private final CompletableFuture<Void> loaded = new CompletableFuture<>();
    private final List<Entry> entries = new ArrayList<>();
    private final Map<String, Lease> leasesByNode = new HashMap<>();

    /** The node's own replica uses the storage, so no partition is deleted. */
    private int pinCount;

    private long retainedUntilNanos;
    private boolean collecting;
    private boolean verifying;
    private LinkChoice linkChoice = LinkChoice.UNKNOWN;

    PartitionSet(
            ShardId shard, ShardStorage storage, long openingId, EventLoop loop, Executor executor, TaskScope parent) {
        this.shard = shard;
        this.storage = storage;
        this.openingId = openingId;
        this.loop = loop;
        this.executor = executor;
        retainedUntilNanos = loop.getNanoTime();
        scope = parent.createChild(cause -> {
            LOG.error("Cannot read or delete the partitions of shard {}", shard, cause);
            verifying = false;
            loaded.completeExceptionally(cause);
        });
        scope.submitTask(executor, this::loadPartitions, partitions -> {
            partitions.forEach(this::addPartition);
            retainedUntilNanos += partitions.isEmpty() ? 0 : RESTART_RETENTION.toNanos();
            loaded.complete(null);
        });
    }

    private List<Partition> loadPartitions() throws IOException {
        List<Partition> partitions = new ArrayList<>();
        for (Commit commit : storage.loadCommits()) {
            partitions.add(new Partition(commit, storage.listFiles(commit.id()), 0));
        }
        return partitions;
    }

    ShardStorage getStorage() {
        return storage;
    }

    long getOpeningId() {
        return openingId;
    }

    TaskScope getScope() {
        return scope;
    }

    CompletableFuture<Void> awaitLoad() {
        return loaded;
    }

    boolean isLoaded() {
        return loaded.isDone() && !hasFailed();
    }

    boolean isVerifying() {
        return verifying;
    }

    LinkChoice getLinkChoice() {
        return linkChoice;
    }

    void setLinkChoice(LinkChoice linkChoice) {
        this.linkChoice = linkChoice;
    }

    boolean hasFailed() {
        return loaded.isCompletedExceptionally();
    }

    List<Partition> listPartitions() {
        return entries.stream().map(Entry::partition).toList();
    }

    void addPartition(Partition partition) {
        entries.add(new Entry(partition, loop.getNanoTime()));
    }

    boolean containsCommit(long commitId) {
        return entries.stream().anyMatch(entry -> entry.partition().commit().id() == commitId);
    }

    void renewLease(String node, PartitionRequest request) {
        leasesByNode.put(node, new Lease(request, loop.getNanoTime() + LEASE_DURATION.toNanos()));
    }

    boolean isLeased(HashRange range, long seqNo) {
        return leasesByNode.values().stream().anyMatch(lease -> lease.request().acceptsPartition(range, seqNo));
    }

    void pinPartitions() {
        pinCount++;
    }

    /** The partitions stay for a replica that is reopened, and for peers while the assembled commit is not yet exact. */
    void unpinPartitions() {
        pinCount--;
        collecting = false;
        retainedUntilNanos = loop.getNanoTime() + LEASE_DURATION.toNanos();
    }

    boolean isPinned() {
        return pinCount > 0;
    }

    void setCollecting(boolean collecting) {
        this.collecting = collecting;
    }

    boolean isCollecting() {
        return collecting;
    }

    /** Returns whether no replica has a use for the set. */
    boolean isUnused() {
        return loaded.isDone() && !isPinned() && entries.isEmpty() && leasesByNode.isEmpty();
    }

    /** Deletes the partitions that no replica needs. Without {@code keepsLeases}, only the node's own replica counts. */
    void prunePartitions(boolean keepsLeases) {
        long now = loop.getNanoTime();
        leasesByNode.values().removeIf(lease -> !keepsLeases || now - lease.expiryNanos() >= 0);
        if (!isPinned() && !verifying && (!keepsLeases || now - retainedUntilNanos >= 0)) {
            deleteEntries(entry -> (!keepsLeases || now - entry.addedNanos() >= MIN_RETENTION.toNanos())
                    && !isLeased(entry.partition().getRange(), entry.partition().getSeqNo()));
        }
    }

    void deletePartitions(Predicate<Partition> isObsolete) {
        deleteEntries(entry -> isObsolete.test(entry.partition()));
    }

    private void deleteEntries(Predicate<Entry> isObsolete) {
        for (Entry entry : entries.stream().filter(isObsolete).toList()) {
            entries.remove(entry);
            deleteCommit(entry.partition().commit().id());
        }
    }

    void deleteCommit(long commitId) {
        scope.submitAction(executor, () -> storage.deleteCommit(commitId), () -> {});
    }

    /** Deletes each partition that cannot be read, so that it is fetched or built again. */
    void verifyPartitions() {
        if (verifying) {
            return;
        }
        verifying = true;
        List<Partition> partitions = listPartitions();
        scope.submitTask(
                executor, () -> partitions.stream().filter(this::isUnreadable).toList(), unreadable -> {
                    verifying = false;
                    deletePartitions(unreadable::contains);
                });
    }

    private boolean isUnreadable(Partition partition) {
        try {
            storage.verifyCommit(partition.commit().id());
            return false;
        } catch (IOException | RuntimeException | InternalError e) {
            LOG.error("Shard {} discards its partition {}: {}", shard, partition.getRange(), e.toString());
            return true;
        }
    }
}
