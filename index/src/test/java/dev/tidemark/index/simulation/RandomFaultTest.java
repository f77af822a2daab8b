package dev.tidemark.index.simulation;

import dev.tidemark.core.catalog.Generation;
import dev.tidemark.testkit.TestSeeds;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Every reported tick is exact through a seeded sequence of faults, and the region converges when they stop. */
class RandomFaultTest {
    private static final int FAULT_COUNT = 16;

    static IntStream listSeeds() {
        return TestSeeds.listSeeds(1, 5);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void reportsOnlyExactTicksAndConverges(long seed, @TempDir Path root) throws IOException {
        try (SimulatedRegion region = new SimulatedRegion(seed, root, List.of(List.of("a", "b"), List.of("b", "c")))) {
            Map<String, Path> stoppedDisks = new TreeMap<>();
            Map<String, Path> oldDisks = new TreeMap<>();
            for (String node : SimulatedRegion.NODES) {
                region.startNode(node, region.createDisk());
            }
            for (int i = 0; i < FAULT_COUNT; i++) {
                region.simulation.runFor(Duration.ofMillis(region.random.nextInt(2500)));
                injectFault(region, stoppedDisks, oldDisks);
            }
            for (Map.Entry<String, Path> stopped : stoppedDisks.entrySet()) {
                region.startNode(stopped.getKey(), stopped.getValue());
            }
            region.processes.values().forEach(process -> process.storage().full = false);
            region.relay.connected = true;
            region.relay.pointFrozen = false;
            region.awaitConvergence();
        }
    }

    private static void injectFault(SimulatedRegion region, Map<String, Path> stoppedDisks, Map<String, Path> oldDisks)
            throws IOException {
        String node = SimulatedRegion.NODES.get(region.random.nextInt(SimulatedRegion.NODES.size()));
        if (stoppedDisks.containsKey(node)) {
            region.startNode(node, stoppedDisks.remove(node));
        }
        if (!region.relay.connected) {
            region.relay.reconnectPastRetention();
            return;
        }
        VolatileStorage storage = region.processes.get(node).storage();
        switch (region.random.nextInt(14)) {
            case 0, 1 -> region.startNode(node, region.crashNode(node));
            case 2 -> stoppedDisks.put(node, region.crashNode(node));
            case 3 -> {
                oldDisks.put(node, region.crashNode(node));
                region.startNode(node, region.createDisk());
            }
            case 4 -> {
                Path currentDisk = region.crashNode(node);
                region.startNode(node, oldDisks.containsKey(node) ? oldDisks.remove(node) : currentDisk);
            }
            case 5, 6, 7 -> region.relay.connected = false;
            case 8, 9 -> {
                Generation.Source source =
                        region.random.nextBoolean() ? Generation.Source.HOME : Generation.Source.LOCAL;
                region.home.beginRebuild(source, region.createPlacement(region.random.nextInt(1, 4)), "text");
            }
            case 10 -> storage.full = !storage.full;
            case 11 -> region.writing = !region.writing;
            case 12 -> region.relay.pointFrozen = !region.relay.pointFrozen;
            default -> {
                Generation active = region.home.getIndex().getActiveGeneration(ModelHome.REGION);
                region.home.moveReplicas(region.createPlacement(active.layout().shardCount()));
            }
        }
    }
}
