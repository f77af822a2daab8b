package dev.tidemark.rig.local;

import dev.tidemark.core.Json;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.runtime.FileDisk;
import dev.tidemark.rig.wan.WanSpec;
import dev.tidemark.transport.tls.SecurityDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The files of a local cluster. Every process that controls the cluster finds it through them. Thread-safe. */
record ClusterDirectory(Path root) {
    private static final String STATE_FILE = "local.json";
    private static final String ENDPOINTS_FILE = "endpoints.json";
    private static final int FORMAT_VERSION = 2;

    /** {@code pids} has the latest process of each node, and of the WAN emulator. {@code initialTopology} is that of the first start. */
    record State(
            int formatVersion,
            String clusterId,
            Topology initialTopology,
            Topology topology,
            WanSpec wan,
            List<String> javaOptions,
            Map<String, Long> pids) {
        State(String clusterId, Topology topology, WanSpec wan, List<String> javaOptions) {
            this(FORMAT_VERSION, clusterId, topology, topology, wan, javaOptions, Map.of());
        }

        State withPid(String processName, long pid) {
            Map<String, Long> newPids = new LinkedHashMap<>(pids);
            newPids.put(processName, pid);
            return new State(formatVersion, clusterId, initialTopology, topology, wan, javaOptions, newPids);
        }

        State withNodes(Topology newTopology, WanSpec newWan) {
            Map<String, Long> newPids = new LinkedHashMap<>(pids);
            newPids.keySet()
                    .removeIf(name -> topology.findNode(name).isPresent()
                            && newTopology.findNode(name).isEmpty());
            return new State(formatVersion, clusterId, initialTopology, newTopology, newWan, javaOptions, newPids);
        }
    }

    ClusterDirectory {
        root = root.toAbsolutePath().normalize();
    }

    Path getConfigFile() {
        return root.resolve("cluster.yaml");
    }

    /** This file exists from the creation of a cluster id until its bootstrap, so that an interrupted first start can be repeated. */
    Path getBootstrapMarkerFile() {
        return root.resolve("bootstrap-pending");
    }

    SecurityDirectory getSecurityDirectory() {
        return new SecurityDirectory(root);
    }

    boolean isSecure() {
        return Files.exists(getSecurityDirectory().getCaCertificateFile());
    }

    Path getEndpointsFile() {
        return root.resolve(ENDPOINTS_FILE);
    }

    Path getDataDirectory(String node) {
        return root.resolve("data").resolve(node);
    }

    Path getLogFile(String processName) {
        return root.resolve("logs").resolve(processName + ".log");
    }

    /** Returns a file of {@link CpuThrottle} or {@link DiskThrottle}. */
    Path getThrottleFile(String name) {
        return root.resolve("throttle").resolve(name);
    }

    Optional<State> findState() {
        Path file = root.resolve(STATE_FILE);
        if (!Files.exists(file)) {
            return Optional.empty();
        }
        State state = Json.MAPPER.readValue(file, State.class);
        if (state.formatVersion() != FORMAT_VERSION) {
            throw new IllegalStateException(
                    "file " + file + " has format version " + state.formatVersion() + ", expected " + FORMAT_VERSION);
        }
        return Optional.of(state);
    }

    State readState() {
        return findState().orElseThrow(() -> new IllegalArgumentException("there is no local cluster in " + root));
    }

    /** Replaces the state, and the {@code endpoints.json} that is derived from it. Requires the lock. */
    void writeState(State state) {
        FileDisk disk = new FileDisk(root);
        disk.replaceFile(STATE_FILE, Json.MAPPER.writeValueAsBytes(state));
        disk.replaceFile(
                ENDPOINTS_FILE, Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(createEndpoints(state)));
    }

    /** Runs {@code action} while no other thread or process changes the cluster's processes. Not reentrant. */
    void runLocked(Runnable action) {
        // A file lock excludes other processes only.
        synchronized (ClusterDirectory.class) {
            try {
                Files.createDirectories(root.resolve("logs"));
                Files.createDirectories(root.resolve("throttle"));
                try (FileChannel channel = FileChannel.open(
                        root.resolve("local.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
                    channel.lock();
                    action.run();
                }
            } catch (IOException e) {
                throw new UncheckedIOException("cannot use directory " + root + ": " + e, e);
            }
        }
    }

    private Endpoints createEndpoints(State state) {
        Topology topology = state.topology();
        Map<String, Endpoints.Region> regions = new LinkedHashMap<>();
        for (String region : topology.listRegions()) {
            List<URI> gateways = topology.listNodes(region, Role.GATEWAY).stream()
                    .map(name -> getGatewayUri(topology.getNode(name)))
                    .toList();
            long roundTripMicros = state.wan().links().stream()
                    .filter(link -> link.region().equals(topology.homeRegion())
                            && link.otherRegion().equals(region))
                    .mapToLong(WanSpec.Link::roundTripMicros)
                    .sum();
            regions.put(region, new Endpoints.Region(gateways, roundTripMicros / 1_000));
        }
        Map<String, Endpoints.Node> nodes = new LinkedHashMap<>();
        for (NodeSpec node : topology.nodes()) {
            Long pid = state.pids().get(node.name());
            if (pid != null) {
                String dataDirectory = getDataDirectory(node.name()).toString();
                nodes.put(
                        node.name(), new Endpoints.Node(node.region(), node.zone(), node.roles(), pid, dataDirectory));
            }
        }
        return new Endpoints(topology.homeRegion(), regions, nodes);
    }

    URI getGatewayUri(NodeSpec node) {
        return URI.create((isSecure() ? "https://" : "http://") + node.host() + ":" + node.httpPort());
    }
}
