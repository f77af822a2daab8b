package dev.tidemark.index.replica;

import dev.tidemark.channel.readpoint.RegionLink;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.index.apply.HeldTick;
import dev.tidemark.index.replica.ReplicaManager.AcquiredTick;
import dev.tidemark.index.store.ShardStorage;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * The layouts that one replica's generation has had, from the catalogs that its node has seen. {@link #attachLayout} is thread-safe; the
 * rest is confined to the event loop.
 */
final class ShardLayouts {
    private final ShardId shard;
    private final ShardStorage storage;
    private final NavigableMap<Long, Layout> layoutsByDefinitionSeqNo = new ConcurrentSkipListMap<>();
    private final List<Runnable> listeners = new ArrayList<>();
    private long newestSeqNo;

    /** Whether the latest catalog lacks the generation, so that only the point's catalog can add a layout. */
    private boolean generationEnded;

    ShardLayouts(ShardId shard, ShardStorage storage) {
        this.shard = shard;
        this.storage = storage;
    }

    void observeView(RegionLink.View view) {
        addLayout(view.pointCatalog());
        addLayout(view.latestCatalog());
        generationEnded = findGeneration(view.latestCatalog()).isEmpty();
        // Reads that began before the point's definition may still use the previous one.
        Long previousSeqNo =
                layoutsByDefinitionSeqNo.lowerKey(view.pointCatalog().getDefinitionSeqNo(shard.indexId()));
        if (previousSeqNo != null) {
            layoutsByDefinitionSeqNo.headMap(previousSeqNo).clear();
        }
    }

    private void addLayout(Catalog catalog) {
        long seqNo = catalog.getDefinitionSeqNo(shard.indexId());
        Generation generation = findGeneration(catalog).orElse(null);
        if (generation == null) {
            return;
        }
        layoutsByDefinitionSeqNo.put(seqNo, generation.layout());
        if (seqNo > newestSeqNo) {
            newestSeqNo = seqNo;
            storage.updateLayout(generation.layout(), seqNo);
            List<Runnable> notified = List.copyOf(listeners);
            listeners.clear();
            notified.forEach(Runnable::run);
        }
    }

    /** Returns whether the storage indexes under the definition at {@code definitionSeqNo}, or a later one. */
    boolean hasReached(long definitionSeqNo) {
        return newestSeqNo >= definitionSeqNo;
    }

    /** Returns whether the definition at {@code definitionSeqNo} is only in catalogs between the point's and the latest one. */
    boolean hasSkipped(long definitionSeqNo) {
        return generationEnded && !hasReached(definitionSeqNo);
    }

    private Optional<Generation> findGeneration(Catalog catalog) {
        return catalog.findIndex(shard.indexId()).flatMap(index -> index.findGeneration(shard.generation()));
    }

    void awaitNextLayout(Runnable listener) {
        listeners.add(listener);
    }

    /** Returns false for a tick between two changes that the node's catalogs have skipped. The replica does not report such a tick. */
    boolean hasLayout(HeldTick held) {
        return layoutsByDefinitionSeqNo.containsKey(held.state().definitionSeqNo());
    }

    /** Pairs {@code held} with the layout at its tick. If that is unknown, releases it, and the read is repeated. */
    Optional<AcquiredTick> attachLayout(HeldTick held) {
        Layout layout = layoutsByDefinitionSeqNo.get(held.state().definitionSeqNo());
        if (layout == null) {
            held.close();
            return Optional.empty();
        }
        return Optional.of(new AcquiredTick(layout, held));
    }
}
