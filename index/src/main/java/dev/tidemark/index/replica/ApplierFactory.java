package dev.tidemark.index.replica;

import dev.tidemark.channel.ChannelClient;
import dev.tidemark.channel.ShardFilter;
import dev.tidemark.channel.client.SupersededLogClient;
import dev.tidemark.channel.readpoint.RegionLink;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.core.settings.IndexSettings;
import dev.tidemark.index.apply.ShardApplier;
import dev.tidemark.index.apply.StreamPosition;
import dev.tidemark.index.backfill.Backfill;
import dev.tidemark.index.partition.PartitionHost;
import dev.tidemark.index.runtime.IndexExecutors;
import dev.tidemark.index.runtime.TaskScope;
import dev.tidemark.index.store.BackfillProgress;
import dev.tidemark.index.store.ShardWriter;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Computes the start positions of one shard's subscriptions, and starts them. Confined to the event loop. */
record ApplierFactory(
        NodeServices services,
        PartitionHost partitionHost,
        TaskScope replicaScope,
        ShardId shard,
        Generation generation,
        ShardLayouts layouts,
        Supplier<RegionLink.View> viewSupplier) {
    IndexExecutors getExecutors() {
        return services.getExecutors(shard);
    }

    /** Returns the position at which generation 1 is empty and exact. */
    StreamPosition getInitialPosition() {
        return new StreamPosition(
                generation.beginSeqNo(),
                null,
                viewSupplier.get().latestCatalog().history(),
                0,
                null,
                0);
    }

    /** Returns the head of the stream, and what a writer at {@code previous} (null: an empty one) lacks there. */
    StreamPosition getBackfillPosition(@Nullable StreamPosition previous) {
        RegionLink.View view = viewSupplier.get();
        long headSeqNo = view.latestTick().seqNo();
        BackfillProgress progress;
        if (previous == null) {
            progress = BackfillProgress.createForEmptyShard(getRange(), headSeqNo);
        } else {
            progress = (previous.backfill() == null ? BackfillProgress.COMPLETE : previous.backfill())
                    .restartAfterGap(getRange(), previous.seqNo(), headSeqNo);
        }
        return new StreamPosition(
                headSeqNo,
                view.latestTick(),
                view.latestCatalog().history(),
                0,
                progress,
                view.latestCatalog().getDefinitionSeqNo(shard.indexId()));
    }

    /** Subscribes {@code writer} after {@code start}. With {@code empty}, it has no documents. */
    ShardApplier startApplier(ShardWriter writer, StreamPosition start, boolean empty, ShardApplier.Owner owner) {
        return startApplier(services.channel(), writer, start, empty, owner);
    }

    private ShardApplier startApplier(
            ChannelClient channel, ShardWriter writer, StreamPosition start, boolean empty, ShardApplier.Owner owner) {
        TaskScope scope = replicaScope.createChild();
        BackfillProgress progress = start.backfill();
        Backfill backfill = progress == null || progress.hasPartitions()
                ? null
                : new Backfill(
                        createBackfillEnvironment(), scope, shard, services.homeChunks(), writer, progress, empty);
        ShardApplier.Environment environment = new ShardApplier.Environment(
                (afterSeqNo, history, filter, listener) -> channel.subscribe(
                        afterSeqNo, history, filter, new DefinitionGate(layouts, shard.indexId(), listener)),
                getExecutors().live(),
                services.metrics(),
                services.context().loop()::getNanoTime);
        return new ShardApplier(
                environment,
                scope,
                new ShardFilter(shard.indexId(), shard.generation(), getRange()),
                writer,
                start,
                backfill,
                owner);
    }

    /** Subscribes {@code writer} after the exact position {@code start}, at least through the read point. */
    ShardApplier startPointApplier(ShardWriter writer, StreamPosition start, ShardApplier.Owner owner) {
        RegionLink.View view = viewSupplier.get();
        ChannelClient channel = view.isPointSuperseded()
                ? new SupersededLogClient(
                        services.context(),
                        view.point().seqNo(),
                        view.pointCatalog().history())
                : services.channel();
        return startApplier(channel, writer, start, false, owner);
    }

    private Backfill.Environment createBackfillEnvironment() {
        long chunkBytes = services.context().settings().get(IndexSettings.BACKFILL_CHUNK_BYTES);
        return new Backfill.Environment(getExecutors().bulk(), Math.clamp(chunkBytes, 1, 16 << 20), services.metrics());
    }

    HashRange getRange() {
        return HashRange.ofShard(shard.shardNumber(), generation.layout().shardCount());
    }
}
