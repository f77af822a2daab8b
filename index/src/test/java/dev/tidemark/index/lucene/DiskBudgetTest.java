package dev.tidemark.index.lucene;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.index.store.DiskPressure;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class DiskBudgetTest {
    private final AtomicBoolean backfilling = new AtomicBoolean();
    private long freeBytes = 1000;
    private long totalBytes = 1000;
    private final DiskBudget space = new DiskBudget(6, () -> freeBytes, () -> totalBytes, backfilling::get);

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

    @Test
    void pressureBeginsAtATenthAndEndsAboveIt() {
        assertThat(measurePressure(DiskPressure.NONE, 120)).isEqualTo(DiskPressure.NONE);
        assertThat(measurePressure(DiskPressure.NONE, 99)).isEqualTo(DiskPressure.LOW_SPACE);
        assertThat(measurePressure(DiskPressure.LOW_SPACE, 49)).isEqualTo(DiskPressure.CRITICAL);
        assertThat(measurePressure(DiskPressure.CRITICAL, 120)).isEqualTo(DiskPressure.LOW_SPACE);
        assertThat(measurePressure(DiskPressure.LOW_SPACE, 150)).isEqualTo(DiskPressure.NONE);
    }

    @Test
    void reservesAtMostOneGigabyte() {
        totalBytes = 1L << 40;
        assertThat(measurePressure(DiskPressure.NONE, 1L << 30)).isEqualTo(DiskPressure.NONE);
    }

    @Test
    void largeShardsStopFlushingAfterRebuildsAndBeforeSmallShards() throws IOException {
        assertThat(measurePressure(DiskPressure.NONE, 30)).isEqualTo(DiskPressure.CRITICAL);
        space.checkFlush(900);
        freeBytes = 20;
        assertThatThrownBy(() -> space.checkFlush(900)).hasMessageContaining("needs 25 free bytes");
        space.checkFlush(50);
    }

    private DiskPressure measurePressure(DiskPressure previous, long currentFreeBytes) {
        freeBytes = currentFreeBytes;
        return space.measurePressure(previous);
    }

    /** Aborts the merge after its first wait. */
    private boolean startsAtOnce(long byteCount) throws IOException {
        int[] pollCount = {0};
        space.reserveBytes(byteCount, () -> pollCount[0]++ > 0);
        space.releaseBytes(byteCount);
        return pollCount[0] == 1;
    }
}
