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
 * vectors, and the directory of Lucene's index. If that is absent, the run only builds it. It needs the test class path of {@code gateway}.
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

    /** Sums all Java threads, so it omits the compiler and the garbage collector. */
    static long readCpuNanos() {
        var threads = ManagementFactory.getThreadMXBean();
        return Arrays.stream(threads.getAllThreadIds()).map(threads::getThreadCpuTime).sum();
    }

    static double measureEngine(String label, Engine engine, float[][] queries, NeighborQueue[][] truth, int limit) throws Exception {
        long foundCount = 0;
        long startNanos = readCpuNanos();
        for (int query = 0; query < QUERY_COUNT; query++) {
            List<Integer> ids = engine.searchIds(queries[query], PRICE_LIMITS[limit]);
            foundCount += IntStream.of(truth[query][limit].nodes()).filter(ids::contains).count();
        }
        double recall = (double) foundCount / QUERY_COUNT / NEIGHBOR_COUNT;
        System.out.printf(" | %s %.3f %.0f us", label, recall, (readCpuNanos() - startNanos) / 1e3 / QUERY_COUNT);
        return recall;
    }

    public static void main(String[] arguments) throws Exception {
        int vectorCount = Integer.parseInt(arguments[0]);
        Path path = Path.of(arguments[1]);
        if (!Files.exists(path)) {
            buildLuceneIndex(vectorCount, path);
            return;
        }
        float[][] queries = IntStream.range(0, QUERY_COUNT).mapToObj(i -> createVector(-1 - i)).toArray(float[][]::new);
        NeighborQueue[][] truth = findTrueNeighbors(vectorCount, queries);
        IndexSearcher lucene = new IndexSearcher(DirectoryReader.open(FSDirectory.open(path)));
        lucene.setQueryCache(null);
        try (SearchFixture fixture = new SearchFixture(
                "{'settings': {'number_of_shards': 1}, 'mappings': {'properties': {'price': {'type': 'long'},"
                        + " 'embedding': {'type': 'knn_vector', 'dimension': 256}}}}",
                IntStream.range(0, vectorCount).parallel().mapToObj(id -> createPut(id, id + 1)).toList(),
                1,
                Map.of())) {
            // A distinct timeout keeps each request out of the response cache.
            int[] timeoutMillis = {20_000};
            Engine tidemark = (query, priceLimit) -> fixture.executeSearch(
                            "{'size': 24, '_source': false, 'timeout': '" + ++timeoutMillis[0]
                                    + "ms', 'query': {'knn': {'embedding': {'k': 24, 'vector': " + formatVector(query)
                                    + (priceLimit == PRICE_COUNT ? "" : ", 'filter': {'range': {'price': {'lt': " + priceLimit + "}}}")
                                    + "}}}}")
                    .findValuesAsString("_id").stream().map(Integer::valueOf).toList();
            var pendingBuilds = fixture.metrics.get("tidemark.search.vectors.pending.builds").gauge();
            long seqNo = vectorCount;
            SplittableRandom random = new SplittableRandom(1);
            for (int round = 0; round < Integer.getInteger("rounds", 6); round++) {
                // Rewriting documents unchanged adds deletions and a memory segment, and keeps the true neighbors.
                List<DocumentRecord> writes = new ArrayList<>();
                while (writes.size() < 1000) {
                    writes.add(createPut(random.nextInt(vectorCount), ++seqNo));
                }
                fixture.advanceWatermark(writes);
                long startNanos = System.nanoTime();
                tidemark.searchIds(queries[0], PRICE_COUNT);
                System.out.printf("first search %d ms; ", (System.nanoTime() - startNanos) / 1_000_000);
                while (pendingBuilds.value() > 0) {
                    tidemark.searchIds(queries[random.nextInt(QUERY_COUNT)], PRICE_LIMITS[0]);
                }
                System.out.printf("builds %.0f s; segments %s%n", (System.nanoTime() - startNanos) / 1e9,
                        fixture.listSegments().stream().map(LeafReader::maxDoc).toList());
                for (int limit = 0; limit < PRICE_LIMITS.length; limit++) {
                    System.out.printf("%5.1f%%", 100.0 * PRICE_LIMITS[limit] / PRICE_COUNT);
                    measureEngine("Tidemark", tidemark, queries, truth, limit);
                    for (int beamWidth : new int[] {24, 32, 48, 64, 100, 200}) {
                        Engine baseline = (query, priceLimit) -> Arrays.stream(lucene.search(
                                        new KnnFloatVectorQuery("embedding", query, beamWidth,
                                                priceLimit == PRICE_COUNT ? null : LongField.newRangeQuery("price", 0, priceLimit - 1)),
                                        NEIGHBOR_COUNT).scoreDocs).map(hit -> hit.doc).toList();
                        if (measureEngine("Lucene@" + beamWidth, baseline, queries, truth, limit) >= 0.95) {
                            break;
                        }
                    }
                    System.out.println();
                }
            }
        }
        System.exit(0);
    }
}
