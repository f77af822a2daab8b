package dev.tidemark.gateway.read;

import dev.tidemark.core.catalog.History;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The freshness that a read demands.
 *
 * @param epochIds the epochs that the history of the read point must contain
 * @param timeout how long the region may wait to meet the demand
 */
public record FreshnessDemand(
        long minWatermark, List<Long> epochIds, @Nullable Duration maxLag, Duration timeout) {
    public static final FreshnessDemand NONE = new FreshnessDemand(0, null, Duration.ZERO);

    public FreshnessDemand(long minWatermark, @Nullable Duration maxLag, Duration timeout) {
        this(minWatermark, List.of(), maxLag, timeout);
    }

    /** Returns whether {@code history} has entered each of {@link #epochIds} at {@code watermark}. */
    public boolean acceptsHistory(History history, long watermark) {
        return epochIds.isEmpty()
                || history.epochs().stream()
                        .filter(epoch -> epoch.firstSeqNo() <= watermark)
                        .map(History.Epoch::id)
                        .toList()
                        .containsAll(epochIds);
    }
}
