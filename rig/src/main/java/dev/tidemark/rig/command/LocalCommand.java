package dev.tidemark.rig.command;

import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Units;
import dev.tidemark.core.settings.KnownSettings;
import dev.tidemark.rig.local.LocalCluster;
import dev.tidemark.rig.local.LocalClusterOptions;
import dev.tidemark.rig.local.LocalClusterSpec;
import dev.tidemark.rig.wan.WanCommand;
import dev.tidemark.tools.OptionalCommand;
import dev.tidemark.transport.tls.SecurityDirectory;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "local", description = "Runs a cluster of separate processes on this machine, and injects faults.")
public final class LocalCommand implements OptionalCommand {
    /** The option that every subcommand has. */
    static final class DirectoryOption {
        @Option(names = "--dir", required = true, paramLabel = "DIR", description = "The cluster's directory.")
        Path path;

        LocalCluster attachCluster() {
            return LocalCluster.attach(path);
        }
    }

    /** The options of {@code slow}, of which exactly one is set. */
    static final class ResourceLimit {
        @Option(
                names = "--cpu",
                paramLabel = "RATIO",
                description = "The share of the time in which it runs, such as 0.33.")
        @Nullable
        String cpuRatio;

        @Option(
                names = "--disk",
                paramLabel = "RATE",
                description = "The bytes that its disk writes per second, such as 10mb.")
        @Nullable
        String diskRate;
    }

    @Spec
    CommandSpec commandSpec;

    @Command(
            name = "up",
            description = "Starts the cluster, waits until it is green or holds writes, and writes DIR/endpoints.json.")
    void startCluster(@Mixin DirectoryOption directory, @Mixin LocalClusterOptions options) {
        LocalClusterSpec spec = options.toSpecBuilder().stopsWithParent(false).build();
        spec.settings().forEach(KnownSettings.REGISTRY::validateValue);
        LocalCluster cluster = LocalCluster.start(directory.path, spec);
        PrintWriter output = commandSpec.commandLine().getOut();
        cluster.getEndpoints()
                .regions()
                .forEach((name, region) -> output.printf("%-8s %4d ms  %s%n", name, region.rttMs(), region.gateways()));
        SecurityDirectory security = new SecurityDirectory(cluster.getDirectory());
        if (Files.exists(security.getCaCertificateFile())) {
            output.printf(
                    "export TIDEMARK_CA_CERT='%s' TIDEMARK_API_KEY=$(cat '%s')%n",
                    security.getCaCertificateFile(), security.getApiKeyFile("admin"));
        }
        output.println("Ready. The endpoints are in " + cluster.getDirectory().resolve("endpoints.json"));
    }

    @Command(name = "down", description = "Stops every process. The data and the logs remain.")
    void stopCluster(@Mixin DirectoryOption directory) {
        directory.attachCluster().close();
    }

    @Command(name = "cut", description = "Silently cuts REGION off, or only its link to OTHER.")
    void cutLinks(
            @Mixin DirectoryOption directory,
            @Parameters(index = "0", paramLabel = "REGION") String region,
            @Parameters(index = "1", paramLabel = "OTHER", defaultValue = WanCommand.ANY_REGION) String otherRegion,
            @Option(names = "--one-way", description = "Cuts only what REGION sends.") boolean oneWay) {
        if (oneWay) {
            directory.attachCluster().cutOneWay(region, otherRegion);
        } else {
            directory.attachCluster().cutLink(region, otherRegion);
        }
    }

    @Command(name = "heal", description = "Ends every cut.")
    void healLinks(@Mixin DirectoryOption directory) {
        directory.attachCluster().heal();
    }

    @Command(name = "limit", description = "Changes the cap of every link of REGION, or only of its link to OTHER.")
    void limitLinks(
            @Mixin DirectoryOption directory,
            @Parameters(index = "0", paramLabel = "REGION") String region,
            @Parameters(index = "1", paramLabel = "OTHER", defaultValue = WanCommand.ANY_REGION) String otherRegion,
            @Option(
                            names = "--bandwidth",
                            required = true,
                            paramLabel = "RATE",
                            description = "Such as 50mbit; 0 for no cap.")
                    String bandwidth) {
        directory.attachCluster().limitLink(region, otherRegion, Units.parseBitsPerSecond(bandwidth));
    }

    @Command(name = "lose", description = "Makes every link of REGION lose packets, or only its link to OTHER.")
    void setLinkLoss(
            @Mixin DirectoryOption directory,
            @Parameters(index = "0", paramLabel = "REGION") String region,
            @Parameters(index = "1", paramLabel = "OTHER", defaultValue = WanCommand.ANY_REGION) String otherRegion,
            @Option(
                            names = "--ratio",
                            defaultValue = "0",
                            paramLabel = "RATIO",
                            description = "Lost at random, such as 0.001.")
                    String ratio,
            @Option(
                            names = "--queue",
                            defaultValue = "0s",
                            paramLabel = "TIME",
                            description = "Loses what would queue for longer, such as 50ms.")
                    String queue) {
        long queueMicros = Units.parseDuration(queue).toNanos() / 1_000;
        directory
                .attachCluster()
                .setLinkLoss(region, otherRegion, new WanCommand.Loss(Units.parseRatio(ratio), queueMicros));
    }

    @Command(name = "kill", description = "Ends a node with SIGKILL.")
    void killNode(@Mixin DirectoryOption directory, @Parameters(paramLabel = "NODE") String node) {
        directory.attachCluster().killNode(node);
    }

    @Command(name = "stop", description = "Stops a node gracefully, with SIGTERM.")
    void stopNode(@Mixin DirectoryOption directory, @Parameters(paramLabel = "NODE") String node) {
        directory.attachCluster().stopNode(node);
    }

    @Command(name = "add", description = "Adds a node to DIR/cluster.yaml and starts it. Then run 'cluster add'.")
    void addNode(
            @Mixin DirectoryOption directory,
            @Parameters(paramLabel = "NODE") String node,
            @Option(names = "--region", required = true, paramLabel = "REGION") String region,
            @Option(names = "--zone", paramLabel = "ZONE") @Nullable String zone,
            @Option(names = "--roles", required = true, split = ",", paramLabel = "ROLE") List<Role> roles) {
        directory.attachCluster().addNode(node, region, zone, roles);
    }

    @Command(
            name = "add-region",
            description = "Is 'add' for the three nodes of a new region. Then run 'cluster add-region'.")
    void addRegion(
            @Mixin DirectoryOption directory,
            @Parameters(paramLabel = "REGION") String region,
            @Option(
                            names = "--rtt",
                            defaultValue = "150ms",
                            paramLabel = "DURATION",
                            description = "The round trip to every other region (default: ${DEFAULT-VALUE}).")
                    Duration roundTrip) {
        directory.attachCluster().addRegion(region, roundTrip);
    }

    @Command(name = "remove", description = "Stops nodes that the cluster has removed, and deletes their data.")
    void removeNodes(
            @Mixin DirectoryOption directory, @Parameters(paramLabel = "NODE", arity = "1..*") List<String> nodes) {
        directory.attachCluster().removeNodes(nodes);
    }

    @Command(name = "pause", description = "Pauses a node with SIGSTOP.")
    void pauseNode(@Mixin DirectoryOption directory, @Parameters(paramLabel = "NODE") String node) {
        directory.attachCluster().pauseNode(node);
    }

    @Command(name = "slow", description = "Slows a node's CPU or disk, until 'resume'.")
    void slowNode(
            @Mixin DirectoryOption directory,
            @Parameters(paramLabel = "NODE") String node,
            @ArgGroup(multiplicity = "1") ResourceLimit limit) {
        if (limit.cpuRatio != null) {
            directory.attachCluster().limitCpu(node, Units.parseRatio(limit.cpuRatio));
        }
        if (limit.diskRate != null) {
            directory.attachCluster().limitDisk(node, Units.parseBytes(limit.diskRate));
        }
    }

    @Command(name = "resume", description = "Ends 'pause' and 'slow' for a node.")
    void resumeNode(@Mixin DirectoryOption directory, @Parameters(paramLabel = "NODE") String node) {
        directory.attachCluster().resumeNode(node);
    }

    @Command(name = "start", description = "Starts a node that is not running, on its old ports.")
    void startNode(
            @Mixin DirectoryOption directory,
            @Parameters(paramLabel = "NODE") String node,
            @Option(names = "--wipe", description = "Deletes the node's data first.") boolean wipe) {
        directory.attachCluster().startNode(node, wipe);
    }
}
