package dev.tidemark.gateway.region;

import dev.tidemark.core.config.CoreSettings;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Units;
import dev.tidemark.gateway.http.RestRequest;
import dev.tidemark.gateway.http.RestResponse;
import dev.tidemark.gateway.read.FreshnessDemand;
import dev.tidemark.gateway.read.ReadPoint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The freshness parameters and headers of a read, and the headers of its response. Immutable. */
public final class ReadProtocol {
    public static final Set<String> FRESHNESS_PARAMETERS = Set.of("min_watermark", "max_lag", "freshness_timeout");

    private final Duration defaultTimeout;

    public ReadProtocol(Settings settings) {
        defaultTimeout = settings.get(CoreSettings.FRESHNESS_TIMEOUT);
    }

    /** A demand that is given several times, as a parameter or as a header, takes the strictest value. */
    public FreshnessDemand parseDemand(RestRequest request) {
        List<Long> watermarks =
                request.parseAllValues("min_watermark", "X-Tidemark-Min-Watermark", ReadProtocol::parseWatermark);
        List<Duration> lags = request.parseAllValues("max_lag", "X-Tidemark-Max-Lag", Units::parseDuration);
        long minWatermark = watermarks.isEmpty() ? 0 : Collections.max(watermarks);
        Duration maxLag = lags.isEmpty() ? null : Collections.min(lags);
        Duration timeout = request.getDuration("freshness_timeout", defaultTimeout);
        return minWatermark == 0 && maxLag == null
                ? FreshnessDemand.NONE
                : new FreshnessDemand(minWatermark, maxLag, timeout);
    }

    private static long parseWatermark(String text) {
        long watermark = Long.parseLong(text);
        if (watermark < 0) {
            throw new IllegalArgumentException("expected a non-negative integer");
        }
        return watermark;
    }

    /** Adds the replication headers; {@code generation} is 0 if the read named no existing index. */
    public static RestResponse addHeaders(RestResponse response, ReadPoint point, long generation) {
        List<Map.Entry<String, String>> headers = new ArrayList<>(response.headers());
        headers.add(Map.entry("X-Tidemark-Watermark", Long.toString(point.tick().seqNo())));
        headers.add(Map.entry("X-Tidemark-Generation", Long.toString(generation)));
        headers.add(Map.entry("X-Tidemark-Lag-Ms", String.valueOf(point.lagMs())));
        headers.add(Map.entry("X-Tidemark-Stale", Boolean.toString(point.stale())));
        return new RestResponse(response.status(), response.contentType(), response.body(), headers);
    }
}
