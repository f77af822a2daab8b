package dev.tidemark.rig.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.rig.bench.IncrementHistory.Count;
import dev.tidemark.tools.client.WriteResult;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class IncrementHistoryTest {
    private final IncrementHistory history = new IncrementHistory(4);

    private void addIncrement(long seqNo) {
        history.completeBulk(history.addBulk(), new int[] {0}, List.of(new WriteResult(200, seqNo, 1, "")));
    }

    @Test
    void countsReorderedAcknowledgementsBySeqNo() {
        LongStream.of(30, 10, 40, 20).forEach(this::addIncrement);
        assertThat(LongStream.of(9, 10, 29, 30, 40)
                        .mapToObj(watermark ->
                                history.countIncrements(0, watermark).savedCount()))
                .containsExactly(0, 1, 2, 3, 4);
    }

    @Test
    void isExactOnlyAtWatermarksPastTheEvictedIncrements() {
        LongStream.rangeClosed(1, 10).forEach(this::addIncrement);
        assertThat(history.countIncrements(0, 6)).isEqualTo(new Count(6, 0));
        assertThat(history.countIncrements(0, 5)).isEqualTo(new Count(0, 10));
    }
}
