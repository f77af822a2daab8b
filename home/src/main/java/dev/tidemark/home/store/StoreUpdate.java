package dev.tidemark.home.store;

import dev.tidemark.core.record.Batch;
import org.jspecify.annotations.Nullable;

/** The effect of one Raft entry: its records, if it has any, and the state after it. */
public record StoreUpdate(AppliedState state, @Nullable Batch batch) {}
