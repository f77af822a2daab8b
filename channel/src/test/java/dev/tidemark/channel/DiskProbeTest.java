package dev.tidemark.channel;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskProbeTest {
    private static final Duration INTERVAL = Duration.ofMillis(10);

    @Test
    void reportsAFailureUntilAWriteSucceeds(@TempDir Path parent) throws IOException {
        Path directory = parent.resolve("log");
        try (DiskProbe probe = new DiskProbe(() -> DiskProbe.writeFile(directory), INTERVAL, Duration.ofHours(1))) {
            await().until(probe::hasFailed);

            Files.createDirectory(directory);

            await().until(() -> !probe.hasFailed());
        }
    }

    @Test
    void reportsAWriteThatHangs() {
        CompletableFuture<Void> resumed = new CompletableFuture<>();
        try (DiskProbe probe = new DiskProbe(resumed::join, INTERVAL, Duration.ofMillis(200))) {
            await().until(probe::hasFailed);

            resumed.complete(null);

            await().until(() -> !probe.hasFailed());
        }
    }

    @Test
    void leavesNoFile(@TempDir Path directory) throws IOException {
        DiskProbe.writeFile(directory);

        assertThat(directory).isEmptyDirectory();
    }
}
