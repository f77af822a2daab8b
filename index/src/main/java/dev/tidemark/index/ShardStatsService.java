package dev.tidemark.index;

import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.index.apply.HeldTick;
import dev.tidemark.index.lucene.LuceneNodeStorage;
import dev.tidemark.index.lucene.LuceneSnapshot;
import dev.tidemark.index.replica.ReplicaManager;
import dev.tidemark.protocol.shard.ShardStatsRequest;
import dev.tidemark.protocol.shard.ShardStatsRequest.ShardStats;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import org.apache.lucene.index.IndexReader;

/** Answers a {@link ShardStatsRequest}. Call it on the event loop; the blocking work runs on {@code diskExecutor}. */
record ShardStatsService(ReplicaManager replicas, LuceneNodeStorage storage, Executor diskExecutor) {
    CompletableFuture<ShardStatsRequest.StatsList> measureShards(ShardStatsRequest request) {
        Set<ShardId> caughtUpShards =
                request.shards().stream().filter(replicas::hasCaughtUp).collect(Collectors.toSet());
        return CompletableFuture.supplyAsync(
                () -> new ShardStatsRequest.StatsList(request.shards().stream()
                        .flatMap(shard -> replicas
                                .acquireNewestTick(shard, 0)
                                .map(held -> measureShard(
                                        shard, held, request.pointSeqNo(), !caughtUpShards.contains(shard)))
                                .stream())
                        .toList()),
                diskExecutor);
    }

    private ShardStats measureShard(ShardId shard, HeldTick held, long pointSeqNo, boolean recovering) {
        try (held) {
            IndexReader reader =
                    ((LuceneSnapshot) held.snapshot()).getSearcher().getIndexReader();
            return new ShardStats(
                    shard,
                    reader.numDocs(),
                    reader.numDeletedDocs(),
                    sumFileBytes(storage.getShardPath(shard)),
                    held.getSeqNo() < pointSeqNo,
                    recovering);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Counts a file with several hard links once, and skips those that are deleted meanwhile. */
    private static long sumFileBytes(Path directory) throws IOException {
        Map<Object, Long> sizesByFileKey = new HashMap<>();
        Files.walkFileTree(directory, new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
                sizesByFileKey.put(attributes.fileKey(), attributes.size());
                return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFileFailed(Path file, IOException failure) {
                return FileVisitResult.CONTINUE;
            }
        });
        return sizesByFileKey.values().stream().mapToLong(Long::longValue).sum();
    }
}
