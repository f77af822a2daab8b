package dev.tidemark.gateway.changes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.channel.relay.BatchRequest.BatchPage;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.record.Batch;
import dev.tidemark.core.record.DocumentRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Fetches batches of deletes, which grow the most when they are rendered. */
class ChangeCacheMemoryTest {
    private static final int BATCH_SIZE = 10_000;
    private static final Catalog CATALOG = Catalog.create(
            0,
            History.EMPTY.appendEpoch(7, 1),
            new Topology(
                    "eu", List.of(new NodeSpec("eu-1", "eu", List.of(Role.GATEWAY), "127.0.0.1", 1, 0, 0, Map.of()))),
            List.of(),
            Settings.DEFAULTS);

    private final List<Batch> batches = List.of(createBatch(0), createBatch(BATCH_SIZE));
    private final ChangeCache cache = new ChangeCache(
            "eu", (_, _) -> CompletableFuture.completedFuture(new BatchPage(7, 0, batches, null)), Runnable::run);
    private final LongAdder reservedBytes = new LongAdder();
    private final LongAccumulator maxReservedBytes = new LongAccumulator(Math::max, 0);

    @Test
    void reservesTheHeapOfEachBatchBeforeRenderingIt() {
        for (FetchedBatch fetched : fetchBatches(0)) {
            assertThatThrownBy(() -> cache.renderBatch(fetched, _ -> {
                        throw ApiException.rejected("no memory");
                    }))
                    .hasMessage("no memory");
            maxReservedBytes.reset();
            ChangeBatch changes = cache.renderBatch(fetched, this::reserveMemory);
            assertThat(changes.getChangeCount()).isEqualTo(BATCH_SIZE);
            assertThat(maxReservedBytes.get()).isGreaterThan(2 * changes.getHeapBytes());
            assertThat(reservedBytes.sum()).isZero();
        }
    }

    @Test
    void sharesARenderedBatchBetweenFetchesAtDifferentPositions() {
        ChangeBatch changes = cache.renderBatch(fetchBatches(0).getLast(), this::reserveMemory);
        assertThat(cache.renderBatch(fetchBatches(5).getLast(), this::reserveMemory))
                .isSameAs(changes);
    }

    private List<FetchedBatch> fetchBatches(long afterSeqNo) {
        List<FetchedBatch> result = new ArrayList<>();
        cache.fetchBatches(afterSeqNo, 2 * BATCH_SIZE, CATALOG, this::reserveMemory, fetched -> {
                    assertThat(reservedBytes.sum()).isPositive();
                    result.addAll(fetched);
                })
                .join();
        assertThat(result).hasSize(2);
        return result;
    }

    private void reserveMemory(long byteCount) {
        reservedBytes.add(byteCount);
        maxReservedBytes.accumulate(reservedBytes.sum());
    }

    private static Batch createBatch(long afterSeqNo) {
        return Batch.encodeRecords(LongStream.rangeClosed(afterSeqNo + 1, afterSeqNo + BATCH_SIZE)
                .mapToObj(seqNo -> new DocumentRecord.Delete(seqNo, 1, Long.toString(seqNo), 1))
                .toList());
    }
}
