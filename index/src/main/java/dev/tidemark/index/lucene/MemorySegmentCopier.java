package dev.tidemark.index.lucene;

import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.index.memory.MemoryReader;
import dev.tidemark.index.updates.UpdateFiles;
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
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.NoMergePolicy;
import org.apache.lucene.store.Directory;
import org.apache.lucene.util.IOUtils;

/** Writes the memory segments and heap updates of a snapshot to disk, so that a point in time need not keep them on the heap. Thread-safe. */
final class MemorySegmentCopier {
    private final LuceneNodeStorage node;
    private final Path path;

    MemorySegmentCopier(LuceneNodeStorage node, Path path) {
        this.node = node;
        this.path = path;
    }

    /** Returns a new snapshot with the live documents of {@code snapshot}. The new files are mapped, and already deleted. */
    synchronized LuceneSnapshot copySnapshot(ShardId shard, Schema schema, LuceneSnapshot snapshot) throws IOException {
        IOUtils.rm(path);
        List<Closeable> references = new ArrayList<>();
        try (Closeable _ = () -> IOUtils.rm(path);
                Closeable _ = () -> IOUtils.close(references);
                Directory directory = new ScratchDirectory(node.openDirectory(Files.createDirectory(path)))) {
            List<Segment> segments = new ArrayList<>();
            DirectoryReader copy = copyMemorySegments(schema, snapshot, directory, segments);
            references.add(copy::decRef);
            UpdateFiles updateFiles =
                    new UpdateFiles(directory, _ -> node.getMappingBudget().reserveMapping());
            List<LeafReader> leaves = new ArrayList<>();
            for (Segment segment : segments) {
                if (snapshot.getLeaves().contains(segment.reader())
                        && !segment.updates().isSpillable()) {
                    leaves.add(segment.reader());
                } else {
                    UpdateTables updates = updateFiles.spillTables(segment.updates());
                    references.add(updates::releaseFiles);
                    leaves.add(LuceneSnapshot.createFinalLeaf(segment.reader(), updates));
                    node.warmSegments(shard, List.of(leaves.getLast()));
                }
            }
            snapshot.getBase().incRef();
            LuceneSnapshot result = new LuceneSnapshot(shard.indexId(), snapshot.getBase(), leaves, null);
            copy.incRef();
            result.addResource(copy::decRef);
            return result;
        }
    }

    private record Segment(LeafReader reader, UpdateTables updates) {}

    /** Adds the disk segments of {@code snapshot} to {@code segments}, and then the copies of the others. Returns the reader of the copies. */
    private DirectoryReader copyMemorySegments(
            Schema schema, LuceneSnapshot snapshot, Directory directory, List<Segment> segments) throws IOException {
        List<UpdateTables> copiedUpdates = new ArrayList<>();
        IndexWriterConfig config = WriterConfigs.createConfig(
                schema, node::writesNewFormats, NoMergePolicy.INSTANCE, (_, merge) -> merge.run(), _ -> {}, _ -> {});
        try (IndexWriter writer = new IndexWriter(directory, config)) {
            for (LeafReader leaf : snapshot.getLeaves()) {
                UpdateTables updates = LuceneSnapshot.getUpdates(leaf);
                if (FilterLeafReader.unwrap(leaf) instanceof MemoryReader memory) {
                    MemoryReader.SortedDocuments sorted =
                            memory.sortForFlush(leaf.getLiveDocs(), schema.getIndexSort());
                    writer.addIndexes(sorted.reader());
                    copiedUpdates.add(updates.reorderDocuments(sorted.docMap()));
                } else {
                    segments.add(new Segment(leaf, updates));
                }
            }
            DirectoryReader copy = node.getMappingBudget().reserveMappings(DirectoryReader.open(writer));
            copy.leaves().forEach(leaf -> segments.add(new Segment(leaf.reader(), copiedUpdates.get(leaf.ord))));
            return copy;
        }
    }
}
