package dev.tidemark.gateway.admin;

import dev.tidemark.channel.readpoint.RegionStatus;
import dev.tidemark.channel.uplink.LinkStatus;
import dev.tidemark.core.Json;
import dev.tidemark.gateway.http.RestRequest;
import dev.tidemark.gateway.http.RestResponse;
import dev.tidemark.gateway.http.Route;
import dev.tidemark.gateway.monitoring.ByteCountPolicy;
import dev.tidemark.gateway.read.RegionReader;
import dev.tidemark.protocol.access.Access;
import dev.tidemark.protocol.home.GetReplicationRequest;
import dev.tidemark.protocol.home.HomeClient;
import dev.tidemark.protocol.home.ReplicationStatus;
import dev.tidemark.protocol.home.ReplicationStatus.RegionReplication;
import dev.tidemark.protocol.home.ReplicationStatus.State;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.lucene.util.Version;
import tools.jackson.databind.node.ObjectNode;

/** The endpoints that describe the node and the replication of all regions. */
public final class ClusterRoutes {
    static final String CLUSTER_NAME = "tidemark";

    /** The OpenSearch release whose API this is a subset of. Clients choose their request formats by it. */
    private static final String API_VERSION = "3.5.0";

    private static final Duration REPLICATION_TIMEOUT = Duration.ofSeconds(2);

    private final RoleContext context;
    private final HomeClient home;
    private final RegionReader reader;
    private final ByteCountPolicy byteCounts;

    public ClusterRoutes(RoleContext context, HomeClient home, RegionReader reader, ByteCountPolicy byteCounts) {
        this.context = context;
        this.home = home;
        this.reader = reader;
        this.byteCounts = byteCounts;
    }

    public List<Route> listRoutes() {
        return List.of(
                Route.of("GET|HEAD /", Access.READ, Set.of(), _ -> CompletableFuture.completedFuture(describeNode())),
                Route.of("GET /_replication", Access.READ, Set.of(), this::getReplication));
    }

    private RestResponse describeNode() {
        ObjectNode body = Json.MAPPER
                .createObjectNode()
                .put("name", context.node().name())
                .put("region", context.node().region())
                .put("cluster_name", CLUSTER_NAME)
                .put("cluster_uuid", "_na_");
        body.putObject("version")
                .put("distribution", "opensearch")
                .put("number", API_VERSION)
                .put("build_type", "tidemark")
                .put("build_hash", "unknown")
                .put("build_date", "unknown")
                .put("build_snapshot", false)
                .put("lucene_version", Version.LATEST.toString())
                .put("minimum_wire_compatibility_version", "2.19.0")
                .put("minimum_index_compatibility_version", "2.0.0");
        return RestResponse.ofJson(200, body.put("tagline", "Tidemark: one search index, current in every region"));
    }

    private CompletableFuture<RestResponse> getReplication(RestRequest request) {
        CompletableFuture<Boolean> allowsByteCounts = byteCounts.allowsSharedCounts(request.authorizeRequest());
        return home.callLeader(Lane.CONTROL, new GetReplicationRequest(), true, REPLICATION_TIMEOUT)
                .handle((status, failure) -> failure == null ? formatLeaderView(status) : formatLocalView())
                .thenCombine(allowsByteCounts, (body, allowed) -> {
                    if (!allowed) {
                        body.get("regions").forEach(region -> clearWanBytes((ObjectNode) region));
                    }
                    return RestResponse.ofJson(200, body);
                });
    }

    private static void clearWanBytes(ObjectNode region) {
        region.putObject("wan_bytes").putNull("live").putNull("bulk");
    }

    private static ObjectNode formatLeaderView(ReplicationStatus status) {
        ObjectNode body = Json.MAPPER
                .createObjectNode()
                .put("home", status.homeRegion())
                .put("leader", status.leaderNode())
                .put("committed_seq_no", status.committedSeqNo());
        ObjectNode regions = body.putObject("regions");
        status.regions().forEach((name, region) -> putRegion(regions.putObject(name), region));
        WriteHoldRoutes.putWriteHold(body, status.writeHold());
        return body;
    }

    /** Without a leader, the commit position, the WAN bytes and the other regions are unknown, and are not reported. */
    private ObjectNode formatLocalView() {
        ObjectNode body = Json.MAPPER
                .createObjectNode()
                .put("home", context.getTopology().homeRegion())
                .putNull("leader")
                .putNull("committed_seq_no");
        ObjectNode regions = body.putObject("regions");
        reader.findRegionStatus().ifPresent(status -> {
            ObjectNode region = regions.putObject(status.region());
            putRegion(region, describeLocalRegion(status));
            clearWanBytes(region);
        });
        return body;
    }

    private static RegionReplication describeLocalRegion(RegionStatus status) {
        LinkStatus link = status.link();
        return new RegionReplication(
                State.UNREACHABLE,
                link.parentRegion(),
                status.point().seqNo(),
                status.lagMs(),
                status.generations(),
                link.gapCount(),
                0,
                0,
                link.historyMismatch());
    }

    private static void putRegion(ObjectNode target, RegionReplication region) {
        target.put("state", region.state().name().toLowerCase(Locale.ROOT))
                .put("parent", region.parentRegion())
                .put("watermark", region.watermark())
                .put("lag_ms", region.lagMs());
        ObjectNode generations = target.putObject("generations");
        region.generations().forEach(generations::put);
        target.put("snapshot_catch_up_count", region.snapshotCatchUpCount());
        target.putObject("wan_bytes").put("live", region.liveWanBytes()).put("bulk", region.bulkWanBytes());
        target.put("history_mismatch", region.historyMismatch());
    }
}
