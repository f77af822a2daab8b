package dev.tidemark.cli;

import dev.tidemark.core.Json;
import dev.tidemark.core.config.ClusterConfig;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.settings.KnownSettings;
import dev.tidemark.tools.LiveDisplay;
import dev.tidemark.tools.client.RestClient;
import dev.tidemark.tools.client.RestRequest;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.util.IOSupplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

@Command(name = "cluster", description = "Changes the nodes, regions and replica counts of a running cluster.")
final class ClusterCommand {
    private static final String NODES_PATH = "/_cluster/nodes";
    private static final String ROW_FORMAT = "%-16s %-12s %-12s %-24s %-9s %-10s %-7s %8s  %-7s  %s";
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(30);

    /** The file that describes the new nodes. */
    static final class ConfigOption {
        @Option(names = "--config", required = true, paramLabel = "FILE", description = "The new nodes' cluster.yaml.")
        Path file;

        Topology readTopology() throws IOException {
            return ClusterConfig.readFile(file, KnownSettings.REGISTRY::validateValue)
                    .topology();
        }
    }

    /** How long a command waits for a drain or a move. */
    static final class TimeoutOption {
        @Option(
                names = "--timeout",
                paramLabel = "DURATION",
                defaultValue = "24h",
                description = "Fails after this long; the change continues (default: ${DEFAULT-VALUE}).")
        Duration duration;
    }

    @Spec
    CommandSpec commandSpec;

    @Command(name = "nodes", description = "Lists the nodes, and what each draining one waits for.")
    void listNodes(@Mixin UrlOption gateway) throws IOException {
        JsonNode nodes = fetchNodes(gateway);
        printLine(ROW_FORMAT.formatted(
                "node", "region", "zone", "roles", "state", "available", "voting", "replicas", "version", ""));
        for (JsonNode node : nodes) {
            printLine(ROW_FORMAT.formatted(
                    node.path("name").asString(),
                    node.path("region").asString(),
                    node.path("zone").stringValueOpt().orElse("-"),
                    node.path("roles").valueStream().map(JsonNode::asString).collect(Collectors.joining(",")),
                    node.path("state").asString(),
                    formatAvailability(node),
                    node.path("voting_relay").asString(),
                    node.path("replica_count").asString(),
                    node.path("build_version").stringValueOpt().orElse("-"),
                    node.path("safe_to_stop").asBoolean()
                            ? "safe to stop"
                            : node.path("drain_blocker")
                                    .stringValueOpt()
                                    .orElse(node.path("spare_log_node").asBoolean(false) ? "spare log node" : "")));
        }
    }

    private static String formatAvailability(JsonNode node) {
        if (node.path("lost").asBoolean(false)) {
            return "lost";
        }
        return node.path("available").isBoolean() ? node.path("available").asString() : "-";
    }

    @Command(name = "add", description = "Adds nodes of FILE to the cluster. They may start before or after.")
    void addNodes(
            @Mixin UrlOption gateway,
            @Mixin ConfigOption config,
            @Parameters(paramLabel = "NODE", arity = "1..*") List<String> names)
            throws IOException {
        Topology topology = config.readTopology();
        submitNodes(gateway, topology, names.stream().map(topology::getNode).toList());
    }

    @Command(name = "add-region", description = "Adds all nodes that FILE has in REGION.")
    void addRegion(
            @Mixin UrlOption gateway, @Mixin ConfigOption config, @Parameters(paramLabel = "REGION") String region)
            throws IOException {
        Topology topology = config.readTopology();
        if (!topology.listRegions().contains(region)) {
            throw new IllegalArgumentException(
                    config.file + " has no region [" + region + "]; it has " + topology.listRegions());
        }
        JsonNode members = fetchNodes(gateway);
        submitNodes(
                gateway,
                topology,
                topology.nodes().stream()
                        .filter(node -> node.region().equals(region)
                                || (members.has(node.name())
                                        && node.proxyPorts().containsKey(region)))
                        .toList());
    }

    @Command(name = "drain", description = "Moves a node's duties to others, and returns once it is safe to stop.")
    void drainNode(
            @Mixin UrlOption gateway,
            @Mixin TimeoutOption timeout,
            @Option(
                            names = "--allow-single-log-region",
                            description = "Accepts a log that no longer survives the loss of a region.")
                    boolean allowsSingleLogRegion,
            @Parameters(paramLabel = "NODE") String node)
            throws IOException, InterruptedException {
        sendRequest(
                gateway,
                "POST",
                getNodePath(node) + "/_drain" + (allowsSingleLogRegion ? "?allow_single_log_region=true" : ""),
                "");
        waitUntilUnblocked(timeout, "Node [" + node + "] is draining", "node [" + node + "] is still draining", () -> {
            JsonNode status = fetchNodes(gateway).path(node);
            if (status.isMissingNode() || status.path("safe_to_stop").asBoolean()) {
                return Optional.empty();
            }
            return Optional.of(status.path("drain_blocker")
                    .stringValueOpt()
                    .orElseThrow(() -> new IllegalStateException("the drain of node [" + node + "] was cancelled")));
        });
        printLine("Node [" + node + "] is drained, and safe to stop.");
    }

    @Command(name = "move-home", description = "Makes REGION the home region, and returns once it leads the log.")
    void moveHome(
            @Mixin UrlOption gateway, @Mixin TimeoutOption timeout, @Parameters(paramLabel = "REGION") String region)
            throws IOException, InterruptedException {
        sendRequest(gateway, "POST", "/_cluster/regions/" + encodeSegment(region) + "/_move_home", "");
        waitUntilUnblocked(
                timeout,
                "Home is moving",
                "home is still moving",
                () -> sendRequest(gateway, "GET", NODES_PATH, "")
                        .path("home_move_blocker")
                        .stringValueOpt());
        String home =
                sendRequest(gateway, "GET", "/_replication", "").path("home").asString();
        if (!home.equals(region)) {
            throw new IllegalStateException("another command has moved home to region [" + home + "]");
        }
        printLine("Region [" + region + "] is the home region.");
    }

    /** Prints each new blocker after {@code progressMessage}, until there is none. */
    private void waitUntilUnblocked(
            TimeoutOption timeout,
            String progressMessage,
            String timeoutMessage,
            IOSupplier<Optional<String>> blockerSource)
            throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.duration.toNanos();
        Optional<String> printedBlocker = Optional.empty();
        for (Optional<String> blocker = blockerSource.get(); blocker.isPresent(); blocker = blockerSource.get()) {
            if (System.nanoTime() - deadlineNanos >= 0) {
                throw new IllegalStateException(timeoutMessage + ": " + blocker.get());
            }
            if (!blocker.equals(printedBlocker)) {
                printLine(progressMessage + ": " + blocker.get());
                printedBlocker = blocker;
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    @Command(name = "cancel-drain", description = "Returns a draining or drained node to service.")
    void cancelDrain(@Mixin UrlOption gateway, @Parameters(paramLabel = "NODE") String node) throws IOException {
        sendRequest(gateway, "DELETE", getNodePath(node) + "/_drain", "");
        printLine("Node [" + node + "] is active.");
    }

    @Command(name = "remove", description = "Drains a node, running or dead, and removes it from the cluster.")
    void removeNode(
            @Mixin UrlOption gateway, @Mixin TimeoutOption timeout, @Parameters(paramLabel = "NODE") String node)
            throws IOException, InterruptedException {
        drainNode(gateway, timeout, false, node);
        sendRequest(gateway, "DELETE", getNodePath(node), "");
        printLine("Node [" + node + "] is removed.");
    }

    @Command(name = "revoke", description = "Ends the access of a node that was removed before cluster version 0.5.")
    void revokeNode(@Mixin UrlOption gateway, @Parameters(paramLabel = "NODE") String node) throws IOException {
        sendRequest(gateway, "POST", getNodePath(node) + "/_revoke", "");
        printLine("With TLS, the nodes now refuse every certificate of the name [" + node + "].");
    }

    @Command(name = "replace", description = "Adds NEW from FILE, then drains and removes OLD.")
    void replaceNode(
            @Mixin UrlOption gateway,
            @Mixin ConfigOption config,
            @Mixin TimeoutOption timeout,
            @Parameters(index = "0", paramLabel = "OLD") String oldNode,
            @Parameters(index = "1", paramLabel = "NEW") String newNode)
            throws IOException, InterruptedException {
        if (oldNode.equals(newNode) || !fetchNodes(gateway).has(oldNode)) {
            throw new IllegalArgumentException(
                    "expected OLD to be a node of the cluster other than NEW, got [" + oldNode + "]");
        }
        addNodes(gateway, config, List.of(newNode));
        removeNode(gateway, timeout, oldNode);
    }

    @Command(name = "remove-region", description = "Removes a region and its nodes at once. Move its clients first.")
    void removeRegion(@Mixin UrlOption gateway, @Parameters(paramLabel = "REGION") String region) throws IOException {
        sendRequest(gateway, "DELETE", "/_cluster/regions/" + encodeSegment(region), "");
        printLine("Region [" + region + "] is removed, and its nodes are safe to stop.");
    }

    @Command(name = "replicas", description = "Sets an index's number_of_replicas, without a rebuild.")
    void setReplicaCount(
            @Mixin UrlOption gateway,
            @Parameters(index = "0", paramLabel = "INDEX") String index,
            @Parameters(index = "1", paramLabel = "COUNT") int count)
            throws IOException {
        sendRequest(
                gateway, "PUT", "/" + encodeSegment(index) + "/_settings", "{\"number_of_replicas\": " + count + "}");
        printLine("Index [" + index + "] has number_of_replicas " + count + ". Each region now adjusts its copies.");
    }

    private void submitNodes(UrlOption gateway, Topology topology, List<NodeSpec> nodes) throws IOException {
        JsonNode members = fetchNodes(gateway);
        // Log nodes that know only each other would start a new, empty history.
        if (topology.listLogNodes().stream().noneMatch(members::has)) {
            throw new IllegalArgumentException(
                    "expected the file to list a log node of the running cluster, got " + topology.listLogNodes());
        }
        List<Map<String, Object>> entries = new ArrayList<>();
        // Behind a WAN emulator, a region's first log node needs a port of each other one.
        Stream<NodeSpec> proxiedNodes = topology.nodes().stream()
                .filter(node ->
                        members.has(node.name()) && !node.raftProxyPorts().isEmpty());
        Stream.concat(nodes.stream(), proxiedNodes)
                .distinct()
                .forEach(node -> entries.add(ClusterConfig.describeNode(node)));
        sendRequest(gateway, "POST", NODES_PATH, Json.MAPPER.writeValueAsString(Map.of("nodes", entries)));
        JsonNode newMembers = fetchNodes(gateway);
        for (NodeSpec node : nodes) {
            if (!members.has(node.name())) {
                boolean isSpare =
                        newMembers.path(node.name()).path("spare_log_node").asBoolean(false);
                printLine("Node [" + node.name() + "] is added" + (isSpare ? " as a spare log node." : "."));
            }
        }
    }

    private static JsonNode fetchNodes(UrlOption gateway) throws IOException {
        return sendRequest(gateway, "GET", NODES_PATH, "").path("nodes");
    }

    private static JsonNode sendRequest(UrlOption gateway, String method, String path, String body) throws IOException {
        try (RestClient client = gateway.createClient()) {
            // Only a read is repeated, so that a change of leader does not end the wait for a drain.
            return gateway.openTarget(client)
                    .executeWithRetries(
                            RestRequest.create(method, path, body),
                            method.equals("GET") ? RETRY_TIMEOUT : Duration.ZERO)
                    .requireJson();
        }
    }

    private static String getNodePath(String node) {
        return NODES_PATH + "/" + encodeSegment(node);
    }

    private static String encodeSegment(String name) {
        return URLEncoder.encode(name, StandardCharsets.UTF_8).replace("+", "%20");
    }

    private void printLine(String line) {
        commandSpec.commandLine().getOut().println(LiveDisplay.escapeControls(line.stripTrailing()));
    }
}
