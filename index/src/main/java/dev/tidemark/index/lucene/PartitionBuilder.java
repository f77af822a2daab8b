package dev.tidemark.index.lucene;

import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.index.build.BuildEstimate;
import dev.tidemark.index.build.BuildListener;
import dev.tidemark.index.build.BuildRequest;
import dev.tidemark.index.build.BuildResult;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.lucene.store.Directory;

/**
 * Builds the partitions of a new shard from snapshots of old ones, and assembles them. Each result is a durable commit without its
 * state file, in a directory that was empty. After an exception the caller deletes that directory. Calls block. Thread-safe.
 */
public final class PartitionBuilder {
    private final LuceneNodeStorage node;
    private final ShardId shard;

    /** The further threads of a build have the priority of {@code shard}, which is the new one. */
    public PartitionBuilder(LuceneNodeStorage node, ShardId shard) {
        this.node = node;
        this.shard = shard;
    }

    /** Writes the documents of {@code source} in the request's range as one segment, or as none if there are none. */
    public BuildResult buildPartition(LuceneSnapshot source, BuildRequest request, Path target, BuildListener listener)
            throws IOException {
        throw new UnsupportedOperationException("shard " + shard + " cannot build partitions yet");
    }

    /** Estimates {@link #buildPartition} from the sizes of the files of {@code source}, without reading its documents. */
    public BuildEstimate estimateBuild(LuceneSnapshot source, BuildRequest request) throws IOException {
        throw new UnsupportedOperationException("shard " + shard + " cannot estimate builds yet");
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
}
