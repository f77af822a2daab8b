package dev.tidemark.index.apply;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.ChannelClient;
import dev.tidemark.channel.Checkpoint;
import dev.tidemark.channel.ShardFilter;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.record.Batch;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.index.runtime.IndexMetrics;
import dev.tidemark.index.runtime.TaskScope;
import dev.tidemark.index.store.ShardWriter;
import dev.tidemark.index.store.Snapshot;
import dev.tidemark.simulator.Simulation;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;

class ShardApplierTest {
    private final List<ChannelClient.Listener> listeners = new ArrayList<>();

    /** The applier's progress as the writer starts each record. */
    private final List<Long> progressSeqNos = new ArrayList<>();

    private final ShardApplier applier = new ShardApplier(
            new ShardApplier.Environment(
                    (_, _, _, listener) -> {
                        listeners.add(listener);
                        return new StubReplica();
                    },
                    Runnable::run,
                    IndexMetrics.registerMeters(new SimpleMeterRegistry()),
                    () -> 0),
            new TaskScope(new Simulation(1).createLoop(), Assertions::fail),
            new ShardFilter(1, 1, HashRange.ALL),
            new StubReplica(),
            new StreamPosition(0, null, History.EMPTY, 0, null, 0),
            null,
            new StubReplica());

    @Test
    void advancesItsProgressWithEachRecordOfARunningStep() {
        listeners
                .getFirst()
                .onBatch(Batch.encodeRecords(List.of(
                        createDelete(1, "a"), createDelete(2, "b"), createDelete(3, "c"), createDelete(4, "a"))));

        assertThat(progressSeqNos).containsExactly(0L, 2L, 3L);
        assertThat(applier.getProgressSeqNo()).isEqualTo(4);
        assertThat(applier.getPosition().seqNo()).isZero();
    }

    private static DocumentRecord createDelete(long seqNo, String id) {
        return new DocumentRecord.Delete(seqNo, 1, id, seqNo);
    }

    private final class StubReplica implements ShardWriter, ShardApplier.Owner, ChannelClient.Subscription {
        @Override
        public void applyRecord(DocumentRecord record, Mode mode) {
            progressSeqNos.add(applier.getProgressSeqNo());
        }

        @Override
        public @Nullable String getUnindexedDocumentError() {
            return null;
        }

        @Override
        public Snapshot openSnapshot() {
            throw new AssertionError("the step has no tick");
        }

        @Override
        public long getPointSeqNo() {
            return 0;
        }

        @Override
        public void onSnapshot(HeldTick held) {}

        @Override
        public void onGap(Checkpoint checkpoint) {}

        @Override
        public void releaseCredit(Batch batch) {}

        @Override
        public void close() {}
    }
}
