package dev.tidemark.index.search;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.index.search.cache.CachedShard;
import dev.tidemark.index.segment.SegmentContent;
import dev.tidemark.index.segment.SegmentState;
import dev.tidemark.index.updates.UpdateTable;
import dev.tidemark.index.updates.UpdateTables;
import dev.tidemark.index.view.ShardView;
import dev.tidemark.index.view.ShardViews;
import dev.tidemark.protocol.shard.PointInTimeRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.IndexSearcher;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The views of an index node, together with the older ones that its points in time keep open. Thread-safe. */
final class PinnedViews {
    static final Duration EXPIRY_INTERVAL = Duration.ofSeconds(1);
    static final int MAX_POINT_COUNT = 32;
    static final Duration MAX_LIFETIME = Duration.ofHours(1);

    /** A younger point is not closed for its heap: the replicas hold most of that too, and its copies take time. */
    static final Duration COPY_GRACE_PERIOD = Duration.ofSeconds(5);

    /** A request-scoped point with a longer keep-alive opens only while no copy runs. That of a slow search cannot wait. */
    private static final Duration MAX_UNDELAYED_KEEP_ALIVE = Duration.ofMinutes(1);

    private static final Logger LOG = LoggerFactory.getLogger(PinnedViews.class);

    private final ShardViews currentViews;
    private final LongSupplier nanoClock;
    private final HeapLimits limits;
    private final Executor copyExecutor;

    /** By id, the oldest first. Guarded by this. */
    private final LinkedHashMap<Long, Point> points = new LinkedHashMap<>();

    private boolean copying;

    /** Above {@code targetBytes}, memory segments are copied to disk. Above {@code maxBytes}, points are refused or closed. */
    record HeapLimits(long targetBytes, long maxBytes) {}

    private static final class Point {
        final Map<ShardId, SharedView> views = new HashMap<>();

        final long watermark;
        final long openedNanos;
        final boolean requestScoped;
        long lifetimeNanos;
        byte @Nullable [] scrollBody;

        Point(long watermark, long openedNanos, boolean requestScoped) {
            this.requestScoped = requestScoped;
            this.watermark = watermark;
            this.openedNanos = openedNanos;
        }
    }

    PinnedViews(ShardViews currentViews, LongSupplier nanoClock, HeapLimits limits, Executor copyExecutor) {
        this.currentViews = currentViews;
        this.nanoClock = nanoClock;
        this.limits = limits;
        this.copyExecutor = copyExecutor;
    }

    synchronized PointInTimeRequest.HeldShards updatePoint(PointInTimeRequest request) {
        long nowNanos = nanoClock.getAsLong();
        if (!points.containsKey(request.id()) && !request.shardsToOpen().isEmpty()) {
            openPoint(request, new Point(request.watermark(), nowNanos, request.requestScoped()));
        }
        Point point = points.get(request.id());
        if (point == null || point.watermark != request.watermark()) {
            return new PointInTimeRequest.HeldShards(List.of(), null, null);
        }
        Layout layout = request.returnsLayout()
                ? point.views.values().stream()
                        .findAny()
                        .map(ShardView::getLayout)
                        .orElse(null)
                : null;
        long requestedNanos = nowNanos - point.openedNanos + TimeUnit.MILLISECONDS.toNanos(request.keepAliveMillis());
        point.lifetimeNanos = Math.clamp(
                requestedNanos, point.lifetimeNanos, point.requestScoped ? Long.MAX_VALUE : MAX_LIFETIME.toNanos());
        if (request.keepAliveMillis() == PointInTimeRequest.CLOSE) {
            closePoints(point::equals);
        }
        return new PointInTimeRequest.HeldShards(List.copyOf(point.views.keySet()), point.scrollBody, layout);
    }

    private void openPoint(PointInTimeRequest request, Point point) {
        if (!point.requestScoped
                && points.values().stream().filter(held -> !held.requestScoped).count() >= MAX_POINT_COUNT) {
            throw ApiException.rejected(
                    "an index node holds at most " + MAX_POINT_COUNT + " points in time and scrolls");
        }
        // The gateway repeats the opening of such a point, so it can yield to the points of clients.
        boolean canWait = point.requestScoped && request.keepAliveMillis() > MAX_UNDELAYED_KEEP_ALIVE.toMillis();
        if (copying && (canWait || computeHeapBytes(listPoints(Duration.ZERO)) > limits.maxBytes())) {
            throw ApiException.rejected(
                    "an index node is still writing the memory segments of earlier points in time to disk");
        }
        for (ShardId shard : request.shardsToOpen()) {
            currentViews
                    .acquireView(shard, request.watermark())
                    .ifPresent(view -> point.views.put(shard, new SharedView(view)));
        }
        point.scrollBody = request.scrollBody();
        points.put(request.id(), point);
    }

    /** If the copies fail or free too little, the newest points close, which lose the least work. The oldest always stays. While copies run, the refusal of new points bounds the heap. */
    synchronized void closeExpiredPoints() {
        long nowNanos = nanoClock.getAsLong();
        closePoints(point -> nowNanos - point.openedNanos > point.lifetimeNanos);
        List<Point> counted = listPoints(COPY_GRACE_PERIOD);
        while (!copying && counted.size() > 1 && computeHeapBytes(counted) > limits.maxBytes()) {
            Point newest = counted.removeLast();
            LOG.warn(
                    "Closing the point in time at seq_no {}: the points hold over {} bytes of heap",
                    newest.watermark,
                    limits.maxBytes());
            closePoints(newest::equals);
        }
        maybeStartCopy();
    }

    private List<Point> listPoints(Duration minAge) {
        long nowNanos = nanoClock.getAsLong();
        return points.values().stream()
                .filter(point -> nowNanos - point.openedNanos >= minAge.toNanos())
                .collect(Collectors.toCollection(ArrayList::new));
    }

    /** Most points of single requests close before they are {@link #EXPIRY_INTERVAL} old. */
    private void maybeStartCopy() {
        List<Point> candidates = listPoints(EXPIRY_INTERVAL);
        if (!copying && computeHeapBytes(candidates) > limits.targetBytes()) {
            candidates.stream()
                    .flatMap(point -> point.views.values().stream())
                    .filter(view -> !view.copyFailed && view.hasCopyableHeap())
                    .findFirst()
                    .map(SharedView::addReference)
                    .ifPresent(view -> {
                        copying = true;
                        copyExecutor.execute(() -> copyView(view));
                    });
        }
    }

    private void copyView(SharedView source) {
        try (source;
                SharedView copy = new SharedView(currentViews.copyViewToDisk(source.view))) {
            replaceViews(source, copy);
        } catch (IOException | RuntimeException e) {
            source.copyFailed = true;
            LOG.warn("Cannot write the memory segments of a point in time on shard [{}] to disk", source.getShard(), e);
        } finally {
            synchronized (this) {
                copying = false;
                maybeStartCopy();
            }
        }
    }

    private synchronized void replaceViews(SharedView source, SharedView copy) {
        for (Point point : points.values()) {
            SharedView view = point.views.get(source.getShard());
            if (view != null && view.getSearcher().equals(source.getSearcher())) {
                point.views.put(source.getShard(), copy.addReference());
                view.close();
            }
        }
    }

    void closeAllPoints() {
        closePoints(_ -> true);
    }

    private synchronized void closePoints(Predicate<Point> selector) {
        for (Point point : points.values().stream().filter(selector).toList()) {
            points.values().remove(point);
            point.views.values().forEach(ShardView::close);
        }
    }

    /** Counts the memory segments, the update tables and the sets of live documents, each once. */
    private static long computeHeapBytes(List<Point> counted) {
        List<SharedView> views =
                counted.stream().flatMap(point -> point.views.values().stream()).toList();
        return views.stream()
                        .flatMap(SharedView::streamMemorySegments)
                        .distinct()
                        .mapToLong(LongSupplier::getAsLong)
                        .sum()
                + views.stream()
                        .flatMap(SharedView::streamUpdates)
                        .flatMap(updates -> updates.getTables().stream())
                        .distinct()
                        .mapToLong(UpdateTable::getHeapBytes)
                        .sum()
                + views.stream()
                        .flatMap(SharedView::streamLeaves)
                        .filter(LeafReader::hasDeletions)
                        .distinct()
                        .mapToLong(leaf -> leaf.maxDoc() / Byte.SIZE)
                        .sum();
    }

    Optional<ShardView> acquireView(ShardId shard, long seqNo) {
        return currentViews.acquireView(shard, seqNo).or(() -> acquirePinnedView(shard, seqNo));
    }

    private synchronized Optional<ShardView> acquirePinnedView(ShardId shard, long seqNo) {
        for (Point point : points.values()) {
            SharedView view = point.watermark == seqNo ? point.views.get(shard) : null;
            if (view != null) {
                return Optional.of(view.addReference());
            }
        }
        return Optional.empty();
    }

    void failReplica(ShardId shard, Throwable cause) {
        closePoints(point -> point.views.containsKey(shard));
        currentViews.failReplica(shard, cause);
    }

    void verifyReplica(ShardId shard) {
        currentViews.verifyReplica(shard);
    }

    /** Has one reference for each point, read or copy that holds it. */
    private static final class SharedView implements ShardView {
        final ShardView view;
        volatile boolean copyFailed;
        private final AtomicInteger referenceCount = new AtomicInteger(1);

        SharedView(ShardView view) {
            this.view = view;
        }

        SharedView addReference() {
            referenceCount.incrementAndGet();
            return this;
        }

        Stream<LeafReader> streamLeaves() {
            return getSearcher().getLeafContexts().stream().map(LeafReaderContext::reader);
        }

        boolean hasCopyableHeap() {
            return streamMemorySegments().findAny().isPresent()
                    || streamUpdates().anyMatch(UpdateTables::isSpillable);
        }

        Stream<UpdateTables> streamUpdates() {
            return streamLeaves()
                    .map(leaf -> UpdateTables.resolveTables(
                            SegmentState.resolveState(leaf).getUpdates()));
        }

        /** Returns the {@link SegmentContent#findMemoryBytes} of each. A memory segment grows after a point has opened it. */
        Stream<LongSupplier> streamMemorySegments() {
            return streamLeaves().flatMap(leaf -> Stream.ofNullable(new SegmentContent(leaf).findMemoryBytes()));
        }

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
            if (referenceCount.decrementAndGet() == 0) {
                view.close();
            }
        }
    }
}
