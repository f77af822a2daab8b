package dev.tidemark.index.apply;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.tidemark.core.catalog.History;
import dev.tidemark.core.record.Batch;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.Tick;
import dev.tidemark.index.store.ShardState;
import dev.tidemark.index.store.Snapshot;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TickPolicyTest {
    @Test
    void skipsOnlyLowLevelsAndEndsAtTheLastTick() {
        assertThat(listOpenedTicks(5, 23, 0)).containsExactly(8L, 16L, 20L, 22L, 23L);
    }

    @Test
    void takesLongStepsBeforeThePoint() {
        assertThat(listOpenedTicks(5, 70, 100)).containsExactly(64L, 68L, 70L);
    }

    @Test
    void takesLongStepsThroughALongQueue() {
        assertThat(listOpenedTicks(1, 10_000, 0))
                .startsWith(1024L)
                .endsWith(10_000L)
                .hasSizeLessThan(80);
    }

    @Test
    void keepsEveryTickUntilARelayCanHavePublishedIt() {
        for (long number = 16; number < 300; number++) {
            assertThat(listHeldTicks(number)).contains(number - 15);
        }
    }

    /** The slow replica starts each step with {@code lagTickCount} ticks in its queue. */
    @ParameterizedTest
    @ValueSource(ints = {20, 40, 100})
    void sharesEveryEighthTickWithAReplicaThatIsBehind(int lagTickCount) {
        BatchQueue queue = new BatchQueue(0);
        long headNumber = 0;
        long pointNumber = 0;
        for (long openedNumber = 0; openedNumber < 300; ) {
            while (headNumber < openedNumber + lagTickCount) {
                queue.addBatch(createTickBatch(++headNumber));
            }
            openedNumber = queue.takeStep(pointNumber).getLast().lastSeqNo();
            assertThat(openedNumber - pointNumber).isLessThanOrEqualTo(8);
            if (listHeldTicks(openedNumber + lagTickCount).contains(openedNumber)) {
                pointNumber = openedNumber;
            }
        }
    }

    @Test
    void holdsFewTicksThroughALongStallOfThePoint() {
        assertThat(listHeldTicks(20_000)).hasSizeLessThan(60);
    }

    @Test
    void neverSkipsThePoint() {
        assertThat(listOpenedTicks(5, 17, 7)).containsExactly(7L, 8L, 16L, 17L);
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
        ApplyStep.applyBatches(batches, record -> record.seqNo() > 1, applied::add);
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

    /** Returns the ticks of a replica that has opened all through {@code lastNumber}, while the point stayed at 0. */
    private static List<Long> listHeldTicks(long lastNumber) {
        // Only equals is called, and no two ticks share a snapshot.
        Snapshot snapshot = (Snapshot) Proxy.newProxyInstance(
                Snapshot.class.getClassLoader(), new Class<?>[] {Snapshot.class}, (_, _, _) -> false);
        HeldTicks ticks = new HeldTicks(_ -> {});
        for (long number = 1; number <= lastNumber; number++) {
            ticks.addTick(
                    new HeldTick(new ShardState(new Tick(number, number, 0), History.EMPTY, 0, null, null), snapshot));
            ticks.pruneTicks(0, 0);
        }
        return ticks.listTicks(Long.MAX_VALUE).stream().map(Tick::number).toList();
    }

    private static Batch createTickBatch(long number) {
        return Batch.encodeRecords(List.of(new Tick(number, number, 0)));
    }

    private static DocumentRecord createDelete(long seqNo, String id) {
        return new DocumentRecord.Delete(seqNo, 1, id, seqNo);
    }
}
