package dev.tidemark.channel.readpoint;

/**
 * The disk of an index node.
 *
 * @param replicaBytes the size of all of its replicas
 * @param freeBytes the usable space beyond the node's reserve
 * @param failed whether the disk fails, hangs or is full; false from release 0.4.0
 */
public record DiskUsage(long replicaBytes, long largestReplicaBytes, long freeBytes, boolean failed) {
    public DiskUsage(long replicaBytes, long largestReplicaBytes, long freeBytes) {
        this(replicaBytes, largestReplicaBytes, freeBytes, false);
    }

    public DiskUsage withFailed(boolean hasFailed) {
        return new DiskUsage(replicaBytes, largestReplicaBytes, freeBytes, hasFailed);
    }
}
