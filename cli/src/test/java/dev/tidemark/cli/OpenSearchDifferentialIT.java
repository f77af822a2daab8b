package dev.tidemark.cli;

import static dev.tidemark.cli.differential.RandomJson.createObject;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.cli.differential.DateFormatVariants;
import dev.tidemark.cli.differential.DifferenceReport;
import dev.tidemark.cli.differential.FixedComparison;
import dev.tidemark.cli.differential.GeneratedComparison;
import dev.tidemark.cli.differential.LifecycleComparison;
import dev.tidemark.cli.differential.NestedComparison;
import dev.tidemark.cli.differential.RankingComparison;
import dev.tidemark.cli.differential.ServerPair;
import dev.tidemark.cli.differential.ShopScenario;
import dev.tidemark.cli.differential.SimilarItemsComparison;
import dev.tidemark.core.Json;
import dev.tidemark.core.config.CoreSettings;
import dev.tidemark.core.settings.ConsensusSettings;
import dev.tidemark.rig.audit.DiskFaults;
import dev.tidemark.rig.local.LocalCluster;
import dev.tidemark.rig.local.LocalClusterSpec;
import dev.tidemark.rig.local.OpenSearchProcess;
import dev.tidemark.tools.client.Credentials;
import dev.tidemark.tools.client.RestClient;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestTarget;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.lucene.util.IOConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import tools.jackson.databind.node.ObjectNode;

/**
 * Sends the same seeded requests to Tidemark and to OpenSearch, and compares the responses. A {@link FixedComparison} uses one
 * mapping, and each {@link GeneratedComparison} adds an index whose mappings and analyzers also come from a seed. The comparisons run
 * concurrently, and each has its own random source, so its requests do not depend on the order of the threads.
 */
@EnabledIfEnvironmentVariable(named = "TIDEMARK_OPENSEARCH_HOME", matches = ".+")
class OpenSearchDifferentialIT {
    private static final long SEED = Long.getLong("differential.seed", 1);
    private static final int GENERATED_INDEX_COUNT = Integer.getInteger("differential.indexes", 12);
    private static final int LIFECYCLE_COUNT = Integer.getInteger("differential.lifecycles", 4);
    private static final int RANKING_COUNT = Integer.getInteger("differential.rankings", 4);
    private static final int NESTED_COUNT = Integer.getInteger("differential.nested", 3);
    private static final int SIMILAR_COUNT = Integer.getInteger("differential.similar", 3);
    private static final long LIFECYCLE_SEED_OFFSET = 1_000_000;
    private static final int INDEX_BATCH_SIZE = 12;
    private static final int THREAD_COUNT = Math.clamp(2L * Runtime.getRuntime().availableProcessors(), 4, 12);
    private static final int FIXED_SEQUENCE_COUNT = 20;
    private static final int SEARCH_COUNT_PER_SEQUENCE = 110;
    private static final int ODD_WRITE_COUNT_PER_SEQUENCE = 35;
    private static final int SHARD_COUNT = 8;

    /** In a short run, the optimizing compiler takes more CPU time than it saves. */
    private static final String COMPILER_OPTION = "-XX:TieredStopAtLevel="
            + (GENERATED_INDEX_COUNT <= INDEX_BATCH_SIZE || LocalCluster.IS_SMALL_MACHINE ? 1 : 4);

    private static final String CODE_CACHE_OPTION = "-XX:ReservedCodeCacheSize=240m";

    private final SplittableRandom fixedSeeds = new SplittableRandom(SEED);
    private final ExecutorService threads = Executors.newFixedThreadPool(THREAD_COUNT);
    private final List<Future<?>> pendingSteps = new ArrayList<>();

    private long nextIndexSeed = SEED;
    private DifferenceReport report;
    private RestTarget oracle;
    private RestTarget tidemark;

    private interface Step {
        void runStep() throws IOException, InterruptedException;
    }

    @Test
    void matchesOpenSearch() throws Exception {
        Path reportDirectory = TestCluster.createEmptyDirectory("differential-report");
        report = new DifferenceReport(reportDirectory);
        try (var process = new OpenSearchProcess(
                        Path.of(System.getenv("TIDEMARK_OPENSEARCH_HOME")),
                        reportDirectory.resolve("opensearch.log"),
                        Map.of("search.max_aggregation_rewrite_filters", "0"),
                        List.of("-Xms1g", "-Xmx1g", COMPILER_OPTION, CODE_CACHE_OPTION, "-XX:ActiveProcessorCount=8"));
                var cluster = TestCluster.start(
                        "differential",
                        LocalClusterSpec.builder()
                                .regionCount(1)
                                .replicaCount(0)
                                .indexNodeCount(3)
                                // No node fails here, so frequent heartbeats would only cost CPU time.
                                .setting(CoreSettings.TIMER_SCALE.key(), "5")
                                .setting(ConsensusSettings.ELECTION_TIMEOUT.key(), "1s")
                                .javaOptions("-ea", COMPILER_OPTION, CODE_CACHE_OPTION));
                var client = new RestClient(1, Credentials.NONE)) {
            oracle = client.openTarget(process.awaitAddress());
            tidemark = cluster.getTarget(TestCluster.HOME);
            loadFixedIndexes(cluster);
            List<GeneratedComparison> batch = createGeneratedIndexes();
            awaitSteps();
            oracle.execute(RestRequest.create("POST", "/single,sharded/_refresh"))
                    .requireJson();
            var oracleServer = new ElasticdumpCopy.Server(oracle, process.awaitAddress());
            var tidemarkServer = new ElasticdumpCopy.Server(
                    tidemark,
                    cluster.getProcesses()
                            .getEndpoints()
                            .getRegion(TestCluster.HOME)
                            .gateways()
                            .getFirst());
            startStep(() -> ElasticdumpCopy.assertRoundTrip(oracleServer, tidemarkServer, "single"));
            startFixedStep(fixed -> {
                fixed.compareWrittenValues();
                fixed.compareFixedRequests();
            });
            for (int i = 0; i < FIXED_SEQUENCE_COUNT; i++) {
                startFixedStep(fixed -> fixed.compareSearches(SEARCH_COUNT_PER_SEQUENCE));
            }
            // Further indexes can move shards, which would end the scroll of elasticdump.
            awaitSteps();
            ServerPair servers = new ServerPair(oracle, tidemark, report);
            startStep(() -> DateFormatVariants.compareSpellings(servers));
            ShopScenario.NAMES.forEach(name -> startStep(() -> ShopScenario.compareSteps(servers, name)));
            while (!batch.isEmpty()) {
                List<GeneratedComparison> nextBatch = createGeneratedIndexes();
                batch.forEach(comparison -> startStep(comparison::compareSearches));
                awaitSteps();
                batch = nextBatch;
                report.writeFiles();
            }
            awaitSteps();
            compareLifecycles(servers, cluster);
            compareRankings(servers);
            compareVariants(servers);
            compareSimilarItems(servers);
        } finally {
            threads.shutdownNow();
            report.writeFiles();
        }
        List<String> differences = report.listDifferences();
        assertThat(differences.stream().limit(10))
                .as("first of %d differences with seed %d; see %s", differences.size(), SEED, reportDirectory)
                .isEmpty();
        assertThat(report.listRequestKinds())
                .contains(
                        "generated scroll: completed",
                        "generated point in time: completed",
                        "lifecycle flush: seen",
                        "lifecycle second flush: seen",
                        "lifecycle merge: seen");
    }

    /** Creates and deletes no index during the comparisons, because that can move shards. */
    private void compareLifecycles(ServerPair servers, TestCluster cluster) throws Exception {
        for (int start = 0; start < LIFECYCLE_COUNT; start += INDEX_BATCH_SIZE) {
            List<LifecycleComparison> batch = IntStream.range(
                            start, Math.min(LIFECYCLE_COUNT, start + INDEX_BATCH_SIZE))
                    .mapToObj(i -> new LifecycleComparison(
                            servers, LIFECYCLE_SEED_OFFSET + SEED + i, indexId -> listSegments(cluster, indexId)))
                    .toList();
            batch.forEach(lifecycle -> startStep(lifecycle::createIndex));
            awaitSteps();
            batch.forEach(lifecycle -> startStep(lifecycle::compareStages));
            awaitSteps();
            batch.forEach(LifecycleComparison::deleteIndex);
            report.writeFiles();
        }
    }

    private void compareRankings(ServerPair servers) throws Exception {
        List<RankingComparison> comparisons = IntStream.range(0, RANKING_COUNT)
                .mapToObj(i -> new RankingComparison(servers, SEED + i))
                .toList();
        comparisons.forEach(RankingComparison::createIndex);
        comparisons.forEach(comparison -> startStep(comparison::compareRounds));
        awaitSteps();
    }

    private void compareVariants(ServerPair servers) throws Exception {
        List<NestedComparison> comparisons = IntStream.range(0, NESTED_COUNT)
                .mapToObj(i -> new NestedComparison(servers, SEED + i))
                .toList();
        comparisons.forEach(NestedComparison::createIndex);
        comparisons.forEach(comparison -> startStep(comparison::compareRounds));
        awaitSteps();
    }

    private void compareSimilarItems(ServerPair servers) throws Exception {
        List<SimilarItemsComparison> comparisons = IntStream.range(0, SIMILAR_COUNT)
                .mapToObj(i -> new SimilarItemsComparison(servers, SEED + i))
                .toList();
        comparisons.forEach(SimilarItemsComparison::createIndex);
        comparisons.forEach(comparison -> startStep(comparison::compareRounds));
        awaitSteps();
    }

    private static Set<String> listSegments(TestCluster cluster, String indexId) {
        return DiskFaults.listFiles(cluster.getProcesses().getDirectory().resolve("data")).stream()
                .filter(file -> file.toString().matches(".*/" + indexId + "-\\d+-\\d+/scratch-\\d+/\\w+\\.si"))
                .map(file -> file.getFileName().toString())
                .collect(Collectors.toSet());
    }

    /** Creates indexes ahead of their searches, so that their first documents are flushed by then. */
    private List<GeneratedComparison> createGeneratedIndexes() {
        List<GeneratedComparison> batch = new ArrayList<>();
        while (batch.size() < INDEX_BATCH_SIZE && nextIndexSeed < SEED + GENERATED_INDEX_COUNT) {
            batch.add(new GeneratedComparison(oracle, tidemark, report, nextIndexSeed++));
        }
        batch.forEach(comparison -> startStep(comparison::createIndex));
        return batch;
    }

    /** Loads documents before and after a flush, so that the searches read both files and segments in memory. */
    private void loadFixedIndexes(TestCluster cluster) throws Exception {
        Map.of(
                        "single",
                        createObject("number_of_shards", 1),
                        "sharded",
                        createObject("number_of_shards", 5, "sort.field", "created", "sort.order", "desc"),
                        "writes",
                        createObject("number_of_shards", 2))
                .forEach((name, settings) -> startStep(() -> createIndex(cluster, name, settings)));
        awaitSteps();
        startFixedStep(fixed -> fixed.loadDocuments("single", 0, 2000));
        startFixedStep(fixed -> fixed.loadDocuments("sharded", 0, 10_000));
        startFixedStep(FixedComparison::compareUpdates);
        for (int i = 0; i < FIXED_SEQUENCE_COUNT; i++) {
            int startRank = i * ODD_WRITE_COUNT_PER_SEQUENCE;
            startFixedStep(fixed -> fixed.compareOddWrites(startRank, startRank + ODD_WRITE_COUNT_PER_SEQUENCE));
        }
        awaitSteps();
        awaitFlushes(cluster);
        startFixedStep(fixed -> fixed.loadDocuments("sharded", 10_000, 12_000));
        startFixedStep(fixed -> fixed.loadDocuments("single", 2000, 3000));
    }

    private void startFixedStep(IOConsumer<FixedComparison> step) {
        FixedComparison comparison = new FixedComparison(oracle, tidemark, report, fixedSeeds.nextLong());
        startStep(() -> step.accept(comparison));
    }

    private void startStep(Step step) {
        pendingSteps.add(threads.submit(() -> {
            step.runStep();
            return null;
        }));
    }

    private void awaitSteps() throws ExecutionException, InterruptedException {
        while (!pendingSteps.isEmpty()) {
            pendingSteps.removeFirst().get();
        }
    }

    private void createIndex(TestCluster cluster, String name, ObjectNode settings) throws IOException {
        ObjectNode body = (ObjectNode) Json.MAPPER.readTree(FixedComparison.readResource("index.json"));
        body.withObjectProperty("settings").put("number_of_replicas", 0).setAll(settings);
        cluster.createIndex(name, body.toString());
        // One segment keeps OpenSearch's doc ids, which break its ties, in the order of the writes.
        body.withObjectProperty("settings").put("refresh_interval", -1);
        oracle.executeWithRetries(RestRequest.create("PUT", "/" + name, body), TestCluster.TIMEOUT)
                .requireJson();
    }

    /** Writes to another index meanwhile, because a replica flushes its buffer only at a tick. */
    private static void awaitFlushes(TestCluster cluster) throws IOException {
        cluster.createIndex("ticks", "{}");
        TestCluster.waitFor("a segment in each shard").until(() -> {
            cluster.execute(TestCluster.HOME, "PUT", "/ticks/_doc/1", "{}");
            return DiskFaults.listFiles(cluster.getProcesses().getDirectory().resolve("data")).stream()
                            .filter(file -> file.toString().endsWith(".si"))
                            .map(file -> file.getParent().getParent())
                            .distinct()
                            .count()
                    >= SHARD_COUNT;
        });
        cluster.execute(TestCluster.HOME, "DELETE", "/ticks", "");
    }
}
