package dev.tidemark.index;

import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.index.lucene.LuceneSnapshot;
import org.apache.lucene.search.IndexSearcher;

/** A view that owns one reference to {@code snapshot}. */
record SnapshotView(ShardId shard, Layout layout, LuceneSnapshot snapshot) implements ShardView {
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
    public void close() {
        snapshot.close();
    }
}
