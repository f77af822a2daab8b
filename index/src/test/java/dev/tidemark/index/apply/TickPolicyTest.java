package dev.tidemark.index.apply;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.tidemark.core.record.Batch;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.Tick;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TickPolicyTest {
    @Test
    void skipsOnlyLowLevelsAndEndsAtTheLastTick() {
        assertThat(listOpenedTicks(5, 23, 0)).containsExactly(16L, 20L, 22L, 23L);
    }

    @Test
    void neverSkipsThePoint() {
        assertThat(listOpenedTicks(5, 17, 7)).containsExactly(7L, 16L, 17L);
    }

    @Test
    void rejectsABatchThatDoesNotContinueThePrefix() {
        BatchQueue queue = new BatchQueue(4);
        assertThatIllegalStateException().isThrownBy(() -> queue.addBatch(createTickBatch(6)));
        assertThatIllegalStateException().isThrownBy(() -> queue.addBatch(createTickBatch(4)));
    }

    @Test
    void appliesOnlyTheLastRecordPerIdAfterTheAppliedPosition() throws IOException {
        List<DocumentRecord> applied = new ArrayList<>();
        List<Batch> batches = List.of(
                Batch.encodeRecords(List.of(createDelete(1, "applied"), createDelete(2, "hot"))),
                Batch.encodeRecords(List.of(createDelete(3, "cold"), createDelete(4, "hot"))));
        ApplyStep.applyBatches(batches, 1, applied::add);
        assertThat(applied).containsExactlyInAnyOrder(createDelete(3, "cold"), createDelete(4, "hot"));
    }

    private static List<Long> listOpenedTicks(long firstNumber, long lastNumber, long pointSeqNo) {
        BatchQueue queue = new BatchQueue(firstNumber - 1);
        for (long number = firstNumber; number <= lastNumber; number++) {
            queue.addBatch(createTickBatch(number));
        }
        List<Long> opened = new ArrayList<>();
        for (List<Batch> step = queue.takeStep(pointSeqNo); !step.isEmpty(); step = queue.takeStep(pointSeqNo)) {
            opened.add(step.getLast().lastSeqNo());
        }
        return opened;
    }

    private static Batch createTickBatch(long number) {
        return Batch.encodeRecords(List.of(new Tick(number, number, 0)));
    }

    private static DocumentRecord createDelete(long seqNo, String id) {
        return new DocumentRecord.Delete(seqNo, 1, id, seqNo);
    }
}
