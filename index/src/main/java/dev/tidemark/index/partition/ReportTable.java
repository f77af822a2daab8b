package dev.tidemark.index.partition;

import dev.tidemark.core.config.Role;
import dev.tidemark.index.partition.PartitionProtocol.PartitionReport;
import dev.tidemark.index.partition.PartitionProtocol.PartitionRequest;
import dev.tidemark.index.runtime.TaskScope;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The newest report of each node about one shard. A node has one request in flight, so its reports arrive in order. Confined to the event loop. */
final class ReportTable {
    /** The partitions of a node that has not answered for this long are assigned again. */
    private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(3);

    private record Entry(PartitionReport report, long receivedNanos) {}

    private final RoleContext context;
    private final TaskScope scope;
    private final Map<String, Entry> entriesByNode = new LinkedHashMap<>();
    private final Map<String, PartitionRequest> requestsByNode = new HashMap<>();

    /** The nodes whose first request has ended. */
    private final Set<String> polledNodes = new HashSet<>();

    ReportTable(RoleContext context, TaskScope scope) {
        this.context = context;
        this.scope = scope;
    }

    /** Does nothing while {@code node} has a request in flight. */
    void sendRequest(String node, PartitionRequest request) {
        if (requestsByNode.putIfAbsent(node, request) != null) {
            return;
        }
        Runnable endRequest = () -> {
            requestsByNode.remove(node);
            polledNodes.add(node);
        };
        scope.awaitResponse(
                callNode(node, request),
                report -> {
                    entriesByNode.put(node, new Entry(report, context.loop().getNanoTime()));
                    endRequest.run();
                },
                _ -> endRequest.run());
    }

    /** Sends {@code request} to every node that has reported, and ignores the responses. */
    void broadcastRequest(PartitionRequest request) {
        entriesByNode.keySet().forEach(node -> callNode(node, request).exceptionally(_ -> PartitionReport.EMPTY));
    }

    private CompletableFuture<PartitionReport> callNode(String node, PartitionRequest request) {
        return context.endpoint().call(new Address(node, Role.INDEX), Lane.CONTROL, request, getTimeout());
    }

    boolean hasPolled(Collection<String> nodes) {
        return polledNodes.containsAll(nodes);
    }

    boolean isAwaitingResponse(String node) {
        return requestsByNode.containsKey(node);
    }

    Collection<PartitionRequest> listPendingRequests() {
        return requestsByNode.values();
    }

    Map<String, PartitionReport> listRecentReports() {
        long now = context.loop().getNanoTime();
        entriesByNode
                .values()
                .removeIf(entry -> now - entry.receivedNanos() > getTimeout().toNanos());
        Map<String, PartitionReport> reports = new LinkedHashMap<>();
        entriesByNode.forEach((node, entry) -> reports.put(node, entry.report()));
        return reports;
    }

    private Duration getTimeout() {
        return Duration.ofNanos(context.loop().scaleTimeout(REPORT_TIMEOUT.toNanos()));
    }
}
