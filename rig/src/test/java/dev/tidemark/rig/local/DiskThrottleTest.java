package dev.tidemark.rig.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class DiskThrottleTest {
    @Test
    @EnabledOnOs(OS.LINUX)
    void delaysASyncByTheDirtyBytesOfItsFile(@TempDir Path root) throws Exception {
        ClusterDirectory directory = new ClusterDirectory(root.resolve("with space"));
        DiskThrottle throttle = new DiskThrottle(directory);
        throttle.compileLibrary();
        Path logFile = directory.getLogFile("a");
        ProcessBuilder builder = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                SyncingProgram.class.getName());
        builder.directory(Files.createDirectories(logFile.getParent()).toFile());
        builder.environment().putAll(throttle.prepareEnvironment("a"));
        Process process = builder.start();
        long startNanos;
        try (OutputStream input = process.getOutputStream()) {
            assertThat(process.getInputStream().read()).isEqualTo('\n');
            throttle.setRate(new ClusterProcess("test", "a", process.pid(), logFile), 4 << 20);
            startNanos = System.nanoTime();
            input.write(new byte[2 << 20]);
        }

        assertThat(process.waitFor()).isZero();
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofMillis(500));
        assertThat(logFile.resolveSibling("output")).hasSize(2 << 20);
    }

    @Test
    void refusesAProcessWithoutTheLibrary(@TempDir Path root) {
        ClusterProcess node = new ClusterProcess("test", "a", 0, root.resolve("a.log"));

        assertThatThrownBy(() -> new DiskThrottle(new ClusterDirectory(root)).setRate(node, 1))
                .hasMessageContaining("needs Linux and the C compiler cc");
    }

    /** Prints an empty line, and then copies its input to a file and syncs that. */
    static final class SyncingProgram {
        static void main() throws IOException {
            System.out.println();
            try (FileOutputStream output = new FileOutputStream("output")) {
                output.write(System.in.readAllBytes());
                output.getFD().sync();
            }
        }
    }
}
