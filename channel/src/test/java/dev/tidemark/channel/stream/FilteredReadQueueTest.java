package dev.tidemark.channel.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FilteredReadQueueTest {
    private final List<Long> startedSeqNos = new ArrayList<>();
    private final List<Long> results = new ArrayList<>();
    private final ArrayDeque<Runnable> completions = new ArrayDeque<>();
    private final FilteredReadQueue<Long> queue = new FilteredReadQueue<>((seqNo, callback) -> {
        startedSeqNos.add(seqNo);
        completions.add(() -> callback.accept(seqNo));
    });

    @Test
    void runsThreeReadsAtOnceAndThenThoseNearestToTheHead() {
        List.of(10L, 20L, 30L, 40L, 90L, 50L).forEach(seqNo -> queue.submitRead(seqNo, false, results::add));
        assertThat(startedSeqNos).containsExactly(10L, 20L, 30L);
        completeReads();
        assertThat(startedSeqNos).containsExactly(10L, 20L, 30L, 90L, 50L, 40L);
    }

    @Test
    void sharesARunningOrWaitingReadOfTheSamePosition() {
        List.of(10L, 20L, 30L, 40L, 10L, 40L).forEach(seqNo -> queue.submitRead(seqNo, false, results::add));
        completeReads();
        assertThat(startedSeqNos).containsExactly(10L, 20L, 30L, 40L);
        assertThat(results).containsExactly(10L, 10L, 20L, 30L, 40L, 40L);
    }

    @Test
    void readsForAServingShardThatIsFarBehindBeforeAnyBackgroundShard() {
        List.of(91L, 92L, 93L, 94L, 95L, 10L).forEach(seqNo -> queue.submitRead(seqNo, true, results::add));
        queue.submitRead(10, false, results::add);
        completeReads();
        assertThat(startedSeqNos).containsExactly(91L, 92L, 93L, 10L, 95L, 94L);
        assertThat(results).containsExactly(91L, 92L, 93L, 10L, 10L, 95L, 94L);
    }

    private void completeReads() {
        while (!completions.isEmpty()) {
            completions.remove().run();
            assertThat(completions).hasSizeLessThanOrEqualTo(3);
        }
    }
}
