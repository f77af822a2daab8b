package dev.tidemark.index.lucene;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.index.store.DiskPressure;
import java.io.IOException;
import org.apache.lucene.index.MergePolicy;
import org.junit.jupiter.api.Test;

class DiskBudgetTest {
    private boolean background;
    private long freeBytes = 1000;
    private long totalBytes = 1000;
    private final DiskBudget space = new DiskBudget(6, () -> freeBytes, () -> totalBytes);

    @Test
    void mergeWaitsUntilAnotherReleasesItsSpace() throws IOException {
        assertThat(startsAtOnce(500)).isTrue();
        DiskBudget.Reservation reservation = reserveBytes(500);
        assertThat(startsAtOnce(500)).isFalse();
        assertThat(startsAtOnce(200)).isTrue();
        reservation.close();
        assertThat(startsAtOnce(500)).isTrue();
    }

    @Test
    void largestMergesRunSeriallyWithoutBlockingSmallerOnes() throws IOException {
        freeBytes = 1L << 40;
        DiskBudget.Reservation reservation = reserveBytes(1L << 30);
        assertThat(startsAtOnce(1L << 30)).isFalse();
        assertThat(startsAtOnce(100 << 20)).isTrue();
        reservation.close();
        assertThat(startsAtOnce(1L << 30)).isTrue();
    }

    @Test
    void backgroundMergesGetLessSpace() throws IOException {
        background = true;
        assertThatThrownBy(() -> startsAtOnce(500)).isInstanceOf(MergePolicy.MergeAbortedException.class);
        assertThat(startsAtOnce(300)).isTrue();
    }

    @Test
    void servingMergeNeverWaitsForABackgroundMerge() throws IOException {
        freeBytes = 10L << 30;
        background = true;
        reserveBytes(3L << 30);
        background = false;
        assertThat(startsAtOnce(7L << 30)).isTrue();
    }

    @Test
    void backgroundMergeWaitsForTheSpaceOfServingMerges() throws IOException {
        reserveBytes(600);
        background = true;
        assertThat(startsAtOnce(200)).isFalse();
        assertThat(startsAtOnce(100)).isTrue();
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

    @Test
    void reportsADiskAsFullIfItsLargestReplicaCannotFlush() {
        freeBytes = 20;

        assertThat(space.createUsage(950, 900).failed()).isTrue();
        assertThat(space.createUsage(950, 50).failed()).isFalse();
    }

    @Test
    void abortsAMergeThatIsLargerThanTheDisk() {
        assertThatThrownBy(() -> startsAtOnce(2 * totalBytes)).isInstanceOf(MergePolicy.MergeAbortedException.class);
    }

    private DiskPressure measurePressure(DiskPressure previous, long currentFreeBytes) {
        freeBytes = currentFreeBytes;
        return space.measurePressure(previous);
    }

    private DiskBudget.Reservation reserveBytes(long byteCount) throws IOException {
        return space.reserveBytes(byteCount, () -> background, () -> false);
    }

    /** Aborts the merge after its first wait. */
    private boolean startsAtOnce(long byteCount) throws IOException {
        int[] pollCount = {0};
        space.reserveBytes(byteCount, () -> background, () -> pollCount[0]++ > 0)
                .close();
        return pollCount[0] == 1;
    }
}
