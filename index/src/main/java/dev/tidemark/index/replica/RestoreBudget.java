package dev.tidemark.index.replica;

import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.index.store.DiskPressure;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/** What the replicas of a node may use for restoring themselves, during one update of all of them. */
final class RestoreBudget {
    /**
     * More copies share the same link, so each takes longer. Its peer keeps the commit on disk meanwhile, and the
     * replay after it grows. The limit is per index, so that a small index does not wait for a large one.
     */
    private static final int MAX_COPY_COUNT = 2;

    private final int backfillWindowSize;
    private final DiskPressure diskPressure;
    private final Map<Long, Integer> copyCountsByIndexId = new HashMap<>();

    /** {@code nodeWindowSize} is the count of chunks in flight for all backfills of {@code replicas} together. */
    RestoreBudget(Collection<Replica> replicas, int nodeWindowSize, DiskPressure diskPressure) {
        this.diskPressure = diskPressure;
        long backfillCount = replicas.stream().filter(Replica::isBackfilling).count();
        backfillWindowSize = (int) Math.max(1, nodeWindowSize / Math.max(1, backfillCount));
        replicas.stream().filter(Replica::isCopying).map(Replica::getShard).forEach(this::tryBeginCopy);
    }

    int getBackfillWindowSize() {
        return backfillWindowSize;
    }

    DiskPressure getDiskPressure() {
        return diskPressure;
    }

    /** Returns whether a copy of {@code shard} may start at full speed, and counts it. */
    boolean tryBeginCopy(ShardId shard) {
        return copyCountsByIndexId.merge(shard.indexId(), 1, Integer::sum) <= MAX_COPY_COUNT;
    }
}
