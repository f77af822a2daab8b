package dev.tidemark.index.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.mapping.Layouts;
import dev.tidemark.core.mapping.Schema;
import dev.tidemark.core.mapping.StoredDocuments;
import dev.tidemark.core.record.DocumentRecord.Put;
import dev.tidemark.core.runtime.ThreadEventLoop;
import dev.tidemark.index.ShardView;
import dev.tidemark.index.memory.MemorySegment;
import dev.tidemark.index.search.aggregation.PartialAggregate;
import dev.tidemark.index.search.cache.CachedShard;
import dev.tidemark.index.search.cache.SegmentCache;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.SerialMergeScheduler;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ObjectNode;

/** Compares searches through the cache, and conjunctions without it, with Lucene's execution on the same readers. */
class SegmentCacheTest {
    private static final Layout LAYOUT = Layouts.parseLayout(Json.MAPPER.readTree("""
            {"settings": {"number_of_shards": 3, "sort.field": "created", "sort.order": "desc"},
             "mappings": {"properties": {"title": {"type": "text"}, "brand": {"type": "keyword"},
               "tags": {"type": "keyword"}, "price": {"type": "double"}, "sizes": {"type": "long"},
               "created": {"type": "date"}}}}"""), null, Settings.DEFAULTS);
    private static final SearchLimits LIMITS = SearchLimits.readLimits(Settings.DEFAULTS);
    private static final List<String> SORTS = List.of(
            "[]",
            "[]",
            "[{'created': 'desc'}]",
            "['created']",
            "['price']",
            "['_score', 'price']",
            "['_doc']",
            "[{'price': {'order': 'desc', 'missing': '_first'}}]",
            "[{'sizes': 'desc'}, 'brand']");
    private static final List<String> AGGREGATIONS = List.of(
            "{}",
            "{}",
            "{}",
            "{'a': {'terms': {'field': 'brand'}}}",
            "{'a': {'terms': {'field': 'tags'}}}",
            "{'a': {'terms': {'field': 'brand', 'missing': 'b1', 'min_doc_count': 2, 'exclude': ['b0']}}}",
            "{'a': {'terms': {'field': 'brand', 'size': 3}, 'aggs': {'m': {'max': {'field': 'price'}}}}}");

    private final Random random = new Random(1);
    private final ThreadEventLoop loop = new ThreadEventLoop("segment-cache-test");
    private final List<IndexWriter> writers = new ArrayList<>();
    private final MemorySegment memory = new MemorySegment(Schema.of(LAYOUT).getAnalyzer());
    private long nanoTime;
    private int seqNo;

    private record View(ShardId getShard, Layout getLayout, IndexSearcher getSearcher) implements ShardView {
        @Override
        public void close() {
            try {
                getSearcher.getIndexReader().close();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    /** The second shard's segments are unsorted. The third shard is an in-memory segment, and has no writer. */
    @BeforeEach
    void openWriters() throws IOException {
        Schema schema = Schema.of(LAYOUT);
        for (int shard = 0; shard < 2; shard++) {
            IndexWriterConfig config =
                    new IndexWriterConfig(schema.getAnalyzer()).setMergeScheduler(new SerialMergeScheduler());
            writers.add(new IndexWriter(
                    new ByteBuffersDirectory(), shard == 0 ? config.setIndexSort(schema.getIndexSort()) : config));
        }
    }

    @AfterEach
    void closeWriters() throws IOException {
        IOUtils.close(writers);
        loop.close();
    }

    @Test
    void answersAsLuceneDoesUnderWritesDeletesAndMerges() throws IOException {
        SegmentCache disabled = createCache(0);
        SegmentCache large = createCache(1 << 30);
        SegmentCache small = createCache(50_000);
        List<List<ShardView>> ticks = new ArrayList<>();
        for (int tick = 0; tick < 25; tick++) {
            applyWrites(tick % 5 == 0 ? 3000 : random.nextInt(200));
            if (tick % 7 == 6) {
                writers.get(tick % 2).forceMerge(2);
            }
            ticks.add(openViews());
            if (ticks.size() > 3) {
                ticks.removeFirst().forEach(ShardView::close);
            }
            for (int i = 0; i < 80; i++) {
                List<ShardView> views = pickElement(ticks).subList(0, Math.min(3, 1 + random.nextInt(5)));
                String template = createSearch();
                // A prohibited clause keeps a query from being a conjunction, and this one changes nothing else.
                String expected = executeSearch(template.formatted("{'match_none': {}}"), views, disabled);
                for (SegmentCache cache : List.of(disabled, large, small)) {
                    assertThat(executeSearch(template.formatted(""), views, cache))
                            .as(template)
                            .isEqualTo(expected);
                }
                assertThat(executeSearch(template.formatted("{'match_none': {}}"), views, large))
                        .as(template)
                        .isEqualTo(expected);
                assertThat(small.getUsedBytes()).isLessThanOrEqualTo(50_000);
            }
            nanoTime += Duration.ofSeconds(20).toNanos();
        }
        assertThat(small.getUsedBytes()).isPositive().isLessThan(large.getUsedBytes());
        ticks.forEach(views -> views.forEach(ShardView::close));
        IOUtils.close(writers);
        assertThat(large.getUsedBytes()).isZero();
        assertThat(small.getUsedBytes()).isZero();
    }

    @Test
    void warmsAnotherGenerationWithTheFrequentlySearchedFieldsOnly() throws IOException {
        applyWrites(3000);
        List<ShardView> views = openViews();
        SegmentCache cache = createCache(1 << 30);
        repeatSearch(views.getFirst(), cache);
        executeSearch("{'query': {'term': {'brand': 'b1'}}}", views.subList(0, 1), cache);

        long servingBytes = cache.getUsedBytes();
        cache.warmSegments(2, listLeaves(views.get(1)));
        assertThat(cache.getUsedBytes()).as("after warming another index").isEqualTo(servingBytes);
        cache.warmSegments(1, listLeaves(reopenMergedShard(views)));
        long warmedBytes = cache.getUsedBytes();
        assertThat(warmedBytes).isGreaterThan(servingBytes);

        repeatSearch(views.getLast(), cache);
        assertThat(cache.getUsedBytes()).as("after the same searches").isEqualTo(warmedBytes);
        executeSearch("{'query': {'term': {'brand': 'b1'}}}", List.of(views.getLast()), cache);
        assertThat(cache.getUsedBytes()).as("after a rare search").isGreaterThan(warmedBytes);

        nanoTime += Duration.ofMinutes(1).toNanos();
        cache.warmSegments(1, List.of());
        nanoTime += Duration.ofMinutes(1).toNanos();
        cache.warmSegments(1, List.of());
        long idleBytes = cache.getUsedBytes();
        cache.warmSegments(1, listLeaves(reopenMergedShard(views)));
        assertThat(cache.getUsedBytes())
                .as("after two minutes without searches")
                .isEqualTo(idleBytes);
        views.forEach(ShardView::close);
    }

    @Test
    void warmedCopiesYieldTheirMemoryToSearches() throws IOException {
        applyWrites(3000);
        List<ShardView> views = new ArrayList<>();
        for (int i = 0; i < 8; i++) {
            reopenMergedShard(views);
        }
        SegmentCache unlimited = createCache(1 << 30);
        repeatSearch(views.getFirst(), unlimited);
        long maxBytes = 5 * unlimited.getUsedBytes();
        SegmentCache cache = createCache(maxBytes);
        repeatSearch(views.getFirst(), cache);
        List<ShardView> unsearched = views.subList(1, 7);
        for (ShardView view : unsearched) {
            cache.warmSegments(1, listLeaves(view));
        }
        assertThat(cache.getUsedBytes()).isBetween(maxBytes / 2, maxBytes);

        for (ShardView view : List.of(views.getLast(), views.getFirst())) {
            assertThat(new CachedShard(cache, 1, view.getSearcher(), _ -> {})
                            .getSegments()
                            .getFirst()
                            .findPostings("title"))
                    .isNotNull();
        }
        views.forEach(ShardView::close);
        IOUtils.close(writers);
        assertThat(cache.getUsedBytes()).isZero();
    }

    /** Merges the second shard into a new segment, and appends its view to {@code views}. */
    private ShardView reopenMergedShard(List<ShardView> views) throws IOException {
        applyWrites(20);
        writers.get(1).forceMerge(1);
        views.add(new View(new ShardId(1, 2, 0), LAYOUT, new IndexSearcher(DirectoryReader.open(writers.get(1)))));
        return views.getLast();
    }

    private void repeatSearch(ShardView view, SegmentCache cache) {
        for (int i = 0; i < 1000; i++) {
            executeSearch("{'query': {'term': {'title': 'w0'}}, 'sort': ['price'], 'size': 1}", List.of(view), cache);
        }
    }

    private static List<LeafReader> listLeaves(ShardView view) {
        return view.getSearcher().getLeafContexts().stream()
                .map(LeafReaderContext::reader)
                .toList();
    }

    private SegmentCache createCache(long maxBytes) {
        return new SegmentCache(maxBytes, Runnable::run, () -> nanoTime);
    }

    private void applyWrites(int writeCount) throws IOException {
        boolean multiValued = random.nextInt(4) == 0;
        for (int i = 0; i < writeCount; i++) {
            int id = random.nextInt(12_000);
            IndexWriter writer = writers.get(id % 2);
            if (random.nextInt(7) == 0) {
                writer.deleteDocuments(StoredDocuments.createIdTerm("id" + id));
                continue;
            }
            ObjectNode source = Json.MAPPER
                    .createObjectNode()
                    .put("title", createWords(1 + random.nextInt(random.nextInt(50) == 0 ? 200 : 8)))
                    .put("brand", random.nextInt(20) == 0 ? null : "b" + pickSkewed(40))
                    .put("price", random.nextInt(20) == 0 ? null : (Double) (random.nextInt(400) / 4.0))
                    .put("created", 10_000 + random.nextInt(2000));
            for (int value = 0; value < (multiValued ? 2 : 1); value++) {
                source.withArrayProperty("tags").add("t" + pickSkewed(9));
                source.withArrayProperty("sizes").add(random.nextInt(20) - 10);
            }
            Put put = new Put(++seqNo, 1, "id" + id, 1, Json.MAPPER.writeValueAsBytes(source));
            if (id % 11 == 0) {
                memory.addDocument(Schema.of(LAYOUT).createDocument(put));
            } else {
                writer.updateDocument(
                        StoredDocuments.createIdTerm(put.id()),
                        Schema.of(LAYOUT).createDocument(put));
            }
        }
    }

    private List<ShardView> openViews() throws IOException {
        List<ShardView> views = new ArrayList<>();
        for (IndexWriter writer : writers) {
            IndexSearcher searcher = new IndexSearcher(DirectoryReader.open(writer));
            searcher.setQueryCache(null);
            views.add(new View(new ShardId(1, 1, views.size()), LAYOUT, searcher));
        }
        views.add(new View(new ShardId(1, 1, views.size()), LAYOUT, new IndexSearcher(memory.openReader())));
        return views;
    }

    /** Returns a body with a placeholder for the prohibited clauses. */
    private String createSearch() {
        return "{'query': {'bool': {'must': [%s], 'filter': [%s], 'must_not': [%%s]}}, %s, 'size': %d, 'track_total_hits': %s, 'aggs': %s}"
                .formatted(
                        createClauses(random.nextInt(3)),
                        createClauses(1 + random.nextInt(2)),
                        createPage(),
                        pickElement(List.of(0, 1, 24, 24)),
                        pickElement(List.of("true", "false", "100", "10000")),
                        pickElement(AGGREGATIONS));
    }

    private String createPage() {
        if (random.nextInt(5) > 0) {
            return "'sort': %s, 'from': %d".formatted(pickElement(SORTS), random.nextInt(8) == 0 ? 300 : 0);
        }
        String order = pickElement(List.of("asc", "desc"));
        return pickElement(List.of(
                "'sort': [{'created': '%s'}, '_doc'], 'search_after': [%d, %d]"
                        .formatted(order, 10_000 + random.nextInt(2000), random.nextInt(seqNo)),
                "'sort': [{'price': '%s'}], 'search_after': [%d]".formatted(order, random.nextInt(100)),
                "'sort': ['_score', '_doc'], 'search_after': [%d, %d]"
                        .formatted(random.nextInt(4), random.nextInt(seqNo))));
    }

    private String createClauses(int clauseCount) {
        return Stream.generate(() -> switch (random.nextInt(12)) {
                    case 5, 6, 7 -> "{'match_all': {}}";
                    case 0 -> "{'term': {'brand': 'b%d'}}".formatted(pickSkewed(45));
                    case 1 -> "{'term': {'tags': 't%d'}}".formatted(pickSkewed(9));
                    case 2 ->
                        "{'range': {'price': {'gt': %d, 'lte': %d}}}"
                                .formatted(random.nextInt(50) - 5, 40 + random.nextInt(80));
                    case 3 ->
                        "{'range': {'created': {'gte': %d, 'lt': %d}}}"
                                .formatted(9500 + random.nextInt(1500), 11_000 + random.nextInt(2000));
                    case 4 -> "{'range': {'sizes': {'gte': %d}}}".formatted(random.nextInt(24) - 12);
                    default ->
                        "{'match': {'title': {'query': '%s', 'operator': 'and'}}}"
                                .formatted(createWords(1 + random.nextInt(2)));
                })
                .limit(clauseCount)
                .collect(Collectors.joining(", "));
    }

    private String createWords(int wordCount) {
        return Stream.generate(() -> pickSkewed(60))
                .limit(wordCount)
                .map(rank -> "w".repeat(1 + rank % 7) + rank)
                .collect(Collectors.joining(" "));
    }

    private int pickSkewed(int bound) {
        return (int) Math.pow(bound + 1, random.nextDouble()) - 1;
    }

    private <T> T pickElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    /** Returns what a gateway uses of the response: a count over its limit is only a lower bound. */
    private String executeSearch(String body, List<ShardView> views, SegmentCache cache) {
        ShardSearchRequest request = new ShardSearchRequest(
                0, 0, "items", List.of(), body.replace('\'', '"').getBytes(UTF_8), 0, false);
        List<Segment> segments = Segment.listSegments(views, cache, (_, failure) -> {
            throw new AssertionError(failure);
        });
        try (FetchBudget budget = new FetchBudget(LIMITS, new Semaphore(1))) {
            ShardSearchResponse response = new NodeSearch(
                            request, views, segments, LIMITS, new SearchDeadline(loop, LIMITS.timeout()), budget)
                    .executeSearch();
            return List.of(
                            response.hitCountExact() ? response.hitCount() : -1,
                            response.maxScore(),
                            Json.MAPPER.writeValueAsString(List.of(response.hitKeys(), response.hitJsons())),
                            response.aggregates().stream()
                                    .map(SegmentCacheTest::describeAggregate)
                                    .toList())
                    .toString();
        }
    }

    /** The order of the buckets is not part of the result. */
    private static List<Object> describeAggregate(PartialAggregate aggregate) {
        return List.of(
                Arrays.toString(aggregate.omittedDocCounts()),
                Arrays.toString(aggregate.maxOmittedCounts()),
                IntStream.range(0, aggregate.counts().length)
                        .mapToObj(i -> (aggregate.terms() == null
                                        ? aggregate.keys()[i]
                                        : aggregate.terms().getTerm(i)) + "="
                                + aggregate.counts()[i])
                        .sorted()
                        .toList());
    }
}
