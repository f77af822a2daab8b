package dev.tidemark.index;

import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.ShardId;
import org.apache.lucene.search.IndexSearcher;

/** One reference to a replica's reader at one tick. Closing it releases the reference. */
public interface ShardView extends AutoCloseable {
    ShardId getShard();

    Layout getLayout();

    IndexSearcher getSearcher();

    @Override
    void close();
}
