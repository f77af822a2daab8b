package dev.tidemark.index.view;

import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.index.search.cache.CachedShard;
import java.util.function.Supplier;
import org.apache.lucene.search.IndexSearcher;

/** One reference to a replica's reader at one tick. Closing it releases the reference, and never blocks. */
public interface ShardView extends AutoCloseable {
    ShardId getShard();

    Layout getLayout();

    IndexSearcher getSearcher();

    /** Returns the result of {@code factory}, or that of an earlier call on any view of the same reader. */
    default CachedShard getCachedShard(Supplier<CachedShard> factory) {
        return factory.get();
    }

    @Override
    void close();
}
