package dev.tidemark.index.store;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DiskPressureTest {
    @Test
    void beginsAtATenthAndEndsAboveIt() {
        assertThat(DiskPressure.NONE.update(120, 1000)).isEqualTo(DiskPressure.NONE);
        assertThat(DiskPressure.NONE.update(99, 1000)).isEqualTo(DiskPressure.LOW_SPACE);
        assertThat(DiskPressure.LOW_SPACE.update(49, 1000)).isEqualTo(DiskPressure.CRITICAL);
        assertThat(DiskPressure.CRITICAL.update(120, 1000)).isEqualTo(DiskPressure.LOW_SPACE);
        assertThat(DiskPressure.LOW_SPACE.update(150, 1000)).isEqualTo(DiskPressure.NONE);
    }

    @Test
    void reservesAtMostOneGigabyte() {
        assertThat(DiskPressure.NONE.update(1L << 30, 1L << 40)).isEqualTo(DiskPressure.NONE);
    }
}
