package dev.tidemark.index.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.record.DocumentRecord.Put;
import dev.tidemark.core.runtime.ThreadEventLoop;
import dev.tidemark.index.memory.MemorySegment;
import dev.tidemark.index.paths.CopyLeases;
import dev.tidemark.index.postings.MixedPostingsCodec;
import dev.tidemark.index.search.aggregation.AggregationCache;
import dev.tidemark.index.search.cache.SegmentCache;
import dev.tidemark.index.segment.SegmentState;
import dev.tidemark.index.view.ShardView;
import dev.tidemark.mapping.Layouts;
import dev.tidemark.mapping.Schema;
import dev.tidemark.mapping.StoredDocuments;
import dev.tidemark.protocol.shard.ShardSearchRequest;
import dev.tidemark.protocol.shard.ShardSearchResponse;
import dev.tidemark.query.SearchLimits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.MultiReader;
import org.apache.lucene.index.SerialMergeScheduler;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.store.MMapDirectory;
import org.apache.lucene.util.IOUtils;
import tools.jackson.databind.node.ObjectNode;

/** Three shards of random documents: one with sorted segments, one with unsorted ones, and an in-memory segment. */
final class RandomShards implements AutoCloseable {
    static final Layout LAYOUT = Layouts.parseLayout(Json.MAPPER.readTree("""
            {"settings": {"number_of_shards": 3, "sort.field": "created", "sort.order": "desc", "analysis": {
               "filter": {"synonyms": {"type": "synonym", "synonyms": ["ww1, wwww3, w7", "www2, absent"]}},
               "analyzer": {"synonyms": {"tokenizer": "standard", "filter": ["synonyms"]}}}},
             "mappings": {"properties": {"title": {"type": "text"}, "description": {"type": "text"},
               "brand": {"type": "keyword"}, "tags": {"type": "keyword"}, "seller": {"type": "keyword"},
               "price": {"type": "double"}, "sizes": {"type": "long"}, "created": {"type": "date"},
               "location": {"type": "geo_point"}}}}"""), null, Settings.DEFAULTS);
    static final SearchLimits LIMITS = SearchLimits.readLimits(Settings.DEFAULTS);

    private final Random random;
    private final RandomSearches values;
    private final ThreadEventLoop loop = new ThreadEventLoop("random-shards");
    private final List<IndexWriter> writers = new ArrayList<>();
    private final MemorySegment memory = new MemorySegment(Schema.of(LAYOUT).getAnalyzer());
    private final Path directory = Files.createTempDirectory("random-shards");
    private int seqNo;

    record View(ShardId getShard, Layout getLayout, IndexSearcher getSearcher) implements ShardView {
        @Override
        public void close() {
            try {
                getSearcher.getIndexReader().close();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    RandomShards(Random random) throws IOException {
        this.random = random;
        values = new RandomSearches(random);
        Schema schema = Schema.of(LAYOUT);
        for (int shard = 0; shard < 2; shard++) {
            IndexWriterConfig config = new IndexWriterConfig(schema.getAnalyzer())
                    .setMergeScheduler(new SerialMergeScheduler())
                    .setCodec(new MixedPostingsCodec());
            writers.add(new IndexWriter(
                    new MMapDirectory(directory.resolve("shard-" + shard)),
                    shard == 0 ? config.setIndexSort(schema.getIndexSort()) : config));
        }
    }

    void applyWrites(int writeCount) throws IOException {
        int valueCount = random.nextInt(4) == 0 ? 2 : 1;
        for (int i = 0; i < writeCount; i++) {
            int id = random.nextInt(12_000 + 2 * seqNo);
            IndexWriter writer = writers.get(id % 2);
            if (random.nextInt(7) == 0) {
                writer.deleteDocuments(StoredDocuments.createIdTerm("id" + id));
                continue;
            }
            Put put = new Put(++seqNo, 1, "id" + id, 1, Json.MAPPER.writeValueAsBytes(createSource(valueCount)));
            if (id % 11 == 0) {
                memory.addDocument(Schema.of(LAYOUT).createDocument(put));
            } else {
                writer.updateDocument(
                        StoredDocuments.createIdTerm(put.id()),
                        Schema.of(LAYOUT).createDocument(put));
            }
        }
    }

    void addDocument(ObjectNode source, boolean inMemory) throws IOException {
        seqNo++;
        List<IndexableField> document = Schema.of(LAYOUT)
                .createDocument(new Put(seqNo, 1, "added" + seqNo, 1, Json.MAPPER.writeValueAsBytes(source)));
        if (inMemory) {
            memory.addDocument(document);
        } else {
            writers.getFirst().addDocument(document);
        }
    }

    private ObjectNode createSource(int valueCount) {
        int created = 10_000 + random.nextInt(2000);
        ObjectNode source = Json.MAPPER
                .createObjectNode()
                .put("title", values.createWords(1 + random.nextInt(random.nextInt(50) == 0 ? 200 : 8)))
                .put("description", random.nextInt(5) == 0 ? null : values.createWords(1 + random.nextInt(20)))
                .put("brand", random.nextInt(20) == 0 ? null : "b" + values.pickSkewed(40))
                // The postings of a seller are clustered in a sorted segment.
                .put("seller", "s" + (created / 40 + values.pickSkewed(300)) % 300)
                .put("price", random.nextInt(20) == 0 ? null : (Double) (random.nextInt(-4, 400) / 4.0))
                .put("created", created);
        for (int value = 0; value < valueCount; value++) {
            source.withArrayProperty("tags").add("t" + values.pickSkewed(9));
            source.withArrayProperty("sizes").add(random.nextInt(20) - 10);
            if (random.nextInt(30) > 0) {
                source.withArrayProperty("location").add(values.createPoint());
            }
        }
        return source;
    }

    void mergeShard(int shardNumber, int maxSegmentCount) throws IOException {
        writers.get(shardNumber).forceMerge(maxSegmentCount);
    }

    List<ShardView> openViews() throws IOException {
        List<ShardView> views = new ArrayList<>();
        for (IndexWriter writer : writers) {
            views.add(new View(new ShardId(1, 1, views.size()), LAYOUT, openSearcher(writer)));
        }
        views.add(new View(new ShardId(1, 1, views.size()), LAYOUT, new IndexSearcher(memory.openReader())));
        return views;
    }

    /** Each leaf has one {@link SegmentState} for all searches, as in a snapshot. */
    private static IndexSearcher openSearcher(IndexWriter writer) throws IOException {
        DirectoryReader reader = DirectoryReader.open(writer);
        LeafReader[] leaves = reader.leaves().stream()
                .map(leaf -> SegmentState.resolveState(leaf.reader()).getReader())
                .toArray(LeafReader[]::new);
        return new IndexSearcher(new MultiReader(leaves) {
            @Override
            public CacheHelper getReaderCacheHelper() {
                return reader.getReaderCacheHelper();
            }

            @Override
            protected synchronized void doClose() throws IOException {
                reader.close();
            }
        });
    }

    static List<Segment> listSegments(List<ShardView> views, SegmentCache cache) {
        return Segment.listSegments(views, cache, (_, failure) -> {
            throw new AssertionError(failure);
        });
    }

    ShardSearchResponse executeSearch(String body, List<ShardView> views, SegmentCache cache) {
        return executeSearch(body, views, cache, new SearchDeadline(loop, LIMITS.timeout()));
    }

    static ShardSearchResponse executeSearch(
            String body, List<ShardView> views, SegmentCache cache, SearchDeadline deadline) {
        return executeSearch(body, views, cache, new AggregationCache(0), deadline);
    }

    static ShardSearchResponse executeSearch(
            String body, List<ShardView> views, SegmentCache cache, AggregationCache aggregationCache) {
        try (ThreadEventLoop clock = new ThreadEventLoop("search-clock")) {
            return executeSearch(body, views, cache, aggregationCache, new SearchDeadline(clock, LIMITS.timeout()));
        }
    }

    private static ShardSearchResponse executeSearch(
            String body,
            List<ShardView> views,
            SegmentCache cache,
            AggregationCache aggregationCache,
            SearchDeadline deadline) {
        ShardSearchRequest request = new ShardSearchRequest(
                0, 0, "items", List.of(), body.replace('\'', '"').getBytes(UTF_8), 0, true);
        try (FetchBudget budget = new FetchBudget(LIMITS);
                CopyLeases.Lease _ = cache.openLease()) {
            return new NodeSearch(
                            request,
                            ParsedSearch.parseRequest(request, views.getFirst().getLayout(), LIMITS),
                            views,
                            listSegments(views, cache),
                            LIMITS,
                            deadline,
                            budget,
                            aggregationCache)
                    .executeSearch();
        }
    }

    void closeWriters() throws IOException {
        IOUtils.close(writers);
    }

    @Override
    public void close() throws IOException {
        closeWriters();
        loop.close();
        IOUtils.rm(directory);
    }
}
