package dev.tidemark.rig.audit;

import dev.tidemark.core.catalog.ClusterVersion;
import dev.tidemark.rig.audit.Recorder.Gateway;
import dev.tidemark.tools.client.RestClient;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestResponse;
import dev.tidemark.tools.client.RestTarget;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The traffic of one audit, on a new index, from its creation to the final reads. */
final class AuditSession implements AutoCloseable {
    private static final int FINAL_READ_CONCURRENCY = 64;
    private static final long SYNONYM_INTERVAL_SECONDS = 3;
    private static final long REGION_ROLLBACK_INTERVAL_SECONDS = 2;

    final Recorder recorder = new Recorder();
    final IndexAdmin admin;
    final ClusterVersion clusterVersion;

    private final AuditOptions options;
    private final String index = "audit-" + UUID.randomUUID().toString().substring(0, 8);
    private final String alias = index + "-alias";
    private final List<Gateway> gateways = new ArrayList<>();
    private final Workload workload;
    private final ReadClient readClient = new ReadClient(recorder, index);
    private final Traffic traffic;
    private final ChangeConsumers consumers;
    private final ScheduledExecutorService rebuildScheduler = Executors.newScheduledThreadPool(3);

    /** Creates the index, and returns once every gateway serves it. */
    AuditSession(RestClient client, List<URI> urls, AuditOptions options) throws IOException, InterruptedException {
        this.options = options;
        String layout = AuditIndex.createLayout(0, options.allowRecreate, ", \"aliases\": {\"" + alias + "\": {}}");
        RestResponse created = client.openTarget(urls)
                .executeWithRetries(RestRequest.create("PUT", "/" + index, layout), options.recoveryTimeout);
        if (!created.describe().contains("resource_already_exists_exception")) {
            created.requireJson();
        }
        recorder.layoutsByGeneration.put(1L, 0);
        for (URI url : urls) {
            gateways.add(connectGateway(url, client.openTarget(url)));
        }
        clusterVersion = fetchClusterVersion(client.openTarget(urls));
        workload = new Workload(options.seed, clusterVersion, options.allowRecreate);
        admin = new IndexAdmin(recorder, gateways, index, options.allowRecreate, options.seed + 1);
        traffic = new Traffic(
                workload,
                new WriteClient(recorder, index),
                readClient,
                new SnapshotClient(recorder, readClient, alias),
                new RepeatClient(recorder, readClient),
                options.seed + 2);
        consumers = new ChangeConsumers(
                recorder, readClient, index, clusterVersion.isAtLeast(ClusterVersion.V0_4) ? gateways : List.of());
    }

    private ClusterVersion fetchClusterVersion(RestTarget target) throws IOException {
        String label = target.executeWithRetries(RestRequest.create("GET", "/_cluster/nodes"), options.recoveryTimeout)
                .requireJson()
                .path("cluster_version")
                .asString(ClusterVersion.V0_3.getLabel());
        return Stream.of(ClusterVersion.values())
                .filter(version -> version.getLabel().equals(label))
                .findFirst()
                .orElseThrow(() ->
                        new IOException("unknown cluster_version [" + label + "]; run the audit of that release"));
    }

    private Gateway connectGateway(URI url, RestTarget target) throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + options.recoveryTimeout.toNanos();
        while (true) {
            RestResponse response = target.executeWithRetries(
                    RestRequest.create("GET", "/" + index + "/_count"), options.recoveryTimeout);
            if (response.status() != 404 || System.nanoTime() - deadlineNanos >= 0) {
                String region = response.requireJson()
                        .requiredAt("/_replication/region")
                        .asString();
                return new Gateway(region, url.toString(), target);
            }
            Thread.sleep(100);
        }
    }

    String getIndex() {
        return index;
    }

    void startTraffic() {
        traffic.startRequests(gateways, options.writeRate, options.readRate);
        consumers.startRequests();
        if (clusterVersion.isAtLeast(ClusterVersion.V0_4)) {
            var _ = rebuildScheduler.scheduleWithFixedDelay(
                    admin::updateSynonyms, 0, SYNONYM_INTERVAL_SECONDS, TimeUnit.SECONDS);
        }
        long intervalNanos = options.rebuildInterval.toNanos();
        if (intervalNanos > 0) {
            var _ = rebuildScheduler.scheduleWithFixedDelay(
                    admin::advanceRebuild, intervalNanos, intervalNanos, TimeUnit.NANOSECONDS);
            var _ = rebuildScheduler.scheduleWithFixedDelay(
                    admin::advanceRegionRollback, 0, REGION_ROLLBACK_INTERVAL_SECONDS, TimeUnit.SECONDS);
        }
    }

    /** Returns null if a gateway of {@code region} answers a read. */
    @Nullable
    String findUnansweredRead(String region) {
        Read.Query query = new Read.Query(Read.Kind.AGGREGATION, Read.NONE, 0, Read.NONE, Read.NONE);
        boolean answered = gateways.stream()
                .filter(gateway -> gateway.region().equals(region))
                .anyMatch(gateway -> readClient.sendRead(gateway, query).isAnswered());
        return answered ? null : region + " answers no read";
    }

    /** Waits for the recovery timeout at most, and records a violation of {@code promise} if a problem remains. */
    boolean requireResolved(Promise promise, String context, Supplier<@Nullable String> problemFinder)
            throws InterruptedException {
        Duration timeout = options.recoveryTimeout;
        String problem = IndexAdmin.waitUntilResolved(timeout, problemFinder);
        recorder.checkNow(promise, problem == null, timeout.toSeconds() + " s after " + context + ", " + problem);
        return problem == null;
    }

    /** Stops the writes, requires every region to converge, and reads every document in each. */
    void finishTraffic() throws InterruptedException {
        rebuildScheduler.close();
        traffic.stopWrites();
        recorder.checkNow(Promise.CONVERGENCE, workload.getAcknowledgedSeqNo() > 0, "no write was saved");
        String context = "the last write";
        if (requireResolved(Promise.CONVERGENCE, context, admin::findUnhealthyGateway)
                && requireResolved(Promise.CONVERGENCE, context, admin::findUnfinishedRebuild)) {
            requireResolved(Promise.CONVERGENCE, context, () -> admin.findVerifyProblem(options.recoveryTimeout));
        }
        consumers.close();
        requireResolved(
                Promise.CONVERGENCE, context, () -> consumers.findLaggingConsumer(workload.getAcknowledgedSeqNo()));
        consumers.checkSavedWrites();
        Map<String, List<Gateway>> gatewaysByRegion = gateways.stream().collect(Collectors.groupingBy(Gateway::region));
        long deadlineNanos = System.nanoTime() + options.recoveryTimeout.toNanos();
        try (ExecutorService executor = Executors.newFixedThreadPool(
                FINAL_READ_CONCURRENCY, Thread.ofVirtual().factory())) {
            for (int i = 0; i < workload.getGroupCount(); i++) {
                int group = i;
                gatewaysByRegion
                        .values()
                        .forEach(region -> executor.execute(() -> readGroup(region, group, deadlineNanos)));
            }
        }
        traffic.stopReads();
    }

    private void readGroup(List<Gateway> region, int group, long deadlineNanos) {
        Read.Query query = new Read.Query(Read.Kind.FINAL_SEARCH, group, 0, workload.getAcknowledgedSeqNo(), Read.NONE);
        boolean answered = false;
        for (int attempt = group; !answered && System.nanoTime() - deadlineNanos < 0; attempt++) {
            answered = readClient
                    .sendRead(region.get(attempt % region.size()), query)
                    .isAnswered();
            if (!answered) {
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(500));
            }
        }
        recorder.checkNow(Promise.CONVERGENCE, answered, region.getFirst().region() + " did not answer " + query);
    }

    @Override
    public void close() {
        consumers.close();
        rebuildScheduler.close();
        traffic.stopWrites();
        traffic.stopReads();
    }
}
