package dev.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.home.backup.Backup;
import dev.tidemark.index.build.BuildRequest;
import dev.tidemark.index.lucene.LuceneNodeStorage;
import dev.tidemark.index.lucene.LuceneSnapshot;
import dev.tidemark.index.lucene.PartitionBuilder;
import dev.tidemark.index.runtime.IndexMetrics;
import dev.tidemark.index.store.Commit;
import dev.tidemark.index.store.ShardStorage;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.FieldInfos;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.PointValues;
import org.apache.lucene.search.FieldExistsQuery;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Builds partitions from the segments that earlier releases have written. */
class StoredSegmentsTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "stored-cluster.zip",
                "stored-cluster-0.2.0.zip",
                "stored-cluster-0.3.0.zip",
                "stored-cluster-0.4.0.zip",
                "stored-cluster-0.5.0.zip"
            })
    void everyMethodKeepsTheDocumentsAndCopiesWhatItWouldIndex(String archiveName) throws IOException {
        try (FileSystem archive = FileSystems.newFileSystem(StoredCluster.ARCHIVE_DIRECTORY.resolve(archiveName))) {
            StoredCluster.copyFiles(StoredCluster.listFiles(archive.getPath("/")), archive.getPath("/"), directory);
        }
        Catalog catalog = Backup.openBackup(directory.resolve(StoredCluster.BACKUP_DIRECTORY))
                .readCatalog();
        LuceneNodeStorage node = new LuceneNodeStorage(
                directory.resolve("data/" + TestCluster.HOME + "-1/index"),
                IndexMetrics.registerMeters(new SimpleMeterRegistry()));
        int documentCount = 0;
        for (ShardId shard : node.listShards()) {
            Optional<Layout> layout = catalog.findIndex(shard.indexId())
                    .flatMap(index -> index.findGeneration(shard.generation()))
                    .map(Generation::layout);
            documentCount += layout.isPresent() ? checkShard(node, shard, layout.get()) : 0;
        }
        assertThat(documentCount).isPositive();
    }

    /** Returns the shard's count of documents. */
    private static int checkShard(LuceneNodeStorage node, ShardId shard, Layout layout) throws IOException {
        try (ShardStorage storage = node.openShard(shard, layout, _ -> {})) {
            storage.updateLayout(layout, Long.MAX_VALUE);
            Commit commit = storage.loadCommits().getLast();
            try (LuceneSnapshot source = (LuceneSnapshot) storage.openSnapshot(commit)) {
                PartitionBuilder builder = new PartitionBuilder(node, shard);
                HashRange range = HashRange.ofShard(shard.shardNumber(), layout.shardCount());
                List<List<String>> statistics = new ArrayList<>();
                for (String method : List.of("reindex", "copy", "link")) {
                    BuildRequest request = new BuildRequest(layout, layout, range, method.equals("reindex"), true, 2);
                    long commitId = storage.beginImport();
                    Path target = node.getShardPath(shard).resolve("commit-" + commitId);
                    if (method.equals("link")) {
                        builder.linkShard(source, request, target, _ -> {});
                    } else {
                        builder.buildPartition(source, request, target, _ -> {});
                    }
                    try (LuceneSnapshot result =
                            (LuceneSnapshot) storage.openSnapshot(storage.finishImport(commitId, commit.state()))) {
                        assertThat(listDocuments(result)).as(method).isEqualTo(listDocuments(source));
                        statistics.add(listStatistics(result));
                    }
                }
                // Linked segments still count their deleted documents.
                assertThat(statistics.get(1)).isEqualTo(statistics.getFirst());
                return source.getDocumentCount();
            }
        }
    }

    private static List<String> listDocuments(LuceneSnapshot snapshot) throws IOException {
        return snapshot.scanRange(HashRange.ALL, Integer.MAX_VALUE).documents().stream()
                .map(put -> List.of(put.id(), put.seqNo(), put.contentSeqNo(), put.version(), put.externalVersion())
                        + new String(put.source(), UTF_8))
                .toList();
    }

    private static List<String> listStatistics(LuceneSnapshot snapshot) throws IOException {
        IndexReader reader = snapshot.getSearcher().getIndexReader();
        List<String> statistics = new ArrayList<>();
        for (FieldInfo field : FieldInfos.getMergedFieldInfos(reader)) {
            boolean hasColumn = field.hasNorms() || field.getDocValuesType() != DocValuesType.NONE;
            List<Long> counts = List.of(
                    reader.getSumDocFreq(field.name),
                    reader.getSumTotalTermFreq(field.name),
                    PointValues.size(reader, field.name),
                    hasColumn ? (long) snapshot.getSearcher().count(new FieldExistsQuery(field.name)) : 0);
            if (counts.stream().anyMatch(count -> count > 0)) {
                statistics.add(field.name + counts);
            }
        }
        return statistics.stream().sorted().toList();
    }
}
