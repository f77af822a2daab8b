package dev.tidemark.rig.local;

import dev.tidemark.core.config.CoreSettings;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Units;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The shape of a cluster on one machine.
 *
 * @param logRegionCount 1 for log nodes at home only, or 3 for two at home, two in the nearest region and one in the next
 * @param zoneCount the zones of each region, to which its nodes are assigned round-robin; 0 for none
 * @param separateRoles whether each process has one role. Otherwise a region's first three processes have several.
 * @param sharesProcess whether the nodes of all regions but the last run in one JVM, which takes several times less
 *     CPU time than one for each. Those nodes cannot be killed or paused.
 * @param bitsPerSecond the cap of each direction of each link; 0 means no cap
 * @param heap the maximum heap of each node, such as {@code 1g}
 * @param javaOptions further options of each node's JVM
 * @param firstPort the first port of a new cluster; 0 selects a free block
 * @param stopsWithParent whether the cluster stops when the process that started it ends, however it ends
 * @param initialClassPath if not empty, the class path of another build, which runs each node until its first restart
 */
public record LocalClusterSpec(
        int regionCount,
        int logNodeCount,
        int logRegionCount,
        int zoneCount,
        int indexNodeCount,
        boolean separateRoles,
        boolean sharesProcess,
        Duration minRoundTrip,
        Duration maxRoundTrip,
        long bitsPerSecond,
        String heap,
        List<String> javaOptions,
        Map<String, String> settings,
        int firstPort,
        boolean stopsWithParent,
        String initialClassPath) {
    /** The first is the home region. */
    static final List<String> REGION_NAMES = List.of("us-east", "us-west", "eu", "ap", "au", "sa", "af", "me");

    private static final int MAX_INDEX_NODE_COUNT = 32;
    private static final int MAX_ZONE_COUNT = 26;

    public LocalClusterSpec {
        requireRange("region count", regionCount, 1, REGION_NAMES.size());
        requireRange("zone count", zoneCount, 0, MAX_ZONE_COUNT);
        requireRange("index node count", indexNodeCount, 1, MAX_INDEX_NODE_COUNT);
        if (logNodeCount != 3 && logNodeCount != 5) {
            throw new IllegalArgumentException("expected 3 or 5 log nodes, got " + logNodeCount);
        }
        if (logRegionCount != 1 && logRegionCount != 3) {
            throw new IllegalArgumentException("expected 1 or 3 log regions, got " + logRegionCount);
        }
        if (logRegionCount == 3 && (regionCount < 3 || logNodeCount != 5)) {
            throw new IllegalArgumentException("3 log regions need at least 3 regions and 5 log nodes, got "
                    + regionCount + " and " + logNodeCount);
        }
        requireRange("longest round trip in ms", maxRoundTrip.toMillis(), minRoundTrip.toMillis(), 1_000);
        if (!heap.matches("[1-9]\\d{0,5}[mg]")) {
            throw new IllegalArgumentException("expected a heap size such as 512m or 2g, got [" + heap + "]");
        }
    }

    public static Builder builder() {
        return new Builder();
    }

    List<String> listRegions() {
        return REGION_NAMES.subList(0, regionCount);
    }

    /** Returns the zone of a region's node at {@code nodeIndex}. */
    @Nullable
    String findZone(int nodeIndex) {
        return zoneCount == 0 ? null : Character.toString('a' + nodeIndex % zoneCount);
    }

    int countLogNodes(String region) {
        int regionIndex = REGION_NAMES.indexOf(region);
        int maxCount = Math.ceilDiv(logNodeCount, logRegionCount);
        return Math.clamp(logNodeCount - (long) regionIndex * maxCount, 0, maxCount);
    }

    /** The regions are on a line: neighbours have the shortest round trip, and the two ends the longest. */
    Duration getRoundTrip(int regionIndex, int otherRegionIndex) {
        int distance = Math.abs(regionIndex - otherRegionIndex);
        Duration spread = maxRoundTrip.minus(minRoundTrip);
        return distance == 0
                ? Duration.ZERO
                : minRoundTrip.plus(spread.multipliedBy(distance - 1L).dividedBy(Math.max(1, regionCount - 2)));
    }

    private static void requireRange(String name, long value, long minimum, long maximum) {
        if (value < minimum || value > maximum) {
            throw new IllegalArgumentException(
                    "expected the " + name + " to be from " + minimum + " to " + maximum + ", got " + value);
        }
    }

    /** Starts from five regions of three processes each, 80 to 250 ms apart, with 200 Mbit/s links. */
    public static final class Builder {
        private static final int DEFAULT_INDEX_NODE_COUNT = 3;

        private final Map<String, String> settings = new TreeMap<>();
        private int regionCount = 5;
        private @Nullable Integer logNodeCount;
        private int logRegionCount = 1;
        private int zoneCount;
        private int indexNodeCount;
        private boolean separateRoles;
        private boolean sharesProcess;
        private Duration minRoundTrip = Duration.ofMillis(80);
        private Duration maxRoundTrip = Duration.ofMillis(250);
        private long bitsPerSecond = Units.parseBitsPerSecond("200mbit");
        private String heap = "1g";
        private List<String> javaOptions = List.of();
        private int firstPort;
        private boolean stopsWithParent = true;
        private String initialClassPath = "";

        private Builder() {}

        public Builder regionCount(int count) {
            regionCount = count;
            return this;
        }

        /** Sets the default {@code number_of_replicas}. */
        public Builder replicaCount(int count) {
            return setting(CoreSettings.DEFAULT_REPLICA_COUNT.key(), Integer.toString(count));
        }

        public Builder logNodeCount(int count) {
            logNodeCount = count;
            return this;
        }

        public Builder logRegionCount(int count) {
            logRegionCount = count;
            return this;
        }

        public Builder zoneCount(int count) {
            zoneCount = count;
            return this;
        }

        /** Sets the index nodes of each region. With 0, there are three, or one for each copy of a shard if more. */
        public Builder indexNodeCount(int count) {
            indexNodeCount = count;
            return this;
        }

        public Builder separateRoles(boolean separate) {
            separateRoles = separate;
            return this;
        }

        public Builder sharesProcess(boolean shares) {
            sharesProcess = shares;
            return this;
        }

        public Builder roundTrips(Duration minimum, Duration maximum) {
            minRoundTrip = minimum;
            maxRoundTrip = maximum;
            return this;
        }

        public Builder bandwidth(long linkBitsPerSecond) {
            bitsPerSecond = linkBitsPerSecond;
            return this;
        }

        public Builder heap(String size) {
            heap = size;
            return this;
        }

        public Builder javaOptions(String... options) {
            javaOptions = List.of(options);
            return this;
        }

        /** Makes the cluster use TLS and API keys. A directory that has used them once keeps using them. */
        public Builder enableSecurity() {
            return setting(CoreSettings.SECURITY_DIRECTORY.key(), ".");
        }

        public Builder setting(String key, String value) {
            settings.put(key, value);
            return this;
        }

        public Builder firstPort(int port) {
            firstPort = port;
            return this;
        }

        public Builder stopsWithParent(boolean stops) {
            stopsWithParent = stops;
            return this;
        }

        public Builder initialClassPath(String classPath) {
            initialClassPath = classPath;
            return this;
        }

        public LocalClusterSpec build() {
            int copyCount = new Settings(settings).get(CoreSettings.DEFAULT_REPLICA_COUNT) + 1;
            return new LocalClusterSpec(
                    regionCount,
                    Objects.requireNonNullElse(logNodeCount, logRegionCount == 1 ? 3 : 5),
                    logRegionCount,
                    zoneCount,
                    indexNodeCount == 0 ? Math.max(DEFAULT_INDEX_NODE_COUNT, copyCount) : indexNodeCount,
                    separateRoles,
                    sharesProcess,
                    minRoundTrip,
                    maxRoundTrip,
                    bitsPerSecond,
                    heap,
                    javaOptions,
                    Map.copyOf(settings),
                    firstPort,
                    stopsWithParent,
                    initialClassPath);
        }
    }
}
