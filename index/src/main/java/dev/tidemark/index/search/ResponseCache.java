package dev.tidemark.index.search;

import dev.tidemark.core.catalog.Layout;
import dev.tidemark.protocol.shard.ShardSearchRequest;
import dev.tidemark.protocol.shard.ShardSearchResponse;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.apache.lucene.internal.hppc.BitMixer;
import org.jspecify.annotations.Nullable;

/**
 * The responses to searches that repeat while their shards do not change, which under writes is for one tick. Its tables have
 * no collision handling, so a lookup takes no lock. See journal/search-cost.md. Thread-safe.
 */
final class ResponseCache {
    /** Small responses, such as counts and facets without hits, have a table with more slots. */
    private static final int[] SLOT_COUNTS = {8192, 512};

    private static final int RECENT_HASH_COUNT = 1 << 14;

    /** The hashes of recent searches, indexed by their low bits. A race only changes which responses are stored. */
    private final int[] recentHashes = new int[RECENT_HASH_COUNT];

    private final Table[] tables = new Table[SLOT_COUNTS.length];
    private final LongAdder hitCount = new LongAdder();

    private record Table(AtomicReferenceArray<@Nullable Entry> entries, long maxEntryBytes) {
        int selectSlot(int hash) {
            return hash & (entries.length() - 1);
        }
    }

    /** The result of an execution. One that {@code dependsOnTime} is not stored. */
    record Result(ShardSearchResponse response, boolean dependsOnTime) {}

    /** An entry refers to no reader, so it keeps no tick's documents reachable, and only weakly to its layout, which can take megabytes. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Entry(
            int hash,
            long[] readerIds,
            WeakReference<Layout> layout,
            ShardSearchRequest request,
            ShardSearchResponse response) {}

    ResponseCache(long maxBytes) {
        Arrays.setAll(
                tables,
                i -> new Table(new AtomicReferenceArray<>(SLOT_COUNTS[i]), maxBytes / tables.length / SLOT_COUNTS[i]));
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
            ShardSearchRequest request, Layout layout, long[] readerIds, Supplier<Result> search) {
        if (request.fetch() != null) {
            return search.get().response();
        }
        int hash = BitMixer.mix32(
                Arrays.hashCode(request.body()) + request.shards().hashCode());
        for (Table table : tables) {
            Entry entry = table.entries().get(table.selectSlot(hash));
            if (entry != null
                    && entry.hash() == hash
                    && Arrays.equals(entry.readerIds(), readerIds)
                    && entry.request().isRepeatedBy(request)
                    && Objects.equals(entry.layout().get(), layout)) {
                hitCount.increment();
                return entry.response();
            }
        }
        Result result = search.get();
        if (!result.dependsOnTime()) {
            maybeStoreEntry(new Entry(hash, readerIds, new WeakReference<>(layout), request, result.response()));
        }
        return result.response();
    }

    private void maybeStoreEntry(Entry entry) {
        int hashIndex = entry.hash() & (RECENT_HASH_COUNT - 1);
        if (recentHashes[hashIndex] != entry.hash()) {
            recentHashes[hashIndex] = entry.hash();
            return;
        }
        long byteCount = entry.request().body().length + entry.response().estimateHeapBytes();
        for (Table table : tables) {
            if (byteCount <= table.maxEntryBytes()) {
                table.entries().set(table.selectSlot(entry.hash()), entry);
                return;
            }
        }
    }
}
