package dev.tidemark.index.lucene;

import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.core.resources.WorkClass;
import dev.tidemark.index.build.BuildCosts;
import dev.tidemark.index.build.BuildEstimate;
import dev.tidemark.index.build.BuildListener;
import dev.tidemark.index.build.BuildMethod;
import dev.tidemark.index.build.BuildRequest;
import dev.tidemark.index.build.BuildResult;
import dev.tidemark.index.build.BuildServices;
import dev.tidemark.index.build.SegmentBuilder;
import dev.tidemark.index.search.cache.FieldLengthFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.apache.lucene.codecs.DocValuesFormat;
import org.apache.lucene.codecs.PostingsFormat;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.SegmentInfo;
import org.apache.lucene.index.SegmentReader;
import org.apache.lucene.store.AlreadyClosedException;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FSDirectory;
import org.apache.lucene.store.FilterDirectory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.util.packed.PackedInts;

/**
 * Builds the partitions of a new shard from snapshots of old ones, and assembles them. Each result is a durable commit without its
 * state file, in a directory that was empty. After an exception the caller deletes that directory. Calls block. Thread-safe.
 */
public final class PartitionBuilder {
    private static final long MAX_BUFFER_BYTES = 16 << 20;

    private final LuceneNodeStorage node;
    private final ShardId shard;
    private final long maxBufferBytes;

    /** The further threads of a build have the priority of {@code shard}, which is the new one. */
    public PartitionBuilder(LuceneNodeStorage node, ShardId shard) {
        this(node, shard, MAX_BUFFER_BYTES);
    }

    /** Each thread writes a run once its buffer has {@code maxBufferBytes}. */
    public PartitionBuilder(LuceneNodeStorage node, ShardId shard, long maxBufferBytes) {
        this.maxBufferBytes = maxBufferBytes;
        this.node = node;
        this.shard = shard;
    }

    /** Writes the documents of {@code source} in the request's range as one segment, or as none if there are none. */
    public BuildResult buildPartition(LuceneSnapshot source, BuildRequest request, Path target, BuildListener listener)
            throws IOException {
        return runBuild(source, request, false, target, listener);
    }

    /**
     * Writes one segment for each of {@code source}, whose whole range the request must have. Unless every field is affected, they
     * share the other fields' files with it as hard links, so {@code target} must be in the same file system, and the commit from which
     * {@code source} was opened, if any, must still exist.
     */
    public BuildResult linkShard(LuceneSnapshot source, BuildRequest request, Path target, BuildListener listener)
            throws IOException {
        int shardCount = request.oldLayout().shardCount();
        HashRange range = request.range();
        if (!range.equals(HashRange.ofShard(HashRange.findShard(range.start(), shardCount), shardCount))) {
            throw new IllegalArgumentException("range " + range + " is not one of " + shardCount + " shards");
        }
        return runBuild(source, request, true, target, listener);
    }

    /** Estimates {@link #buildPartition} from the sizes of the files of {@code source}, and a few hundred of its documents. */
    public BuildEstimate estimateBuild(LuceneSnapshot source, BuildRequest request) throws IOException {
        return createCosts(source, request, false).getEstimate();
    }

    /** Estimates {@link #linkShard}, which equals {@link #buildPartition} unless the method is {@code LINK}. */
    public BuildEstimate estimateLink(LuceneSnapshot source, BuildRequest request) throws IOException {
        return createCosts(source, request, true).getEstimate();
    }

    /** Joins {@code partitions}, whose ranges are disjoint, by hard links. They stay intact. */
    public BuildResult assemblePartitions(List<Path> partitions, Path target) throws IOException {
        try (Directory directory = node.openDirectory(target)) {
            PartitionCommit commit = new PartitionCommit(directory, target);
            for (Path partition : partitions) {
                try (Directory source = node.openDirectory(partition)) {
                    commit.linkPartition(source, partition);
                }
            }
            return commit.writeCommit();
        }
    }

    private BuildResult runBuild(
            LuceneSnapshot source, BuildRequest request, boolean links, Path target, BuildListener listener)
            throws IOException {
        BuildCosts costs = createCosts(source, request, links);
        SegmentBuilder builder = new SegmentBuilder(request, costs, new Services(source), listener);
        try (LuceneSnapshot onDisk = acquireDiskSnapshot(source, request.oldLayout());
                Directory directory = node.openDirectory(target)) {
            PartitionCommit commit = new PartitionCommit(directory, target);
            List<LeafReader> otherLeaves = new ArrayList<>();
            for (LeafReader leaf : onDisk.getLeaves()) {
                if (costs.getEstimate().method() == BuildMethod.LINK && hasFiles(source, leaf)) {
                    commit.addBuiltSegment(builder.linkSegment(leaf, getPath(source), commit.createTarget()), leaf);
                } else {
                    otherLeaves.add(leaf);
                }
            }
            commit.addBuiltSegment(builder.buildSegment(otherLeaves, commit.createTarget()), null);
            commit.recordError(builder.getUnindexedDocumentError());
            return commit.writeCommit();
        }
    }

    /** A segment in memory does not have the order of the index sort. */
    private LuceneSnapshot acquireDiskSnapshot(LuceneSnapshot source, Layout layout) throws IOException {
        if (source.getLeaves().stream().anyMatch(leaf -> !(FilterLeafReader.unwrap(leaf) instanceof SegmentReader))) {
            return node.copySnapshotToDisk(shard, layout, source);
        }
        if (!source.tryAcquire()) {
            throw new AlreadyClosedException("the source of a partition of shard " + shard + " is closed");
        }
        return source;
    }

    private BuildCosts createCosts(LuceneSnapshot source, BuildRequest request, boolean links) throws IOException {
        long byteCount = 0;
        for (LeafReader leaf : source.getLeaves()) {
            if (hasFiles(source, leaf)) {
                for (String name : getInfo(leaf).files()) {
                    byteCount += getPath(source).resolve(name).toFile().length();
                }
            } else {
                byteCount += leaf.maxDoc() * BuildCosts.estimateDocumentBytes(leaf);
            }
        }
        return new BuildCosts(source.getLeaves(), byteCount, request, links, maxBufferBytes);
    }

    /** Returns false for a segment in memory, and for the copy of one. */
    private static boolean hasFiles(LuceneSnapshot source, LeafReader leaf) {
        return FilterLeafReader.unwrap(leaf) instanceof SegmentReader segment
                && DiskSegments.listReaders(source.getBase()).stream()
                        .anyMatch(base -> Arrays.equals(
                                base.getSegmentInfo().info.getId(),
                                segment.getSegmentInfo().info.getId()));
    }

    private static SegmentInfo getInfo(LeafReader diskSegment) {
        return ((SegmentReader) FilterLeafReader.unwrap(diskSegment)).getSegmentInfo().info;
    }

    private static Path getPath(LuceneSnapshot source) {
        return ((FSDirectory) FilterDirectory.unwrap(source.getBase().directory())).getDirectory();
    }

    private final class Services implements BuildServices {
        private final MergeCodec codec = new MergeCodec(() -> true);

        private final LuceneSnapshot source;

        Services(LuceneSnapshot source) {
            this.source = source;
        }

        /** The directory of a snapshot that was opened from a commit is closed. */
        @Override
        public Map<String, PackedInts.Reader> readLengths(LeafReader segment) throws IOException {
            SegmentInfo info = getInfo(segment);
            if (!hasFiles(source, segment) || !Files.exists(getPath(source))) {
                return Map.of();
            }
            try (Directory directory = node.openDirectory(getPath(source))) {
                return FieldLengthFile.readFields(info.getCodec()
                        .segmentInfoFormat()
                        .read(directory, info.name, info.getId(), IOContext.READONCE));
            } catch (NoSuchFileException _) {
                // The commit is being deleted, and the snapshot still has its mappings.
                return Map.of();
            }
        }

        @Override
        public Executor getExecutor() {
            return node.getResources().getExecutor(WorkClass.MAINTENANCE, shard);
        }

        @Override
        public HeapMeter openMeter(LongSupplier bufferBytes) {
            return node.getOversizedBuffers().openMeter(shard, true, bufferBytes, maxBufferBytes);
        }

        @Override
        public long getMaxBufferBytes() {
            return maxBufferBytes;
        }

        @Override
        public PostingsFormat getPostingsFormat(String fieldName) {
            return codec.getPlainPostingsFormat(fieldName);
        }

        @Override
        public DocValuesFormat getDocValuesFormat(String fieldName) {
            return codec.getDocValuesFormatForField(fieldName);
        }
    }
}
