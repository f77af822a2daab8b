package dev.tidemark.index.search;

import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.*;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.runtime.ThreadEventLoop;
import dev.tidemark.index.lucene.*;
import dev.tidemark.index.view.ShardView;
import dev.tidemark.index.search.aggregation.AggregationCache;
import dev.tidemark.index.search.cache.*;
import dev.tidemark.index.store.*;
import java.nio.file.Path;
import java.util.*;
import java.util.function.*;
import org.apache.lucene.search.IndexSearcher;

/**
 * Executes calls, from parsing to serializing, on shards of ShardBuilder.java. It reuses no response and no aggregation
 * result. The properties shardCount and indexShardCount give the shards of this node and of the index.
 */
public final class NodeHarness implements ToIntFunction<byte[]> {
    static final SearchLimits LIMITS = SearchLimits.readLimits(Settings.DEFAULTS);
    static final int SHARD_COUNT = Integer.getInteger("shardCount", 2);
    static final Layout LAYOUT = ShardBuilder.createLayout(Integer.getInteger("indexShardCount", SHARD_COUNT));

    /** Half a buffer. */
    static final int UNFLUSHED_WRITE_COUNT = 10_000;

    /** The calls of one tick of 50 ms, on a node that answers 5,000 a second. */
    static final int CALLS_PER_TICK = 250;

    final ThreadEventLoop loop = new ThreadEventLoop("loop");
    final SegmentCache cache = new SegmentCache(Long.MAX_VALUE, Long.MAX_VALUE, Runnable::run, () -> 0);
    final AggregationCache aggregationCache = new AggregationCache(0);
    final List<ShardView> views = new ArrayList<>();
    int callCount;
    long lastExpiryNanos = System.nanoTime();

    record View(ShardId getShard, Layout getLayout, IndexSearcher getSearcher, CachedShard[] cached) implements ShardView {
        public CachedShard getCachedShard(Supplier<CachedShard> factory) {
            return cached[0] == null ? cached[0] = factory.get() : cached[0];
        }

        public void close() {}
    }

    public NodeHarness(Path directory) throws Exception {
        for (int shardNumber = 0; shardNumber < SHARD_COUNT; shardNumber++) {
            ShardStorage storage = ShardBuilder.openStorage(directory, shardNumber);
            Commit base = storage.loadCommits().stream().max(Comparator.comparingLong(Commit::id)).orElseThrow();
            ShardWriter writer = storage.openWriter(base);
            int listingCount = writer.openSnapshot().getDocumentCount();
            SplittableRandom random = new SplittableRandom(1);
            for (int i = 1; i <= UNFLUSHED_WRITE_COUNT; i++) {
                long seqNo = base.getSeqNo() + (long) i * ShardBuilder.MAX_SHARD_COUNT;
                long id = i % 6 == 0 ? ShardBuilder.FIRST_CREATED_ID + seqNo : (long) shardNumber * listingCount + ShardBuilder.sampleRank(random, listingCount);
                writer.applyRecord(ShardBuilder.createPut(seqNo, id, 10_000_000 + i), ShardWriter.Mode.LIVE);
            }
            views.add(new View(new ShardId(1, 1, shardNumber), LAYOUT, ((LuceneSnapshot) writer.openSnapshot()).getSearcher(), new CachedShard[1]));
        }
        List<Segment> segments = Segment.listSegments(views, cache, (_, failure) -> failure.printStackTrace());
        segments.parallelStream().forEach(segment -> segment.runRead(() -> {
            for (int i = 0; i < 10_000; i++) {
                for (String fieldName : System.getProperty("textFields", "title,description").split(",")) {
                    segment.data().findPostings(fieldName);
                }
            }
        }));
        System.out.printf("%d segments, %d documents, %d live, %d MB of postings%n", segments.size(),
                segments.stream().mapToLong(segment -> segment.data().getMaxDoc()).sum(),
                segments.stream().mapToLong(segment -> segment.data().getReader().numDocs()).sum(), cache.getUsedNativeBytes() >> 20);
    }

    /** Returns a checksum of the hits. */
    public int applyAsInt(byte[] body) {
        if (callCount++ % CALLS_PER_TICK == 0) {
            views.forEach(view -> ((View) view).cached[0] = null);
        }
        if (System.nanoTime() - lastExpiryNanos >= 10_000_000) {
            ShardBuilder.NODES.forEach(LuceneNodeStorage::expireVerifiedBlocks);
            lastExpiryNanos = System.nanoTime();
        }
        ShardSearchRequest request = new ShardSearchRequest(0, 0, "listings", List.of(), body, 0, false);
        try (FetchBudget budget = new FetchBudget(LIMITS, new LargeReadPermits(1))) {
            List<Segment> segments = Segment.listSegments(views, cache, (_, failure) -> failure.printStackTrace());
            ShardSearchResponse response =
                    new NodeSearch(request, views, segments, LIMITS, new SearchDeadline(loop, LIMITS.timeout()), budget, aggregationCache).executeSearch();
            Json.BINARY_MAPPER.writeValueAsBytes(response);
            return (response.hitCountExact() ? (int) response.hitCount() : 0) + (response.hitKeys().isEmpty() ? 0 : Arrays.hashCode(response.hitKeys().getLast()));
        }
    }
}
