package dev.tidemark.gateway.admin;

import dev.tidemark.channel.backfill.BackfillChunk;
import dev.tidemark.channel.backfill.BackfillRequest;
import dev.tidemark.channel.relay.CatalogLookup;
import dev.tidemark.channel.relay.DeleteScan;
import dev.tidemark.channel.source.WriteScan;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.DeletedIndex;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.core.record.RecordCodec;
import dev.tidemark.gateway.http.RestRequest;
import dev.tidemark.gateway.http.RestResponse;
import dev.tidemark.gateway.http.Route;
import dev.tidemark.gateway.region.RegionWaiter;
import dev.tidemark.mapping.Schema;
import dev.tidemark.protocol.access.Access;
import dev.tidemark.protocol.history.CatalogTransition;
import dev.tidemark.protocol.history.EncodedCatalog;
import dev.tidemark.protocol.history.PastIndexes;
import dev.tidemark.protocol.history.RegionHistory;
import dev.tidemark.protocol.history.ServedIndex;
import dev.tidemark.protocol.history.StoredDocuments;
import dev.tidemark.protocol.home.CompareCatalogRequest;
import dev.tidemark.protocol.home.GetCatalogRequest;
import dev.tidemark.protocol.home.RecoverCatalogRequest;
import dev.tidemark.protocol.home.RefreshRequest;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.Request;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The endpoints through which {@code export} and {@code load} compare a region's history with home's. */
public record HistoryRoutes(RoleContext context, HomeCalls home, RegionWaiter waiter) {
    private static final Duration SCAN_TIMEOUT = Duration.ofSeconds(10);
    private static final int CHANGE_PAGE_BYTES = 256 << 10;

    public List<Route> listRoutes() {
        return List.of(
                Route.of("GET /_history", Access.ADMIN, HomeCalls.TIMEOUT_PARAMETERS, this::describeHistory),
                Route.of("GET /_history/home", Access.ADMIN, HomeCalls.TIMEOUT_PARAMETERS, this::describeHomeHistory),
                Route.of(
                        "GET /_history/changes",
                        Access.ADMIN,
                        Set.of("index_id", "after", "cursor"),
                        this::scanChanges),
                Route.of("POST /_history/documents", Access.ADMIN, Set.of("index_id"), this::readDocuments)
                        .withBody(),
                Route.of("GET /_history/writes", Access.ADMIN, Set.of("index_id", "after"), this::scanWrites),
                Route.of("GET /_history/{node}/indexes", Access.ADMIN, Set.of("at"), this::describePastIndexes),
                Route.of(
                        "GET /_history/{node}/deletes",
                        Access.ADMIN,
                        Set.of("index_id", "after", "puts"),
                        this::scanDeletes),
                Route.of(
                                "POST /_history/catalog/_recover",
                                Access.ADMIN,
                                HomeCalls.TIMEOUT_PARAMETERS,
                                this::recoverCatalog)
                        .withBody(),
                Route.of(
                                "POST /_history/catalog/_compare",
                                Access.ADMIN,
                                HomeCalls.TIMEOUT_PARAMETERS,
                                this::compareCatalog)
                        .withBody());
    }

    private CompletableFuture<RestResponse> recoverCatalog(RestRequest request) {
        return home.callOnce(request, new RecoverCatalogRequest(parseTransition(request)))
                .thenApply(response -> RestResponse.ofJson(
                        200, Json.MAPPER.writeValueAsBytes(EncodedCatalog.encodeCatalog(response.catalog()))));
    }

    private CompletableFuture<RestResponse> compareCatalog(RestRequest request) {
        return home.callIdempotent(request, new CompareCatalogRequest(parseTransition(request)))
                .thenApply(result -> RestResponse.ofJson(200, Json.MAPPER.writeValueAsBytes(result)));
    }

    private CompletableFuture<RestResponse> scanWrites(RestRequest request) {
        WriteScan scan = new WriteScan(
                request.getParameter("index_id", Long::parseLong, 0L),
                request.getParameter("after", Long::parseLong, 0L));
        return home.home()
                .callLeader(Lane.BULK, scan, true, SCAN_TIMEOUT, request::authorizeRequest)
                .thenApply(page -> RestResponse.ofJson(200, Json.MAPPER.writeValueAsBytes(page)));
    }

    /** Compiles each layout, because every node would fail on one that home had stored. */
    private static CatalogTransition parseTransition(RestRequest request) {
        JsonNode body = request.parseBodyObject();
        try {
            CatalogTransition transition = Json.MAPPER.treeToValue(body, CatalogTransition.class);
            for (EncodedCatalog encoded : List.of(transition.base(), transition.survivor())) {
                Catalog catalog = encoded.decodeCatalog();
                Stream.concat(
                                catalog.indexes().stream(),
                                catalog.deletedIndexes().stream().map(DeletedIndex::index))
                        .flatMap(index -> index.generations().stream())
                        .forEach(generation -> Schema.of(generation.layout()));
            }
            return transition;
        } catch (RuntimeException e) {
            throw ApiException.illegalArgument(
                    "expected the catalogs [base] and [survivor] of GET /_history: " + e.getMessage());
        }
    }

    /** Home is read last, so that a region which follows it has no epoch that it lacks. */
    private CompletableFuture<RestResponse> describeHistory(RestRequest request) {
        return waiter.fetchReadPoint()
                .thenCompose(point -> home.callIdempotent(request, new GetCatalogRequest())
                        .handle((response, failure) -> formatHistory(
                                point.catalog(),
                                point.tick().seqNo(),
                                failure == null ? response.catalog().history().epochs() : null)));
    }

    /** Describes the region as it would be with every record of home, whichever history it serves. */
    private CompletableFuture<RestResponse> describeHomeHistory(RestRequest request) {
        return home.callIdempotent(request, new RefreshRequest())
                .thenCompose(position -> home.callIdempotent(request, new GetCatalogRequest())
                        .thenApply(response -> formatHistory(
                                response.catalog(),
                                position.seqNo(),
                                response.catalog().history().epochs())));
    }

    private RestResponse formatHistory(Catalog catalog, long seqNo, @Nullable List<History.Epoch> homeEpochs) {
        List<ServedIndex> indexes = describeActiveGenerations(catalog);
        return RestResponse.ofJson(
                200,
                Json.MAPPER.writeValueAsBytes(new RegionHistory(
                        context.node().region(),
                        seqNo,
                        catalog.history().epochs(),
                        homeEpochs,
                        listRelays(),
                        listRemoteRelays(),
                        indexes,
                        catalog.indexes().stream().collect(Collectors.toMap(IndexMetadata::id, IndexMetadata::changes)),
                        EncodedCatalog.encodeCatalog(catalog))));
    }

    private List<ServedIndex> describeActiveGenerations(Catalog catalog) {
        return ServedIndex.describeIndexes(catalog, context.node().region());
    }

    private <R> CompletableFuture<R> callRelay(RestRequest request, Request<R> call) {
        String node = request.getPathVariable("{node}");
        if (!listRelays().contains(node) && !listRemoteRelays().contains(node)) {
            throw ApiException.illegalArgument(
                    "unknown relay [" + node + "]; expected one of " + listRelays() + " or " + listRemoteRelays());
        }
        return context.endpoint().call(new Address(node, Role.RELAY), Lane.BULK, call, SCAN_TIMEOUT);
    }

    private CompletableFuture<RestResponse> describePastIndexes(RestRequest request) {
        return callRelay(request, new CatalogLookup(request.getParameter("at", Long::parseLong, 0L)))
                .thenApply(past -> past.catalog() == null
                        ? new PastIndexes(past.epochs(), null, null)
                        : new PastIndexes(
                                past.epochs(),
                                describeActiveGenerations(past.catalog()),
                                EncodedCatalog.encodeCatalog(past.catalog())))
                .thenApply(past -> RestResponse.ofJson(200, Json.MAPPER.writeValueAsBytes(past)));
    }

    private CompletableFuture<RestResponse> scanDeletes(RestRequest request) {
        DeleteScan scan = new DeleteScan(
                request.getParameter("index_id", Long::parseLong, 0L),
                request.getParameter("after", Long::parseLong, 0L),
                request.getBoolean("puts", false));
        return callRelay(request, scan)
                .thenApply(page -> RestResponse.ofJson(200, Json.MAPPER.writeValueAsBytes(page)));
    }

    /** Reads home's store, which also has the tombstones, with every write that was saved before the request. */
    private CompletableFuture<RestResponse> scanChanges(RestRequest request) {
        long indexId = request.getParameter("index_id", Long::parseLong, 0L);
        long afterSeqNo = request.getParameter("after", Long::parseLong, 0L);
        HashRange range = new HashRange(
                Integer.toUnsignedLong(request.getParameter("cursor", Integer::parseUnsignedInt, 0)),
                HashRange.HASH_COUNT);
        return home.callIdempotent(request, new RefreshRequest())
                .thenCompose(position -> home.callIdempotent(
                        request, new BackfillRequest(indexId, range, afterSeqNo, position.seqNo(), CHANGE_PAGE_BYTES)))
                .thenApply(chunk -> {
                    ObjectNode body = Json.MAPPER.createObjectNode();
                    RecordCodec.decodeRecords(chunk.payload()).stream()
                            .map(DocumentRecord.class::cast)
                            .min(Comparator.comparingLong(DocumentRecord::seqNo))
                            .ifPresent(record -> body.put("id", record.id()).put("seq_no", record.seqNo()));
                    long endHash = chunk.range().end();
                    body.put("cursor", endHash == HashRange.HASH_COUNT ? null : Long.toString(endHash));
                    return RestResponse.ofJson(200, body);
                });
    }

    /** Reads the same store as {@link #scanChanges}. */
    private CompletableFuture<RestResponse> readDocuments(RestRequest request) {
        long indexId = request.getParameter("index_id", Long::parseLong, 0L);
        JsonObjectReader body = new JsonObjectReader(request.parseBodyObject(), "body", "illegal_argument_exception");
        List<String> ids = body.listStrings("ids");
        body.rejectUnreadKeys();
        if (ids.size() > StoredDocuments.MAX_ID_COUNT) {
            throw ApiException.illegalArgument(
                    "[ids] has " + ids.size() + " elements, over the limit of " + StoredDocuments.MAX_ID_COUNT);
        }
        return home.callIdempotent(request, new RefreshRequest()).thenCompose(position -> {
            List<CompletableFuture<BackfillChunk>> chunks = ids.stream()
                    .map(HashRange::ofId)
                    .distinct()
                    .map(range -> home.callIdempotent(
                            request, new BackfillRequest(indexId, range, 0, position.seqNo(), CHANGE_PAGE_BYTES)))
                    .toList();
            return CompletableFuture.allOf(chunks.toArray(CompletableFuture[]::new))
                    .thenApply(_ -> chunks.stream()
                            .flatMap(chunk ->
                                    RecordCodec.decodeRecords(chunk.join().payload()).stream())
                            .map(DocumentRecord.class::cast)
                            .filter(record -> ids.contains(record.id()))
                            .toList())
                    .thenApply(records -> RestResponse.ofJson(
                            200, Json.MAPPER.writeValueAsBytes(StoredDocuments.fromRecords(records))));
        });
    }

    private List<String> listRelays() {
        return context.getTopology().listNodes(context.node().region(), Role.RELAY);
    }

    private List<String> listRemoteRelays() {
        Topology topology = context.getTopology();
        return topology.listRegions().stream()
                .filter(region -> !region.equals(context.node().region()))
                .flatMap(region -> topology.listVotingRelays(region).stream())
                .toList();
    }
}
