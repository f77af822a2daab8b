package dev.tidemark.rig.simulation;

import dev.tidemark.simulator.Simulation;
import java.time.Duration;

/** The resource of one node that is slow. The node still answers the transport's heartbeats. */
enum Slowdown {
    DISK,
    CPU,
    NETWORK;

    private static final Duration MAX_SCHEDULING_DELAY = Duration.ofMillis(200);
    private static final Duration NETWORK_DELAY = Duration.ofMillis(100);

    /** Slows {@code node} down until the returned action runs. */
    Runnable applyTo(SimulatedCluster cluster, SimulatedNode node) {
        String name = node.getSpec().name();
        return switch (this) {
            case DISK -> {
                node.setSlowDisk(true);
                yield () -> node.setSlowDisk(false);
            }
            case CPU -> {
                Simulation.ProcessLoop process = node.getProcess();
                process.setSchedulingDelay(MAX_SCHEDULING_DELAY);
                yield () -> process.setSchedulingDelay(Duration.ZERO);
            }
            case NETWORK -> {
                cluster.getNetwork().limitInterface(name, NETWORK_DELAY, Double.POSITIVE_INFINITY);
                yield () -> cluster.getNetwork().restoreInterface(name);
            }
        };
    }
}
