package dev.tidemark.rig.audit;

import dev.tidemark.core.config.Units;
import dev.tidemark.rig.local.Endpoints;
import dev.tidemark.rig.local.LocalCluster;
import dev.tidemark.rig.local.LocalClusterSpec;
import dev.tidemark.tools.client.Credentials;
import dev.tidemark.tools.client.RestClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/** Records what clients send and get back while faults occur, and checks that history against every promise. */
public final class Audit {
    private static final Duration DEFAULT_STALE_AFTER = Duration.ofSeconds(60);
    private static final Duration OWN_CLUSTER_STALE_AFTER = Duration.ofSeconds(4);

    /** Short enough that the longer outages of an audit exceed it. */
    private static final String OWN_CLUSTER_RETENTION = "512kb";

    private final AuditOptions options;

    private final PrintWriter output;

    public Audit(AuditOptions options, PrintWriter output) {
        options.validateOptions();
        this.options = options;

        this.output = output;
    }

    /** Runs the audit and prints its report. */
    public Findings runAudit() throws IOException, InterruptedException {
        if (options.historyFile != null) {
            return reportHistory(History.readFile(options.historyFile));
        }
        Path directory = options.outputDirectory == null
                ? Files.createTempDirectory("tidemark-audit-")
                : Files.createDirectories(options.outputDirectory);
        output.println("seed " + options.seed + ", output in " + directory.toAbsolutePath());
        Duration staleAfter = Objects.requireNonNullElse(options.staleAfter, DEFAULT_STALE_AFTER);
        if (options.clusterDirectory != null) {
            LocalCluster cluster = LocalCluster.attach(options.clusterDirectory);
            return auditGateways(listGateways(cluster.getEndpoints()), cluster, staleAfter, directory);
        }
        if (options.endpointsFile != null) {
            return auditGateways(listGateways(Endpoints.readFile(options.endpointsFile)), null, staleAfter, directory);
        }
        return options.urls.isEmpty()
                ? auditOwnCluster(directory)
                : auditGateways(options.urls, null, staleAfter, directory);
    }

    /** The cluster's data remains only after a violation. */
    private Findings auditOwnCluster(Path directory) throws IOException, InterruptedException {
        LocalClusterSpec.Builder builder = options.cluster.toSpecBuilder();
        Map<String, String> givenSettings = builder.build().settings();
        Duration staleAfter = givenSettings.containsKey("stale_after")
                ? Units.parseDuration(givenSettings.get("stale_after"))
                : Objects.requireNonNullElse(options.staleAfter, OWN_CLUSTER_STALE_AFTER);
        builder.setting("stale_after", staleAfter.toMillis() + "ms");
        builder.setting(
                "channel.retention_bytes",
                givenSettings.getOrDefault("channel.retention_bytes", OWN_CLUSTER_RETENTION));
        Path clusterDirectory = directory.resolve("cluster");
        Findings findings;
        try (LocalCluster cluster = LocalCluster.start(clusterDirectory, builder.build())) {
            findings = auditGateways(listGateways(cluster.getEndpoints()), cluster, staleAfter, directory);
        }
        if (findings.listViolatedTallies().isEmpty()) {
            IOUtils.rm(clusterDirectory.resolve("data"));
        }
        return findings;
    }

    private Findings auditGateways(List<URI> urls, @Nullable LocalCluster cluster, Duration staleAfter, Path directory)
            throws IOException, InterruptedException {
        History history;
        Credentials credentials = options.credentialOptions.loadCredentials(
                cluster == null ? Credentials.NONE : LocalCluster.loadCredentials(cluster.getDirectory()));
        try (RestClient client = new RestClient(2, credentials);
                AuditSession session = new AuditSession(client, urls, options)) {
            // The wall clock only relates this output to the nodes' logs.
            Consumer<String> log = message -> output.println(Call.formatTime(session.recorder.getElapsedNanos()) + " "
                    + Instant.now().truncatedTo(ChronoUnit.MILLIS) + " " + message);
            log.accept("recording index " + session.getIndex() + " through " + urls.size() + " gateways");
            session.startTraffic();
            if (cluster == null) {
                Thread.sleep(options.duration);
            }
            if (cluster == null || new FaultInjector(cluster, session, options, log).injectFaults(options.duration)) {
                log.accept("waiting for convergence");
                session.finishTraffic();
                log.accept("replication status: " + session.admin.fetchReplicationStatus());
            }
            session.close();
            history = session.recorder.createHistory(new History.Limits(
                    staleAfter.toMillis(), options.maxLag.toNanos(), options.allowRecreate, session.clusterVersion));
        }
        history.writeFile(directory.resolve("history.json.gz"));
        return reportHistory(history);
    }

    private Findings reportHistory(History history) {
        Findings findings = history.checkPromises();
        new FaultReport(history).printTable(output);
        findings.printTable(output);
        output.flush();
        return findings;
    }

    private static List<URI> listGateways(Endpoints endpoints) {
        return endpoints.regions().values().stream()
                .flatMap(region -> region.gateways().stream())
                .toList();
    }
}
