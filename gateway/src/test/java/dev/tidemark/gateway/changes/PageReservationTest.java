package dev.tidemark.gateway.changes;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;

class PageReservationTest {
    @Test
    void holdsOnlyTheMemoryOfTheNewestPage() {
        LongAdder reservedBytes = new LongAdder();
        PageReservation reservation = new PageReservation(reservedBytes::add);
        LongConsumer discardedPage = reservation.beginPage();
        discardedPage.accept(100);

        reservation.beginPage().accept(30);
        assertThat(reservedBytes.sum()).isEqualTo(30);
        discardedPage.accept(-20);
        assertThat(reservedBytes.sum()).isEqualTo(30);
    }
}
