package dev.tidemark.core.catalog;

/** One shard of one generation of one index. */
public record ShardId(long indexId, int generation, int shardNumber) {
    @Override
    public String toString() {
        return indexId + "-" + generation + "-" + shardNumber;
    }
}
