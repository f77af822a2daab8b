package dev.tidemark.rig.local;

import dev.tidemark.core.config.Units;
import dev.tidemark.core.settings.TransportSettings;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The command-line options that describe a local cluster, as a picocli mixin. */
public final class LocalClusterOptions {
    @Option(names = "--regions", paramLabel = "N", description = "Regions, home included (default: ${DEFAULT-VALUE}).")
    int regionCount = 5;

    @Option(names = "--replicas", paramLabel = "N", description = "The default number_of_replicas (default: 1).")
    @Nullable
    Integer replicaCount;

    @Option(
            names = "--rtt",
            paramLabel = "MIN..MAX",
            description = "Round trips between the nearest and the farthest regions (default: ${DEFAULT-VALUE}).")
    String roundTrips = "80ms..250ms";

    @Option(
            names = "--bandwidth",
            paramLabel = "RATE",
            description = "The cap of each link in each direction; 0 for none (default: ${DEFAULT-VALUE}).")
    String bandwidth = "200mbit";

    @Option(names = "--reorder", paramLabel = "R", description = "The ratio of channel messages that each hop delays.")
    String reorderRatio = "0";

    @Option(names = "--duplicate", paramLabel = "R", description = "The ratio that each hop sends twice.")
    String duplicateRatio = "0";

    @Option(names = "--drop", paramLabel = "R", description = "The ratio that each hop drops.")
    String dropRatio = "0";

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "Sets a cluster setting. Repeatable.")
    Map<String, String> settings = new LinkedHashMap<>();

    @Option(
            names = "--log-nodes",
            paramLabel = "N",
            description = "Log nodes, 3 or 5 (default: 3, or 5 in three regions).")
    @Nullable
    Integer logNodeCount;

    @Option(
            names = "--log-regions",
            paramLabel = "N",
            description = "Regions with log nodes: 1, or 3 to survive the loss of home (default: ${DEFAULT-VALUE}).")
    int logRegionCount = 1;

    @Option(names = "--zones", paramLabel = "N", description = "Zones in each region (default: none).")
    int zoneCount;

    @Option(names = "--index-nodes", paramLabel = "N", description = "Index nodes in each region (default: 3).")
    int indexNodeCount;

    @Option(names = "--secure", description = "Uses TLS and API keys, which it creates in DIR.")
    boolean secure;

    @Option(names = "--separate-roles", description = "Runs every role in a process of its own.")
    boolean separateRoles;

    @Option(
            names = "--heap",
            paramLabel = "SIZE",
            description = "Each node's maximum heap (default: ${DEFAULT-VALUE}).")
    String heap = "1g";

    @Option(
            names = "--first-port",
            paramLabel = "PORT",
            description = "The first of up to 512 ports (default: a free block).")
    int firstPort;

    public LocalClusterSpec.Builder toSpecBuilder() {
        String[] bounds = roundTrips.split("\\.\\.", 2);
        LocalClusterSpec.Builder builder = LocalClusterSpec.builder()
                .regionCount(regionCount)
                .logRegionCount(logRegionCount)
                .zoneCount(zoneCount)
                .indexNodeCount(indexNodeCount)
                .separateRoles(separateRoles)
                .heap(heap)
                .firstPort(firstPort)
                .roundTrips(
                        parseOption("--rtt", bounds[0], Units::parseDuration),
                        parseOption("--rtt", bounds[bounds.length - 1], Units::parseDuration))
                .bandwidth(parseOption("--bandwidth", bandwidth, Units::parseBitsPerSecond))
                .setting(TransportSettings.REORDER_RATIO.key(), reorderRatio)
                .setting(TransportSettings.DUPLICATE_RATIO.key(), duplicateRatio)
                .setting(TransportSettings.DROP_RATIO.key(), dropRatio);
        if (logNodeCount != null) {
            builder.logNodeCount(logNodeCount);
        }
        if (replicaCount != null) {
            builder.replicaCount(replicaCount);
        }
        if (secure) {
            builder.enableSecurity();
        }
        settings.forEach(builder::setting);
        return builder;
    }

    private static <T> T parseOption(String option, String text, Function<String, T> parser) {
        try {
            return parser.apply(text);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("option " + option + ": " + e.getMessage(), e);
        }
    }
}
