package dev.tidemark.core.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HistoryTest {
    @Test
    void sharesNoWriteAfterABackupThatWasRestoredTwice() {
        History restored = History.EMPTY.appendEpoch(1, 1).appendEpoch(new History.Epoch(2, 11, EpochCause.RESTORE));
        History first = restored.appendEpoch(new History.Epoch(3, 1_000, EpochCause.ELECTION));
        History second = restored.appendEpoch(new History.Epoch(4, 2_000, EpochCause.ELECTION));
        History rolledBack = first.appendEpoch(new History.Epoch(5, 1_200, EpochCause.ELECTION));

        assertThat(LostHistories.findSharedWriteSeqNo(first, 1_500, second)).isEqualTo(10);
        assertThat(LostHistories.findSharedWriteSeqNo(first, 1_500, rolledBack)).isEqualTo(1_199);
    }

    @Test
    void takesAStoredCauseOverTheIdAndTheLengthOfAnEpoch() {
        long id = LegacyEpochs.createRollbackEpochId(1);
        History elected = History.EMPTY.appendEpoch(new History.Epoch(id, 1, EpochCause.ELECTION));
        assertThat(elected.findPossibleRestoreSeqNo(1 + History.SKIPPED_SEQ_NO_COUNT))
                .isZero();

        History restored = elected.appendEpoch(new History.Epoch(2, 10, EpochCause.RESTORE));
        assertThat(restored.endsWithRestore(12)).isTrue();

        History rolledBack = restored.appendEpoch(new History.Epoch(3, 20, EpochCause.POSSIBLE_ROLLBACK));
        assertThat(rolledBack.endsWithRestore(21)).isFalse();
        assertThat(rolledBack.findRestoreSeqNo(21)).isEqualTo(10);
        assertThat(rolledBack.findPossibleRestoreSeqNo(21)).isEqualTo(20);
    }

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
