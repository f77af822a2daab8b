package dev.tidemark.gateway.changes;

import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.gateway.read.ReadSession;
import dev.tidemark.gateway.read.RegionReader;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/** Confirms that an index is searchable at a read point, which can pass a lost or incomplete shard. Consumers share one probe per watermark and second. Thread-safe. */
final class ShardProbes {
    private static final Duration MAX_AGE = Duration.ofSeconds(1);

    private final Map<Long, CompletableFuture<?>> probesByIndexId = new HashMap<>();
    private final LongSupplier nanoClock;
    private long watermark;
    private long expiryNanos;

    ShardProbes(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        expiryNanos = nanoClock.getAsLong();
    }

    /** Fails as a search of {@code index} in {@code session} would. */
    synchronized CompletableFuture<?> probeShards(IndexMetadata index, ReadSession session) {
        if (watermark != session.getWatermark() || nanoClock.getAsLong() - expiryNanos > 0) {
            expiryNanos = nanoClock.getAsLong() + MAX_AGE.toNanos();
            watermark = session.getWatermark();
            probesByIndexId.clear();
        }
        CompletableFuture<?> probe = probesByIndexId.get(index.id());
        if (probe == null || probe.isCompletedExceptionally()) {
            probe = session.scatter(
                    index.listShards(session.getActiveGeneration(index)),
                    true,
                    shards -> RegionReader.createEmptyLookup(session.getWatermark(), shards));
            probesByIndexId.put(index.id(), probe);
        }
        return probe;
    }
}
