package dev.tidemark.tools.export;

/**
 * What the operator accepts that an export lacks.
 *
 * @param tombstones those that have left the relays' logs
 * @param unservedWrites the writes after the region's read point that no log has
 * @param servedWrites such writes although another region serves them
 */
public record AcceptedLoss(boolean tombstones, boolean unservedWrites, boolean servedWrites) {}
