package dev.tidemark.rig.simulation;

import dev.tidemark.core.config.Role;
import dev.tidemark.simulator.SimulatedDisk;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Destroys synced data, within the limit of the design: any relays may be empty at once, but a relay on an old disk
 * must be the only one of its region that has lost its register and not yet recovered.
 */
final class DiskFaults {
    private enum RegisterLoss {
        EMPTY,
        OLD
    }

    /** What a node leaves on a machine from which it moves. */
    private record Machine(NodeDisks disks, SimulatedDisk ackMarkerDisk) {}

    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final Map<String, NodeDisks> backups = new HashMap<>();
    private final Map<String, Machine> earlierMachines = new HashMap<>();
    private final Map<String, RegisterLoss> registerLosses = new HashMap<>();
    private final Set<String> reservedRegions = new HashSet<>();

    DiskFaults(SimulatedCluster cluster) {
        this.cluster = cluster;
        random = cluster.getRandom();
    }

    void backUpDisks(SimulatedNode node) {
        backups.put(node.getSpec().name(), node.getDisks().copyAfterPowerLoss(random));
    }

    /** To the node, a power loss equals a move to another machine, so it may later return to the earlier one. */
    void cutPower(SimulatedNode node) {
        NodeDisks remainingDisks = node.getDisks().copyAfterPowerLoss(random);
        // The remaining disks hold only synced data, so any generator copies them exactly.
        earlierMachines.put(
                node.getSpec().name(),
                new Machine(remainingDisks.copyAfterPowerLoss(new SplittableRandom(0)), node.getAckMarkerDisk()));
        node.setAckMarkerDisk(new SimulatedDisk());
        node.killProcess(remainingDisks);
    }

    /** Kills the process and empties its disks, if the limit allows it. */
    void wipeDisks(SimulatedNode node) {
        if (tryLoseRegister(node, RegisterLoss.EMPTY)) {
            node.killProcess(node.createEmptyDisks());
        }
    }

    /** Kills the process and restores its backup, if the limit allows it. After a power loss, a relay returns to its earlier machine instead, whose acknowledgement marker matches the old disk. */
    void restoreBackup(SimulatedNode node) {
        NodeDisks backup = backups.get(node.getSpec().name());
        if (backup != null && tryLoseRegister(node, RegisterLoss.OLD)) {
            Machine earlierMachine = earlierMachines.remove(node.getSpec().name());
            if (earlierMachine != null) {
                backup = earlierMachine.disks();
                node.setAckMarkerDisk(earlierMachine.ackMarkerDisk());
            }
            node.killProcess(backup.copyAfterPowerLoss(random));
        }
    }

    /** Corrupts a file of each log and a commit, and sometimes kills the process or also corrupts its register. */
    void corruptFiles(SimulatedNode node) {
        NodeDisks disks = node.getDisks();
        cluster.getCheckers().durability().recordDiskDamage(node.getSpec());
        NodeDisks.corruptFile(disks.homeLog, random);
        NodeDisks.corruptFile(disks.relayLog, random);
        disks.replicas.corruptCommit(random);
        if (random.nextBoolean()) {
            if (tryLoseRegister(node, RegisterLoss.EMPTY)) {
                NodeDisks.corruptFile(disks.register, random);
            }
            node.killProcess(disks);
        }
    }

    /** Allows no further loss of a register in {@code region}, if none is pending. A replacement counts as one. */
    boolean tryReserveRegion(String region) {
        return areRegistersRecovered(region) && reservedRegions.add(region);
    }

    boolean areRegistersRecovered(String region) {
        return listPendingLosses(region, "").isEmpty();
    }

    private List<RegisterLoss> listPendingLosses(String region, String excludedNode) {
        List<RegisterLoss> losses = new ArrayList<>();
        for (SimulatedNode node : cluster.listNodes(region)) {
            String name = node.getSpec().name();
            if (!node.getProcess().isKilled() && cluster.getCheckers().restart().isRecovered(name)) {
                registerLosses.remove(name);
            }
            if (registerLosses.containsKey(name) && !name.equals(excludedNode)) {
                losses.add(registerLosses.get(name));
            }
        }
        return losses;
    }

    private boolean tryLoseRegister(SimulatedNode node, RegisterLoss loss) {
        if (node.getSpec().hasRole(Role.RELAY)) {
            String region = node.getSpec().region();
            List<RegisterLoss> others = listPendingLosses(region, node.getSpec().name());
            if (reservedRegions.contains(region)
                    || others.contains(RegisterLoss.OLD)
                    || (loss == RegisterLoss.OLD && !others.isEmpty())) {
                return false;
            }
            // A corrupt file may not be the register's, so an old register stays old.
            registerLosses.merge(
                    node.getSpec().name(), loss, (earlier, _) -> earlier == loss ? loss : RegisterLoss.OLD);
        }
        cluster.getCheckers().durability().recordDiskDamage(node.getSpec());
        return true;
    }
}
