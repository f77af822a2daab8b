package dev.tidemark.gateway.changes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.catalog.History;
import dev.tidemark.core.record.Batch;
import dev.tidemark.core.record.RecordCodec;
import dev.tidemark.core.record.Tick;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChangeCursorTest {
    private static final History RESTORED_HISTORY =
            History.EMPTY.appendEpoch(7, 1).appendEpoch(8, 101);

    @Test
    void expiresPositionsOfALostHistory() {
        new ChangeCursor(3, 100, 7).checkHistory(RESTORED_HISTORY, 5_000);
        for (ChangeCursor cursor :
                List.of(new ChangeCursor(3, 101, 7), new ChangeCursor(3, 9_000, 7), new ChangeCursor(3, 200, 9))) {
            assertThatThrownBy(() -> cursor.checkHistory(RESTORED_HISTORY, 5_000))
                    .hasMessageContaining("another history");
        }
        assertThatThrownBy(() ->
                        new ChangeCursor(3, 100, 7).checkHistory(new History(RESTORED_HISTORY.epochs(), 101), 5_000))
                .hasMessageContaining("re-seeded");
    }

    @Test
    void expiresAPositionOfAnotherClusterAboveTheWatermark() {
        ChangeCursor cursor = ChangeCursor.decodeCursor(new ChangeCursor(3, 100, 7)
                .advanceTo(200, RESTORED_HISTORY)
                .withVisibilityFingerprint(SourceVisibility.ALL.fingerprint())
                .encodeCursor());

        cursor.checkHistory(History.EMPTY.appendEpoch(7, 1), 50);
        assertThatThrownBy(() -> cursor.checkHistory(History.EMPTY.appendEpoch(9, 1), 50))
                .hasMessageContaining("another cluster");
    }

    @Test
    void recognizesPositionsThatARestoreHasSkipped() {
        Tick tick = new Tick(5_000, 9, 1);
        ChangeBatch batch =
                new ChangeBatch(new Batch(101, 5_000, tick, RecordCodec.encodeRecords(List.of(tick), false)));
        assertThat(batch.skipsPosition(100)).isFalse();
        assertThat(batch.skipsPosition(101)).isTrue();
    }

    @Test
    void readsBothFormatVersions() {
        ChangeCursor cursor = new ChangeCursor(3, 100, -7);
        assertThat(cursor.encodeCursor()).startsWith("AQ").hasSize(39);
        ChangeCursor newCursor = cursor.withVisibilityFingerprint(SourceVisibility.ALL.fingerprint());
        assertThat(ChangeCursor.decodeCursor(newCursor.encodeCursor())).isEqualTo(newCursor);
    }

    @Test
    void refusesAnAlteredCursor() {
        ChangeCursor cursor = new ChangeCursor(3, 100, -7);
        assertThat(ChangeCursor.decodeCursor(cursor.encodeCursor())).isEqualTo(cursor);
        assertThatThrownBy(() -> ChangeCursor.decodeCursor(cursor.encodeCursor().replaceFirst("AAAA", "AAAB")))
                .isInstanceOf(IllegalArgumentException.class);
    }
}
