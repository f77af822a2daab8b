package dev.tidemark.home.store;

import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.HashRange;
import java.util.List;

/** The selected documents and tombstones of {@code range}, in key order, exactly as of {@code state}. */
public record RangeScan(AppliedState state, HashRange range, List<DocumentRecord> records) {}
