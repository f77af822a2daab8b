package dev.tidemark.gateway.read;

import dev.tidemark.core.catalog.History;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The freshness that a read demands.
 *
 * @param positions the records that the history of the read point must contain. One with the epoch id 0 may be of any epoch.
 * @param timeout how long the region may wait to meet the demand
 */
public record FreshnessDemand(
        long minWatermark,
        List<History.Position> positions,
        @Nullable Duration maxLag,
        Duration timeout) {
    public static final FreshnessDemand NONE = new FreshnessDemand(0, null, Duration.ZERO);

    public FreshnessDemand(long minWatermark, @Nullable Duration maxLag, Duration timeout) {
        this(minWatermark, List.of(), maxLag, timeout);
    }

    /** Returns whether {@code history} contains each of {@link #positions} at {@code watermark}. */
    public boolean acceptsHistory(History history, long watermark) {
        return positions.isEmpty()
                || positions.stream()
                        .allMatch(position -> position.epochId() == 0
                                ? !history.hasSkipped(position.seqNo())
                                : history.containsPosition(position, watermark));
    }
}
