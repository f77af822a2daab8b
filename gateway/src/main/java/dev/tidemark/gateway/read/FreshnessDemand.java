package dev.tidemark.gateway.read;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The freshness that a read demands.
 *
 * @param timeout how long the region may wait to meet the demand
 */
public record FreshnessDemand(long minWatermark, @Nullable Duration maxLag, Duration timeout) {
    public static final FreshnessDemand NONE = new FreshnessDemand(0, null, Duration.ZERO);
}
