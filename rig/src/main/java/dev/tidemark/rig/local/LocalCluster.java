package dev.tidemark.rig.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.core.Json;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.runtime.AckMarkerDirectory;
import dev.tidemark.protocol.access.Access;
import dev.tidemark.rig.local.ClusterDirectory.State;
import dev.tidemark.rig.wan.WanCommand;
import dev.tidemark.rig.wan.WanCommand.Action;
import dev.tidemark.tools.client.Credentials;
import dev.tidemark.tools.client.RestClient;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestResponse;
import dev.tidemark.tools.client.RestTarget;
import dev.tidemark.transport.tls.SecurityDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * A cluster of separate processes on this machine, whose regions are connected through a WAN emulator. Its state is in
 * its directory, so any number of processes can control it. Thread-safe.
 */
public final class LocalCluster implements AutoCloseable {
    /** On four cores or fewer, the processes mostly wait for each other's CPU time. */
    public static final boolean IS_SMALL_MACHINE = Runtime.getRuntime().availableProcessors() <= 4;

    private static final Duration START_TIMEOUT = Duration.ofMinutes(4);
    private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration KILL_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration HEALTH_TIMEOUT = Duration.ofSeconds(5);

    private final ClusterDirectory directory;

    private LocalCluster(Path directory) {
        this.directory = new ClusterDirectory(directory);
    }

    /**
     * Starts a cluster, with the data that {@code directory} has from an earlier run, and returns once every gateway
     * reports green, or that home holds writes. After a failure no process is left, and the logs remain.
     */
    public static LocalCluster start(Path directory, LocalClusterSpec spec) {
        LocalCluster cluster = new LocalCluster(directory);
        AtomicBoolean launched = new AtomicBoolean();
        Thread abortHook = new Thread(cluster::killProcesses);
        try {
            cluster.directory.runLocked(() -> {
                if (cluster.listProcesses().stream().anyMatch(ClusterProcess::isRunning)) {
                    throw new IllegalStateException("a cluster is already running in " + cluster.getDirectory());
                }
                launched.set(true);
                Runtime.getRuntime().addShutdownHook(abortHook);
                ClusterLauncher.launchCluster(cluster.directory, spec);
            });
            cluster.maybeBootstrapHome();
            cluster.awaitGateways(START_TIMEOUT, LocalCluster::findStartProblem);
            return cluster;
        } catch (RuntimeException e) {
            if (launched.get()) {
                cluster.killProcesses();
            }
            throw e;
        } finally {
            ShutdownHooks.removeHook(abortHook);
        }
    }

    /** Every final status counts as success: a restored home needs no bootstrap, and release 0.3.0 has no such route. */
    private void maybeBootstrapHome() {
        if (Files.notExists(directory.getBootstrapMarkerFile())) {
            return;
        }
        Topology topology = getTopology();
        String node = topology.listNodes(topology.homeRegion(), Role.GATEWAY).getFirst();
        List<ClusterProcess> processes = listProcesses();
        try (RestClient client = new RestClient(1, loadCredentials(getDirectory()))) {
            RestTarget gateway = client.openTarget(directory.getGatewayUri(topology.getNode(node)));
            boolean answered = ClusterProcess.waitUntil(START_TIMEOUT, () -> {
                processes.forEach(ClusterProcess::requireRunning);
                return gateway.send(RestRequest.create("POST", "/_bootstrap?first_history=true")
                                .withTimeout(HEALTH_TIMEOUT))
                        .handle((response, failure) -> failure == null && !RestTarget.isRetryable(response.status()))
                        .join();
            });
            if (!answered) {
                throw new IllegalStateException("gateway [" + node + "] has not bootstrapped home after "
                        + START_TIMEOUT.toSeconds() + " s. " + describeLog(node));
            }
        }
        deleteRecursively(directory.getBootstrapMarkerFile());
    }

    /** Returns the cluster in {@code directory}, which another process may have started. */
    public static LocalCluster attach(Path directory) {
        LocalCluster cluster = new LocalCluster(directory);
        cluster.directory.readState();
        return cluster;
    }

    /** Returns the authority and the admin key of the cluster in {@code directory}, or none if it runs without TLS. */
    public static Credentials loadCredentials(Path directory) {
        SecurityDirectory security = new SecurityDirectory(directory);
        return new ClusterDirectory(directory).isSecure()
                ? new Credentials(
                        Credentials.createSslContext(security.getCaCertificateFile()),
                        Credentials.readApiKey(security.getApiKeyFile(Access.ADMIN.toString())))
                : Credentials.NONE;
    }

    public Path getDirectory() {
        return directory.root();
    }

    public Endpoints getEndpoints() {
        return Endpoints.readFile(directory.getEndpointsFile());
    }

    public Topology getTopology() {
        return directory.readState().topology();
    }

    public Path getLogFile(String node) {
        return directory.getLogFile(node);
    }

    /** Returns whether the process of {@code node} exists, paused or not. */
    public boolean isRunning(String node) {
        return getProcess(node).isRunning();
    }

    /** Silently stops all traffic between {@code region} and the other regions. */
    public void cutRegion(String region) {
        cutLink(region, WanCommand.ANY_REGION);
    }

    public void cutLink(String region, String otherRegion) {
        sendCommand(new WanCommand(Action.CUT, region, otherRegion, false, 0));
    }

    /** {@code targetRegion} may be {@link WanCommand#ANY_REGION}. */
    public void cutOneWay(String sourceRegion, String targetRegion) {
        sendCommand(new WanCommand(Action.CUT, sourceRegion, targetRegion, true, 0));
    }

    /** Ends every cut. Caps stay as they are. */
    public void heal() {
        sendCommand(new WanCommand(Action.HEAL, WanCommand.ANY_REGION, WanCommand.ANY_REGION, false, 0));
    }

    /** Caps both directions; 0 removes the cap. {@code otherRegion} may be {@link WanCommand#ANY_REGION}. */
    public void limitLink(String region, String otherRegion, long bitsPerSecond) {
        sendCommand(new WanCommand(Action.LIMIT, region, otherRegion, false, bitsPerSecond));
    }

    /** Sets the losses of both directions. {@code otherRegion} may be {@link WanCommand#ANY_REGION}. */
    public void setLinkLoss(String region, String otherRegion, WanCommand.Loss loss) {
        sendCommand(new WanCommand(Action.LOSE, region, otherRegion, false, 0, loss));
    }

    /** Sends SIGKILL, and returns once the process has ended. */
    public void killNode(String node) {
        killProcesses(List.of(getProcess(node)));
    }

    /** Sends SIGTERM, and returns once the process has ended. */
    public void stopNode(String node) {
        ClusterProcess process = getProcess(node);
        process.sendTerminate();
        if (!process.awaitExit(KILL_TIMEOUT)) {
            throw new IllegalStateException("node [" + node + "] did not stop. " + process.describeLog());
        }
    }

    /** Adds a node to {@code cluster.yaml} and starts it. It joins once {@code tidemark cluster add} names it. */
    public void addNode(String name, String region, List<Role> roles) {
        addNode(name, region, null, roles);
    }

    public void addNode(String name, String region, @Nullable String zone, List<Role> roles) {
        getEndpoints().getRegion(region);
        addNodes(region, zone, Map.of(name, roles.stream().distinct().toList()), Duration.ZERO);
    }

    /** Is {@link #addNode} for the three nodes of a new region, which is {@code roundTrip} from every other. */
    public void addRegion(String region, Duration roundTrip) {
        if (getTopology().listRegions().contains(region)) {
            throw new IllegalArgumentException("region [" + region + "] exists already");
        }
        Map<String, List<Role>> rolesByNode = new TreeMap<>();
        rolesByNode.put(region + "-1", List.of(Role.RELAY, Role.INDEX));
        rolesByNode.put(region + "-2", List.of(Role.RELAY, Role.INDEX, Role.GATEWAY));
        rolesByNode.put(region + "-3", List.of(Role.RELAY, Role.INDEX, Role.GATEWAY));
        addNodes(region, null, rolesByNode, roundTrip);
    }

    /** Removes nodes from {@code cluster.yaml}, stops them and deletes their data. */
    public void removeNodes(List<String> nodes) {
        directory.runLocked(() -> {
            List<ClusterProcess> processes =
                    nodes.stream().map(this::getProcess).toList();
            new NodeProvisioner(directory).removeNodes(nodes);
            stopProcesses(processes);
            nodes.forEach(node -> deleteRecursively(directory.getDataDirectory(node)));
        });
    }

    private void addNodes(
            String region, @Nullable String zone, Map<String, List<Role>> rolesByNode, Duration roundTrip) {
        if (rolesByNode.containsKey(WanProcess.NAME)) {
            throw new IllegalArgumentException("the name [" + WanProcess.NAME + "] is that of the WAN emulator");
        }
        directory.runLocked(() -> {
            getEmulator().requireRunning();
            new NodeProvisioner(directory).addNodes(region, zone, rolesByNode, roundTrip);
            sendCommand(new WanCommand(Action.RELOAD, WanCommand.ANY_REGION, WanCommand.ANY_REGION, false, 0));
            rolesByNode.keySet().forEach(node -> ClusterLauncher.launchNode(directory, node));
        });
        rolesByNode.keySet().forEach(this::awaitListening);
    }

    public void pauseNode(String node) {
        signalNode(node, "STOP");
    }

    /** Ends a pause, {@link #limitCpu} and {@link #limitDisk}. */
    public void resumeNode(String node) {
        signalNode(node, "CONT");
        new DiskThrottle(directory).setRate(getProcess(node), 0);
    }

    /** Lets {@code node} run for {@code cpuRatio} of the time, until it is resumed, paused or restarted. */
    public void limitCpu(String node, double cpuRatio) {
        if (!(cpuRatio > 0 && cpuRatio < 1)) {
            throw new IllegalArgumentException("expected a CPU ratio above 0 and below 1, got [" + cpuRatio + "]");
        }
        ClusterProcess process = getRunningProcess(node);
        directory.runLocked(() -> new CpuThrottle(directory, process).startThrottling(cpuRatio));
    }

    /** Limits the rate at which the disk of {@code node} writes, until the node is resumed or restarted. */
    public void limitDisk(String node, long bytesPerSecond) {
        if (bytesPerSecond <= 0) {
            throw new IllegalArgumentException("expected a disk rate above 0, got [" + bytesPerSecond + "]");
        }
        new DiskThrottle(directory).setRate(getRunningProcess(node), bytesPerSecond);
    }

    /** Starts a node that is not running, on an empty disk if {@code wipe}, and returns once it listens. */
    public void startNode(String node, boolean wipe) {
        startNode(node, wipe, "");
    }

    /** As {@link #startNode(String, boolean)}, with the build on {@code classPath} unless that is empty. */
    public void startNode(String node, boolean wipe, String classPath) {
        directory.runLocked(() -> {
            if (!getProcess(node).awaitExit(Duration.ofSeconds(1))) {
                throw new IllegalStateException("node [" + node + "] is already running");
            }
            getEmulator().requireRunning();
            if (wipe) {
                deleteRecursively(directory.getDataDirectory(node));
            }
            ClusterLauncher.launchNode(directory, node, classPath);
        });
        awaitListening(node);
    }

    private void awaitListening(String node) {
        ClusterProcess process = getProcess(node);
        NodeSpec spec = getTopology().getNode(node);
        boolean listening = ClusterProcess.waitUntil(START_TIMEOUT, () -> {
            process.requireRunning();
            return isListening(spec.host(), spec.hasRole(Role.GATEWAY) ? spec.httpPort() : spec.port());
        });
        if (!listening) {
            throw new IllegalStateException("node [" + node + "] does not listen. " + process.describeLog());
        }
    }

    /** Waits until every gateway reports green. Throws, with the end of a log, if a process is not running. */
    public void awaitGreen(Duration timeout) {
        awaitGateways(timeout, LocalCluster::findHealthProblem);
    }

    private void awaitGateways(Duration timeout, Function<RestTarget, Optional<String>> problemFinder) {
        try (RestClient client = new RestClient(1, loadCredentials(getDirectory()))) {
            awaitGateways(client, timeout, problemFinder);
        }
    }

    private void awaitGateways(
            RestClient client, Duration timeout, Function<RestTarget, Optional<String>> problemFinder) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        List<ClusterProcess> processes = listProcesses();
        for (NodeSpec node : getTopology().nodes()) {
            if (!node.hasRole(Role.GATEWAY)) {
                continue;
            }
            RestTarget gateway = client.openTarget(directory.getGatewayUri(node));
            AtomicReference<String> problem = new AtomicReference<>("");
            boolean green = ClusterProcess.waitUntil(Duration.ofNanos(deadlineNanos - System.nanoTime()), () -> {
                processes.forEach(ClusterProcess::requireRunning);
                Optional<String> current = problemFinder.apply(gateway);
                current.ifPresent(problem::set);
                return current.isEmpty();
            });
            if (!green) {
                throw new IllegalStateException("gateway [" + node.name() + "] is not green after "
                        + timeout.toSeconds() + " s: " + problem.get() + "\n" + describeLog(node.name()));
            }
        }
    }

    private String describeLog(String node) {
        Path logFile = getLogFile(node);
        return ClusterProcess.describeLog(
                Files.exists(logFile) ? logFile : getLogFile(ClusterLauncher.SHARED_PROCESS_NAME));
    }

    /** Stops every process, and keeps the data and the logs. */
    @Override
    public void close() {
        stopNodes();
        killProcesses();
        directory
                .findState()
                .ifPresent(state ->
                        state.topology().nodes().forEach(node -> deleteAckMarker(state.clusterId(), node.name())));
    }

    private static void deleteAckMarker(String clusterId, String node) {
        try {
            IOUtils.rm(AckMarkerDirectory.resolvePath(clusterId, node));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Sends SIGTERM to the nodes, and SIGKILL to those that do not end in time. */
    void stopNodes() {
        stopProcesses(listProcesses().stream()
                .filter(process -> !process.name().equals(WanProcess.NAME))
                .toList());
    }

    private static void stopProcesses(List<ClusterProcess> nodes) {
        nodes.forEach(ClusterProcess::sendTerminate);
        ClusterProcess.waitUntil(SHUTDOWN_TIMEOUT, () -> nodes.stream().noneMatch(ClusterProcess::isRunning));
        killProcesses(nodes);
    }

    private void killProcesses() {
        // The lock waits for a launch in progress, whose process is not in the state yet.
        if (directory.findState().isPresent()) {
            directory.runLocked(() -> killProcesses(listProcesses()));
        }
    }

    private static void killProcesses(List<ClusterProcess> processes) {
        processes.forEach(ClusterProcess::sendKill);
        for (ClusterProcess process : processes) {
            if (!process.awaitExit(KILL_TIMEOUT)) {
                throw new IllegalStateException("process " + process.pid() + " [" + process.name() + "] did not end");
            }
        }
    }

    private void signalNode(String node, String signal) {
        ClusterProcess process = getRunningProcess(node);
        directory.runLocked(new CpuThrottle(directory, process)::stopThrottling);
        process.sendSignal(signal);
    }

    private ClusterProcess getRunningProcess(String node) {
        ClusterProcess process = getProcess(node);
        process.requireRunning();
        return process;
    }

    private void sendCommand(WanCommand command) {
        Endpoints endpoints = getEndpoints();
        for (String region : List.of(command.sourceRegion(), command.targetRegion())) {
            if (!region.equals(WanCommand.ANY_REGION)) {
                endpoints.getRegion(region);
            }
        }
        if (command.action() != Action.HEAL
                && command.action() != Action.RELOAD
                && command.sourceRegion().equals(command.targetRegion())) {
            throw new IllegalArgumentException("a link is between two different regions");
        }
        getEmulator().requireRunning();
        try {
            command.sendTo(directory.readState().wan().controlPort());
        } catch (IOException e) {
            throw new UncheckedIOException("cannot reach the WAN emulator: " + e.getMessage(), e);
        }
    }

    private List<ClusterProcess> listProcesses() {
        return directory.findState().stream()
                .flatMap(state -> state.pids().keySet().stream().map(name -> createProcess(state, name)))
                .toList();
    }

    private ClusterProcess getProcess(String node) {
        if (getTopology().findNode(node).isPresent() && !getEndpoints().nodes().containsKey(node)) {
            throw new IllegalArgumentException("node [" + node + "] has no process of its own; these nodes do: "
                    + getEndpoints().nodes().keySet());
        }
        getEndpoints().getNode(node);
        return createProcess(directory.readState(), node);
    }

    private ClusterProcess getEmulator() {
        return createProcess(directory.readState(), WanProcess.NAME);
    }

    private ClusterProcess createProcess(State state, String name) {
        return new ClusterProcess(state.clusterId(), name, state.pids().getOrDefault(name, 0L), getLogFile(name));
    }

    /** No region becomes green during a write hold, which only an operator ends. */
    static Optional<String> findStartProblem(RestTarget gateway) {
        return findHealthProblem(gateway).filter(_ -> !reportsWriteHold(gateway));
    }

    private static boolean reportsWriteHold(RestTarget gateway) {
        try {
            return gateway.execute(RestRequest.create("GET", "/_replication").withTimeout(HEALTH_TIMEOUT))
                    .requireJson()
                    .hasNonNull("write_hold");
        } catch (IOException e) {
            return false;
        }
    }

    private static Optional<String> findHealthProblem(RestTarget gateway) {
        try {
            RestResponse response = gateway.execute(
                    RestRequest.create("GET", "/_cluster/health").withTimeout(HEALTH_TIMEOUT));
            String body = new String(response.body(), UTF_8);
            boolean green =
                    Json.MAPPER.readTree(body).path("status").asString("").equals("green");
            return green ? Optional.empty() : Optional.of(body);
        } catch (IOException e) {
            return Optional.of(e.toString());
        }
    }

    private static boolean isListening(String host, int port) {
        try (var _ = new Socket(host, port)) {
            return true;
        } catch (IOException refused) {
            return false;
        }
    }

    private static void deleteRecursively(Path path) {
        try {
            IOUtils.rm(path);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot delete " + path + ": " + e.getMessage(), e);
        }
    }
}
