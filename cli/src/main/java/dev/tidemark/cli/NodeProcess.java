package dev.tidemark.cli;

import dev.tidemark.core.config.ClusterConfig;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.RecoveryOverride;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.resources.HeapPressure;
import dev.tidemark.core.runtime.AckMarkerDirectory;
import dev.tidemark.core.settings.KnownSettings;
import dev.tidemark.transport.tls.SecurityDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.bridge.SLF4JBridgeHandler;

/** The life cycle of a JVM that runs nodes: one for {@code tidemark node}, or several for the demo on a small machine. */
public final class NodeProcess {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeProcess.class);
    private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(30);

    /** EX_SOFTWARE of sysexits.h. */
    private static final int CRASH_EXIT_CODE = 70;

    private NodeProcess() {}

    /** The arguments are {@code cluster.yaml}, then the name and the data directory of each node. */
    public static void main(String[] arguments) throws IOException, InterruptedException {
        Map<String, Path> directoriesByNode = new LinkedHashMap<>();
        for (int i = 1; i < arguments.length; i += 2) {
            directoriesByNode.put(arguments[i], Path.of(arguments[i + 1]));
        }
        runNodes(Path.of(arguments[0]), directoriesByNode, false);
    }

    /** Runs the nodes until the process receives SIGTERM or SIGINT. */
    static void runNodes(Path configFile, Map<String, Path> directoriesByNode, boolean forceRecovery)
            throws IOException, InterruptedException {
        ClusterConfig config = ClusterConfig.readFile(configFile, KnownSettings.REGISTRY::validateValue);
        // Lucene and gRPC log through java.util.logging.
        SLF4JBridgeHandler.removeHandlersForRootLogger();
        SLF4JBridgeHandler.install();
        Thread.setDefaultUncaughtExceptionHandler(NodeProcess::haltProcess);
        HeapPressure.PROCESS.startMonitoring();
        List<Node> nodes = new ArrayList<>();
        for (Map.Entry<String, Path> entry : directoriesByNode.entrySet()) {
            NodeSpec spec = config.topology()
                    .findNode(entry.getKey())
                    .orElseThrow(() ->
                            new IllegalArgumentException(configFile + " has no node [" + entry.getKey() + "]; it has "
                                    + config.topology().nodes().stream()
                                            .map(NodeSpec::name)
                                            .toList()));
            Map<String, String> values = new TreeMap<>(
                    SecurityDirectory.resolveSettings(configFile, config, spec).values());
            if (forceRecovery) {
                values.put(RecoveryOverride.FORCE_RECOVERY.key(), "true");
            }
            prepareMarkerDirectory(config.clusterId(), spec.name(), entry.getValue())
                    .ifPresent(directory -> values.put(AckMarkerDirectory.PATH.key(), directory.toString()));
            Node node = new Node();
            node.start(
                    new ClusterConfig(config.clusterId(), config.topology(), new Settings(values)),
                    spec,
                    entry.getValue().toAbsolutePath());
            nodes.add(node);
        }
        nodes.forEach(node -> Runtime.getRuntime().addShutdownHook(new Thread(() -> stopNode(node), "shutdown")));
        Thread.currentThread().join();
    }

    private static Optional<Path> prepareMarkerDirectory(String clusterId, String nodeName, Path dataDirectory) {
        try {
            boolean isNew = Files.notExists(AckMarkerDirectory.resolvePath(clusterId, nodeName));
            Path directory = AckMarkerDirectory.createDirectory(clusterId, nodeName);
            String[] dataFileNames = dataDirectory.toFile().list();
            if (isNew && dataFileNames != null && dataFileNames.length > 0) {
                LOGGER.warn(
                        "Node [{}] has lost its acknowledgement marker, so its recovery may need every log node or relay."
                                + " That is expected after a reboot. In a container, mount a tmpfs directory of the host at"
                                + " /dev/shm; see docs/deployment.md.",
                        nodeName);
            }
            return Optional.of(directory);
        } catch (IOException e) {
            LOGGER.warn(
                    "Node [{}] has no acknowledgement marker, so each restart needs every log node or relay: {}",
                    nodeName,
                    e.toString());
            return Optional.empty();
        }
    }

    /** After a bug, the state in memory cannot be trusted. A restart recovers from the disk and the peers. */
    private static void haltProcess(Thread thread, Throwable failure) {
        try {
            LOGGER.error("Halting after an uncaught exception in thread [{}]", thread.getName(), failure);
        } finally {
            Runtime.getRuntime().halt(CRASH_EXIT_CODE);
        }
    }

    /** Everything that was acknowledged is durable already, so a shutdown that hangs can be cut short. */
    private static void stopNode(Node node) {
        LOGGER.info("Stopping");
        try {
            boolean stopped =
                    Thread.ofPlatform().name("node-close").start(node::close).join(SHUTDOWN_TIMEOUT);
            LOGGER.info(stopped ? "Stopped" : "Exiting before every role has stopped");
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
