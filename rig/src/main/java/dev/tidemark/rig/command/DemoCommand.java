package dev.tidemark.rig.command;

import com.sun.management.OperatingSystemMXBean;
import dev.tidemark.core.config.CoreSettings;
import dev.tidemark.core.settings.IndexSettings;
import dev.tidemark.rig.local.Endpoints;
import dev.tidemark.rig.local.LocalCluster;
import dev.tidemark.rig.local.LocalClusterSpec;
import dev.tidemark.rig.workload.ListingGenerator;
import dev.tidemark.rig.workload.ListingIndex;
import dev.tidemark.rig.workload.ListingLoader;
import dev.tidemark.rig.workload.Partition;
import dev.tidemark.rig.workload.WriteEncoder;
import dev.tidemark.tools.LiveDisplay;
import dev.tidemark.tools.OptionalCommand;
import dev.tidemark.tools.client.Credentials;
import dev.tidemark.tools.client.RestClient;
import dev.tidemark.tools.client.RestTarget;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.apache.lucene.util.IOUtils;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
        name = "demo",
        description =
                "Starts five regions on this machine, runs writes and searches, and shows each region's lag through a rebuild and an outage.")
public final class DemoCommand implements Callable<Integer>, OptionalCommand {
    private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();

    /** Fifteen JVMs saturate fewer cores than this; see journal/small-machines.md. */
    public static final boolean SHARES_PROCESS = CORE_COUNT < 12;

    private static final Duration LOAD_TIMEOUT = Duration.ofMinutes(3);
    private static final ListingIndex INDEX = new ListingIndex("listings");

    @Spec
    CommandSpec spec;

    @Option(
            names = "--duration",
            paramLabel = "TIME",
            description = "Stops after this much traffic (default: at Ctrl-C).")
    Duration duration = Duration.ofDays(36_500);

    @Option(
            names = "--listings",
            paramLabel = "N",
            description = "Listings to load (default on this machine: ${DEFAULT-VALUE}).")
    int listingCount = SHARES_PROCESS ? 1_000 * CORE_COUNT : Math.min(2_500 * CORE_COUNT, 100_000);

    @Option(
            names = "--write-rate",
            paramLabel = "N",
            description = "Writes per second (default on this machine: ${DEFAULT-VALUE}).")
    int writeRate = SHARES_PROCESS ? 15 * CORE_COUNT : Math.min(25 * CORE_COUNT, 2_000);

    @Option(
            names = "--search-rate",
            paramLabel = "N",
            description = "Searches per second (default on this machine: ${DEFAULT-VALUE}).")
    int searchRate = Math.min(5 * CORE_COUNT, 400);

    private final CountDownLatch finished = new CountDownLatch(1);
    private volatile boolean stopping;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (listingCount < 100 || writeRate < 1 || searchRate < 1) {
            throw new ParameterException(
                    spec.commandLine(), "--listings must be at least 100, and each rate at least 1");
        }
        LiveDisplay display = new LiveDisplay(spec.commandLine().getOut());
        Path directory = Files.createTempDirectory("tidemark-demo-");
        Thread mainThread = Thread.currentThread();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> stopDemo(mainThread)));
        try {
            runCluster(directory, display);
        } catch (IOException | InterruptedException | RuntimeException e) {
            if (!stopping) {
                display.printMessage("The demo failed. The nodes' logs are in " + directory + ".");
                finished.countDown();
                throw e;
            }
        }
        try {
            IOUtils.rm(directory);
            display.printMessage("Stopped the cluster and deleted its data.");
        } finally {
            finished.countDown();
        }
        return ExitCode.OK;
    }

    /** On a signal, lets the main thread clean up. After SIGKILL the nodes end by themselves: they stop with their parent. */
    private void stopDemo(Thread mainThread) {
        stopping = true;
        mainThread.interrupt();
        try {
            finished.await(1, TimeUnit.MINUTES);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void runCluster(Path directory, LiveDisplay display) throws IOException, InterruptedException {
        long memoryBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        LocalClusterSpec.Builder clusterSpec = LocalClusterSpec.builder()
                .heap(memoryBytes >= 40L << 30 ? "1g" : "512m")
                .setting(CoreSettings.STALE_AFTER.key(), DemoScenario.STALE_AFTER.toSeconds() + "s")
                .stopsWithParent(true);
        if (SHARES_PROCESS) {
            // At a low write rate, the CPU time is that of the JVMs' start, the ticks and the commits.
            clusterSpec
                    .sharesProcess(true)
                    .setting(CoreSettings.TICK_INTERVAL.key(), "250ms")
                    .setting(IndexSettings.COMMIT_INTERVAL.key(), "30s");
        }
        display.printMessage("Starting five regions in " + directory + " ...");
        LocalCluster cluster = LocalCluster.start(directory, clusterSpec.build());
        try (RestClient client = new RestClient(1, Credentials.NONE)) {
            runTraffic(cluster, client, display);
        } finally {
            // A pending interrupt would cut short the wait for the nodes to end.
            Thread.interrupted();
            display.finishWith(List.of("Stopping ..."));
            cluster.close();
        }
    }

    private void runTraffic(LocalCluster cluster, RestClient client, LiveDisplay display)
            throws IOException, InterruptedException {
        Endpoints endpoints = cluster.getEndpoints();
        SequencedMap<String, RestTarget> regions = new LinkedHashMap<>();
        endpoints.regions().forEach((name, region) -> regions.put(name, client.openTarget(region.gateways())));
        RestTarget home = regions.firstEntry().getValue();
        WriteEncoder encoder = new WriteEncoder(new ListingGenerator(1, listingCount), INDEX, Partition.ALL);
        display.printMessage("Loading %,d listings ...".formatted(listingCount));
        home.execute(INDEX.createIndexRequest(DemoScenario.SHARD_COUNT, null, Map.of()))
                .requireJson();
        ListingLoader.loadListings(encoder, home, LOAD_TIMEOUT, display::printMessage);
        for (RestTarget region : regions.values()) {
            ListingLoader.awaitListingCount(INDEX, region, listingCount, LOAD_TIMEOUT);
        }
        formatExamples(endpoints, regions.lastEntry().getKey(), cluster.getDirectory())
                .lines()
                .forEach(display::printMessage);
        try (DemoTraffic traffic = new DemoTraffic(encoder, List.copyOf(regions.values()), writeRate, searchRate)) {
            new DemoScenario(cluster, INDEX, regions, display).run(duration, traffic);
            display.finishWith(List.of("In all: " + traffic.formatTotals()));
        }
    }

    private String formatExamples(Endpoints endpoints, String farthest, Path directory) {
        URI homeUrl = endpoints.getRegion(endpoints.home()).gateways().getFirst();
        URI farthestUrl = endpoints.getRegion(farthest).gateways().getFirst();
        return """

                Running %1$,d writes/s at home (%2$s) and %3$,d searches/s. Ctrl-C stops everything. In another terminal:

                  # Write at home, then search in %4$s, which is %5$d ms away. min_watermark=<the write's _seq_no> waits for the write.
                  curl -XPUT %6$s/listings/_doc/mine -H 'Content-Type: application/json' -d '{"title": "walnut writing desk", "price": 12000}'
                  curl %7$s/listings/_search -H 'Content-Type: application/json' -d '{"query": {"match": {"title": "walnut"}}}'
                  curl %6$s/_replication
                  bin/tidemark status --url %6$s
                  bin/tidemark local kill %4$s-3 --dir %8$s

                """.formatted(
                        writeRate,
                        endpoints.home(),
                        searchRate,
                        farthest,
                        endpoints.getRegion(farthest).rttMs(),
                        homeUrl,
                        farthestUrl,
                        directory);
    }
}
