package dev.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidemark.rig.local.LocalCluster;
import dev.tidemark.rig.local.LocalClusterSpec;
import dev.tidemark.tools.client.Credentials;
import dev.tidemark.tools.client.RestClient;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestTarget;
import dev.tidemark.tools.client.WanRelayLookup;
import dev.tidemark.transport.tls.SecurityDirectory;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.lucene.util.IOUtils;
import org.awaitility.core.ConditionFactory;
import tools.jackson.databind.JsonNode;

/** A cluster of real processes for one test class. Its logs remain in {@code target/clusters/<name>/logs}. */
final class TestCluster implements AutoCloseable {
    static final String HOME = "us-east";

    /** Far above what any step takes, also on two cores. */
    static final Duration TIMEOUT = Duration.ofMinutes(2);

    /** The promised limit on lag. On four cores or fewer, a local cluster runs its timers five times slower. */
    static final Duration MAX_LAG = Duration.ofSeconds(LocalCluster.IS_SMALL_MACHINE ? 15 : 3);

    private final LocalCluster processes;
    private final RestClient client;
    private final Map<String, RestClient> clientsByRole = new ConcurrentHashMap<>();
    private final Map<String, List<RestTarget>> gatewayTargetsByRegion = new ConcurrentHashMap<>();
    private final Map<String, RestTarget> targetsByRegion = Collections.synchronizedMap(new LinkedHashMap<>());

    private TestCluster(LocalCluster processes) {
        this.processes = processes;
        client = new RestClient(1, LocalCluster.loadCredentials(processes.getDirectory()));
        refreshTargets();
    }

    /** Reads the gateways of each region again, after nodes were added or removed. */
    void refreshTargets() {
        processes.getEndpoints().regions().forEach((name, region) -> {
            targetsByRegion.put(name, client.openTarget(region.gateways()));
            gatewayTargetsByRegion.put(
                    name, region.gateways().stream().map(client::openTarget).toList());
        });
    }

    static TestCluster start(String name, LocalClusterSpec.Builder spec) throws IOException {
        return start(createEmptyDirectory(name), spec);
    }

    /** Starts the cluster with the data that {@code directory} has. */
    static TestCluster start(Path directory, LocalClusterSpec.Builder spec) {
        return new TestCluster(LocalCluster.start(directory, spec.build()));
    }

    static Path createEmptyDirectory(String name) throws IOException {
        Path directory = Path.of("target", "clusters", name).toAbsolutePath();
        IOUtils.rm(directory);
        return Files.createDirectories(directory);
    }

    static ConditionFactory waitFor(String description) {
        return await(description).atMost(TIMEOUT).ignoreExceptionsInstanceOf(IOException.class);
    }

    /** Returns the controls for faults. */
    LocalCluster getProcesses() {
        return processes;
    }

    List<String> listRegions() {
        return List.copyOf(targetsByRegion.keySet());
    }

    /** Returns the gateways of {@code region}. */
    RestTarget getTarget(String region) {
        return targetsByRegion.get(region);
    }

    /** Returns one target for each gateway of {@code region}. */
    List<RestTarget> listGatewayTargets(String region) {
        return gatewayTargetsByRegion.get(region);
    }

    RestTarget openTarget(URI gateway) {
        return client.openTarget(gateway);
    }

    /** Returns home's gateways of a secure cluster, with the API key of {@code role}. */
    RestTarget openTargetWithRole(String role) {
        Path directory = processes.getDirectory();
        return clientsByRole
                .computeIfAbsent(
                        role,
                        _ -> new RestClient(
                                1,
                                new Credentials(
                                        LocalCluster.loadCredentials(directory).sslContext(),
                                        Credentials.readApiKey(new SecurityDirectory(directory).getApiKeyFile(role)))))
                .openTarget(processes.getEndpoints().getRegion(HOME).gateways());
    }

    /** Sends a request that must succeed at the first attempt. */
    JsonNode execute(String region, String method, String path, String body) throws IOException {
        return getTarget(region).execute(RestRequest.create(method, path, body)).requireJson();
    }

    /** Sends an idempotent request, and repeats it while the region is unavailable. */
    JsonNode executeWithRetries(String region, String method, String path, String body) throws IOException {
        return getTarget(region)
                .executeWithRetries(RestRequest.create(method, path, body), TIMEOUT)
                .requireJson();
    }

    /** Creates an index, and returns once every region serves it from all its replicas. */
    void createIndex(String index, String body) throws IOException {
        execute(HOME, "PUT", "/" + index, body);
        for (String region : listRegions()) {
            waitFor(index + " in " + region).until(() -> execute(region, "GET", "/" + index + "/_count", "") != null);
        }
        processes.awaitGreen(TIMEOUT);
    }

    JsonNode fetchReplicationStatus() throws IOException {
        return executeWithRetries(HOME, "GET", "/_replication", "");
    }

    /** Checks that every replica of {@code index} holds exactly the documents of the home store. */
    void verifyReplicas(String index) throws IOException {
        processes.awaitGreen(TIMEOUT);
        RestRequest request =
                RestRequest.create("POST", "/" + index + "/_verify").withTimeout(TIMEOUT);
        JsonNode result = getTarget(HOME).execute(request).requireJson();
        assertThat(result.required("replicas")
                        .valueStream()
                        .map(replica -> replica.required("state").asString()))
                .as("%s", result)
                .containsOnly("consistent");
    }

    /** Returns a watermark that covers every saved write. */
    long fetchWatermark(String index) throws IOException {
        executeWithRetries(HOME, "POST", "/" + index + "/_refresh", "");
        return executeWithRetries(HOME, "GET", "/" + index + "/_count", "")
                .requiredAt("/_replication/watermark")
                .asLong();
    }

    String findLeader() throws IOException {
        return fetchReplicationStatus().required("leader").asString();
    }

    String findWanRelay(String region) throws IOException, InterruptedException {
        return WanRelayLookup.awaitWanRelay(
                getTarget(region), processes.getTopology().listVotingRelays(region), TIMEOUT);
    }

    /**
     * Makes the first relay of {@code region}, which has no gateway, the one that pulls the WAN copy, and returns it.
     */
    String moveWanCopyToFirstRelay(String region) throws IOException, InterruptedException {
        String firstRelay = processes.getTopology().listVotingRelays(region).getFirst();
        for (String relay = findWanRelay(region); !relay.equals(firstRelay); relay = findWanRelay(region)) {
            processes.killNode(relay);
            WanRelayLookup.awaitWanRelay(getTarget(region), List.of(firstRelay), TIMEOUT);
            processes.startNode(relay, false);
            processes.awaitGreen(TIMEOUT);
        }
        return firstRelay;
    }

    /** Stops the cluster and deletes its data. Fails if a node has crashed at any time, or has reported a leaked buffer. */
    @Override
    public void close() throws IOException {
        client.close();
        clientsByRole.values().forEach(RestClient::close);
        processes.close();
        IOUtils.rm(processes.getDirectory().resolve("data"));
        for (String node : processes.getEndpoints().nodes().keySet()) {
            assertThat(Files.readAllLines(processes.getLogFile(node)))
                    .as("crashes and leaks in %s", processes.getLogFile(node))
                    .filteredOn(line -> line.contains("uncaught exception")
                            || line.contains("OutOfMemoryError")
                            || line.contains("LEAK:"))
                    .isEmpty();
        }
    }
}
