package dev.tidemark.index.lucene;

import dev.tidemark.channel.readpoint.DiskUsage.ShardSize;
import dev.tidemark.core.catalog.ShardId;
import java.io.File;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Measures directories while their files are being deleted. Calls block. */
final class DiskUsageMeter {
    /** These bound a list that is part of every report of the node. */
    private static final int MAX_SHARD_SIZE_COUNT = 16;

    private static final long MIN_SHARD_BYTES = 1 << 20;

    private DiskUsageMeter() {}

    /** Counts a file once for each of its hard links. */
    static long measureBytes(File file) {
        return file.isDirectory()
                ? streamChildren(file).mapToLong(DiskUsageMeter::measureBytes).sum()
                : file.length();
    }

    /** Returns the size of the largest commit of each generation, largest first. */
    static List<ShardSize> measureShardSizes(Map<ShardId, File> directoriesByShard) {
        Map<ShardId, Long> bytesByFirstShard = new HashMap<>();
        directoriesByShard.forEach((shard, directory) -> streamChildren(directory)
                .filter(child -> child.getName().startsWith("commit-"))
                .forEach(commit -> bytesByFirstShard.merge(
                        new ShardId(shard.indexId(), shard.generation(), 0), measureBytes(commit), Math::max)));
        return bytesByFirstShard.entrySet().stream()
                .filter(entry -> entry.getValue() >= MIN_SHARD_BYTES)
                .map(entry ->
                        new ShardSize(entry.getKey().indexId(), entry.getKey().generation(), entry.getValue()))
                .sorted(Comparator.comparingLong(ShardSize::byteCount).reversed())
                .limit(MAX_SHARD_SIZE_COUNT)
                .toList();
    }

    static Stream<File> streamChildren(File directory) {
        return Stream.ofNullable(directory.listFiles()).flatMap(Stream::of);
    }
}
