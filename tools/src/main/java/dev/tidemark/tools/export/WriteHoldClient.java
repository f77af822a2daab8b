package dev.tidemark.tools.export;

import dev.tidemark.core.Json;
import dev.tidemark.protocol.home.CheckWriteHoldRequest;
import dev.tidemark.protocol.home.ExportCoverage;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestResponse;
import dev.tidemark.tools.client.RestTarget;
import java.io.IOException;
import java.time.Duration;
import tools.jackson.databind.JsonNode;

/** The requests by which home compares exports with the regions' reports, and ends its write hold. */
public record WriteHoldClient(RestTarget gateway) {
    /** Far above the time in which a reachable region finds a new home and compares its history. */
    public static final Duration REGION_TIMEOUT = Duration.ofSeconds(30);

    public CheckWriteHoldRequest.Result checkRegions(ExportCoverage coverage) throws IOException {
        return Json.MAPPER.treeToValue(
                sendRequest("_check", coverage).requireJson(), CheckWriteHoldRequest.Result.class);
    }

    /** Fails, and leaves the hold in force, unless every region confirms {@code coverage}. */
    public JsonNode completeHold(ExportCoverage coverage) throws IOException {
        return sendRequest("_complete", coverage).requireJson();
    }

    /** Repeats the request while home awaits the report of a region. */
    RestResponse sendRequest(String endpoint, Object body) throws IOException {
        long startNanos = System.nanoTime();
        for (int attempt = 0; ; attempt++) {
            RestResponse response = gateway.executeWithRetries(
                    RestRequest.create("POST", "/_write_hold/" + endpoint, body), IndexExport.RETRY_TIMEOUT);
            if (response.status() != 409
                    || !response.describe().contains("write_hold_unknown_region_exception")
                    || System.nanoTime() - startNanos > REGION_TIMEOUT.toNanos()) {
                return response;
            }
            RestTarget.sleepBeforeRetry(attempt);
        }
    }
}
