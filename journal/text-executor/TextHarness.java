package dev.tidemark.index.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.*;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.runtime.ThreadEventLoop;
import dev.tidemark.index.lucene.*;
import dev.tidemark.index.search.aggregation.AggregationCache;
import dev.tidemark.index.search.cache.*;
import dev.tidemark.index.store.*;
import dev.tidemark.index.view.ShardView;
import dev.tidemark.rig.workload.*;
import java.lang.management.ManagementFactory;
import java.nio.file.*;
import java.util.*;
import java.util.function.*;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.IndexSearcher;

/**
 * Measures one thread's CPU per search, from parsing to serializing, on shards of ../search-cost/ShardBuilder.java. Each
 * search is generated anew, and writes arrive between ticks. Its imports are those of release 0.3.0. Arguments: the shards'
 * directory, and then pairs of a workload and its searches per round. A workload is "mix", or a pattern of names in
 * ../review-requests.jsonl. The first round of four is not printed.
 */
public final class TextHarness {
    static final SearchLimits LIMITS = SearchLimits.readLimits(Settings.DEFAULTS);
    static final int SHARD_COUNT = Integer.getInteger("shardCount", 1);
    static final Layout LAYOUT = ShardBuilder.createLayout(SHARD_COUNT);
    static final int SEARCHES_PER_TICK = 250;

    /** The writes that change text or delete, in 50 ms, for one of six shards at 30,000 writes a second. */
    static final int WRITES_PER_TICK = 88;

    final ThreadEventLoop loop = new ThreadEventLoop("loop");
    final SegmentCache cache = new SegmentCache(Long.MAX_VALUE, Long.MAX_VALUE, Runnable::run, () -> 0);
    final AggregationCache aggregationCache = new AggregationCache(0);
    final List<View> views = new ArrayList<>();
    final SplittableRandom random = new SplittableRandom(Long.getLong("seed", 1));
    final int listingCount = Integer.getInteger("listingCount", 2_500_000);
    final ListingGenerator listings = new ListingGenerator(7, listingCount);
    final SearchGenerator generator = new SearchGenerator(listings);
    final List<String> reviewLines = new ArrayList<>(Files.readAllLines(Path.of(System.getProperty("requests"))));
    long lastExpiryNanos;

    final class View implements ShardView {
        final int shardNumber;
        final ShardWriter writer;
        long seqNo;
        LuceneSnapshot snapshot;
        CachedShard cached;

        View(Path directory, int shardNumber) throws Exception {
            this.shardNumber = shardNumber;
            ShardStorage storage = ShardBuilder.openStorage(directory, shardNumber);
            Commit base = storage.loadCommits().stream().max(Comparator.comparingLong(Commit::id)).orElseThrow();
            writer = storage.openWriter(base);
            seqNo = base.getSeqNo();
            applyTick(3000);
        }

        void applyTick(int writeCount) throws Exception {
            for (int i = 0; i < writeCount; i++) {
                seqNo += ShardBuilder.MAX_SHARD_COUNT;
                long id = (long) shardNumber * listingCount + (i % 2 == 0 ? random.nextInt(listingCount) : ShardBuilder.sampleRank(random, listingCount));
                writer.applyRecord(ShardBuilder.createPut(seqNo, id, (int) (seqNo / ShardBuilder.MAX_SHARD_COUNT)), ShardWriter.Mode.LIVE);
            }
            LuceneSnapshot previous = snapshot;
            snapshot = (LuceneSnapshot) writer.openSnapshot();
            cached = null;
            if (previous != null) {
                previous.close();
            }
        }

        public ShardId getShard() { return new ShardId(1, 1, shardNumber); }

        public Layout getLayout() { return LAYOUT; }

        public IndexSearcher getSearcher() { return snapshot.getSearcher(); }

        public CachedShard getCachedShard(Supplier<CachedShard> factory) { return cached == null ? cached = factory.get() : cached; }

        public void close() {}
    }

    TextHarness(Path directory) throws Exception {
        for (int shardNumber = 0; shardNumber < SHARD_COUNT; shardNumber++) {
            views.add(new View(directory, shardNumber));
        }
        for (int i = 0; i < 30; i++) {
            PageLoader.observeDiskReads(OptionalLong.of(0));
        }
        reviewLines.add("{'name': 'phrase_title', 'body': {'size': 24, 'query': {'match_phrase': {'title': '$ANY'}}}}".replace('\'', '"'));
        reviewLines.add("{'name': 'phrase_description', 'body': {'size': 24, 'query': {'match_phrase': {'description': '$ANY'}}}}".replace('\'', '"'));
        reviewLines.add("{'name': 'fuzzy_unprefixed', 'body': {'size': 24, 'query': {'match': {'title': {'query': '$TYPO $WORD2', 'fuzziness': 'AUTO'}}}}}".replace('\'', '"'));
        reviewLines.add("{'name': 'whole_title', 'body': {'size': 24, 'query': {'multi_match': {'query': '$TITLE', 'fields': ['title^3', 'description']}}}}".replace('\'', '"'));
        List<Segment> segments = listSegments();
        System.out.println("segments: " + segments.stream().map(segment -> segment.data().getMaxDoc()).toList());
        // Release 0.3.0 copies a field's postings after enough reads.
        for (var method : CachedSegment.class.getMethods()) {
            segments.parallelStream().filter(_ -> method.getName().equals("findPostings")).forEach(segment -> {
                try {
                    for (int i = 0; i < 10_000; i++) {
                        for (String fieldName : List.of("title", "description", "brand", "category", "condition", "seller")) {
                            method.invoke(segment.data(), fieldName);
                        }
                    }
                } catch (ReflectiveOperationException e) {
                    throw new IllegalStateException(e);
                }
            });
        }
    }

    public static void main(String[] arguments) {
        try {
            TextHarness harness = new TextHarness(Path.of(arguments[0]));
            for (int i = 1; i < arguments.length; i += 2) {
                harness.measureWorkload(arguments[i], Integer.parseInt(arguments[i + 1]));
            }
        } catch (Throwable e) {
            e.printStackTrace();
        }
        System.exit(0);
    }

    List<Segment> listSegments() {
        return Segment.listSegments(List.copyOf(views), cache, (_, failure) -> failure.printStackTrace());
    }

    /** Prints, by class, the CPU µs of each round, the allocated kB and a checksum of the counts and hits. */
    void measureWorkload(String workload, int searchCount) throws Exception {
        Map<String, long[][]> sums = new TreeMap<>();
        for (int round = 0; round < 4; round++) {
            for (int first = 0; first < searchCount; first += SEARCHES_PER_TICK) {
                List<String[]> searches = new ArrayList<>();
                while (searches.size() < SEARCHES_PER_TICK) {
                    addSearches(workload, searches);
                }
                for (View view : views) {
                    view.applyTick(WRITES_PER_TICK);
                }
                for (String[] search : searches) {
                    long[] values = round < 2 ? measureSearch(search[1]) : measureWarmSearch(search[1]);
                    for (String name : List.of(search[0], "all")) {
                        long[] sum = sums.computeIfAbsent(name, _ -> new long[4][4])[round];
                        Arrays.setAll(sum, i -> sum[i] + values[i]);
                    }
                }
            }
        }
        sums.forEach((name, rounds) -> System.out.printf("%-20s %6d %6d %6d us %5d kB %04x%n", name,
                rounds[1][1] / rounds[1][0] / 1000, rounds[2][1] / rounds[2][0] / 1000, rounds[3][1] / rounds[3][0] / 1000,
                rounds[3][2] / rounds[3][0] / 1000, Math.floorMod(Arrays.stream(rounds).mapToLong(sum -> sum[3]).sum(), 65_521)));
    }

    void addSearches(String workload, List<String[]> searches) throws Exception {
        if (workload.equals("mix")) {
            SearchQuery query = generator.createQuery(SearchMix.parseName("marketplace/mix"), random);
            String countLimit = "{\"track_total_hits\":" + Integer.getInteger("countLimit", 10_000) + ",";
            searches.add(new String[] {query.kind().getLabel(), countLimit + query.toJson().toString().substring(1)});
            return;
        }
        int id = random.nextInt(listingCount);
        Listing listing = listings.createListing(id, 0);
        String[] words = listing.title().split(" ");
        String[] anyWords = listings.createListing(random.nextInt(listingCount), 0).title().split(" ");
        for (int i = 0; i < 3; i++) {
            if (words[i].length() < 3 || stopWords.contains(words[i])) {
                return;
            }
        }
        char[] typo = words[0].toCharArray();
        typo[random.nextInt(typo.length / 2, typo.length)] = (char) random.nextInt('a', 'z');
        for (String line : reviewLines) {
            var request = Json.MAPPER.readTree(line);
            if (request.get("name").asString().matches(workload)) {
                searches.add(new String[] {request.get("name").asString(), request.get("body").toString()
                        .replace("$WORD1", words[0]).replace("$WORD2", words[1]).replace("$WORD3", words[2])
                        .replace("$PREFIX", words[1].substring(0, 3)).replace("$TYPO", new String(typo)).replace("$ID", "" + id)
                        .replace("$ANY", anyWords[0] + " " + anyWords[1]).replace("$TITLE", listing.title())
                        .replace("$CATEGORY", listing.category()).replace("$BRAND", listing.brand()).replace("$SELLER", listing.seller())});
            }
        }
    }

    final Set<String> stopWords = findStopWords();

    /** Returns the 100 most frequent words of a sample of titles. */
    Set<String> findStopWords() {
        Map<String, Integer> counts = new TreeMap<>();
        for (int id = 0; id < 20_000; id++) {
            for (String word : listings.createListing(id, 0).title().split(" ")) {
                counts.merge(word, 1, Integer::sum);
            }
        }
        return Set.copyOf(counts.keySet().stream().sorted(Comparator.comparing(word -> -counts.get(word))).limit(100).toList());
    }

    /** This frame lets a profile omit the first two rounds. */
    long[] measureWarmSearch(String body) {
        return measureSearch(body);
    }

    long[] measureSearch(String body) {
        if (System.nanoTime() - lastExpiryNanos >= 10_000_000) {
            ShardBuilder.NODES.forEach(LuceneNodeStorage::expireVerifiedBlocks);
            lastExpiryNanos = System.nanoTime();
        }
        var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
        ShardSearchRequest request = new ShardSearchRequest(0, 0, "listings", List.of(), body.getBytes(UTF_8), 0, false);
        long startBytes = threads.getCurrentThreadAllocatedBytes(), startNanos = threads.getCurrentThreadCpuTime();
        try (FetchBudget budget = new FetchBudget(LIMITS, new LargeReadPermits(1))) {
            ShardSearchResponse response = new NodeSearch(request, List.copyOf(views), listSegments(), LIMITS,
                    new SearchDeadline(loop, LIMITS.timeout()), budget, aggregationCache).executeSearch();
            Json.BINARY_MAPPER.writeValueAsBytes(response);
            return new long[] {1, threads.getCurrentThreadCpuTime() - startNanos, threads.getCurrentThreadAllocatedBytes() - startBytes,
                    (response.hitCountExact() ? response.hitCount() : 0) + Arrays.deepHashCode(response.hitKeys().toArray())};
        }
    }
}
