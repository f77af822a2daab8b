package dev.tidemark.index.store;

/**
 * A durable snapshot.
 *
 * @param id unique within one replica's storage
 */
public record Commit(long id, ShardState state) {
    public long getSeqNo() {
        return state.getSeqNo();
    }
}
