package dev.tidemark.gateway.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.DocumentRecord.Put;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.apache.lucene.codecs.KnnVectorsFormat;
import org.apache.lucene.codecs.lucene104.Lucene104Codec;
import org.apache.lucene.codecs.lucene99.Lucene99HnswVectorsFormat;
import org.apache.lucene.document.*;
import org.apache.lucene.index.*;
import org.apache.lucene.search.*;
import org.apache.lucene.store.FSDirectory;
import org.apache.lucene.util.VectorUtil;
import org.apache.lucene.util.hnsw.NeighborQueue;

/**
 * Recall and CPU time of {@code knn} in one shard, beside Lucene's default HNSW format in one merged segment. Arguments: the number of
 * vectors, and the directory of Lucene's index, or "-" for none. If that is absent, the run only builds it. See run.sh.
 */
public class VectorBenchmark {
    static final int DIMENSION = 256;
    static final int LATENT_DIMENSION = 32;
    static final int CLUSTER_COUNT = 1000;
    static final int NEIGHBOR_COUNT = 24;
    static final int QUERY_COUNT = 100;
    static final int PRICE_COUNT = 100_000;
    static final int[] PRICE_LIMITS = {100, 300, 1000, 3000, 10_000, 30_000, PRICE_COUNT};
    static final double[] PROJECTION = new SplittableRandom(0).doubles(DIMENSION * LATENT_DIMENSION, -1, 1).toArray();

    interface Engine {
        List<Integer> searchIds(float[] query, int priceLimit) throws Exception;
    }

    /** Gaussian clusters in 32 dimensions, projected to 256, with noise. Integers keep the sources short. */
    static float[] createVector(int id) {
        SplittableRandom random = new SplittableRandom(id).split();
        SplittableRandom center = new SplittableRandom(random.nextInt(CLUSTER_COUNT) + (1L << 40)).split();
        double[] latent = new double[LATENT_DIMENSION];
        Arrays.setAll(latent, _ -> center.nextGaussian() + 0.7 * random.nextGaussian());
        float[] vector = new float[DIMENSION];
        for (int i = 0; i < DIMENSION; i++) {
            double sum = 0.5 * random.nextGaussian();
            for (int j = 0; j < LATENT_DIMENSION; j++) {
                sum += latent[j] * PROJECTION[i * LATENT_DIMENSION + j];
            }
            vector[i] = Math.round(4 * sum);
        }
        return vector;
    }

    static int createPrice(int id) {
        return new SplittableRandom(id + (1L << 50)).nextInt(PRICE_COUNT);
    }

    static String formatVector(float[] vector) {
        StringJoiner text = new StringJoiner(",", "[", "]");
        for (float element : vector) {
            text.add(Integer.toString((int) element));
        }
        return text.toString();
    }

    static Put createPut(int id, long seqNo) {
        String source = "{\"price\":" + createPrice(id) + ",\"embedding\":" + formatVector(createVector(id)) + "}";
        return new Put(seqNo, 1, Integer.toString(id), seqNo, source.getBytes(UTF_8));
    }

    /** Flushed segments get no graph, so that all threads build the one graph of the merged segment. */
    static void buildLuceneIndex(int vectorCount, Path path) throws Exception {
        int threadCount = Runtime.getRuntime().availableProcessors();
        try (var workers = Executors.newFixedThreadPool(threadCount)) {
            IndexWriterConfig config = new IndexWriterConfig()
                    .setIndexSort(new Sort(new SortField("id", SortField.Type.LONG)))
                    .setUseCompoundFile(false)
                    .setRAMBufferSizeMB(128)
                    .setMergePolicy(new TieredMergePolicy().setSegmentsPerTier(1000))
                    .setCodec(new Lucene104Codec() {
                        final KnnVectorsFormat format = new Lucene99HnswVectorsFormat(16, 100, threadCount, workers, 12_000);

                        @Override
                        public KnnVectorsFormat getKnnVectorsFormatForField(String field) {
                            return format;
                        }
                    });
            try (IndexWriter writer = new IndexWriter(FSDirectory.open(path), config)) {
                IntStream.range(0, vectorCount).parallel().forEach(id -> {
                    try {
                        writer.addDocument(List.of(
                                new NumericDocValuesField("id", id),
                                new LongField("price", createPrice(id), Field.Store.NO),
                                new KnnFloatVectorField("embedding", createVector(id))));
                    } catch (java.io.IOException e) {
                        throw new java.io.UncheckedIOException(e);
                    }
                });
                writer.forceMerge(1);
            }
        }
    }

    /** Returns the true neighbors by query and price limit. */
    static NeighborQueue[][] findTrueNeighbors(int vectorCount, float[][] queries) {
        NeighborQueue[][] queues = new NeighborQueue[QUERY_COUNT][PRICE_LIMITS.length];
        for (NeighborQueue[] row : queues) {
            Arrays.setAll(row, _ -> new NeighborQueue(NEIGHBOR_COUNT, false));
        }
        for (int id = 0; id < vectorCount; id++) {
            float[] vector = createVector(id);
            int price = createPrice(id);
            for (int query = 0; query < QUERY_COUNT; query++) {
                float similarity = -VectorUtil.squareDistance(vector, queries[query]);
                for (int limit = PRICE_LIMITS.length - 1; limit >= 0 && price < PRICE_LIMITS[limit]; limit--) {
                    queues[query][limit].insertWithOverflow(id, similarity);
                }
            }
        }
        return queues;
    }

    /** Sums the threads that parse, execute and render a search. */
    static long readSearchCpuNanos() {
        var threads = ManagementFactory.getThreadMXBean();
        return Arrays.stream(threads.getThreadInfo(threads.getAllThreadIds()))
                .filter(thread -> thread != null && thread.getThreadName().matches("main|.*search.*"))
                .mapToLong(thread -> threads.getThreadCpuTime(thread.getThreadId()))
                .sum();
    }

    static final class Totals {
        long searchCount;
        long foundCount;
        long cpuNanos;

        void addSearches(Engine engine, int limit, int firstQuery, int queryCount) throws Exception {
            List<List<Integer>> results = new ArrayList<>();
            long startNanos = readSearchCpuNanos();
            for (int query = firstQuery; query < firstQuery + queryCount; query++) {
                results.add(engine.searchIds(queries[query], PRICE_LIMITS[limit]));
            }
            cpuNanos += readSearchCpuNanos() - startNanos;
            for (int i = 0; i < queryCount; i++) {
                foundCount += IntStream.of(truth[firstQuery + i][limit].nodes()).filter(results.get(i)::contains).count();
            }
            searchCount += queryCount;
        }

        double getRecall() {
            return (double) foundCount / searchCount / NEIGHBOR_COUNT;
        }

        @Override
        public String toString() {
            return "%.3f %.2f ms".formatted(getRecall(), cpuNanos / 1e6 / searchCount);
        }
    }

    static float[][] queries;
    static NeighborQueue[][] truth;
    static long seqNo;

    /** Returns Lucene with the narrowest beam that reaches a recall of 0.95. */
    static Engine tuneLucene(IndexSearcher lucene, int limit) throws Exception {
        for (int beamWidth = NEIGHBOR_COUNT; ; beamWidth += beamWidth / 4) {
            int candidateCount = beamWidth;
            Engine engine = (query, priceLimit) -> Arrays.stream(lucene.search(
                            new KnnFloatVectorQuery("embedding", query, candidateCount,
                                    priceLimit == PRICE_COUNT ? null : LongField.newRangeQuery("price", 0, priceLimit - 1)),
                            NEIGHBOR_COUNT).scoreDocs).map(hit -> hit.doc).toList();
            Totals totals = new Totals();
            totals.addSearches(engine, limit, 0, QUERY_COUNT);
            if (totals.getRecall() >= 0.95) {
                System.out.print(beamWidth + " ");
                return engine;
            }
        }
    }

    /** Alternates the engines and filters for {@code seconds}. Only Tidemark gets the writes, which rewrite documents unchanged. */
    static void measurePhase(SearchFixture fixture, Engine tidemark, List<Engine> baselines, int vectorCount, int putsPerSecond, int seconds)
            throws Exception {
        Totals[][] totals = new Totals[PRICE_LIMITS.length][];
        Arrays.setAll(totals, _ -> new Totals[] {new Totals(), new Totals()});
        SplittableRandom random = new SplittableRandom(seqNo);
        long startNanos = System.nanoTime();
        long tickCount = 0;
        for (int query = 0; System.nanoTime() - startNanos < seconds * 1e9; query = (query + 20) % QUERY_COUNT) {
            for (int limit = 0; limit < PRICE_LIMITS.length; limit++) {
                for (long dueCount = (System.nanoTime() - startNanos) / 100_000_000; putsPerSecond > 0 && tickCount < dueCount; tickCount++) {
                    fixture.advanceWatermark(random.ints(putsPerSecond / 10, 0, vectorCount).mapToObj(id -> createPut(id, ++seqNo)).toList());
                }
                // Each filter has other queries, whose data the previous filter has not loaded into the processor's caches.
                int firstQuery = (query + 20 * limit) % QUERY_COUNT;
                totals[limit][0].addSearches(tidemark, limit, firstQuery, 20);
                if (!baselines.isEmpty()) {
                    totals[limit][1].addSearches(baselines.get(limit), limit, firstQuery, 20);
                }
            }
        }
        System.out.printf("%.0f puts/s, %d searches each, segments %s%n", tickCount * putsPerSecond / 10 / ((System.nanoTime() - startNanos) / 1e9),
                totals[0][0].searchCount, fixture.listSegments().stream().map(segment -> segment.maxDoc() / 1000 + "k").toList());
        for (int limit = 0; limit < PRICE_LIMITS.length; limit++) {
            System.out.printf("%5.1f%% | %s | %s%n", 100.0 * PRICE_LIMITS[limit] / PRICE_COUNT, totals[limit][0], totals[limit][1]);
        }
    }

    static SearchFixture createFixture(int vectorCount) throws Exception {
        return new SearchFixture(
                "{'settings': {'number_of_shards': 1}, 'mappings': {'properties': {'price': {'type': 'long'},"
                        + " 'embedding': {'type': 'knn_vector', 'dimension': 256}}}}",
                IntStream.range(0, vectorCount).parallel().mapToObj(id -> createPut(id, id + 1)).toList(),
                1,
                Map.of());
    }

    static Engine createEngine(SearchFixture fixture) {
        // A distinct timeout keeps each request out of the response cache.
        int[] timeoutMillis = {20_000};
        return (query, priceLimit) -> fixture.executeSearch(
                        "{'size': 24, '_source': false, 'timeout': '" + ++timeoutMillis[0]
                                + "ms', 'query': {'knn': {'embedding': {'k': 24, 'vector': " + formatVector(query)
                                + (priceLimit == PRICE_COUNT ? "" : ", 'filter': {'range': {'price': {'lt': " + priceLimit + "}}}")
                                + "}}}}")
                .findValuesAsString("_id").stream().map(Integer::valueOf).toList();
    }

    public static void main(String[] arguments) throws Exception {
        int vectorCount = Integer.parseInt(arguments[0]);
        Path path = arguments[1].equals("-") ? null : Path.of(arguments[1]);
        if (path != null && !Files.exists(path)) {
            buildLuceneIndex(vectorCount, path);
            return;
        }
        queries = IntStream.range(0, QUERY_COUNT).mapToObj(i -> createVector(-1 - i)).toArray(float[][]::new);
        truth = findTrueNeighbors(vectorCount, queries);
        List<Engine> baselines = new ArrayList<>();
        if (path != null) {
            IndexSearcher lucene = new IndexSearcher(DirectoryReader.open(FSDirectory.open(path)));
            lucene.setQueryCache(null);
            System.out.print("Lucene's beams: ");
            for (int limit = 0; limit < PRICE_LIMITS.length; limit++) {
                baselines.add(tuneLucene(lucene, limit));
            }
        }
        // The JIT compiles the code that runs once per request only after thousands of them.
        try (SearchFixture fixture = createFixture(5000)) {
            Engine tidemark = createEngine(fixture);
            for (int i = 0; i < 6000; i++) {
                tidemark.searchIds(queries[i % QUERY_COUNT], PRICE_LIMITS[i % PRICE_LIMITS.length]);
            }
        }
        for (int i = 0; i < 6000 && path != null; i++) {
            baselines.getLast().searchIds(queries[i % QUERY_COUNT], i % 2 == 0 ? 5 : PRICE_COUNT);
        }
        seqNo = vectorCount;
        try (SearchFixture fixture = createFixture(vectorCount)) {
            Engine tidemark = createEngine(fixture);
            var pendingBuilds = fixture.metrics.get("tidemark.search.vectors.pending.builds").gauge();
            // These ticks flush the end of the load.
            for (int i = 0; i < 110; i++) {
                fixture.advanceWatermark(List.of(createPut(i, ++seqNo)));
                Thread.sleep(100);
            }
            long startNanos = System.nanoTime();
            tidemark.searchIds(queries[0], PRICE_COUNT);
            System.out.printf("%nfirst search %d ms; ", (System.nanoTime() - startNanos) / 1_000_000);
            for (int i = 0; pendingBuilds.value() > 0; i++) {
                tidemark.searchIds(queries[i % QUERY_COUNT], PRICE_LIMITS[i % 3]);
                Thread.sleep(10);
            }
            System.out.printf("builds %.0f s%n", (System.nanoTime() - startNanos) / 1e9);
            for (String phase : System.getProperty("phases", "0:10,0:10,3000:30").split(",")) {
                measurePhase(fixture, tidemark, baselines, vectorCount, Integer.parseInt(phase.split(":")[0]), Integer.parseInt(phase.split(":")[1]));
            }
        }
        System.exit(0);
    }
}
