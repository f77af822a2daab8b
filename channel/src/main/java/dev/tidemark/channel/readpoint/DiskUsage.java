package dev.tidemark.channel.readpoint;

/**
 * The disk of an index node.
 *
 * @param replicaBytes the size of all of its replicas
 * @param freeBytes the usable space beyond the node's reserve
 */
public record DiskUsage(long replicaBytes, long largestReplicaBytes, long freeBytes) {}
