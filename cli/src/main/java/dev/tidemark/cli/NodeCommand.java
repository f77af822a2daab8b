package dev.tidemark.cli;

import dev.tidemark.core.config.ClusterConfig;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.RecoveryOverride;
import dev.tidemark.core.config.Settings;
import dev.tidemark.transport.tls.SecurityDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.bridge.SLF4JBridgeHandler;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "node", description = "Runs one node until it receives SIGTERM or SIGINT.")
final class NodeCommand implements Callable<Integer> {
    private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(30);

    /** EX_SOFTWARE of sysexits.h. */
    private static final int CRASH_EXIT_CODE = 70;

    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The cluster's cluster.yaml.")
    Path configFile;

    @Option(names = "--name", required = true, paramLabel = "NAME", description = "This node's name in that file.")
    String nodeName;

    @Option(names = "--data-dir", required = true, paramLabel = "DIR", description = "This node's data directory.")
    Path dataDirectory;

    @Option(
            names = "--force-recovery",
            description = "Lets a log node or a relay finish this recovery without all the answers that it needs. "
                    + "If its disk is not current, acknowledged writes can be lost and the read point can decrease.")
    boolean forceRecovery;

    @Override
    public Integer call() throws IOException, InterruptedException {
        ClusterConfig config = ClusterConfig.readFile(configFile, KnownSettings.REGISTRY::validateValue);
        NodeSpec spec = config.topology()
                .findNode(nodeName)
                .orElseThrow(() -> new IllegalArgumentException(configFile + " has no node [" + nodeName + "]; it has "
                        + config.topology().nodes().stream().map(NodeSpec::name).toList()));
        ClusterConfig nodeConfig = new ClusterConfig(
                config.clusterId(), config.topology(), SecurityDirectory.resolveSettings(configFile, config, spec));
        // Lucene and gRPC log through java.util.logging.
        SLF4JBridgeHandler.removeHandlersForRootLogger();
        SLF4JBridgeHandler.install();
        Logger logger = LoggerFactory.getLogger(NodeCommand.class);
        // After a bug, the state in memory cannot be trusted. A restart recovers from the disk and the peers.
        Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> {
            try {
                logger.error("Halting after an uncaught exception in thread [{}]", thread.getName(), failure);
            } finally {
                Runtime.getRuntime().halt(CRASH_EXIT_CODE);
            }
        });
        Node node = new Node();
        node.start(forceRecovery ? enableForcedRecovery(nodeConfig) : nodeConfig, spec, dataDirectory.toAbsolutePath());
        Runtime.getRuntime().addShutdownHook(new Thread(() -> stopNode(node, logger), "shutdown"));
        Thread.currentThread().join();
        return 0;
    }

    private static ClusterConfig enableForcedRecovery(ClusterConfig config) {
        Map<String, String> values = new TreeMap<>(config.settings().values());
        values.put(RecoveryOverride.FORCE_RECOVERY.key(), "true");
        return new ClusterConfig(config.clusterId(), config.topology(), new Settings(values));
    }

    /** Everything that was acknowledged is durable already, so a shutdown that hangs can be cut short. */
    private static void stopNode(Node node, Logger logger) {
        logger.info("Stopping");
        try {
            boolean stopped =
                    Thread.ofPlatform().name("node-close").start(node::close).join(SHUTDOWN_TIMEOUT);
            logger.info(stopped ? "Stopped" : "Exiting before every role has stopped");
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
