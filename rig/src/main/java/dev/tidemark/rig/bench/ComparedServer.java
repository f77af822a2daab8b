package dev.tidemark.rig.bench;

import dev.tidemark.rig.bench.CompareOptions.Engine;
import dev.tidemark.rig.local.LocalCluster;
import dev.tidemark.rig.local.LocalClusterSpec;
import dev.tidemark.rig.local.OpenSearchProcess;
import dev.tidemark.tools.client.Credentials;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * A running Tidemark cluster or OpenSearch node of a comparison.
 *
 * @param targetSetter sets the flags with which {@code bench} reaches this server and lays out its index
 */
record ComparedServer(
        Engine engine, CompareOptions options, Path directory, Consumer<BenchOptions> targetSetter, Closeable stopper)
        implements Closeable {
    private static final String TIDEMARK_HEAP = "4g";

    /** The best of the settings that journal/peer-comparison.md lists. */
    private static final Map<String, String> OPENSEARCH_SETTINGS = Map.of(
            "index.refresh_interval",
            "1s",
            "index.translog.durability",
            "async",
            "index.translog.flush_threshold_size",
            "2gb",
            "index.merge.scheduler.auto_throttle",
            "false",
            "index.merge_on_flush.enabled",
            "false",
            "index.merge.policy.floor_segment",
            "2mb",
            "index.compound_format",
            "false",
            "index.use_compound_file",
            "false",
            "index.search.concurrent_segment_search.mode",
            "none");

    private static final List<String> OPENSEARCH_JAVA_OPTIONS = List.of(
            "-Xms8g",
            "-Xmx8g",
            "-XX:+UseParallelGC",
            "-XX:+UseCompactObjectHeaders",
            "--add-modules=jdk.incubator.vector",
            "-Dorg.apache.lucene.store.MMapDirectory.sharedArenaMaxPermits=1");

    /** Starts one region with a process for each role, so that CPU time can be attributed to roles. */
    static ComparedServer startTidemark(CompareOptions options, Path directory) {
        LocalClusterSpec.Builder spec = LocalClusterSpec.builder()
                .regionCount(1)
                .separateRoles(true)
                .indexNodeCount(options.replicaCount + 1)
                .replicaCount(options.replicaCount)
                .heap(TIDEMARK_HEAP);
        options.settings.forEach(spec::setting);
        if (options.secure) {
            spec.enableSecurity();
        }
        LocalCluster cluster = options.clusterDirectory == null
                ? LocalCluster.start(directory.resolve("cluster"), spec.build())
                : LocalCluster.attach(options.clusterDirectory);
        return new ComparedServer(
                Engine.TIDEMARK,
                options,
                directory,
                bench -> {
                    bench.clusterDirectory = cluster.getDirectory();
                    bench.replicaCount = options.replicaCount;
                },
                options.clusterDirectory == null ? cluster::close : () -> {});
    }

    static ComparedServer startOpenSearch(CompareOptions options, Path directory) throws IOException {
        Map<String, String> nodeSettings = new HashMap<>(OPENSEARCH_SETTINGS);
        nodeSettings.putAll(options.openSearchSettings);
        Map<String, String> indexSettings = new HashMap<>(nodeSettings);
        indexSettings.keySet().removeIf(key -> !key.startsWith("index."));
        nodeSettings.keySet().removeAll(indexSettings.keySet());
        List<String> javaOptions = new ArrayList<>(OPENSEARCH_JAVA_OPTIONS);
        javaOptions.addAll(options.openSearchJavaOptions);
        OpenSearchProcess process = new OpenSearchProcess(
                Objects.requireNonNull(options.openSearchHome),
                directory.resolve("opensearch.log"),
                nodeSettings,
                javaOptions);
        try {
            String url = process.awaitAddress().toString();
            return new ComparedServer(
                    Engine.OPENSEARCH,
                    options,
                    directory,
                    bench -> {
                        bench.openSearch = true;
                        bench.urlsByRegion.put("opensearch", url);
                        bench.cpuProcessIds.put("opensearch", process.getProcessId());
                        bench.replicaCount = 0;
                        bench.indexSettings = indexSettings;
                    },
                    process::close);
        } catch (IOException e) {
            process.close();
            throw e;
        }
    }

    String getName() {
        return engine.name().toLowerCase(Locale.ROOT);
    }

    Path getStateFile() {
        return directory.resolve(getName() + ".state");
    }

    /** Returns the flags that all runs of {@code bench} against this server share. */
    BenchOptions createBenchOptions() {
        BenchOptions bench = new BenchOptions();
        bench.listingCount = options.listingCount;
        bench.workload = options.workload;
        bench.seed = options.seed;
        bench.writeRate = options.getWriteRate();
        bench.searchRate = options.searchRate;
        bench.shardCount = options.getShardCount(engine);
        bench.stateFile = getStateFile();
        targetSetter.accept(bench);
        return bench;
    }

    Credentials loadCredentials() {
        return createBenchOptions().loadCredentials();
    }

    /** Returns the share of a role's CPU time for writes that one copy bears. A deployment has ten copies. */
    double getCopyShare(String role) {
        return engine == Engine.OPENSEARCH ? 1 : role.equals("log") ? 0.1 : 1.0 / (options.replicaCount + 1);
    }

    @Override
    public void close() throws IOException {
        stopper.close();
    }
}
