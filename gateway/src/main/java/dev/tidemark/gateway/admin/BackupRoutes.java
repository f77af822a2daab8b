package dev.tidemark.gateway.admin;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.core.config.Role;
import dev.tidemark.gateway.http.RestRequest;
import dev.tidemark.gateway.http.RestResponse;
import dev.tidemark.gateway.http.Route;
import dev.tidemark.protocol.access.Access;
import dev.tidemark.protocol.home.BootstrapRequest;
import dev.tidemark.protocol.home.CatalogResponse;
import dev.tidemark.protocol.home.CheckpointProtocol;
import dev.tidemark.protocol.home.CheckpointProtocol.CreateLogCheckpoint;
import dev.tidemark.protocol.home.CheckpointProtocol.Manifest;
import dev.tidemark.protocol.home.CheckpointProtocol.ReadLogCheckpoint;
import dev.tidemark.protocol.home.CheckpointProtocol.ReleaseLogCheckpoint;
import dev.tidemark.protocol.home.DeferReseedRequest;
import dev.tidemark.protocol.home.GetCatalogRequest;
import dev.tidemark.protocol.home.GetReplicationRequest;
import dev.tidemark.protocol.home.ReseedRequest;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The endpoints that export a checkpoint of the home store, and those that bootstrap home and re-seed the regions. */
public record BackupRoutes(RoleContext context, HomeCalls home) {
    public static final String CHECKSUM_HEADER = "X-Tidemark-Crc32c";

    private static final Duration CHUNK_TIMEOUT = Duration.ofSeconds(20);
    private static final Duration BOOTSTRAP_TIMEOUT = Duration.ofSeconds(20);

    public List<Route> listRoutes() {
        return List.of(
                Route.of("POST /_backup", Access.ADMIN, Set.of(), this::createCheckpoint),
                Route.of("GET /_backup/{node}/{id}", Access.ADMIN, Set.of("file", "offset"), this::readChunk),
                Route.of("DELETE /_backup/{node}/{id}", Access.ADMIN, Set.of(), this::releaseCheckpoint),
                Route.of("POST /_bootstrap", Access.ADMIN, Set.of("first_history"), this::bootstrapHome),
                Route.of(
                        "POST /_reseed",
                        Access.ADMIN,
                        Route.addParameters(HomeCalls.TIMEOUT_PARAMETERS, "before_load"),
                        this::reseedRegions));
    }

    /** A node that has confirmed its leadership after this request arrived has applied every earlier saved write. */
    private CompletableFuture<RestResponse> createCheckpoint(RestRequest request) {
        return home.callIdempotent(request, new GetReplicationRequest())
                .thenCompose(status -> context.endpoint()
                        .call(
                                new Address(status.leaderNode(), Role.LOG),
                                Lane.BULK,
                                new CreateLogCheckpoint(null),
                                CheckpointProtocol.CREATE_TIMEOUT)
                        .thenApply(manifest -> formatManifest(status.leaderNode(), manifest)));
    }

    private static RestResponse formatManifest(String node, Manifest manifest) {
        ObjectNode body = Json.MAPPER
                .createObjectNode()
                .put("node", node)
                .put("id", manifest.checkpointId().toString());
        ArrayNode files = body.putArray("files");
        manifest.files()
                .forEach(file -> files.addObject().put("name", file.name()).put("bytes", file.byteCount()));
        return RestResponse.ofJson(200, body);
    }

    private CompletableFuture<RestResponse> readChunk(RestRequest request) {
        ReadLogCheckpoint read = new ReadLogCheckpoint(
                parseCheckpointId(request),
                request.getParameter("file", Integer::parseInt, 0),
                request.getParameter("offset", Long::parseLong, 0L));
        request.reserveMemory(CheckpointProtocol.CHUNK_BYTES);
        return context.endpoint()
                .call(getLogNode(request), Lane.BULK, read, CHUNK_TIMEOUT)
                .thenApply(chunk -> new RestResponse(200, "application/octet-stream", chunk.bytes(), List.of())
                        .withHeader(CHECKSUM_HEADER, Long.toString(chunk.checksum())));
    }

    private CompletableFuture<RestResponse> releaseCheckpoint(RestRequest request) {
        context.endpoint()
                .send(getLogNode(request), Lane.CONTROL, new ReleaseLogCheckpoint(parseCheckpointId(request)));
        return CompletableFuture.completedFuture(RestResponse.ofAcknowledgement());
    }

    private CompletableFuture<RestResponse> bootstrapHome(RestRequest request) {
        return context.endpoint()
                .call(
                        new Address(context.getTopology().listLogNodes().getFirst(), Role.LOG),
                        Lane.CONTROL,
                        new BootstrapRequest(request.getBoolean("first_history", false)),
                        BOOTSTRAP_TIMEOUT)
                .thenApply(_ -> RestResponse.ofAcknowledgement());
    }

    /** During a write hold, the re-seed is deferred by default. */
    private CompletableFuture<RestResponse> reseedRegions(RestRequest request) {
        boolean beforeLoad = request.getBoolean("before_load", false);
        Predicate<CatalogResponse> isDeferred =
                response -> !beforeLoad && response.catalog().writeHold() != null;
        return home.callIdempotent(request, new GetCatalogRequest())
                .thenCompose(current -> home.callOnce(
                        request, isDeferred.test(current) ? new DeferReseedRequest() : new ReseedRequest()))
                .thenApply(response -> {
                    ObjectNode body = Json.MAPPER.createObjectNode();
                    return RestResponse.ofJson(
                            202,
                            isDeferred.test(response)
                                    ? body.put("deferred", true)
                                    : body.put("seq_no", response.tickSeqNo()));
                });
    }

    private Address getLogNode(RestRequest request) {
        String node = request.getPathVariable("{node}");
        List<String> logNodes = context.getTopology().listLogNodes();
        if (!logNodes.contains(node)) {
            throw ApiException.illegalArgument("unknown log node [" + node + "]; expected one of " + logNodes);
        }
        return new Address(node, Role.LOG);
    }

    private static UUID parseCheckpointId(RestRequest request) {
        return RestRequest.parseValue("id", request.getPathVariable("{id}"), UUID::fromString);
    }
}
