package dev.tidemark.protocol.home;

import dev.tidemark.core.catalog.History;

/**
 * Every record that was committed before the probe arrived is at or before {@code seqNo}. A tick at or after {@code
 * seqNo} exists, or follows within one tick interval.
 */
public record CommitPosition(long seqNo, History history) {}
