package dev.tidemark.index.segment;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.function.BinaryOperator;
import java.util.function.ToLongBiFunction;
import org.apache.lucene.util.IOFunction;
import org.jspecify.annotations.Nullable;

/** Caches values that depend on a {@link SegmentContent} alone, and are therefore valid at every tick. Thread-safe. */
public final class ContentCache<K, V> {
    private static final int ENTRY_OVERHEAD_BYTES = 256;

    private record EntryKey<K>(ContentKey segment, K key) {}

    private final Cache<EntryKey<K>, V> entries;

    /** {@code weigher} returns an entry's heap bytes. An entry expires when it has not been read for {@code retention}. */
    public ContentCache(long maxBytes, Duration retention, ToLongBiFunction<K, V> weigher) {
        entries = Caffeine.newBuilder()
                .maximumWeight(maxBytes)
                .weigher((EntryKey<K> key, V value) ->
                        Math.clamp(weigher.applyAsLong(key.key(), value) + ENTRY_OVERHEAD_BYTES, 0, Integer.MAX_VALUE))
                .expireAfterAccess(retention)
                .executor(Runnable::run)
                .build();
    }

    public @Nullable V findValue(SegmentContent content, K key) {
        return entries.getIfPresent(new EntryKey<>(content.getKey(), key));
    }

    /** Stores {@code value}, or what {@code merger} returns for the stored value and {@code value}. */
    public void mergeValue(SegmentContent content, K key, V value, BinaryOperator<V> merger) {
        entries.asMap().merge(new EntryKey<>(content.getKey(), key), value, merger);
    }

    /** Calls {@code loader} without a lock if the value is absent. Racing threads all return the first stored value. */
    public V loadValue(SegmentContent content, K key, IOFunction<SegmentContent, V> loader) throws IOException {
        V cached = findValue(content, key);
        if (cached != null) {
            return cached;
        }
        V loaded = loader.apply(content);
        return Objects.requireNonNullElse(
                entries.asMap().putIfAbsent(new EntryKey<>(content.getKey(), key), loaded), loaded);
    }
}
