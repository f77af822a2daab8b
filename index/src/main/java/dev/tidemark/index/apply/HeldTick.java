package dev.tidemark.index.apply;

import dev.tidemark.index.store.ShardState;
import dev.tidemark.index.store.Snapshot;

/** One reference to a snapshot, and the state that describes it. Closing it releases the reference. */
public record HeldTick(ShardState state, Snapshot snapshot) implements AutoCloseable {
    public long getSeqNo() {
        return state.getSeqNo();
    }

    /** Returns another reference. The caller must hold this one. */
    public HeldTick acquireReference() {
        if (!snapshot.tryAcquire()) {
            throw new IllegalStateException("the snapshot at seqNo " + getSeqNo() + " is closed");
        }
        return this;
    }

    @Override
    public void close() {
        snapshot.close();
    }
}
