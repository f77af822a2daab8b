package dev.tidemark.rig.bench;

import static dev.tidemark.rig.bench.BenchOptions.checkOption;

import dev.tidemark.rig.workload.SearchQuery.Workload;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags of {@code compare}. */
public final class CompareOptions {
    /** The standard workload has 30,000 writes/s and 8 shards for 20 million listings. */
    private static final double WRITE_RATE_PER_LISTING = 30_000 / 20e6;

    private static final int LISTINGS_PER_SHARD = 2_500_000;

    enum Engine {
        TIDEMARK,
        OPENSEARCH
    }

    @Option(
            names = "--opensearch-home",
            paramLabel = "DIR",
            defaultValue = "${env:TIDEMARK_OPENSEARCH_HOME}",
            description = "A directory that .ci/install-opensearch filled. Default: TIDEMARK_OPENSEARCH_HOME.")
    @Nullable
    Path openSearchHome;

    @Option(names = "--only", paramLabel = "tidemark|opensearch", description = "Measures one of the two.")
    @Nullable
    Engine onlyEngine;

    @Option(names = "--concurrent", description = "Measures both at the same time, which needs about 32 cores.")
    boolean concurrent;

    @Option(names = "--listings", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    int listingCount = LISTINGS_PER_SHARD;

    @Option(names = "--seed", paramLabel = "N", description = "Of listings and requests. Default: ${DEFAULT-VALUE}.")
    long seed = 1;

    @Option(names = "--write-rate", paramLabel = "N", description = "Default: 1,500 per million listings.")
    @Nullable
    Integer writeRate;

    @Option(names = "--search-rate", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    int searchRate = 4_500;

    @Option(
            names = "--workload",
            paramLabel = "standard|marketplace",
            description = "The search mix. Default: standard.")
    Workload workload = Workload.STANDARD;

    @Option(names = "--warm-up", paramLabel = "TIME", description = "Default: 60s.")
    Duration warmUp = Duration.ofSeconds(60);

    @Option(
            names = "--rounds",
            paramLabel = "N",
            description = "Rounds of 12 s: no searches, the mix, queries that never repeat. Default: ${DEFAULT-VALUE}.")
    int roundCount = 10;

    @Option(
            names = "--class-rounds",
            paramLabel = "N",
            description = "The same for each query class. Default: ${DEFAULT-VALUE}.")
    int classRoundCount = 2;

    @Option(names = "--write-duration", paramLabel = "TIME", description = "Of writes alone. Default: 2m.")
    Duration writeDuration = Duration.ofMinutes(2);

    @Option(names = "--shards", paramLabel = "N", description = "Tidemark's. Default: 1 per 2.5 million listings.")
    @Nullable
    Integer shardCount;

    @Option(names = "--replicas", paramLabel = "N", description = "Tidemark's. Default: ${DEFAULT-VALUE}.")
    int replicaCount;

    @Option(names = "--secure", description = "Runs Tidemark with TLS and API keys.")
    boolean secure;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting of the Tidemark cluster.")
    Map<String, String> settings = new LinkedHashMap<>();

    @Option(
            names = "--dir",
            paramLabel = "DIR",
            description = "Uses this running local cluster, of one region with --separate-roles, and starts none.")
    @Nullable
    Path clusterDirectory;

    @Option(names = "--opensearch-shards", paramLabel = "N", description = "Default: as for --shards.")
    @Nullable
    Integer openSearchShardCount;

    @Option(
            names = "--opensearch-set",
            paramLabel = "KEY=VALUE",
            description = "An index setting (index.*) or a node setting of OpenSearch.")
    Map<String, String> openSearchSettings = new LinkedHashMap<>();

    @Option(names = "--opensearch-java-option", paramLabel = "OPTION", description = "A further JVM option.")
    List<String> openSearchJavaOptions = new ArrayList<>();

    void validateOptions() {
        checkOption(
                openSearchHome != null || !includesEngine(Engine.OPENSEARCH),
                "expected --opensearch-home or TIDEMARK_OPENSEARCH_HOME; .ci/install-opensearch DIR installs it");
        checkOption(getWriteRate() > 0 && searchRate > 0, "--write-rate and --search-rate must be positive");
        checkOption(
                roundCount >= 1 && classRoundCount >= 0, "--rounds must be positive, and --class-rounds not negative");
        checkOption(writeDuration.toSeconds() >= 1, "--write-duration must be at least 1s");
        checkOption(replicaCount >= 0, "--replicas must not be negative, got " + replicaCount);
        checkOption(
                clusterDirectory == null || (!secure && settings.isEmpty()),
                "--dir excludes --secure and --set; pass them to 'local up'");
    }

    boolean includesEngine(Engine engine) {
        return onlyEngine == null || onlyEngine == engine;
    }

    int getWriteRate() {
        return writeRate != null ? writeRate : (int) Math.ceil(listingCount * WRITE_RATE_PER_LISTING);
    }

    int getShardCount(Engine engine) {
        Integer count = engine == Engine.TIDEMARK ? shardCount : openSearchShardCount;
        return count != null ? count : Math.ceilDiv(listingCount, LISTINGS_PER_SHARD);
    }
}
