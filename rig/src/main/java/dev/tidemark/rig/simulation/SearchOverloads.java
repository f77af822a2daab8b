package dev.tidemark.rig.simulation;

import dev.tidemark.gateway.read.FreshnessDemand;
import dev.tidemark.simulator.SimulatedResources;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Gives the reads of a cluster a cost in CPU time, and offers more of them than its index nodes can answer. */
final class SearchOverloads {
    /** From this seed on, reads cost CPU time, and overload a region. */
    static final long FIRST_SEED = 3_000_000_001L;

    /** The time of a read on each node that it calls. */
    static final Duration READ_CPU_TIME = Duration.ofMillis(4);

    /** The reads per second that one index node can answer. */
    static final int NODE_CAPACITY =
            SimulatedResources.DEFAULT_CORE_COUNT * (int) Duration.ofSeconds(1).dividedBy(READ_CPU_TIME);

    private final SimulatedCluster cluster;
    private final RandomGenerator random;

    /** Call it before the nodes start. */
    SearchOverloads(SimulatedCluster cluster) {
        this.cluster = cluster;
        random = cluster.getRandom();
        cluster.listNodes().forEach(node -> node.setReadCpuTime(READ_CPU_TIME));
        cluster.getCheckers().read().allowRefusals();
    }

    /** Overloads one region for up to 3 s, at some time within the next 8 s. */
    void scheduleRandomOverload() {
        String region = Scenario.selectElement(random, cluster.listRegions());
        double readRate = random.nextDouble(2, 4) * NODE_CAPACITY;
        Duration duration = Duration.ofMillis(random.nextLong(1_000, 3_000));
        cluster.getSimulation()
                .schedule(
                        random.nextLong(Duration.ofSeconds(8).toNanos()),
                        () -> offerReads(
                                region,
                                readRate,
                                duration,
                                gateway -> gateway.readIndex(Workload.MAIN_INDEX, FreshnessDemand.NONE)));
    }

    /** Calls {@code reader} with a running gateway of {@code region}, {@code readRate} times a second on average. */
    void offerReads(String region, double readRate, Duration duration, Consumer<GatewayNode> reader) {
        for (double seconds = 0; seconds * 1e3 < duration.toMillis(); seconds += random.nextExponential() / readRate) {
            cluster.getSimulation().schedule((long) (seconds * 1e9), () -> {
                List<GatewayNode> gateways = SimulatedCluster.listGateways(cluster.listNodes(region));
                if (!gateways.isEmpty()) {
                    reader.accept(Scenario.selectElement(random, gateways));
                }
            });
        }
    }
}
