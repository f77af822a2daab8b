package dev.tidemark.index.view;

import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.index.lucene.LuceneSnapshot;
import dev.tidemark.index.search.cache.CachedShard;
import java.util.function.Supplier;
import org.apache.lucene.search.IndexSearcher;

/** A view that owns one reference to {@code snapshot}. */
public record SnapshotView(ShardId shard, Layout layout, LuceneSnapshot snapshot) implements ShardView {
    @Override
    public ShardId getShard() {
        return shard;
    }

    @Override
    public Layout getLayout() {
        return layout;
    }

    @Override
    public IndexSearcher getSearcher() {
        return snapshot.getSearcher();
    }

    @Override
    public CachedShard getCachedShard(Supplier<CachedShard> factory) {
        return snapshot.getCachedShard(factory);
    }

    @Override
    public void close() {
        snapshot.close();
    }
}
