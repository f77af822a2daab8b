package dev.tidemark.rig.simulation;

import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.simulator.SimulatedNetwork.MessageFaults;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Injects the scenario's faults at random times. Each ends after a random duration, so faults overlap. */
final class FaultInjector {
    private static final Logger LOG = LoggerFactory.getLogger(FaultInjector.class);
    private static final int FAULT_COUNT = 12;
    private static final int MAX_FAULT_GAP_MS = 1_400;
    private static final int MAX_FAULT_DURATION_MS = 4_000;

    private final SimulatedCluster cluster;
    private final Workload workload;
    private final RandomGenerator random;
    private final Partitions partitions;
    private final DiskFaults diskFaults;
    private final List<Runnable> undoActions = new ArrayList<>();
    private boolean isolatedPowerLossInjected;

    FaultInjector(SimulatedCluster cluster, Workload workload) {
        this.cluster = cluster;
        this.workload = workload;
        random = cluster.getRandom();
        partitions = new Partitions(cluster.getNetwork());
        diskFaults = new DiskFaults(cluster);
    }

    /** Runs the cluster through all faults, and ends those that are still in effect. */
    void injectFaults() {
        cluster.listNodes().forEach(diskFaults::backUpDisks);
        for (int i = 0; i < FAULT_COUNT; i++) {
            diskFaults.backUpDisks(selectNode());
            injectFault(Scenario.selectElement(random, cluster.getScenario().faultKinds()), selectNode());
            cluster.getSimulation().runFor(Duration.ofNanos(drawNanos(MAX_FAULT_GAP_MS)));
        }
        endFaults();
        if (cluster.getScenario().hasZones()) {
            new ZoneLoss(cluster, workload).loseNodesUnattended();
        } else if (random.nextBoolean()) {
            new PersistentFault(cluster, workload, partitions).awaitProgress();
        } else if (random.nextInt(3) > 0) {
            String region = cluster.getScenario()
                    .findSpareRegion()
                    .orElseGet(() -> selectNode().getSpec().region());
            // A replacement without the leaving relay counts as the loss of a register.
            if (!cluster.waitUntil(() -> diskFaults.areRegistersRecovered(region), Convergence.TIMEOUT)) {
                throw new AssertionError(
                        "progress: a relay of region " + region + " has not recovered" + cluster.describeState());
            }
            new NodeLoss(cluster, workload, region).loseAndReplaceNodes();
        }
    }

    private void injectFault(FaultKind kind, SimulatedNode node) {
        LOG.info("injecting {} at node {}", kind, node.getSpec().name());
        List<SimulatedNode> region = cluster.listNodes(node.getSpec().region());
        switch (kind) {
            case KILL -> node.killProcess(node.getDisks());
            case PAUSE -> pauseNode(node);
            case POWER_LOSS -> diskFaults.cutPower(node);
            case EMPTY_DISK -> diskFaults.wipeDisks(node);
            case OLD_DISK -> diskFaults.restoreBackup(node);
            case CORRUPT_DISK -> diskFaults.corruptFiles(node);
            case FULL_DISK -> fillDisks(node.getDisks());
            case SLOW_NODE -> slowDownNode(node);
            case NODE_PARTITION ->
                addPartition(List.of(node), random.nextBoolean() ? cluster.listNodes() : List.of(selectNode()));
            case LINK_PARTITION ->
                addPartition(region, cluster.listNodes(selectNode().getSpec().region()));
            case REGION_OUTAGE -> scheduleUndo(2, partitions.addPartition(region, cluster.listNodes(), false));
            case REGION_POWER_LOSS -> region.forEach(diskFaults::cutPower);
            case ISOLATED_POWER_LOSS -> injectIsolatedPowerLoss(node.getSpec().region());
            case MESSAGE_FAULTS -> injectMessageFaults();
            case LEADER_CHANGE -> cluster.getLogGroup().deposeLeader();
            case IDLE_HOME -> workload.setWriting(!workload.isWriting());
            case HOME_REBUILD -> beginRebuild("home");
            case LOCAL_REBUILD -> beginRebuild("local");
            case ABORTED_REBUILD -> abortRebuild(beginRebuild("auto"));
            case ROLLED_BACK_REBUILD -> rollBackRebuild(workload.selectIndexName());
            case REPLICA_COUNT_CHANGE -> workload.setReplicaCount(workload.selectIndexName(), random.nextInt(3));
            case RELAY_REPLACEMENT -> replaceRelay();
            case INDEX_NODE_DRAIN -> drainUnlessRelay(node.getSpec());
            case HOME_MOVE -> workload.moveHome(node.getSpec().region());
            case RESEED -> workload.reseedRegions();
            case INDEX_RESTORE -> deleteAndRestoreIndex(workload.selectIndexName());
            case INDEX_RECREATION -> recreateIndex(Scenario.selectElement(random, Workload.INDEX_NAMES));
        }
        for (SimulatedNode member : region) {
            if (member.getProcess().isKilled()) {
                scheduleUndo(1, () -> restartNode(member));
            }
        }
    }

    private static void restartNode(SimulatedNode node) {
        if (node.getProcess().isKilled()) {
            LOG.info("starting node {}", node.getSpec().name());
            node.startProcess();
        }
    }

    private void pauseNode(SimulatedNode node) {
        node.getProcess().pause();
        scheduleUndo(1, node.getProcess()::resume);
    }

    private void fillDisks(NodeDisks disks) {
        disks.setFull(true);
        scheduleUndo(1, () -> disks.setFull(false));
    }

    private void slowDownNode(SimulatedNode node) {
        scheduleUndo(
                2, Scenario.selectElement(random, List.of(Slowdown.values())).applyTo(cluster, node));
    }

    private void addPartition(List<SimulatedNode> first, List<SimulatedNode> second) {
        scheduleUndo(2, partitions.addRandomPartition(first, second, random));
    }

    private void injectMessageFaults() {
        cluster.getNetwork()
                .setMaxReorderDelay(Duration.ofMillis(Scenario.selectElement(random, List.of(30, 300, 3_000))));
        cluster.getNetwork()
                .setMessageFaults(
                        new MessageFaults(random.nextDouble(0.5), random.nextDouble(0.3), random.nextDouble(0.1)));
        scheduleUndo(3, () -> cluster.getNetwork().setMessageFaults(MessageFaults.NONE));
    }

    private String beginRebuild(String source) {
        String indexName = workload.selectIndexName();
        workload.beginRebuild(indexName, source, random.nextInt(5) == 0 ? "manual" : "auto");
        if (random.nextInt(5) == 0) {
            scheduleUndo(1, () -> workload.pauseRebuild(indexName));
        }
        scheduleUndo(1, () -> workload.allowCutover(indexName));
        return indexName;
    }

    private void rollBackRebuild(String indexName) {
        workload.beginReversibleRebuild(indexName);
        scheduleUndo(1, () -> workload.rollBackRebuild(indexName));
    }

    private void abortRebuild(String indexName) {
        scheduleUndo(1, () -> workload.abortRebuild(indexName));
    }

    private void replaceRelay() {
        cluster.getScenario()
                .findSpareRegion()
                .filter(diskFaults::tryReserveRegion)
                .map(cluster.getScenario().topology()::listVotingRelays)
                .ifPresent(voters -> workload.drainNode(Scenario.selectElement(random, voters)));
    }

    private void drainUnlessRelay(NodeSpec node) {
        if (!node.hasRole(Role.RELAY)) {
            workload.drainNode(node.name());
        }
    }

    private void recreateIndex(String indexName) {
        workload.deleteIndex(indexName);
        scheduleUndo(1, () -> workload.createIndex(indexName));
    }

    private void deleteAndRestoreIndex(String indexName) {
        workload.deleteIndex(indexName);
        scheduleUndo(1, () -> workload.restoreIndex(indexName));
    }

    /** This fault runs at most once, because it takes as long as all other faults together. */
    private void injectIsolatedPowerLoss(String region) {
        if (!isolatedPowerLossInjected) {
            isolatedPowerLossInjected = true;
            Runnable reconnect = partitions.addPartition(cluster.listNodes(region), cluster.listNodes(), false);
            cluster.getSimulation().runFor(Duration.ofNanos(drawNanos(MAX_FAULT_DURATION_MS)));
            IsolatedPowerLoss check = new IsolatedPowerLoss(cluster, region);
            endFaults();
            LOG.info("cutting the power of region {}", region);
            for (SimulatedNode node : cluster.listNodes(region)) {
                diskFaults.cutPower(node);
                cluster.getSimulation().schedule(drawNanos(MAX_FAULT_GAP_MS), () -> restartNode(node));
            }
            cluster.getSimulation().runFor(Duration.ofMillis(MAX_FAULT_GAP_MS));
            check.awaitReads();
            reconnect.run();
        }
    }

    private void scheduleUndo(int durationFactor, Runnable undo) {
        undoActions.add(undo);
        cluster.getSimulation().schedule(drawNanos(durationFactor * MAX_FAULT_DURATION_MS), () -> {
            if (undoActions.remove(undo)) {
                undo.run();
            }
        });
    }

    private void endFaults() {
        LOG.info("ending the faults");
        undoActions.forEach(Runnable::run);
        undoActions.clear();
    }

    /** One delay in four is short, to hit the windows inside a protocol step. */
    private long drawNanos(int maxMs) {
        return random.nextLong(maxMs * 1_000_000L) / (random.nextInt(4) == 0 ? 20 : 1);
    }

    private SimulatedNode selectNode() {
        return Scenario.selectElement(random, cluster.listNodes());
    }
}
