package dev.tidemark.index.search;

import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.index.search.aggregation.PartialAggregate;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.apache.lucene.internal.hppc.BitMixer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The responses to searches that repeat while their shards do not change, which under writes is for one tick. It is a
 * table without collision handling, so a lookup takes no lock. See journal/search-cost.md. Thread-safe.
 */
final class ResponseCache {
    private static final int SLOT_COUNT = 1024;

    /** For the key, the address and the array headers of a hit. */
    private static final int OVERHEAD_BYTES_PER_HIT = 64;

    private final AtomicReferenceArray<@Nullable Entry> entries = new AtomicReferenceArray<>(SLOT_COUNT);

    /** The hash of each slot's last executed search. A race only changes which responses are stored. */
    private final int[] recentHashes = new int[SLOT_COUNT];

    private final LongAdder hitCount = new LongAdder();
    private final long maxEntryBytes;

    /** It refers to no reader, so it keeps no tick's documents reachable. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Entry(
            int hash, long[] readerIds, Layout layout, ShardSearchRequest request, ShardSearchResponse response) {
        boolean hasRequest(ShardSearchRequest other) {
            return request.exhaustive() == other.exhaustive()
                    && request.shards().equals(other.shards()) && request.indexName().equals(other.indexName())
                    && Arrays.equals(request.body(), other.body());
        }
    }

    ResponseCache(long maxBytes) {
        maxEntryBytes = maxBytes / SLOT_COUNT;
    }

    long getHitCount() {
        return hitCount.sum();
    }

    /**
     * Returns the result of {@code search}, or that of an equal request on the same readers.
     *
     * @param readerIds the {@link CachedShard#getReaderId} of each shard of {@code request} that has documents
     */
    ShardSearchResponse getResponse(
            ShardSearchRequest request, Layout layout, long[] readerIds, Supplier<ShardSearchResponse> search) {
        if (request.fetch() != null || request.body().length > maxEntryBytes) {
            return search.get();
        }
        int hash = BitMixer.mix32(
                Arrays.hashCode(request.body()) + request.shards().hashCode());
        int slot = hash & (SLOT_COUNT - 1);
        Entry entry = entries.get(slot);
        if (entry != null
                && entry.hash() == hash
                && Arrays.equals(entry.readerIds(), readerIds)
                && entry.hasRequest(request)
                && Objects.equals(entry.layout(), layout)) {
            hitCount.increment();
            return entry.response();
        }
        boolean repeated = recentHashes[slot] == hash;
        recentHashes[slot] = hash;
        ShardSearchResponse response = search.get();
        if (repeated
                && request.body().length + estimateBytes(response) <= maxEntryBytes
                && !mayDependOnTime(Json.MAPPER.readTree(request.body()))) {
            entries.set(slot, new Entry(hash, readerIds, layout, request, response));
        }
        return response;
    }

    private static long estimateBytes(ShardSearchResponse response) {
        long byteCount = PartialAggregate.sumHeapBytes(response.aggregates());
        for (int i = 0; i < response.hitKeys().size(); i++) {
            byteCount += (long) OVERHEAD_BYTES_PER_HIT
                    + response.hitKeys().get(i).length
                    + response.hitJsons().get(i).length;
        }
        return byteCount;
    }

    /** The time is {@code now} in date math, the default origin of a decay, and the default seed of a random score. */
    private static boolean mayDependOnTime(JsonNode json) {
        if (json.isString()) {
            return json.asString().contains("now");
        }
        return (json.has("scale") && !json.hasNonNull("origin"))
                || (json.has("random_score") && !json.get("random_score").hasNonNull("seed"))
                || json.valueStream().anyMatch(ResponseCache::mayDependOnTime);
    }
}
