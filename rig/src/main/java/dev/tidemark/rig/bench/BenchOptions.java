package dev.tidemark.rig.bench;

import dev.tidemark.rig.local.LocalCluster;
import dev.tidemark.rig.workload.SearchQuery.Workload;
import dev.tidemark.tools.client.CredentialOptions;
import dev.tidemark.tools.client.Credentials;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The flags of {@code bench}. Results of different versions are compared, so names and defaults must not change. */
public final class BenchOptions {
    enum ProcessRole {
        WRITE,
        SEARCH,
        PROBE
    }

    @Option(names = "--dir", paramLabel = "DIR", description = "A local cluster's directory.")
    @Nullable
    Path clusterDirectory;

    @Option(names = "--endpoints", paramLabel = "FILE", description = "A file in the format of endpoints.json.")
    @Nullable
    Path endpointsFile;

    @Option(
            names = "--url",
            paramLabel = "REGION=URL[,URL]",
            description = "A region's gateways; the first region is home.")
    Map<String, String> urlsByRegion = new LinkedHashMap<>();

    @Mixin
    CredentialOptions credentialOptions = new CredentialOptions();

    @Mixin
    ClientOptions clientOptions = new ClientOptions();

    @Option(names = "--opensearch", description = "The target is plain OpenSearch: sampled lag, no watermark checks.")
    boolean openSearch;

    @Option(names = "--index", paramLabel = "NAME", description = "Default: ${DEFAULT-VALUE}.")
    String indexName = "listings";

    @Option(names = "--listings", paramLabel = "N", description = "Listings to load. Default: ${DEFAULT-VALUE}.")
    int listingCount = 100_000;

    @Option(names = "--shards", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    int shardCount = 2;

    @Option(names = "--replicas", paramLabel = "N", description = "number_of_replicas. Default: the cluster's.")
    @Nullable
    Integer replicaCount;

    @Option(names = "--index-setting", paramLabel = "KEY=VALUE", description = "A further setting of the new index.")
    Map<String, String> indexSettings = new LinkedHashMap<>();

    @Option(names = "--replace-index", description = "Delete the index first if it exists.")
    boolean replaceIndex;

    @Option(
            names = "--generated-store",
            description = "The cluster's store.generated_rows has the listings; load them by a rebuild from home.")
    boolean generatedStore;

    @Option(names = "--load-only", description = "Load the listings and stop.")
    boolean loadOnly;

    @Option(names = "--skip-load", description = "Use an index that an earlier run with the same --seed loaded.")
    boolean skipLoad;

    @Option(
            names = "--state",
            paramLabel = "FILE",
            description = "Saves the listings' state, so that --skip-load can follow a run that wrote.")
    @Nullable
    Path stateFile;

    @Option(
            names = "--seed",
            paramLabel = "N",
            description = "Seed of the listings and the query pool. Default: ${DEFAULT-VALUE}.")
    long seed = 1;

    @Option(
            names = "--traffic-seed",
            paramLabel = "N",
            description = "Seed of the requests. Default: --seed; random with --skip-load.")
    @Nullable
    Long trafficSeed;

    @Option(
            names = "--write-rate",
            paramLabel = "N",
            description = "Writes per second, in all. Default: ${DEFAULT-VALUE}.")
    int writeRate = 2_000;

    @Option(
            names = "--increment-rate",
            paramLabel = "N",
            description =
                    "Increments of the field views per second, in all. Even 0 adds that field, and searches that use it.")
    @Nullable
    Integer incrementRate;

    @Option(
            names = "--search-rate",
            paramLabel = "N",
            description = "Searches per second, in all. Default: ${DEFAULT-VALUE}.")
    int searchRate = 300;

    @Option(
            names = "--batch-writers",
            paramLabel = "N",
            description =
                    "Unthrottled bulk writers of process 0, into the temporary index NAME-batch. Default: ${DEFAULT-VALUE}.")
    int batchWriterCount;

    @Option(
            names = "--batch-size",
            paramLabel = "N",
            description = "Listings in each of their bulks. Default: ${DEFAULT-VALUE}.")
    int batchBulkSize = 200;

    @Option(
            names = "--batch-at",
            paramLabel = "TIME",
            description = "Starts them this long into the measured run. Default: halfway through the warm-up.")
    @Nullable
    Duration batchAt;

    @Option(
            names = "--workload",
            paramLabel = "standard|marketplace",
            description = "The search mix. Default: standard.")
    Workload workload = Workload.STANDARD;

    @Option(
            names = "--search-regions",
            split = ",",
            paramLabel = "REGION",
            description = "Regions that get searches, or 'farthest'. Default: all.")
    List<String> searchRegions = new ArrayList<>();

    @Option(
            names = "--search-phases",
            split = ",",
            paramLabel = "MIX[@RATIO]:TIME",
            description =
                    "Consecutive phases, each of none, mix, unique, CLASS/mix or CLASS/unique, at RATIO of its rate.")
    List<String> searchPhases = new ArrayList<>();

    @Option(
            names = "--skip-probes",
            description = "Measures no lag and samples no writes, so that CPU time is that of the load.")
    boolean skipProbes;

    @Option(names = "--warm-up", paramLabel = "TIME", description = "Unmeasured traffic before the run. Default: 10s.")
    Duration warmUp = Duration.ofSeconds(10);

    @Option(names = "--duration", paramLabel = "TIME", description = "The measured run. Default: 30s.")
    Duration duration = Duration.ofSeconds(30);

    @Option(names = "--max-lag", paramLabel = "TIME", description = "A longer lag is a violation. Default: 3s.")
    Duration maxLag = Duration.ofSeconds(3);

    @Option(names = "--stale-after", paramLabel = "TIME", description = "The cluster's stale_after. Default: 60s.")
    Duration staleAfter = Duration.ofSeconds(60);

    @Option(
            names = "--settle-timeout",
            paramLabel = "TIME",
            description = "Longest wait for the cluster before and after the run. Default: 2m.")
    Duration settleTimeout = Duration.ofMinutes(2);

    @Option(
            names = "--allow-failures",
            description = "Failed requests are no violation. --kill, --send-timeout and --reconnect imply it.")
    boolean allowFailures;

    @Option(
            names = "--check-ratio",
            paramLabel = "R",
            description = "Share of searches whose hits are checked. Default: ${DEFAULT-VALUE}.")
    double checkRatio = 0.1;

    @Option(
            names = "--compare-ratio",
            paramLabel = "R",
            description = "Share of listings compared in each region at the end. Default: ${DEFAULT-VALUE}.")
    double compareRatio = 1;

    @Option(
            names = "--rebuild-at",
            paramLabel = "TIME",
            description = "Starts a rebuild this long into the measured run.")
    @Nullable
    Duration rebuildAt;

    @Option(names = "--rebuild-shards", paramLabel = "N", description = "Default: one more than --shards.")
    @Nullable
    Integer rebuildShardCount;

    @Option(
            names = "--rebuild-mappings",
            paramLabel = "FILE",
            description = "Default: descriptions get the english analyzer.")
    @Nullable
    Path rebuildMappingsFile;

    @Option(names = "--rebuild-source", paramLabel = "auto|home|local", description = "Default: ${DEFAULT-VALUE}.")
    String rebuildSource = "auto";

    @Option(
            names = "--outage-at",
            paramLabel = "TIME",
            description = "Cuts a region off this long into the measured run. Without --dir, expects you to.")
    @Nullable
    Duration outageAt;

    @Option(names = "--outage-duration", paramLabel = "TIME", description = "Default: 10s.")
    Duration outageDuration = Duration.ofSeconds(10);

    @Option(names = "--outage-region", paramLabel = "REGION", description = "Default: ${DEFAULT-VALUE}.")
    String outageRegion = Targets.FARTHEST;

    @Option(
            names = "--kill",
            paramLabel = "NODE@TIME",
            description = "Kills 'leader', 'relay', 'index' or a named node. Needs --dir.")
    List<String> kills = new ArrayList<>();

    @Option(
            names = "--restart-after",
            paramLabel = "TIME",
            description = "Restarts a killed node after this. Default: 5s.")
    Duration restartAfter = Duration.ofSeconds(5);

    @Option(names = "--cpu-pid", paramLabel = "NAME=PID", description = "Also reports this process's CPU time.")
    Map<String, Long> cpuProcessIds = new LinkedHashMap<>();

    @Option(names = "--csv", paramLabel = "FILE", description = "Writes a time series with one row per second.")
    @Nullable
    Path csvFile;

    @Option(
            names = "--processes",
            paramLabel = "N",
            description = "Number of cooperating bench processes. Default: ${DEFAULT-VALUE}.")
    int processCount = 1;

    @Option(
            names = "--process",
            paramLabel = "I",
            description = "This process's number, from 0. Default: ${DEFAULT-VALUE}.")
    int processIndex;

    @Option(names = "--coordinator", paramLabel = "HOST:PORT", description = "The address on which process 0 listens.")
    @Nullable
    String coordinator;

    @Option(
            names = "--region",
            paramLabel = "REGION",
            description = "The only region that this process serves. Default: all.")
    @Nullable
    String localRegion;

    @Option(
            names = "--roles",
            split = ",",
            paramLabel = "ROLE",
            description = "Of write, search and probe. Default: all.")
    List<ProcessRole> roles = new ArrayList<>();

    void validateOptions() {
        checkOption(listingCount >= 100, "--listings must be at least 100, got " + listingCount);
        checkOption(writeRate >= 0 && searchRate >= 0, "--write-rate and --search-rate must not be negative");
        checkOption(getIncrementRate() >= 0, "--increment-rate must not be negative, got " + incrementRate);
        checkOption(
                getIncrementRate() * warmUp.plus(duration).toSeconds() < 2_000_000_000,
                "--increment-rate times --warm-up plus --duration must be below 2 billion");
        checkOption(
                warmUp.toNanosPart() == 0 && duration.toNanosPart() == 0,
                "--warm-up and --duration must be whole seconds");
        checkOption(duration.isPositive() && duration.toDays() == 0, "--duration must be between 1s and 24h");
        checkOption(!(skipLoad && (loadOnly || replaceIndex)), "--skip-load excludes --load-only and --replace-index");
        checkOption(checkRatio >= 0 && checkRatio <= 1, "--check-ratio must be between 0 and 1, got " + checkRatio);
        checkOption(
                compareRatio >= 0 && compareRatio <= 1, "--compare-ratio must be between 0 and 1, got " + compareRatio);
        checkOption(processIndex >= 0 && processIndex < processCount, "--process must be from 0 to --processes - 1");
        checkOption(kills.isEmpty() || clusterDirectory != null, "--kill needs a local cluster's --dir");
        checkOption(
                rebuildAt == null || rebuildAt.compareTo(duration) < 0, "--rebuild-at must be less than --duration");
        checkOption(
                outageAt == null || outageAt.plus(outageDuration).compareTo(duration) <= 0,
                "--outage-at plus --outage-duration must not exceed --duration");
        checkOption(
                List.of("auto", "home", "local").contains(rebuildSource),
                "--rebuild-source must be auto, home or local");
        checkOption(
                !openSearch || (rebuildAt == null && outageAt == null), "--opensearch excludes rebuilds and outages");
        checkOption(
                workload == Workload.STANDARD || rebuildAt == null || rebuildMappingsFile != null,
                "--workload marketplace with --rebuild-at needs --rebuild-mappings, because stemmed descriptions match other queries");
        checkOption(
                batchWriterCount >= 0 && batchWriterCount <= 1_000,
                "--batch-writers must be between 0 and 1000, got " + batchWriterCount);
        checkOption(
                batchBulkSize >= 1 && batchBulkSize <= 100_000,
                "--batch-size must be between 1 and 100000, got " + batchBulkSize);
        checkOption(batchAt == null || batchAt.compareTo(duration) < 0, "--batch-at must be less than --duration");
        checkOption(!openSearch || !generatedStore, "--opensearch excludes --generated-store");
        checkOption(!skipProbes || outageAt == null, "--skip-probes excludes --outage-at");
        clientOptions.validateOptions();
        SearchPhase.parsePhases(this);
    }

    Credentials loadCredentials() {
        return credentialOptions.loadCredentials(
                clusterDirectory == null ? Credentials.NONE : LocalCluster.loadCredentials(clusterDirectory));
    }

    static void checkOption(boolean condition, String message) {
        if (!condition) {
            throw new IllegalArgumentException(message);
        }
    }

    boolean allowsFailures() {
        return allowFailures || !kills.isEmpty() || clientOptions.expectsFailures();
    }

    boolean hasViews() {
        return incrementRate != null;
    }

    int getIncrementRate() {
        return incrementRate == null ? 0 : incrementRate;
    }

    boolean hasRole(ProcessRole role) {
        return roles.isEmpty() || roles.contains(role);
    }

    /** Returns the flags that every process of a run must share, under their names in the report. */
    Map<String, String> getSharedFlags() {
        Map<String, String> flags = new LinkedHashMap<>();
        flags.put("index", indexName);
        flags.put("listings", String.valueOf(listingCount));
        flags.put("seed", String.valueOf(seed));
        flags.put("write-rate", String.valueOf(writeRate));
        flags.put("increment-rate", String.valueOf(incrementRate));
        flags.put("search-rate", String.valueOf(searchRate));
        flags.put("workload", workload.name().toLowerCase(Locale.ROOT));
        flags.put("search-regions", searchRegions.toString());
        flags.put("search-phases", searchPhases.toString());
        flags.put("skip-probes", String.valueOf(skipProbes));
        flags.put("warm-up", warmUp.toString());
        flags.put("duration", duration.toString());
        flags.put("max-lag", maxLag.toString());
        flags.put("generated-store", String.valueOf(generatedStore));
        flags.put("load-only", String.valueOf(loadOnly));
        flags.put("skip-load", String.valueOf(skipLoad));
        flags.put("opensearch", String.valueOf(openSearch));
        flags.put("outage-at", String.valueOf(outageAt));
        flags.put("outage-duration", outageDuration.toString());
        flags.put("outage-region", outageRegion);
        return flags;
    }
}
