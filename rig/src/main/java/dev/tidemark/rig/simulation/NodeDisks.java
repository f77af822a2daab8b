package dev.tidemark.rig.simulation;

import dev.tidemark.simulator.FaultyDisk;
import dev.tidemark.simulator.SimulatedDisk;
import java.util.List;
import java.util.random.RandomGenerator;

/** The data directory of one node. */
final class NodeDisks {
    final FaultyDisk homeLog;
    final FaultyDisk relayLog;
    final FaultyDisk register;
    final FaultyDisk topology;
    final MemoryNodeStorage replicas;

    /** The count of log entries that the document store has flushed. */
    int storedEntryCount;

    NodeDisks(MemoryNodeStorage replicas) {
        this(new SimulatedDisk(), new SimulatedDisk(), new SimulatedDisk(), new SimulatedDisk(), replicas);
    }

    private NodeDisks(
            SimulatedDisk homeLog,
            SimulatedDisk relayLog,
            SimulatedDisk register,
            SimulatedDisk topology,
            MemoryNodeStorage replicas) {
        this.homeLog = new FaultyDisk(homeLog);
        this.relayLog = new FaultyDisk(relayLog);
        this.register = new FaultyDisk(register);
        this.topology = new FaultyDisk(topology);
        this.replicas = replicas;
    }

    NodeDisks copyAfterPowerLoss(RandomGenerator random) {
        NodeDisks copy = new NodeDisks(
                homeLog.getDelegate().copyAfterPowerLoss(random),
                relayLog.getDelegate().copyAfterPowerLoss(random),
                register.getDelegate().copyAfterPowerLoss(random),
                topology.getDelegate().copyAfterPowerLoss(random),
                replicas.copyCommits());
        copy.storedEntryCount = storedEntryCount;
        return copy;
    }

    void setFull(boolean full) {
        List.of(homeLog, relayLog, register, topology).forEach(disk -> disk.setFull(full));
        replicas.setFull(full);
    }

    /** Inverts one byte of one file of {@code disk}, if it has any. */
    static void corruptFile(FaultyDisk disk, RandomGenerator random) {
        if (!disk.listFiles().isEmpty()) {
            String name = Scenario.selectElement(random, disk.listFiles());
            disk.getDelegate()
                    .corruptByte(name, random.nextInt((int) disk.openFile(name).getSize()));
        }
    }
}
