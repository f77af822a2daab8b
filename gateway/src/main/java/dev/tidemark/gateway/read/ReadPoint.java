package dev.tidemark.gateway.read;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.record.Tick;
import org.jspecify.annotations.Nullable;

/**
 * The position at which a read was answered, and its freshness when the answer was complete.
 *
 * @param catalog the catalog at {@code tick}
 * @param lagMs null if no bound is known
 * @param preview whether {@code catalog} shows the generation that the client named as the active one
 */
public record ReadPoint(
        String region, Tick tick, Catalog catalog, @Nullable Long lagMs, boolean stale, boolean preview) {
    public static final String WRITE_HOLD_REASON =
            "this region lacks the writes that home has lost, and answers no read until home's write hold ends; run 'tidemark recover'";

    public ReadPoint(String region, Tick tick, Catalog catalog, @Nullable Long lagMs, boolean stale) {
        this(region, tick, catalog, lagMs, stale, false);
    }
}
