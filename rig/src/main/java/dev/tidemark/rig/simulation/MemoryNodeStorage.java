package dev.tidemark.rig.simulation;

import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.index.store.NodeStorage;
import dev.tidemark.index.store.ShardState;
import dev.tidemark.index.store.ShardStorage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** The commits of one index node, in place of its Lucene files. A commit is durable once it has been written. */
final class MemoryNodeStorage implements NodeStorage {
    /** The contents of one commit. */
    record StoredCommit(ShardState state, List<DocumentRecord.Put> documents, boolean corrupt) {}

    private final String node;
    private final Checkers checkers;
    private final Map<ShardId, NavigableMap<Long, StoredCommit>> commitsByShard = new LinkedHashMap<>();
    private final Map<ShardId, NavigableMap<Long, StoredCommit>> partitionsByShard = new LinkedHashMap<>();
    private long appliedRecordCount;
    private boolean full;
    private boolean errorInjected;

    MemoryNodeStorage(String node, Checkers checkers) {
        this.node = node;
        this.checkers = checkers;
    }

    MemoryNodeStorage copyCommits() {
        MemoryNodeStorage copy = new MemoryNodeStorage(node, checkers);
        commitsByShard.forEach((shard, commits) -> copy.commitsByShard.put(shard, new TreeMap<>(commits)));
        partitionsByShard.forEach((shard, commits) -> copy.partitionsByShard.put(shard, new TreeMap<>(commits)));
        return copy;
    }

    long getAppliedRecordCount() {
        return appliedRecordCount;
    }

    void countAppliedRecord() {
        appliedRecordCount++;
    }

    void setFull(boolean full) {
        this.full = full;
    }

    void corruptCommit(RandomGenerator random) {
        List<Map.Entry<Long, StoredCommit>> entries = new ArrayList<>();
        commitsByShard.values().forEach(commits -> entries.addAll(commits.entrySet()));
        partitionsByShard.values().forEach(commits -> entries.addAll(commits.entrySet()));
        if (!entries.isEmpty()) {
            Map.Entry<Long, StoredCommit> entry = Scenario.selectElement(random, entries);
            entry.setValue(
                    new StoredCommit(entry.getValue().state(), entry.getValue().documents(), true));
        }
    }

    /** Returns whether an operation has failed because of an injected fault. No replica may fail otherwise. */
    boolean hasInjectedError() {
        return errorInjected;
    }

    <T extends IOException> T injectError(T error) {
        errorInjected = true;
        return error;
    }

    void requireSpace() throws IOException {
        if (full) {
            throw injectError(new IOException("No space left on device"));
        }
    }

    @Override
    public List<ShardId> listShards() {
        return List.copyOf(commitsByShard.keySet());
    }

    @Override
    public ShardStorage openShard(ShardId shard, Layout layout, Consumer<Throwable> onFailure) {
        checkers.durability().recordShardOpening(new ReplicaId(node, shard));
        return new MemoryShardStorage(
                this,
                new ReplicaId(node, shard),
                commitsByShard.computeIfAbsent(shard, _ -> new TreeMap<>()),
                checkers);
    }

    @Override
    public List<ShardId> listPartitionedShards() {
        return List.copyOf(partitionsByShard.keySet());
    }

    @Override
    public ShardStorage openPartitions(ShardId shard, Layout layout) {
        return new MemoryShardStorage(
                this,
                new ReplicaId(node, shard),
                partitionsByShard.computeIfAbsent(shard, _ -> new TreeMap<>()),
                checkers);
    }

    @Override
    public void deletePartitions(ShardId shard) {
        partitionsByShard.remove(shard);
    }

    @Override
    public String describeShard(ShardId shard) {
        return new ReplicaId(node, shard).toString();
    }

    @Override
    public void deleteShard(ShardId shard) {
        checkers.durability().checkShardDeletion(new ReplicaId(node, shard));
        commitsByShard.remove(shard);
    }
}
