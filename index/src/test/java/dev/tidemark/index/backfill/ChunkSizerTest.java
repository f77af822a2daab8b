package dev.tidemark.index.backfill;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ChunkSizerTest {
    @Test
    void documentAboveTheChunkLimitDoesNotShrinkTheWidthBelowItsSpacing() {
        ChunkSizer sizer = new ChunkSizer();
        sizer.recordReceivedChunk(1_000_000, 2500);
        assertThat(sizer.estimateChunkWidth()).isBetween(500_000L, 1_000_000L);
    }

    @Test
    void emptyChunksWidenTheRequests() {
        ChunkSizer sizer = new ChunkSizer();
        sizer.recordReceivedChunk(1000, 1);
        for (int i = 0; i < 20; i++) {
            sizer.recordReceivedChunk(sizer.estimateChunkWidth(), 0);
        }
        assertThat(sizer.estimateChunkWidth()).isGreaterThan(1L << 32);
    }
}
