package dev.tidemark.home.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class RowCacheTest {
    @Test
    void returnsTheLastValueOrNothing() {
        Random random = new Random(1);
        Map<DocumentKey, byte[]> expected = new HashMap<>();
        int hitCount = 0;
        try (RowCache cache = new RowCache(8 << 10)) {
            for (int step = 0; step < 100_000; step++) {
                int number = random.nextInt(150);
                DocumentKey key =
                        new DocumentKey(random.nextInt(2), "x".repeat(number % 50 == 0 ? 3 * number : 0) + number);
                byte[] cached = cache.findValue(key.encodeKey());
                if (cached != null) {
                    assertThat(cached).isEqualTo(expected.get(key));
                    hitCount++;
                }
                byte[] value = new byte[random.nextInt(random.nextInt(10) == 0 ? 300 : 20)];
                random.nextBytes(value);
                cache.putValue(key.encodeKey(), value);
                expected.put(key, value);
            }
        }
        assertThat(hitCount).isBetween(50_000, 95_000);
    }

    @Test
    void neverReturnsATornOrOutdatedValue() {
        byte[] key = new DocumentKey(1, "a").encodeKey();
        AtomicLong written = new AtomicLong();
        try (RowCache cache = new RowCache(0)) {
            CompletableFuture<Void> writer = CompletableFuture.runAsync(() -> {
                for (long version = 1; version <= 500_000; version++) {
                    cache.putValue(
                            key,
                            ByteBuffer.allocate(96)
                                    .putLong(version)
                                    .putLong(88, version)
                                    .array());
                    cache.putValue(new DocumentKey(1, "b").encodeKey(), new byte[(int) (version % 64)]);
                    written.set(version);
                }
            });
            while (!writer.isDone()) {
                long minimumVersion = written.get();
                byte[] value = cache.findValue(key);
                if (value != null) {
                    ByteBuffer buffer = ByteBuffer.wrap(value);
                    assertThat(buffer.getLong(0)).isEqualTo(buffer.getLong(88)).isGreaterThanOrEqualTo(minimumVersion);
                }
            }
            writer.join();
            assertThat(cache.findValue(key)).isNotNull();
        }
    }
}
