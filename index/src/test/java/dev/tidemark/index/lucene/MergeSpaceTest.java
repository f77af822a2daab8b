package dev.tidemark.index.lucene;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class MergeSpaceTest {
    private final AtomicBoolean backfilling = new AtomicBoolean();
    private long freeBytes = 1000;
    private final MergeSpace space = new MergeSpace(6, () -> freeBytes, backfilling::get);

    @Test
    void mergeWaitsUntilAnotherReleasesItsSpace() throws IOException {
        assertThat(startsAtOnce(500)).isTrue();
        space.reserveBytes(500, () -> false);
        assertThat(startsAtOnce(500)).isFalse();
        assertThat(startsAtOnce(200)).isTrue();
        space.releaseBytes(500);
        assertThat(startsAtOnce(500)).isTrue();
    }

    @Test
    void largestMergesTakeTurnsAndSmallerOnesPass() throws IOException {
        freeBytes = 1L << 40;
        space.reserveBytes(1L << 30, () -> false);
        assertThat(startsAtOnce(1L << 30)).isFalse();
        assertThat(startsAtOnce(100 << 20)).isTrue();
        space.releaseBytes(1L << 30);
        assertThat(startsAtOnce(1L << 30)).isTrue();
    }

    @Test
    void backfillLeavesLessSpaceToMerges() throws IOException {
        backfilling.set(true);
        assertThat(startsAtOnce(500)).isFalse();
        assertThat(startsAtOnce(300)).isTrue();
    }

    /** Aborts the merge after its first wait. */
    private boolean startsAtOnce(long byteCount) throws IOException {
        int[] pollCount = {0};
        space.reserveBytes(byteCount, () -> pollCount[0]++ > 0);
        space.releaseBytes(byteCount);
        return pollCount[0] == 1;
    }
}
