package dev.tidemark.core.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HistoryTest {
    @Test
    void findsThePositionAtWhichTwoHistoriesDiverge() {
        History prefix = History.EMPTY.appendEpoch(1, 1);
        History region = prefix.appendEpoch(2, 50);
        assertThat(region.findCommonSeqNo(90, region.appendEpoch(3, 95))).isEqualTo(90);
        assertThat(region.findCommonSeqNo(90, region.appendEpoch(3, 70))).isEqualTo(69);
        assertThat(region.findCommonSeqNo(90, prefix.appendEpoch(3, 30))).isEqualTo(29);
        assertThat(region.findCommonSeqNo(90, prefix.appendEpoch(3, 70))).isEqualTo(49);
        assertThat(region.findCommonSeqNo(20, prefix)).isEqualTo(20);
        assertThat(region.findCommonSeqNo(90, History.EMPTY.appendEpoch(3, 1))).isZero();
    }
}
