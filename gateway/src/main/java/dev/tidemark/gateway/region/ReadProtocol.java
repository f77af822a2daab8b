package dev.tidemark.gateway.region;

import dev.tidemark.core.catalog.History;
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
import java.util.OptionalLong;
import java.util.Set;

/** The freshness parameters and headers of a read, and the headers of its response. Immutable. */
public final class ReadProtocol {
    public static final Set<String> FRESHNESS_PARAMETERS = Set.of("min_watermark", "max_lag", "freshness_timeout");

    private static final String MIN_WATERMARK_HEADER = "X-Tidemark-Min-Watermark";

    /** A value of {@code min_watermark}: {@code SEQ_NO}, or {@code SEQ_NO:EPOCH} with a hexadecimal epoch id. */
    private record MinWatermark(long seqNo, OptionalLong epochId) {}

    private final Duration defaultTimeout;

    public ReadProtocol(Settings settings) {
        defaultTimeout = settings.get(CoreSettings.FRESHNESS_TIMEOUT);
    }

    /** A demand that is given several times, as a parameter or as a header, takes the strictest value. */
    public FreshnessDemand parseDemand(RestRequest request) {
        List<MinWatermark> watermarks =
                request.parseAllValues("min_watermark", MIN_WATERMARK_HEADER, ReadProtocol::parseWatermark);
        List<Duration> lags = request.parseAllValues("max_lag", "X-Tidemark-Max-Lag", Units::parseDuration);
        long minWatermark = 0;
        List<History.Position> positions = new ArrayList<>();
        for (MinWatermark watermark : watermarks) {
            minWatermark = Math.max(minWatermark, watermark.seqNo());
            positions.add(
                    new History.Position(watermark.seqNo(), watermark.epochId().orElse(0)));
        }
        Duration maxLag = lags.isEmpty() ? null : Collections.min(lags);
        Duration timeout = request.getDuration("freshness_timeout", defaultTimeout);
        return minWatermark == 0 && maxLag == null
                ? FreshnessDemand.NONE
                : new FreshnessDemand(minWatermark, positions, maxLag, timeout);
    }

    private static MinWatermark parseWatermark(String text) {
        String[] parts = text.split(":", 2);
        long seqNo = Long.parseLong(parts[0]);
        if (seqNo < 0) {
            throw new IllegalArgumentException("expected a non-negative integer");
        }
        return new MinWatermark(
                seqNo,
                parts.length == 1 ? OptionalLong.empty() : OptionalLong.of(Long.parseUnsignedLong(parts[1], 16)));
    }

    /** Adds the {@code min_watermark} that only a history with the write at {@code position} meets, unless its {@code seqNo} is 0. */
    public static RestResponse addMinWatermarkHeader(RestResponse response, History.Position position) {
        return position.seqNo() == 0
                ? response
                : response.withHeader(
                        MIN_WATERMARK_HEADER, position.seqNo() + ":" + Long.toHexString(position.epochId()));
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
