package dev.tidemark.rig.audit;

import dev.tidemark.rig.audit.Fault.Kind;
import dev.tidemark.rig.audit.FaultPlanner.Plan;
import dev.tidemark.rig.local.Endpoints;
import dev.tidemark.rig.local.LocalCluster;
import dev.tidemark.rig.wan.WanCommand;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/** Runs episodes of faults on a local cluster. After each, every region must turn green before the next begins. */
final class FaultInjector {
    private static final Duration WARM_UP = Duration.ofSeconds(5);

    /** Lets lag be checked again, and gives health a moment to show a node that has just restarted. */
    private static final Duration EPISODE_GAP = Duration.ofSeconds(1);

    private final LocalCluster cluster;
    private final Endpoints endpoints;
    private final AuditSession session;
    private final FaultPlanner planner;
    private final Consumer<String> log;

    FaultInjector(LocalCluster cluster, AuditSession session, AuditOptions options, Consumer<String> log) {
        this.cluster = cluster;
        this.session = session;
        this.log = log;
        endpoints = cluster.getEndpoints();
        planner = new FaultPlanner(endpoints, options.faultKinds, options.maxFaultDuration, options.seed);
    }

    /** Returns false if it stopped early, because the cluster did not recover. */
    boolean injectFaults(Duration duration) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + duration.toNanos();
        Thread.sleep(WARM_UP);
        while (System.nanoTime() - deadlineNanos < 0) {
            String leader =
                    session.admin.fetchReplicationStatus().path("leader").asString("");
            if (!runEpisode(planner.createPlan(leader), leader)) {
                return false;
            }
            Thread.sleep(EPISODE_GAP);
        }
        return true;
    }

    private boolean runEpisode(Plan plan, String leader) throws InterruptedException {
        List<Fault> faults = plan.faults();
        String description = faults.stream()
                .map(fault -> fault + (fault.nodes().equals(List.of(leader)) ? " (leader)" : ""))
                .collect(Collectors.joining(", after " + plan.secondDelay().toMillis() + " ms "));
        long startNanos = session.recorder.getElapsedNanos();
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            executor.execute(() -> runFault(faults.getFirst()));
            if (faults.size() > 1) {
                Thread.sleep(plan.secondDelay());
                runFault(faults.getLast());
            }
        }
        boolean recovered = session.requireResolved(Promise.RECOVERY, description, this::findRecoveryProblem);
        session.recorder.episodes.add(new History.Episode(
                description,
                startNanos,
                session.recorder.getElapsedNanos(),
                planner.listDisconnectedRegions(faults),
                planner.listUnavailableRegions(faults),
                planner.listStoppedGateways(faults)));
        log.accept(recovered ? "green" : "not recovered");
        return recovered;
    }

    /** Restarts a node that has exited by itself, as a supervisor would. The exit is a violation. */
    private @Nullable String findRecoveryProblem() {
        for (String node : endpoints.nodes().keySet()) {
            if (!cluster.isRunning(node)) {
                session.recorder.checkNow(
                        Promise.RECOVERY, false, node + " has exited; see " + cluster.getLogFile(node));
                startNode(node, false);
                return node + " keeps exiting";
            }
        }
        return session.admin.findUnhealthyGateway();
    }

    private void runFault(Fault fault) {
        log.accept("start " + fault);
        try {
            switch (fault.kind()) {
                case PAUSE, LONG_PAUSE -> pauseNode(fault);
                case FULL_DISK -> failWrites(fault);
                case KILL, EMPTY_DISK, OLD_DISK, CORRUPT_FILE, TORN_WRITE -> restartNode(fault);
                case CUT, CUT_INBOUND, CUT_OUTBOUND, FLAP -> interruptLinks(fault);
                case KILL_REGION, KILL_CUT_REGION -> restartRegion(fault);
            }
        } catch (IOException | RuntimeException e) {
            session.recorder.checkNow(Promise.RECOVERY, false, "cannot complete the fault [" + fault + "]: " + e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        log.accept("end " + fault);
    }

    private void pauseNode(Fault fault) throws InterruptedException {
        cluster.pauseNode(fault.nodes().getFirst());
        try {
            Thread.sleep(fault.duration());
        } finally {
            cluster.resumeNode(fault.nodes().getFirst());
        }
    }

    private void failWrites(Fault fault) throws IOException, InterruptedException {
        String node = fault.nodes().getFirst();
        long pid = cluster.getEndpoints().getNode(node).pid();
        if (!cluster.isRunning(node) || !DiskFaults.setWritesFailing(pid, true)) {
            throw new IOException("cannot limit the file size of process " + pid);
        }
        try {
            Thread.sleep(fault.duration());
        } finally {
            if (cluster.isRunning(node)) {
                DiskFaults.setWritesFailing(pid, false);
            }
        }
    }

    private void restartNode(Fault fault) throws IOException, InterruptedException {
        String node = fault.nodes().getFirst();
        Path data = Path.of(endpoints.getNode(node).dataDir());
        Path copy = cluster.getDirectory().resolve("old-disks").resolve(node);
        Duration downTime = fault.duration();
        if (fault.kind() == Kind.OLD_DISK) {
            copyDisk(node, data, copy);
            Thread.sleep(fault.duration());
            downTime = Duration.ZERO;
        }
        cluster.killNode(node);
        switch (fault.kind()) {
            case OLD_DISK -> {
                DiskFaults.copyDirectory(copy, data);
                IOUtils.rm(copy);
            }
            case CORRUPT_FILE -> log.accept(DiskFaults.corruptFile(data, new Random(fault.seed())));
            case TORN_WRITE -> log.accept(DiskFaults.tearWrite(data, new Random(fault.seed())));
            default -> {}
        }
        Thread.sleep(downTime);
        startNode(node, fault.kind() == Kind.EMPTY_DISK);
    }

    private void copyDisk(String node, Path data, Path copy) throws IOException {
        cluster.pauseNode(node);
        try {
            DiskFaults.copyDirectory(data, copy);
        } finally {
            cluster.resumeNode(node);
        }
    }

    private void interruptLinks(Fault fault) throws InterruptedException {
        String peer = fault.peer().isEmpty() ? WanCommand.ANY_REGION : fault.peer();
        Random random = new Random(fault.seed());
        long deadlineNanos = System.nanoTime() + fault.duration().toNanos();
        while (System.nanoTime() - deadlineNanos < 0) {
            switch (fault.kind()) {
                case CUT_OUTBOUND -> cluster.cutOneWay(fault.region(), peer);
                case CUT_INBOUND -> cluster.cutOneWay(peer, fault.region());
                default -> cluster.cutLink(fault.region(), peer);
            }
            try {
                Thread.sleep(
                        fault.kind() == Kind.FLAP ? Duration.ofMillis(random.nextInt(100, 1_500)) : fault.duration());
            } finally {
                cluster.heal();
            }
            Thread.sleep(random.nextInt(100, 800));
        }
    }

    /** A region that restarts while it is cut off must answer again before its links are healed. */
    private void restartRegion(Fault fault) throws InterruptedException {
        boolean cut = fault.kind() == Kind.KILL_CUT_REGION;
        try {
            if (cut) {
                cluster.cutRegion(fault.region());
            }
            Thread.sleep(cut ? fault.duration().dividedBy(2) : Duration.ZERO);
            runOnNodes(fault.nodes(), cluster::killNode);
            Thread.sleep(cut ? Duration.ZERO : fault.duration());
            runOnNodes(fault.nodes(), node -> startNode(node, false));
            if (cut) {
                session.requireResolved(
                        Promise.AVAILABLE, "a restart while cut off", () -> session.findUnansweredRead(fault.region()));
                Thread.sleep(EPISODE_GAP);
            }
        } finally {
            if (cut) {
                cluster.heal();
            }
        }
    }

    private void startNode(String node, boolean wipe) {
        try {
            cluster.startNode(node, wipe);
        } catch (IllegalStateException e) {
            session.recorder.checkNow(Promise.RECOVERY, false, node + " does not start: " + e.getMessage());
        }
    }

    private static void runOnNodes(List<String> nodes, Consumer<String> action) {
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            nodes.forEach(node -> executor.execute(() -> action.accept(node)));
        }
    }
}
