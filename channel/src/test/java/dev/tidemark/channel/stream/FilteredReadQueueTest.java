package dev.tidemark.channel.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FilteredReadQueueTest {
    @Test
    void runsThreeReadsAtOnceAndThenThoseNearestToTheHead() {
        FilteredReadQueue queue = new FilteredReadQueue();
        List<Long> startedSeqNos = new ArrayList<>();
        ArrayDeque<Runnable> completions = new ArrayDeque<>();
        for (long seqNo : new long[] {10, 20, 30, 40, 90, 50}) {
            queue.submitRead(seqNo, onEnded -> {
                startedSeqNos.add(seqNo);
                completions.add(onEnded);
            });
        }
        assertThat(startedSeqNos).containsExactly(10L, 20L, 30L);
        while (!completions.isEmpty()) {
            completions.remove().run();
            assertThat(completions).hasSizeLessThanOrEqualTo(3);
        }
        assertThat(startedSeqNos).containsExactly(10L, 20L, 30L, 90L, 50L, 40L);
    }
}
