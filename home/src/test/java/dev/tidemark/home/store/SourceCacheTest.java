package dev.tidemark.home.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SourceCacheTest {
    @Test
    void returnsRecentValuesAndNeverAnOverwrittenOne() {
        Random random = new Random(1);
        int hitCount = 0;
        try (SourceCache cache = new SourceCache(1 << 20)) {
            for (long seqNo = 1; seqNo <= 20_000; seqNo++) {
                cache.addValue(createValue(seqNo));
                long earlierSeqNo = seqNo - random.nextInt(4_000);
                byte[] cached = cache.findValue(earlierSeqNo);
                if (cached != null) {
                    assertThat(cached).isEqualTo(createValue(earlierSeqNo));
                    hitCount++;
                }
            }
            assertThat(cache.findValue(20_001)).isNull();
        }
        assertThat(hitCount).isBetween(4_000, 12_000);
    }

    /** One value in a hundred is about as large as the limit. */
    private static byte[] createValue(long seqNo) {
        Random random = new Random(seqNo);
        byte[] value = new byte[(seqNo % 100 == 0 ? 16_000 : Long.BYTES) + random.nextInt(800)];
        random.nextBytes(value);
        return ByteBuffer.wrap(value).putLong(seqNo).array();
    }
}
