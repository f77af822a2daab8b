package dev.tidemark.rig.simulation;

import dev.tidemark.channel.readpoint.AckMarkerStorage;
import dev.tidemark.channel.readpoint.ReadPointService;
import dev.tidemark.channel.readpoint.RelayObserver;
import dev.tidemark.channel.relay.QueuedRelayObserver;
import dev.tidemark.channel.relay.RelayRole;
import dev.tidemark.channel.uplink.LinkStatus;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.Membership;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.record.Tick;
import dev.tidemark.core.resources.WorkClass;
import dev.tidemark.simulator.SimulatedDisk;
import dev.tidemark.simulator.SimulatedResources;
import dev.tidemark.simulator.Simulation;
import dev.tidemark.transport.RoleContext;
import dev.tidemark.transport.TopologyGossip;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** One machine: its disks, and the roles of its current process. */
final class SimulatedNode {
    private static final int SLOW_DISK_FACTOR = 40;

    private final SimulatedCluster cluster;
    private final NodeSpec spec;
    private final Throughput cpu;
    private final Throughput disk;
    private NodeDisks disks;
    private SimulatedDisk ackMarkerDisk = new SimulatedDisk();
    private boolean slowDisk;
    private Duration readCpuTime = Duration.ZERO;

    /** Incomplete while the disk of the index role hangs. */
    private CompletableFuture<Void> indexDiskResumption = CompletableFuture.completedFuture(null);

    private @Nullable RelayRole relay;
    private @Nullable IndexNode index;
    private @Nullable GatewayNode gateway;

    SimulatedNode(SimulatedCluster cluster, NodeSpec spec) {
        this.cluster = cluster;
        this.spec = spec;
        disks = createEmptyDisks();
        cpu = new Throughput(cluster.getSimulation(), () -> disks.replicas.getAppliedRecordCount());
        disk = new Throughput(
                cluster.getSimulation(), () -> disks.homeLog.getAppendedBytes() + disks.relayLog.getAppendedBytes());
    }

    /** The unit of the CPU throughput is a record that a replica applies. */
    Throughput getCpu() {
        return cpu;
    }

    /** The unit of the disk throughput is a byte that is appended to a channel log. */
    Throughput getDisk() {
        return disk;
    }

    NodeSpec getSpec() {
        return spec;
    }

    Simulation.ProcessLoop getProcess() {
        return cluster.getNetwork().getProcess(spec.name());
    }

    NodeDisks getDisks() {
        return disks;
    }

    NodeDisks createEmptyDisks() {
        return new NodeDisks(new MemoryNodeStorage(spec.name(), cluster.getCheckers()));
    }

    /** Sets the cost of each read on the index role of later processes. */
    void setReadCpuTime(Duration readCpuTime) {
        this.readCpuTime = readCpuTime;
    }

    void setSlowDisk(boolean slowDisk) {
        this.slowDisk = slowDisk;
    }

    /** Blocks the file operations of the index role, until the returned action runs. */
    Runnable blockIndexDisk() {
        CompletableFuture<Void> resumption = new CompletableFuture<>();
        indexDiskResumption = resumption;
        return () -> resumption.complete(null);
    }

    private Executor wrapIndexDisk(Executor executor) {
        return task -> {
            if (indexDiskResumption.isDone()) {
                executor.execute(task);
            } else {
                indexDiskResumption.thenRunAsync(() -> executor.execute(task), getProcess());
            }
        };
    }

    Optional<LinkStatus> findLink() {
        return Optional.ofNullable(relay).map(RelayRole::getLinkStatus);
    }

    Optional<IndexNode> findIndex() {
        return Optional.ofNullable(index);
    }

    Optional<GatewayNode> findGateway() {
        return Optional.ofNullable(gateway);
    }

    SimulatedDisk getAckMarkerDisk() {
        return ackMarkerDisk;
    }

    /** Replaces the shared memory of the next process, as a reboot or a move to another machine does. */
    void setAckMarkerDisk(SimulatedDisk newAckMarkerDisk) {
        ackMarkerDisk = newAckMarkerDisk;
    }

    /** Kills the process. The next one starts on {@code remainingDisks}. */
    void killProcess(NodeDisks remainingDisks) {
        getProcess().kill();
        disks = remainingDisks;
        relay = null;
        index = null;
        gateway = null;
    }

    void startProcess() {
        Membership membership = TopologyGossip.loadMembership(
                disks.topology, cluster.getScenario().topology(), spec.name());
        for (Role role : spec.roles()) {
            RoleContext direct = cluster.getNetwork()
                    .startRole(spec.name(), role, cluster.getScenario().settings());
            RoleLoop loop = new RoleLoop(direct.loop(), direct.random(), () -> slowDisk ? SLOW_DISK_FACTOR : 1);
            RoleContext context = wrapContext(cluster.connectToLink(direct), membership, loop);
            if (role == TopologyGossip.getGossipRole(spec)) {
                TopologyGossip.start(context, disks.topology);
            }
            Executor diskExecutor = loop.createExecutor(6, disk);
            switch (role) {
                case LOG -> cluster.getLogGroup().addMember(new LogNode(context, cluster, disks, diskExecutor));
                case RELAY -> relay = startRelay(context, diskExecutor);
                case INDEX -> {
                    setIndexDispatchers(cluster.getNetwork().getResources(spec.name()), loop);
                    index = new IndexNode(
                            context,
                            disks.replicas,
                            wrapIndexDisk(Runnable::run),
                            cluster.getCheckers(),
                            new IndexNode.ReadCost(cluster.getNetwork().getResources(spec.name()), readCpuTime));
                }
                case GATEWAY -> gateway = new GatewayNode(context, cluster.getCheckers());
            }
        }
    }

    private void setIndexDispatchers(SimulatedResources resources, RoleLoop loop) {
        resources.setDispatcher(WorkClass.APPLY, loop.createExecutor(15, cpu));
        resources.setDispatcher(WorkClass.BACKFILL, loop.createExecutor(100, cpu));
        resources.setDispatcher(WorkClass.REBUILD, loop.createExecutor(100, cpu));
        resources.setDispatcher(WorkClass.STORAGE, wrapIndexDisk(loop.createExecutor(20, cpu)));
    }

    private RelayRole startRelay(RoleContext context, Executor diskExecutor) {
        cluster.getCheckers().restart().recordRelayStart(spec);
        return RelayRole.start(
                context,
                disks.relayLog,
                diskExecutor,
                (home, link) -> new CheckedObserver(
                        spec,
                        new QueuedRelayObserver(
                                ReadPointService.start(
                                        context,
                                        disks.register,
                                        new AckMarkerStorage(ackMarkerDisk, cluster.getSimulation()::getNanoTime),
                                        diskExecutor,
                                        home,
                                        link),
                                context.loop()),
                        cluster.getCheckers()));
    }

    private RoleContext wrapContext(RoleContext context, Membership membership, RoleLoop loop) {
        return new RoleContext(
                spec,
                membership,
                context.settings(),
                new ObservedEndpoint(context.endpoint(), cluster),
                loop,
                context.random(),
                context.metrics(),
                context.resources());
    }

    private record CheckedObserver(NodeSpec relay, RelayObserver delegate, Checkers checkers) implements RelayObserver {
        @Override
        public void onCatalog(Catalog catalog) {
            delegate.onCatalog(catalog);
        }

        @Override
        public void onSyncedTick(Tick tick) {
            checkers.durability().checkSyncedTick(relay, tick);
            delegate.onSyncedTick(tick);
        }

        @Override
        public CompletableFuture<Tick> fetchReadPoint() {
            return delegate.fetchReadPoint();
        }

        @Override
        public long getMinRetainedSeqNo() {
            return delegate.getMinRetainedSeqNo();
        }
    }
}
