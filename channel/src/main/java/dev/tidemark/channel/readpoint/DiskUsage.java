package dev.tidemark.channel.readpoint;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;

/**
 * The disk of an index node.
 *
 * @param replicaBytes the size of all of its replicas
 * @param freeBytes the usable space beyond the node's reserve
 * @param failed whether the disk fails, hangs or is full
 * @param shardSizes for its largest generations; empty from release 0.5.0
 */
public record DiskUsage(
        long replicaBytes,
        long largestReplicaBytes,
        long freeBytes,
        boolean failed,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<ShardSize> shardSizes) {
    /** The size of the largest commit that the node has of any shard of one generation. */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    public record ShardSize(long indexId, int generation, long byteCount) {}

    public DiskUsage {
        shardSizes = Objects.requireNonNullElse(shardSizes, List.of());
    }

    public DiskUsage(long replicaBytes, long largestReplicaBytes, long freeBytes) {
        this(replicaBytes, largestReplicaBytes, freeBytes, false, List.of());
    }

    /** A node reports only zeros until its first measurement. */
    public boolean isMeasured() {
        return replicaBytes != 0 || freeBytes != 0;
    }

    public DiskUsage withFailed(boolean hasFailed) {
        return new DiskUsage(replicaBytes, largestReplicaBytes, freeBytes, hasFailed, shardSizes);
    }

    public DiskUsage withShardSizes(List<ShardSize> sizes) {
        return new DiskUsage(replicaBytes, largestReplicaBytes, freeBytes, failed, sizes);
    }
}
