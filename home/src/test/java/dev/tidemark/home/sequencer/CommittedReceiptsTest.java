package dev.tidemark.home.sequencer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.record.Batch;
import dev.tidemark.core.record.CatalogRecord;
import dev.tidemark.core.record.Tick;
import dev.tidemark.home.TestTopology;
import dev.tidemark.home.store.StoredReceipts;
import dev.tidemark.protocol.home.WriteResult;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CommittedReceiptsTest {
    private final CommittedReceipts receipts = new CommittedReceipts(1_000);

    private WriteResult addReceipt(int requestNumber, int firstIndex, long seqNo) {
        return addReceipt(receipts, new UUID(1, requestNumber), firstIndex, seqNo);
    }

    private static WriteResult addReceipt(CommittedReceipts receipts, UUID requestId, int firstIndex, long seqNo) {
        WriteResult result = new WriteResult(WriteResult.Outcome.UPDATED, Long.MAX_VALUE, seqNo, null);
        WriteReceipt receipt = new WriteReceipt.Builder(requestId, firstIndex, List.of(result)).buildReceipt();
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
    void retainsTheReceiptsOfAPausedSenderWhileAnotherWrites() {
        CommittedReceipts shared = new CommittedReceipts(10_000);
        UUID requestId = new UUID(2, 1);
        WriteResult first = addReceipt(shared, requestId, 0, 1);
        for (int seqNo = 2; seqNo < 1_000; seqNo++) {
            addReceipt(shared, new UUID(1, seqNo), 0, seqNo);
        }
        WriteResult second = addReceipt(shared, requestId, 1, 1_000);

        assertThat(shared.findResults(requestId, 0)).contains(List.of(first, second));
        assertThat(shared.findResults(new UUID(2, 2), 0)).contains(List.of());
        assertThat(shared.findResults(new UUID(3, 1), 0)).contains(List.of());
        assertThat(shared.findResults(new UUID(1, 2), 0)).isEmpty();
    }

    /** An expected failure: the sender's later receipts evict the first. Once it passes, keep only the inner assertion. */
    @Test
    void retainsTheReceiptOfAnUnansweredRequestWhileItsSenderWrites() {
        CommittedReceipts shared = new CommittedReceipts(10_000);
        UUID requestId = new UUID(1, 1);
        List<WriteResult> expected = List.of(addReceipt(shared, requestId, 0, 1));
        assertThat(shared.findResults(requestId, 0)).contains(expected);
        for (int seqNo = 2; seqNo < 1_000; seqNo++) {
            addReceipt(shared, new UUID(1, seqNo), 0, seqNo);
        }

        assertThatThrownBy(() -> assertThat(shared.findResults(requestId, 0)).contains(expected))
                .isInstanceOf(AssertionError.class);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 20, 1_000})
    void reportsAllResultsOfACommittedRequestOrAnUnknownOutcome(int senderCount) {
        Random random = new Random(senderCount);
        CommittedReceipts shared = new CommittedReceipts(100_000);
        Map<UUID, List<WriteResult>> resultsByRequest = new HashMap<>();
        for (int seqNo = 1; seqNo <= 5_000; seqNo++) {
            UUID requestId = new UUID(random.nextInt(senderCount), random.nextInt(4_000 / senderCount));
            List<WriteResult> results = resultsByRequest.computeIfAbsent(requestId, _ -> new ArrayList<>());
            results.add(addReceipt(shared, requestId, results.size(), seqNo));
            if (seqNo == 2_500) {
                shared.restartAfter(seqNo);
            }
            if (seqNo % 100 == 0) {
                resultsByRequest.forEach((id, expected) -> shared.findResults(
                                id, expected.getFirst().seqNo() - 1)
                        .ifPresent(actual -> assertThat(actual).isEqualTo(expected)));
            }
        }
    }

    /** Receipts with the rows that a store would keep for them. */
    private static final class StoredNode {
        final SortedMap<Long, byte[]> rowsBySeqNo = new TreeMap<>();
        CommittedReceipts receipts;
        long completeAfterSeqNo;

        StoredNode(int maxBytes) {
            receipts = new CommittedReceipts(maxBytes);
        }

        void applyEntry(LogEntry entry) {
            receipts.addEntry(entry);
            StoredReceipts update = receipts.encodeUpdate(entry);
            completeAfterSeqNo = update.completeAfterSeqNo();
            rowsBySeqNo.putAll(update.rowsBySeqNo());
            rowsBySeqNo.headMap(completeAfterSeqNo).clear();
        }

        void restartNode(int maxBytes) {
            receipts = new CommittedReceipts(maxBytes);
            receipts.restoreReceipts(new StoredReceipts(completeAfterSeqNo, rowsBySeqNo));
        }
    }

    /** Returns an entry with the next result of each of {@code requestIds}, and adds those results to {@code resultsByRequest}. */
    private static LogEntry createEntry(
            long seqNo, List<UUID> requestIds, Map<UUID, List<WriteResult>> resultsByRequest) {
        WriteResult result = new WriteResult(WriteResult.Outcome.UPDATED, 1, seqNo, null);
        List<WriteReceipt> entryReceipts = new ArrayList<>();
        for (UUID requestId : requestIds.stream().distinct().toList()) {
            List<WriteResult> results = resultsByRequest.computeIfAbsent(requestId, _ -> new ArrayList<>());
            entryReceipts.add(new WriteReceipt.Builder(requestId, results.size(), List.of(result)).buildReceipt());
            results.add(result);
        }
        return new LogEntry(1, 1, new Batch(seqNo, seqNo, null, new byte[0]), Map.of(), entryReceipts);
    }

    @Test
    void retainsTheDisplacedReceiptsOfPausedSendersThroughRestarts() {
        StoredNode node = new StoredNode(10_000);
        Map<UUID, List<WriteResult>> resultsByRequest = new HashMap<>();
        UUID writeId = new UUID(2, 1);
        UUID changeId = new UUID(3, 1);
        Batch catalogBatch = Batch.encodeRecords(List.of(
                new CatalogRecord(Catalog.createEmpty(TestTopology.TOPOLOGY).withSeqNo(1)), new Tick(2, 1, 1)));
        node.applyEntry(
                new LogEntry(1, 1, catalogBatch, Map.of(), List.of(new WriteReceipt(changeId, 0, new byte[0]))));
        for (int seqNo = 3; seqNo < 1_000; seqNo++) {
            node.applyEntry(
                    createEntry(seqNo, List.of(seqNo % 400 == 3 ? writeId : new UUID(1, seqNo)), resultsByRequest));
            node.restartNode(10_000);

            assertThat(node.receipts.findResults(writeId, 0)).contains(resultsByRequest.get(writeId));
        }

        assertThat(node.receipts.findCatalogBatch(changeId).orElseThrow())
                .usingRecursiveComparison()
                .isEqualTo(catalogBatch);
        assertThat(node.receipts.findResults(new UUID(2, 2), 0)).contains(List.of());
        assertThat(node.receipts.findResults(new UUID(1, 4), 0)).isEmpty();
        assertThat(node.rowsBySeqNo).hasSizeLessThan(80);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 20, 1_000})
    void neverReportsWrongResultsAfterARestart(int senderCount) {
        Random random = new Random(senderCount);
        StoredNode uninterrupted = new StoredNode(50_000);
        StoredNode restarted = new StoredNode(50_000);
        StoredNode reconfigured = new StoredNode(50_000);
        Map<UUID, List<WriteResult>> resultsByRequest = new HashMap<>();
        for (int seqNo = 1; seqNo <= 2_000; seqNo++) {
            List<UUID> requestIds = random.ints(random.nextInt(4), seqNo, seqNo + 500)
                    .mapToObj(number -> new UUID(number % senderCount, number))
                    .toList();
            LogEntry entry = createEntry(seqNo, requestIds, resultsByRequest);
            List.of(uninterrupted, restarted, reconfigured).forEach(node -> node.applyEntry(entry));
            if (random.nextInt(20) > 0) {
                continue;
            }
            restarted.restartNode(50_000);
            if (random.nextInt(10) == 0) {
                // Release 0.3.0 deletes the snapshot.
                reconfigured.rowsBySeqNo.remove(reconfigured.completeAfterSeqNo);
            }
            reconfigured.restartNode(100 << random.nextInt(12));
            resultsByRequest.forEach((id, expected) -> {
                long afterSeqNo = expected.getFirst().seqNo() - 1;
                assertThat(restarted.receipts.findResults(id, afterSeqNo))
                        .isEqualTo(uninterrupted.receipts.findResults(id, afterSeqNo));
                for (StoredNode node : List.of(restarted, reconfigured)) {
                    assertThat(node.receipts.findResults(id, afterSeqNo).orElse(expected))
                            .isEqualTo(expected);
                }
            });
        }
    }

    @Test
    void restoresTheLowerBoundAndTheBatchOfACatalogChange() {
        receipts.restartAfter(4);
        UUID requestId = new UUID(1, 1);
        Batch batch = Batch.encodeRecords(List.of(
                new CatalogRecord(Catalog.createEmpty(TestTopology.TOPOLOGY).withSeqNo(5)), new Tick(6, 1, 5)));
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
