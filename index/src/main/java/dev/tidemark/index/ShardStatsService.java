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
import org.apache.lucene.index.IndexReader;

/** Answers a {@link ShardStatsRequest}. Blocks. */
record ShardStatsService(ReplicaManager replicas, LuceneNodeStorage storage) {
    ShardStatsRequest.StatsList measureShards(ShardStatsRequest request) {
        return new ShardStatsRequest.StatsList(request.shards().stream()
                .flatMap(shard -> replicas.acquireNewestTick(shard, 0).map(held -> measureShard(shard, held)).stream())
                .toList());
    }

    private ShardStats measureShard(ShardId shard, HeldTick held) {
        try (held) {
            IndexReader reader =
                    ((LuceneSnapshot) held.snapshot()).getSearcher().getIndexReader();
            return new ShardStats(
                    shard, reader.numDocs(), reader.numDeletedDocs(), sumFileBytes(storage.getShardPath(shard)));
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
