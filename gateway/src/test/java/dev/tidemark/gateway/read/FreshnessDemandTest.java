package dev.tidemark.gateway.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.History;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FreshnessDemandTest {
    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "last write of the backup, 10, 7, 100, true",
        "lost write of the backup's epoch, 11, 7, 100, false",
        "write of a lost epoch, 50, 9, 100, false",
        "write of the new epoch, 100, 8, 100, true",
        "earlier write that the new leader has returned, 5, 8, 11, true",
        "watermark before that leader's epoch, 5, 8, 10, false",
        "bare position of the backup, 10, 0, 100, true",
        "bare position of the first lost write, 11, 0, 100, false",
        "last bare position that was skipped, 89, 0, 100, false",
        "bare position after the restore, 90, 0, 100, true"
    })
    void acceptsOnlyAHistoryThatHasTheWrite(
            String description, long seqNo, long epochId, long watermark, boolean expected) {
        History restored =
                History.EMPTY.appendEpoch(7, 1).appendEpoch(8, 11).appendSkippedRange(new History.SkippedRange(11, 89));
        var demand = new FreshnessDemand(seqNo, List.of(new History.Position(seqNo, epochId)), null, Duration.ZERO);

        assertThat(demand.acceptsHistory(restored, watermark)).as(description).isEqualTo(expected);
    }

    /** An expected failure: a home with a late clock has returned position 50 again. Once it passes, expect false. */
    @Test
    void acceptsABarePositionThatALostHistoryHasUsedToo() {
        History lost = History.EMPTY.appendEpoch(7, 1);
        var demand = new FreshnessDemand(50, List.of(new History.Position(50, 0)), null, Duration.ZERO);

        assertThat(demand.acceptsHistory(lost, 100)).isTrue();
    }
}
