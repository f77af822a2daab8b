package dev.tidemark.index.replica;

import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.record.Tick;
import dev.tidemark.index.apply.HeldTick;
import dev.tidemark.index.apply.HeldTicks;
import dev.tidemark.index.replica.ReplicaManager.AcquiredTick;
import java.io.EOFException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.apache.lucene.index.CorruptIndexException;
import org.jspecify.annotations.Nullable;

/**
 * The snapshots of replicas that have failed without damage, as on a full disk. They answer reads until the reopened replica
 * holds the point. {@link #acquireTick} is thread-safe; the rest is confined to the event loop.
 */
final class RetainedReaders {
    private record Readers(ShardLayouts layouts, HeldTicks ticks) {}

    private final Map<ShardId, Readers> readersByShard = new ConcurrentHashMap<>();
    private final BiConsumer<ShardId, HeldTick> releaser;

    RetainedReaders(BiConsumer<ShardId, HeldTick> releaser) {
        this.releaser = releaser;
    }

    /** Keeps the snapshots of {@code replica} after an I/O error. Any other {@code cause} releases those of its shard. */
    void handleFailure(Replica replica, Throwable cause) {
        ShardId shard = replica.getShard();
        List<Throwable> causes =
                Stream.iterate(cause, Objects::nonNull, Throwable::getCause).toList();
        if (causes.stream().noneMatch(IOException.class::isInstance)
                || causes.stream().anyMatch(RetainedReaders::isCorruption)) {
            releaseShard(shard);
            return;
        }
        Readers readers = readersByShard.computeIfAbsent(
                shard, _ -> new Readers(replica.getLayouts(), new HeldTicks(held -> releaser.accept(shard, held))));
        readersByShard.put(shard, new Readers(replica.getLayouts(), readers.ticks()));
        replica.listReportedTicks()
                .forEach(tick -> replica.acquireTick(tick.seqNo()).ifPresent(readers.ticks()::addTick));
    }

    private static boolean isCorruption(Throwable failure) {
        return failure instanceof CorruptIndexException
                || failure instanceof EOFException
                || failure instanceof InternalError;
    }

    Optional<AcquiredTick> acquireTick(ShardId shard, long seqNo) {
        return Optional.ofNullable(readersByShard.get(shard))
                .flatMap(readers -> readers.ticks().acquireTick(seqNo).flatMap(readers.layouts()::attachLayout));
    }

    List<Tick> listTicks(ShardId shard) {
        Readers readers = readersByShard.get(shard);
        return readers == null ? List.of() : readers.ticks().listTicks(Long.MAX_VALUE, readers.layouts()::hasLayout);
    }

    History.@Nullable Epoch findLastEpoch(ShardId shard) {
        Readers readers = readersByShard.get(shard);
        return readers == null ? null : readers.ticks().findLastEpoch(listTicks(shard));
    }

    /** Releases the snapshots that no read can use any more. */
    void pruneTicks(ShardId shard, long recentPointSeqNo, long pointSeqNo) {
        Readers readers = readersByShard.get(shard);
        if (readers != null) {
            readers.ticks().pruneTicks(recentPointSeqNo, pointSeqNo);
            if (listTicks(shard).stream().allMatch(tick -> tick.seqNo() < recentPointSeqNo)) {
                releaseShard(shard);
            }
        }
    }

    void releaseShard(ShardId shard) {
        Readers readers = readersByShard.remove(shard);
        if (readers != null) {
            readers.ticks().releaseAll();
        }
    }
}
