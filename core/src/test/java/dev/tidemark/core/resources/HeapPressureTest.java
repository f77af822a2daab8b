package dev.tidemark.core.resources;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.ApiException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class HeapPressureTest {
    @Test
    void refusesOnlyBrieflyAfterACollectionThatLeftTheHeapNearlyFull() {
        AtomicLong nowNanos = new AtomicLong(-5);
        HeapPressure pressure = new HeapPressure(1000, nowNanos::get);
        assertThatCode(pressure::checkFreeHeap).doesNotThrowAnyException();

        pressure.recordLiveBytes(800);
        assertThatThrownBy(pressure::checkFreeHeap).isInstanceOf(ApiException.class);
        pressure.recordLiveBytes(600);
        assertThatCode(pressure::checkFreeHeap).doesNotThrowAnyException();

        pressure.recordLiveBytes(800);
        nowNanos.addAndGet(Duration.ofSeconds(2).toNanos());
        assertThatCode(pressure::checkFreeHeap).doesNotThrowAnyException();
    }
}
