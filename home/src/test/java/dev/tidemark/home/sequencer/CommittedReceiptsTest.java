package dev.tidemark.home.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.record.Batch;
import dev.tidemark.core.record.Tick;
import dev.tidemark.home.api.WriteResult;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class CommittedReceiptsTest {
    private final CommittedReceipts receipts = new CommittedReceipts(1_000);

    private WriteResult addReceipt(int requestNumber, int firstIndex, long seqNo) {
        WriteResult result = new WriteResult(WriteResult.Outcome.UPDATED, Long.MAX_VALUE, seqNo, null);
        WriteReceipt receipt =
                new WriteReceipt.Builder(new UUID(1, requestNumber), firstIndex, List.of(result)).buildReceipt();
        receipts.addEntry(new LogEntry(1, 1, new Batch(seqNo, seqNo, null, new byte[0]), Map.of(), List.of(receipt)));
        return result;
    }

    @Test
    void joinsTheReceiptsOfSeveralEntries() {
        List<WriteResult> results = List.of(addReceipt(1, 0, 1), addReceipt(1, 1, 2));

        assertThat(receipts.findResults(new UUID(1, 1), 0)).contains(results);
        assertThat(receipts.findResults(new UUID(1, 2), 0)).contains(List.of());
    }

    @Test
    void restoresTheLowerBoundAndTheBatchOfACatalogChange() {
        receipts.restartAfter(4);
        UUID requestId = new UUID(1, 1);
        Batch batch = new Batch(5, 6, new Tick(6, 1, 5), new byte[] {7});
        LogEntry entry = new LogEntry(1, 1, batch, Map.of(), List.of(new WriteReceipt(requestId, 0, new byte[0])));
        receipts.addEntry(entry);

        CommittedReceipts restored = new CommittedReceipts(1_000);
        restored.restoreReceipts(receipts.encodeUpdate(entry));

        assertThat(restored.findCatalogBatch(requestId).orElseThrow())
                .usingRecursiveComparison()
                .isEqualTo(batch);
        assertThat(restored.isCompleteAfter(3)).isFalse();
        assertThat(restored.isCompleteAfter(4)).isTrue();
    }

    @Test
    void reportsAnEvictedRequestAsUnknownEvenIfALaterReceiptFollows() {
        for (int number = 1; number <= 10; number++) {
            addReceipt(number, 0, number);
        }
        addReceipt(1, 1, 11);

        assertThat(receipts.findResults(new UUID(1, 1), 0)).isEmpty();
        assertThat(receipts.findResults(new UUID(1, 10), 0).orElseThrow()).hasSize(1);
        assertThat(receipts.findResults(new UUID(1, 11), 9)).contains(List.of());
    }
}
