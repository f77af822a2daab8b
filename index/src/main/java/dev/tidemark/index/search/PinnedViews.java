package dev.tidemark.index.search;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.index.memory.MemoryReader;
import dev.tidemark.index.search.cache.CachedShard;
import dev.tidemark.index.view.ShardView;
import dev.tidemark.index.view.ShardViews;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.IndexSearcher;

/** The views of an index node, together with the older ones that its points in time keep open. Thread-safe. */
final class PinnedViews implements ShardViews {
    static final Duration EXPIRY_INTERVAL = Duration.ofSeconds(1);
    static final int MAX_POINT_COUNT = 32;
    static final Duration MAX_LIFETIME = Duration.ofHours(1);

    private final ShardViews currentViews;
    private final LongSupplier nanoClock;
    private final long maxHeapBytes;

    /** By id, the oldest first. Guarded by this. */
    private final LinkedHashMap<Long, Point> points = new LinkedHashMap<>();

    private static final class Point {
        final Map<ShardId, ShardView> views = new HashMap<>();

        /** One reference while the point is open, and one for each view of it that a read holds. */
        final AtomicInteger referenceCount = new AtomicInteger(1);

        final long watermark;
        final long openedNanos;
        final boolean requestScoped;
        long lifetimeNanos;

        Point(long watermark, long openedNanos, boolean requestScoped) {
            this.requestScoped = requestScoped;
            this.watermark = watermark;
            this.openedNanos = openedNanos;
        }

        void releaseReference() {
            if (referenceCount.decrementAndGet() == 0) {
                views.values().forEach(ShardView::close);
            }
        }
    }

    PinnedViews(ShardViews currentViews, LongSupplier nanoClock, long maxHeapBytes) {
        this.currentViews = currentViews;
        this.nanoClock = nanoClock;
        this.maxHeapBytes = maxHeapBytes;
    }

    synchronized PointInTimeRequest.HeldShards updatePoint(PointInTimeRequest request) {
        long nowNanos = nanoClock.getAsLong();
        if (!points.containsKey(request.id()) && !request.shardsToOpen().isEmpty()) {
            openPoint(request, new Point(request.watermark(), nowNanos, request.requestScoped()));
        }
        Point point = points.get(request.id());
        if (point == null || point.watermark != request.watermark()) {
            return new PointInTimeRequest.HeldShards(List.of());
        }
        long requestedNanos = nowNanos - point.openedNanos + TimeUnit.MILLISECONDS.toNanos(request.keepAliveMillis());
        point.lifetimeNanos = Math.clamp(
                requestedNanos, point.lifetimeNanos, point.requestScoped ? Long.MAX_VALUE : MAX_LIFETIME.toNanos());
        if (request.keepAliveMillis() == PointInTimeRequest.CLOSE) {
            closePoints(point::equals);
        }
        return new PointInTimeRequest.HeldShards(List.copyOf(point.views.keySet()));
    }

    private void openPoint(PointInTimeRequest request, Point point) {
        for (ShardId shard : request.shardsToOpen()) {
            currentViews.acquireView(shard, request.watermark()).ifPresent(view -> point.views.put(shard, view));
        }
        points.put(request.id(), point);
        long clientPointCount =
                points.values().stream().filter(held -> !held.requestScoped).count();
        if (clientPointCount > MAX_POINT_COUNT || computeHeapBytes() > maxHeapBytes) {
            closePoints(point::equals);
            throw ApiException.rejected("an index node holds at most " + MAX_POINT_COUNT + " points in time, with "
                    + maxHeapBytes + " bytes of heap");
        }
    }

    /** A memory segment grows after a point has opened it. Beyond the limit, the newest points close, which lose the least work. */
    synchronized void closeExpiredPoints() {
        long nowNanos = nanoClock.getAsLong();
        closePoints(point -> nowNanos - point.openedNanos > point.lifetimeNanos);
        while (computeHeapBytes() > maxHeapBytes) {
            points.pollLastEntry().getValue().releaseReference();
        }
    }

    void closeAllPoints() {
        closePoints(_ -> true);
    }

    private synchronized void closePoints(Predicate<Point> selector) {
        for (Point point : points.values().stream().filter(selector).toList()) {
            points.values().remove(point);
            point.releaseReference();
        }
    }

    /** Counts the memory segments, which points share, and each point's sets of live documents. */
    private long computeHeapBytes() {
        Set<LongSupplier> memorySegments = new HashSet<>();
        long byteCount = 0;
        for (Point point : points.values()) {
            for (ShardView view : point.views.values()) {
                for (LeafReaderContext leaf : view.getSearcher().getLeafContexts()) {
                    byteCount += leaf.reader().hasDeletions() ? leaf.reader().maxDoc() / Byte.SIZE : 0;
                    if (FilterLeafReader.unwrap(leaf.reader()) instanceof MemoryReader memory
                            && memorySegments.add(memory.getSegmentBytes())) {
                        byteCount += memory.getSegmentBytes().getAsLong();
                    }
                }
            }
        }
        return byteCount;
    }

    @Override
    public Optional<ShardView> acquireView(ShardId shard, long seqNo) {
        return currentViews.acquireView(shard, seqNo).or(() -> acquirePinnedView(shard, seqNo));
    }

    private synchronized Optional<ShardView> acquirePinnedView(ShardId shard, long seqNo) {
        for (Point point : points.values()) {
            ShardView view = point.watermark == seqNo ? point.views.get(shard) : null;
            if (view != null) {
                point.referenceCount.incrementAndGet();
                return Optional.of(new SharedView(view, point));
            }
        }
        return Optional.empty();
    }

    @Override
    public void failReplica(ShardId shard, Throwable cause) {
        closePoints(point -> point.views.containsKey(shard));
        currentViews.failReplica(shard, cause);
    }

    @Override
    public void verifyReplica(ShardId shard) {
        currentViews.verifyReplica(shard);
    }

    private record SharedView(ShardView view, Point point) implements ShardView {
        @Override
        public ShardId getShard() {
            return view.getShard();
        }

        @Override
        public Layout getLayout() {
            return view.getLayout();
        }

        @Override
        public IndexSearcher getSearcher() {
            return view.getSearcher();
        }

        @Override
        public CachedShard getCachedShard(Supplier<CachedShard> factory) {
            return view.getCachedShard(factory);
        }

        @Override
        public void close() {
            point.releaseReference();
        }
    }
}
