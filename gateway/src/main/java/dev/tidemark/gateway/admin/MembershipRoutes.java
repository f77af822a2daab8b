package dev.tidemark.gateway.admin;

import static dev.tidemark.gateway.admin.HomeCalls.TIMEOUT_PARAMETERS;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.ClusterVersion;
import dev.tidemark.core.config.ClusterConfig;
import dev.tidemark.core.config.ClusterConfigParser;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.NodeState;
import dev.tidemark.gateway.http.RestRequest;
import dev.tidemark.gateway.http.RestResponse;
import dev.tidemark.gateway.http.Route;
import dev.tidemark.protocol.access.Access;
import dev.tidemark.protocol.home.AddNodesRequest;
import dev.tidemark.protocol.home.CatalogChange;
import dev.tidemark.protocol.home.DrainNodeRequest;
import dev.tidemark.protocol.home.GetNodesRequest;
import dev.tidemark.protocol.home.GetNodesRequest.NodeList;
import dev.tidemark.protocol.home.GetNodesRequest.NodeStatus;
import dev.tidemark.protocol.home.MoveHomeRequest;
import dev.tidemark.protocol.home.RemoveNodeRequest;
import dev.tidemark.protocol.home.RemoveRegionRequest;
import dev.tidemark.protocol.home.RevokeNodeRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.node.ObjectNode;

/** The endpoints that change the nodes, the regions and the replica counts of a running cluster. */
public record MembershipRoutes(HomeCalls home) {
    private static final int MAX_NODE_LIST_BYTES = 1 << 20;
    private static final String ALLOW_SINGLE_LOG_REGION = "allow_single_log_region";

    public List<Route> listRoutes() {
        return List.of(
                Route.of("GET /_cluster/nodes", Access.READ, TIMEOUT_PARAMETERS, this::getNodes),
                createChangeRoute("POST /_cluster/nodes", request -> new AddNodesRequest(parseNodes(request)))
                        .withBody(),
                createChangeRoute(
                        "POST /_cluster/nodes/{node}/_drain",
                        request -> new DrainNodeRequest(
                                request.getPathVariable("{node}"),
                                true,
                                request.getBoolean(ALLOW_SINGLE_LOG_REGION, false)),
                        ALLOW_SINGLE_LOG_REGION),
                createChangeRoute(
                        "POST /_cluster/nodes/{node}/_revoke",
                        request -> new RevokeNodeRequest(parseNodeName(request))),
                createChangeRoute(
                        "DELETE /_cluster/nodes/{node}/_drain",
                        request -> new DrainNodeRequest(request.getPathVariable("{node}"), false)),
                createChangeRoute(
                        "DELETE /_cluster/nodes/{node}",
                        request -> new RemoveNodeRequest(request.getPathVariable("{node}"))),
                createChangeRoute(
                        "POST /_cluster/regions/{region}/_move_home",
                        request -> new MoveHomeRequest(request.getPathVariable("{region}"))),
                createChangeRoute(
                        "DELETE /_cluster/regions/{region}",
                        request -> new RemoveRegionRequest(request.getPathVariable("{region}"))));
    }

    private Route createChangeRoute(
            String signature, Function<RestRequest, CatalogChange> parser, String... parameters) {
        return Route.of(
                signature,
                Access.ADMIN,
                Stream.concat(TIMEOUT_PARAMETERS.stream(), Stream.of(parameters))
                        .collect(Collectors.toUnmodifiableSet()),
                request ->
                        home.callOnce(request, parser.apply(request)).thenApply(_ -> RestResponse.ofAcknowledgement()));
    }

    private static String parseNodeName(RestRequest request) {
        try {
            return ClusterConfigParser.parseName(request.getPathVariable("{node}"));
        } catch (IllegalArgumentException e) {
            throw ApiException.illegalArgument("invalid node name: " + e.getMessage());
        }
    }

    private static List<NodeSpec> parseNodes(RestRequest request) {
        if (request.getRequiredBody().length > MAX_NODE_LIST_BYTES) {
            throw ApiException.illegalArgument("expected a body of at most " + MAX_NODE_LIST_BYTES + " bytes");
        }
        try {
            return ClusterConfig.parseNodes(
                    "request body", request.parseBodyObject().toString());
        } catch (IllegalArgumentException e) {
            throw ApiException.illegalArgument(String.valueOf(e.getMessage()));
        }
    }

    private CompletableFuture<RestResponse> getNodes(RestRequest request) {
        return home.callIdempotent(request, new GetNodesRequest()).thenApply(MembershipRoutes::formatNodes);
    }

    private static RestResponse formatNodes(NodeList list) {
        ObjectNode body = Json.MAPPER
                .createObjectNode()
                .put("cluster_version", list.clusterVersion().getLabel());
        body.set("upgrade_awaits", Json.MAPPER.valueToTree(list.awaitedNodes()));
        body.put("home_move_blocker", list.homeMoveBlocker());
        ObjectNode nodes = body.putObject("nodes");
        for (NodeStatus node : list.nodes()) {
            ObjectNode entry = Json.MAPPER.valueToTree(ClusterConfig.describeNode(node.spec()));
            entry.put("state", node.state().toString())
                    .put("safe_to_stop", node.state() == NodeState.DRAINED)
                    .put("available", node.available())
                    .put("lost", node.lost())
                    .put("voting_relay", node.votingRelay())
                    .put("spare_log_node", node.spareLogNode())
                    .put("replica_count", node.replicaCount())
                    .put("drain_blocker", node.drainBlocker())
                    .put(
                            "build_version",
                            node.buildNumber() == null ? null : ClusterVersion.formatNumber(node.buildNumber()));
            nodes.set(node.spec().name(), entry);
        }
        return RestResponse.ofJson(200, body);
    }
}
