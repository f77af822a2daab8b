package dev.tidemark.index.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.*;
import dev.tidemark.core.record.*;
import dev.tidemark.core.runtime.ThreadEventLoop;
import dev.tidemark.index.lucene.*;
import dev.tidemark.index.postings.TextSearch;
import dev.tidemark.index.search.aggregation.AggregationCache;
import dev.tidemark.index.search.cache.*;
import dev.tidemark.index.store.*;
import dev.tidemark.index.view.ShardView;
import java.nio.file.*;
import java.util.*;

/**
 * The executor of 0.3.0 on the documents of Corpus.java. Arguments: {@code load DIRECTORY SHARD_NUMBER LISTING_COUNT}, or
 * {@code search DIRECTORY SHARD_COUNT PAGES_FILE}.
 */
public final class Baseline {
    private final ThreadEventLoop loop = new ThreadEventLoop("loop");
    private final SegmentCache cache = new SegmentCache(Long.MAX_VALUE, Long.MAX_VALUE, Runnable::run, () -> 0);
    private final AggregationCache aggregationCache = new AggregationCache(0);
    private final List<ShardView> views = new ArrayList<>();
    private int callCount;

    public static void main(String[] arguments) {
        try {
            if (arguments[0].equals("load")) {
                loadShard(Path.of(arguments[1]), Integer.parseInt(arguments[2]), Integer.parseInt(arguments[3]));
            } else {
                new Baseline().measureShards(Path.of(arguments[1]), Integer.parseInt(arguments[2]), Path.of(arguments[3]));
            }
        } catch (Throwable failure) {
            failure.printStackTrace();
            System.exit(1);
        }
        System.exit(0);
    }

    private static void loadShard(Path directory, int shardNumber, int listingCount) throws Exception {
        ShardStorage storage = ShardBuilder.openStorage(directory, shardNumber);
        storage.loadCommits();
        ShardWriter writer = storage.openWriter(null);
        int versionCount = listingCount + listingCount / 8;
        for (int version = 0; version < versionCount; version++) {
            long id = (long) shardNumber * listingCount + (version < listingCount ? version : (version - listingCount) * 8);
            writer.applyRecord(ShardBuilder.createPut((version + 1L) * 32 + shardNumber, id, version / listingCount), ShardWriter.Mode.LIVE);
            if (version % 1000 == 0) {
                writer.openSnapshot().close();
            }
        }
        long seqNo = (versionCount + 1L) * 32;
        do {
            writer.applyRecord(new DocumentRecord.Delete(seqNo, 1, "absent", 1), ShardWriter.Mode.BACKFILL);
            writer.openSnapshot().close();
            Thread.sleep(500);
        } while (writer.hasReplacedSegments() || Thread.getAllStackTraces().keySet().stream().anyMatch(thread -> thread.getName().contains("Merge")));
        storage.writeCommit(writer.openSnapshot(), new ShardState(new Tick(seqNo, 1, 1), History.EMPTY, 0, null, null), null);
    }

    private void measureShards(Path directory, int shardCount, Path pagesFile) throws Exception {
        for (int shardNumber = 0; shardNumber < shardCount; shardNumber++) {
            ShardStorage storage = ShardBuilder.openStorage(directory, shardNumber);
            ShardWriter writer = storage.openWriter(storage.loadCommits().stream().max(Comparator.comparingLong(Commit::id)).orElseThrow());
            views.add(new NodeHarness.View(new ShardId(1, 1, shardNumber), ShardBuilder.createLayout(shardCount),
                    ((LuceneSnapshot) writer.openSnapshot()).getSearcher(), new CachedShard[1]));
        }
        List<Segment> segments = Segment.listSegments(views, cache, (_, failure) -> failure.printStackTrace());
        segments.parallelStream().forEach(segment -> segment.runRead(() -> {
            for (int i = 0; i < 10_000; i++) {
                segment.data().findPostings("title");
                segment.data().findPostings("description");
            }
        }));
        List<TextSearch> searches = TextSearch.sampleSearches();
        List<String> pages = new ArrayList<>();
        for (TextSearch search : searches) {
            ShardSearchResponse response = executeSearch(search);
            pages.add(Math.min(10_000, response.hitCount()) + " "
                    + response.hitJsons().stream().map(hit -> Json.MAPPER.readTree(hit).get("_id").asString()).toList());
        }
        Files.write(pagesFile, pages);
        System.out.printf("0.3.0 %s; %d segments, %d documents, %d MB cached%n",
                TextSearch.measureSearches(searches, Integer.getInteger("passCount", 4), this::executeSearch), segments.size(),
                segments.stream().mapToLong(segment -> segment.data().getMaxDoc()).sum(), cache.getUsedNativeBytes() >> 20);
    }

    private ShardSearchResponse executeSearch(TextSearch search) {
        if (callCount++ % NodeHarness.CALLS_PER_TICK == 0) {
            views.forEach(view -> ((NodeHarness.View) view).cached()[0] = null);
        }
        ShardSearchRequest request = new ShardSearchRequest(0, 0, "listings", List.of(), search.json.getBytes(UTF_8), 0, false);
        try (FetchBudget budget = new FetchBudget(NodeHarness.LIMITS, new LargeReadPermits(1))) {
            List<Segment> segments = Segment.listSegments(views, cache, (_, failure) -> failure.printStackTrace());
            return new NodeSearch(request, views, segments, NodeHarness.LIMITS, new SearchDeadline(loop, NodeHarness.LIMITS.timeout()), budget, aggregationCache)
                    .executeSearch();
        }
    }
}
