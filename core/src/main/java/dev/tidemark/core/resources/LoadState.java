package dev.tidemark.core.resources;

/**
 * The load of a node, as shedding, yielding work and the report to the region see it.
 *
 * @param searchDelayMicros the mean queueing delay of the recent reads and of the next one
 * @param searchesDelayed whether a queued read has waited so long that yielding work gets only its minimum share
 * @param overloaded whether the node sheds reads
 */
public record LoadState(long searchDelayMicros, int queuedReadCount, boolean searchesDelayed, boolean overloaded) {}
