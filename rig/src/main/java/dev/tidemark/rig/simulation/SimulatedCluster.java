package dev.tidemark.rig.simulation;

import dev.tidemark.channel.backfill.PacedBackfillRequest.TimedChunk;
import dev.tidemark.channel.stream.StreamMessages.Frame;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.config.CoreSettings;
import dev.tidemark.home.sequencer.LogEntry;
import dev.tidemark.simulator.ShapedLink;
import dev.tidemark.simulator.SimulatedNetwork;
import dev.tidemark.simulator.Simulation;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The nodes, network, clock and checkers of one run. Not thread-safe. */
final class SimulatedCluster {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(90);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private final Scenario scenario;
    private final Defect defect;
    private final Simulation simulation;
    private final SimulatedNetwork network;
    private final CommittedHistory history;
    private final Checkers checkers;
    private final LogGroup logGroup;
    private @Nullable ShapedLink link;
    private final List<SimulatedNode> nodes = new ArrayList<>();

    SimulatedCluster(long seed, Scenario scenario, Defect defect) {
        this.defect = defect;
        this.scenario = scenario;
        simulation = new Simulation(seed, scenario.settings().get(CoreSettings.TIMER_SCALE));
        network = new SimulatedNetwork(simulation, scenario.topology());
        history = new CommittedHistory(scenario.topology());
        checkers = new Checkers(
                new Checker.Reference(simulation, scenario.topology(), history, new PublishedPoints()),
                scenario.settings());
        logGroup =
                new LogGroup(simulation, this::commitEntry, () -> getCatalog().topology());
        scenario.topology().nodes().forEach(spec -> nodes.add(new SimulatedNode(this, spec)));
    }

    Scenario getScenario() {
        return scenario;
    }

    Defect getDefect() {
        return defect;
    }

    Simulation getSimulation() {
        return simulation;
    }

    RandomGenerator getRandom() {
        return simulation.getRandom();
    }

    SimulatedNetwork getNetwork() {
        return network;
    }

    CommittedHistory getHistory() {
        return history;
    }

    Checkers getCheckers() {
        return checkers;
    }

    LogGroup getLogGroup() {
        return logGroup;
    }

    List<String> listRegions() {
        return scenario.topology().listRegions();
    }

    /** Returns the newest committed catalog. */
    Catalog getCatalog() {
        return history.getState().catalog();
    }

    SimulatedNode getNode(String name) {
        return nodes.stream()
                .filter(node -> node.getSpec().name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    List<SimulatedNode> listNodes() {
        return nodes;
    }

    List<SimulatedNode> listNodes(String region) {
        return nodes.stream()
                .filter(node -> node.getSpec().region().equals(region))
                .toList();
    }

    /** Stops {@code node} for good. */
    void removeNode(SimulatedNode node) {
        node.killProcess(node.getDisks());
        nodes.remove(node);
    }

    /** Limits what the home region sends to other regions. Call it before {@link #startNodes}. */
    ShapedLink shapeLink(double megabitsPerSecond) {
        link = new ShapedLink(simulation, megabitsPerSecond, payload -> switch (payload) {
            case Frame frame -> frame.batch().payload().length;
            case TimedChunk timed -> timed.chunk().payload().length;
            default -> 0;
        });
        return link;
    }

    RoleContext connectToLink(RoleContext context) {
        return link == null
                        || !context.node().region().equals(scenario.topology().homeRegion())
                ? context
                : link.wrapContext(context);
    }

    void startNodes() {
        for (SimulatedNode node : nodes) {
            // Processes that started together would run their timers in lockstep.
            simulation.runFor(Duration.ofNanos(getRandom().nextLong(30_000_000)));
            node.startProcess();
        }
    }

    /** Returns the gateways of those of {@code nodes} that are running. */
    static List<GatewayNode> listGateways(List<SimulatedNode> nodes) {
        return nodes.stream()
                .filter(node -> node.getProcess().isRunning())
                .flatMap(node -> node.findGateway().stream())
                .toList();
    }

    /** Runs the cluster until a poll finds that {@code condition} holds, and returns false at {@code timeout}. */
    boolean waitUntil(BooleanSupplier condition, Duration timeout) {
        long deadlineNanos = simulation.getNanoTime() + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            if (simulation.getNanoTime() >= deadlineNanos) {
                return false;
            }
            simulation.runFor(POLL_INTERVAL);
        }
        return true;
    }

    /** Runs the cluster until {@code future} is done, and returns its result unless it has failed. */
    <T> Optional<T> awaitResult(CompletableFuture<T> future) {
        if (!simulation.runUntil(future::isDone, REQUEST_TIMEOUT)) {
            throw new AssertionError("progress: a request has no outcome after " + REQUEST_TIMEOUT + describeState());
        }
        return future.isCompletedExceptionally() ? Optional.empty() : Optional.of(future.resultNow());
    }

    /** Describes every relay and replica, for a failure message. */
    String describeState() {
        StringBuilder text = new StringBuilder("\n  home " + history.getState().tick());
        text.append("\n  " + getCatalog().topology().nodeStates() + " lost "
                + getCatalog().topology().lostNodes() + " "
                + getCatalog().topology().votingSets());
        for (IndexMetadata index : getCatalog().indexes()) {
            text.append("\n  index " + index.id() + " " + index.activeGenerations());
            index.generations().forEach(generation -> text.append(" " + generation.number() + generation.placement()));
        }
        for (SimulatedNode node : nodes) {
            text.append("\n  " + node.getSpec().name() + " point "
                    + checkers.points().getPoint(node.getSpec().region()).seqNo());
            node.findLink().ifPresent(link -> text.append(" " + link));
            node.findIndex()
                    .ifPresent(index -> index.getStatuses()
                            .forEach((shard, status) -> text.append("\n    " + shard + " " + status.phase()
                                    + " applied " + status.appliedSeqNo() + " floor " + status.minRetainedSeqNo()
                                    + " exactFrom " + status.exactFromSeqNo() + " holds "
                                    + CommittedHistory.describeRecords(status.heldTicks()))));
        }
        return text.toString();
    }

    private void commitEntry(LogEntry entry) {
        long seqNo = history.getState().seqNo();
        if (entry.batch().firstSeqNo() != seqNo + 1) {
            throw new AssertionError(
                    "the batch at seqNo " + entry.batch().firstSeqNo() + " does not continue seqNo " + seqNo);
        }
        history.addEntry(entry, simulation.getNanoTime());
        if (entry.batch().hasCatalog()) {
            checkers.cutover().checkCatalog(history.getState().catalog().seqNo());
        }
    }
}
