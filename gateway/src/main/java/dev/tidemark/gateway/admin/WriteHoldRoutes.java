package dev.tidemark.gateway.admin;

import com.fasterxml.jackson.annotation.Nulls;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.WriteHold;
import dev.tidemark.gateway.http.RestRequest;
import dev.tidemark.gateway.http.RestResponse;
import dev.tidemark.gateway.http.Route;
import dev.tidemark.protocol.access.Access;
import dev.tidemark.protocol.home.CatalogChange;
import dev.tidemark.protocol.home.CheckWriteHoldRequest;
import dev.tidemark.protocol.home.CompleteWriteHoldRequest;
import dev.tidemark.protocol.home.ExportCoverage;
import dev.tidemark.protocol.home.GetCatalogRequest;
import dev.tidemark.protocol.home.RecordLoadedExportRequest;
import dev.tidemark.protocol.home.ReleaseWriteHoldRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.node.ObjectNode;

/** The endpoints that end the {@link WriteHold} of a restored home. All are idempotent. */
public record WriteHoldRoutes(HomeCalls home, String region) {
    /** A null element would fail on the leader's event loop. */
    private static final ObjectReader COVERAGE_READER = Json.MAPPER
            .rebuild()
            .changeDefaultNullHandling(nulls -> nulls.withContentNulls(Nulls.FAIL))
            .build()
            .readerFor(ExportCoverage.class);

    public List<Route> listRoutes() {
        return List.of(
                Route.of(
                        "POST /_write_hold/_release",
                        Access.ADMIN,
                        HomeCalls.TIMEOUT_PARAMETERS,
                        request -> changeHold(request, new ReleaseWriteHoldRequest())),
                Route.of(
                                "POST /_write_hold/_loaded",
                                Access.ADMIN,
                                HomeCalls.TIMEOUT_PARAMETERS,
                                request -> changeHold(request, parseLoadedExport(request)))
                        .withBody(),
                Route.of(
                                "POST /_write_hold/_complete",
                                Access.ADMIN,
                                HomeCalls.TIMEOUT_PARAMETERS,
                                request -> changeHold(
                                        request,
                                        new CompleteWriteHoldRequest(parseCoverage(request.parseBodyObject()))))
                        .withBody(),
                Route.of("POST /_write_hold/_check", Access.ADMIN, HomeCalls.TIMEOUT_PARAMETERS, this::checkRegions)
                        .withBody());
    }

    private CompletableFuture<RestResponse> checkRegions(RestRequest request) {
        return home.callIdempotent(request, new CheckWriteHoldRequest(parseCoverage(request.parseBodyObject())))
                .thenApply(result -> RestResponse.ofJson(200, Json.MAPPER.writeValueAsBytes(result)));
    }

    private ExportCoverage parseCoverage(JsonNode json) {
        try {
            ExportCoverage coverage = COVERAGE_READER.readValue(json.toString());
            return coverage.withGatewayRegion(region);
        } catch (JacksonException e) {
            throw ApiException.illegalArgument("invalid coverage of an export: " + e.getOriginalMessage());
        }
    }

    private RecordLoadedExportRequest parseLoadedExport(RestRequest request) {
        JsonObjectReader body = new JsonObjectReader(request.parseBodyObject(), "body", "illegal_argument_exception");
        JsonNode coverage = body.findNode("coverage");
        var loaded = new RecordLoadedExportRequest(
                body.getString("index"),
                body.listStrings("region_indices"),
                RestRequest.parseValue(
                        "shared_seq_no", body.getNode("shared_seq_no").toString(), Long::valueOf),
                coverage == null || coverage.isNull() ? null : parseCoverage(coverage));
        body.rejectUnreadKeys();
        if (!loaded.regionIndexNames().contains(loaded.indexName())) {
            throw ApiException.illegalArgument("[region_indices] must contain the value of [index]");
        }
        return loaded;
    }

    /** Sends {@code change} only to a leader that holds writes. */
    private CompletableFuture<RestResponse> changeHold(RestRequest request, CatalogChange change) {
        return home.callIdempotent(request, new GetCatalogRequest())
                .thenCompose(current -> current.catalog().writeHold() == null
                        ? CompletableFuture.completedFuture(formatResponse(current.catalog(), current.catalog()))
                        : home.callOnce(request, change)
                                .thenApply(changed -> formatResponse(current.catalog(), changed.catalog())));
    }

    private static RestResponse formatResponse(Catalog previous, Catalog current) {
        ObjectNode body = Json.MAPPER
                .createObjectNode()
                .put("released", previous.writeHold() != null && current.writeHold() == null);
        if (current.history().reseedSeqNo() > previous.history().reseedSeqNo()) {
            body.put("reseed_seq_no", current.history().reseedSeqNo());
        }
        putWriteHold(body, current.writeHold());
        return RestResponse.ofJson(200, body);
    }

    static void putWriteHold(ObjectNode body, @Nullable WriteHold hold) {
        if (hold != null) {
            ObjectNode target = body.putObject("write_hold")
                    .put("reason", WriteHold.DESCRIPTION)
                    .put("reseed_deferred", hold.reseedDeferred());
            hold.loadedIndexNames().forEach(target.putArray("loaded")::add);
            hold.pendingIndexNames().forEach(target.putArray("pending")::add);
        }
    }
}
