package dev.tidemark.index.view;

import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.index.lucene.LuceneNodeStorage;
import dev.tidemark.index.lucene.LuceneSnapshot;
import dev.tidemark.index.search.cache.CachedShard;
import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.apache.lucene.search.IndexSearcher;

/** A view that owns one reference to {@code snapshot}. If that is the last one, {@code closeExecutor} closes the files. */
public record SnapshotView(ShardId shard, Layout layout, LuceneSnapshot snapshot, Executor closeExecutor)
        implements ShardView {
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

    /** See {@link ShardViews#copyViewToDisk}. */
    public SnapshotView copyToDisk(LuceneNodeStorage storage) throws IOException {
        return new SnapshotView(shard, layout, storage.copySnapshotToDisk(shard, layout, snapshot), closeExecutor);
    }

    @Override
    public void close() {
        snapshot.releaseReference(closeExecutor);
    }
}
