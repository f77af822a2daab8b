package dev.tidemark.index.lucene;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.index.memory.RandomDocuments;
import dev.tidemark.index.runtime.IndexMetrics;
import dev.tidemark.index.store.ShardStorage;
import dev.tidemark.index.store.ShardWriter;
import dev.tidemark.index.store.Snapshot;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class MappingBudgetTest {
    private static final int SEGMENTS_PER_SHARD = 5;

    private final RandomDocuments generator = new RandomDocuments(new Random(1));
    private final List<ShardStorage> shards = new ArrayList<>();

    @TempDir
    private Path path;

    @AfterEach
    void closeShards() {
        shards.forEach(ShardStorage::close);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void manySmallShardsStayWithinTheProcessLimit() throws IOException {
        LuceneNodeStorage node = createNode(400);
        for (int i = 0; i < 20; i++) {
            addShard(node);
        }
        assertThat(Files.readAllLines(Path.of("/proc/self/maps")).stream()
                        .filter(line -> line.contains(path.toString()))
                        .count())
                .isBetween(20L * SEGMENTS_PER_SHARD, 200L);
    }

    @Test
    void aShardFailsNearTheProcessLimitUntilOthersClose() throws IOException {
        LuceneNodeStorage node = createNode(60);
        assertThatThrownBy(() -> {
                    for (int i = 0; i < 10; i++) {
                        addShard(node);
                    }
                })
                .isInstanceOf(IOException.class)
                .hasMessageContaining("vm.max_map_count [60]");
        closeShards();
        addShard(node);
    }

    private LuceneNodeStorage createNode(long processLimit) {
        IndexMetrics metrics = IndexMetrics.registerMeters(new SimpleMeterRegistry());
        return new LuceneNodeStorage(
                path,
                metrics,
                TestResources.createResources(1L << 30),
                LuceneNodeStorage.ReadOptions.NONE,
                FileNamingDirectory::new,
                processLimit);
    }

    /** Each snapshot of a backfill flushes one segment. */
    private void addShard(LuceneNodeStorage node) throws IOException {
        ShardStorage storage = node.openShard(new ShardId(1, 1, shards.size()), RandomDocuments.LAYOUT, _ -> {});
        shards.add(storage);
        storage.loadCommits();
        ShardWriter writer = storage.openWriter(null);
        for (int seqNo = 1; seqNo <= SEGMENTS_PER_SHARD; seqNo++) {
            writer.applyRecord(generator.createPut(seqNo, "id-" + seqNo), ShardWriter.Mode.BACKFILL);
            try (Snapshot snapshot = writer.openSnapshot()) {
                assertThat(snapshot.scanRange(HashRange.ofShard(0, 1), 1 << 20).documents())
                        .hasSize(seqNo);
            }
        }
    }
}
