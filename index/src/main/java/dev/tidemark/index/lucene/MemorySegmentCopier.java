package dev.tidemark.index.lucene;

import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.index.memory.MemoryReader;
import dev.tidemark.index.updates.UpdateTables;
import dev.tidemark.mapping.Schema;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.NoMergePolicy;
import org.apache.lucene.store.Directory;
import org.apache.lucene.util.IOUtils;

/** Writes the memory segments of a snapshot to disk, so that a point in time need not keep them on the heap. Thread-safe. */
final class MemorySegmentCopier {
    private final LuceneNodeStorage node;
    private final Path path;

    MemorySegmentCopier(LuceneNodeStorage node, Path path) {
        this.node = node;
        this.path = path;
    }

    /** Returns a new snapshot with the live documents of {@code snapshot}. The new files are mapped, and already deleted. */
    synchronized LuceneSnapshot copySnapshot(ShardId shard, Schema schema, LuceneSnapshot snapshot) throws IOException {
        List<LeafReader> leaves = new ArrayList<>();
        List<UpdateTables> copiedUpdates = new ArrayList<>();
        DirectoryReader copy = null;
        IOUtils.rm(path);
        try (Closeable _ = () -> IOUtils.rm(path);
                Directory directory = new ScratchDirectory(node.openDirectory(Files.createDirectory(path)));
                IndexWriter writer = new IndexWriter(
                        directory,
                        WriterConfigs.createConfig(
                                schema,
                                node::writesNewFormats,
                                NoMergePolicy.INSTANCE,
                                (_, merge) -> merge.run(),
                                _ -> {},
                                _ -> {}))) {
            for (LeafReader leaf : snapshot.getLeaves()) {
                if (FilterLeafReader.unwrap(leaf) instanceof MemoryReader memory) {
                    MemoryReader.SortedDocuments sorted =
                            memory.sortForFlush(leaf.getLiveDocs(), schema.getIndexSort());
                    writer.addIndexes(sorted.reader());
                    copiedUpdates.add(LuceneSnapshot.getUpdates(leaf).reorderDocuments(sorted.docMap()));
                } else {
                    leaves.add(leaf);
                }
            }
            copy = node.getMappingBudget().reserveMappings(DirectoryReader.open(writer));
            for (LeafReaderContext leaf : copy.leaves()) {
                leaves.add(LuceneSnapshot.createFinalLeaf(leaf.reader(), copiedUpdates.get(leaf.ord)));
                node.warmSegments(shard, List.of(leaves.getLast()));
            }
        } catch (IOException | RuntimeException e) {
            IOUtils.closeWhileHandlingException(copy);
            throw e;
        }
        return createSnapshot(shard, snapshot.getBase(), leaves, copy);
    }

    private static LuceneSnapshot createSnapshot(
            ShardId shard, DirectoryReader base, List<LeafReader> leaves, DirectoryReader copy) throws IOException {
        base.incRef();
        LuceneSnapshot snapshot = new LuceneSnapshot(shard.indexId(), base, leaves, null);
        snapshot.addResource(copy);
        return snapshot;
    }
}
