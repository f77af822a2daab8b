package dev.tidemark.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.resources.HeapPressure;
import dev.tidemark.core.resources.MemoryAccount;
import dev.tidemark.core.resources.MemoryPool;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RequestBudgetTest {
    @Test
    void admitsAnOrdinaryBulkBesideALargeDocument() {
        long heapBytes = Runtime.getRuntime().maxMemory();
        RequestBudget budget = new RequestBudget(
                MemoryAccount.createStandalone(MemoryPool.HTTP_REQUESTS, heapBytes / 4), HeapPressure.PROCESS, 10);
        HeapPressure.PROCESS.addDocumentBytes(heapBytes / 2);
        try {
            budget.admitRequest(1 << 20).reserveBytes(1 << 20);

            assertThatThrownBy(() -> budget.admitRequest(heapBytes / 8)).hasMessageContaining("large documents");
            assertThat(budget.getUsedBytes()).isEqualTo(1 << 20);
        } finally {
            HeapPressure.PROCESS.addDocumentBytes(-heapBytes / 2);
        }
    }

    @Test
    void refusedReservationCausesNoOtherRefusal() {
        RequestBudget budget = new RequestBudget(
                MemoryAccount.createStandalone(MemoryPool.HTTP_REQUESTS, 1 << 20), HeapPressure.PROCESS, 10);
        RequestBudget.Reservation large = budget.admitRequest(0);
        CompletableFuture<Void> refusals = CompletableFuture.runAsync(() -> {
            for (int i = 0; i < 20_000; i++) {
                assertThatThrownBy(() -> large.reserveBytes(2 << 20)).isInstanceOf(ApiException.class);
            }
        });

        while (!refusals.isDone()) {
            budget.admitRequest(100).releaseBytes();
        }

        assertThat(refusals).isCompleted();
    }
}
