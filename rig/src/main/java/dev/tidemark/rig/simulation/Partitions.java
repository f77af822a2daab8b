package dev.tidemark.rig.simulation;

import dev.tidemark.simulator.SimulatedNetwork;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/** The partitions that are in effect. They may overlap. */
final class Partitions {
    private record Partition(Set<String> senders, Set<String> receivers, boolean oneWay) {
        boolean blocksMessage(String from, String to) {
            return (senders.contains(from) && receivers.contains(to))
                    || (!oneWay && senders.contains(to) && receivers.contains(from));
        }
    }

    private final List<Partition> partitions = new ArrayList<>();

    Partitions(SimulatedNetwork network) {
        network.setPartition(this::blocksMessage);
    }

    /** Drops the messages of {@code senders} to {@code receivers}, and returns the undo. The larger side excludes the other. */
    Runnable addPartition(List<SimulatedNode> senders, List<SimulatedNode> receivers, boolean oneWay) {
        Partition partition = new Partition(collectNames(senders), collectNames(receivers), oneWay);
        if (senders.size() < receivers.size()) {
            partition.receivers().removeAll(partition.senders());
        } else {
            partition.senders().removeAll(partition.receivers());
        }
        partitions.add(partition);
        return () -> partitions.remove(partition);
    }

    /** Adds a partition in both directions, or in a random one. */
    Runnable addRandomPartition(List<SimulatedNode> first, List<SimulatedNode> second, RandomGenerator random) {
        boolean oneWay = random.nextBoolean();
        return random.nextBoolean() ? addPartition(first, second, oneWay) : addPartition(second, first, oneWay);
    }

    private boolean blocksMessage(String from, String to) {
        for (Partition partition : partitions) {
            if (partition.blocksMessage(from, to)) {
                return true;
            }
        }
        return false;
    }

    private static Set<String> collectNames(List<SimulatedNode> nodes) {
        Set<String> names = new HashSet<>();
        nodes.forEach(node -> names.add(node.getSpec().name()));
        return names;
    }
}
