package dev.tidemark.index.search;

import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.index.search.cache.CachedShard;
import dev.tidemark.index.search.cache.SegmentCache;
import dev.tidemark.index.view.ShardView;
import dev.tidemark.mapping.KeywordMapping;
import dev.tidemark.mapping.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.apache.lucene.util.IORunnable;
import org.apache.lucene.util.IOSupplier;

/** One segment of one of the shards that a search reads. */
record Segment(ShardView view, CachedSegment data) {
    /**
     * Returns the segments of {@code views}, shard by shard. A failure to build a cached copy goes to {@code onFailure}.
     */
    static List<Segment> listSegments(
            List<ShardView> views, SegmentCache cache, BiConsumer<ShardId, Throwable> onFailure) {
        List<Segment> segments = new ArrayList<>(32 * views.size());
        for (ShardView view : views) {
            for (CachedSegment segment : getCachedShard(view, cache, onFailure).getSegments()) {
                segments.add(new Segment(view, segment));
            }
        }
        return segments;
    }

    /** Returns one of {@code segments} for each shard that is not empty. */
    static List<Segment> listFirstSegments(List<Segment> segments) {
        List<Segment> firstSegments = new ArrayList<>();
        for (int i = 0;
                i < segments.size();
                i += segments.get(i).data.getShard().getSegments().size()) {
            firstSegments.add(segments.get(i));
        }
        return firstSegments;
    }

    static CachedShard getCachedShard(ShardView view, SegmentCache cache, BiConsumer<ShardId, Throwable> onFailure) {
        ShardId shard = view.getShard();
        return view.getCachedShard(() -> new CachedShard(
                cache,
                shard.indexId(),
                view.getSearcher(),
                name -> Schema.of(view.getLayout()).findMapping(name) instanceof KeywordMapping,
                failure -> onFailure.accept(shard, failure)));
    }

    /** Runs {@code read}, and attributes its I/O errors to this segment's shard. */
    <T> T callRead(IOSupplier<T> read) {
        return ShardReadException.readShard(view.getShard(), read);
    }

    void runRead(IORunnable read) {
        callRead(() -> {
            read.run();
            return this;
        });
    }
}
