package dev.tidemark.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.buffer.ByteBufAllocator;
import java.util.List;
import org.junit.jupiter.api.Test;

class BufferLeakExtensionTest {
    @Test
    void reportsOnlyTheUnreleasedBufferWithItsAllocationSite() throws InterruptedException {
        ByteBufAllocator.DEFAULT.directBuffer(1).release();
        assertThat(BufferLeakExtension.pollLeakReports()).isEmpty();

        leakBuffer();

        List<String> reports = await().until(BufferLeakExtension::pollLeakReports, polled -> !polled.isEmpty());
        assertThat(reports).singleElement().asString().contains("leakBuffer");
    }

    private static void leakBuffer() {
        ByteBufAllocator.DEFAULT.directBuffer(1);
    }
}
