package dev.tidemark.cli;

import static dev.tidemark.cli.TestCluster.waitFor;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.rig.command.DemoCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Runs {@code bin/tidemark demo} as a user does. */
class DemoIT {
    private static final Duration STEP_TIMEOUT = Duration.ofMinutes(6);

    /** The WAN emulator and 15 nodes, of which 12 share a process on a small machine. */
    private static final int PROCESS_COUNT = DemoCommand.SHARES_PROCESS ? 5 : 16;

    private Path temporaryDirectory;
    private Path outputFile;
    private Process demo;

    @BeforeEach
    void startDemo() throws IOException {
        Path directory = TestCluster.createEmptyDirectory("demo");
        temporaryDirectory = Files.createDirectory(directory.resolve("tmp"));
        outputFile = directory.resolve("output.txt");
        ProcessBuilder builder = new ProcessBuilder(
                        "../bin/tidemark", "demo", "--listings=1000", "--write-rate=50", "--search-rate=10")
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile());
        builder.environment()
                .put(
                        "TIDEMARK_JAVA_OPTS",
                        "-Djava.io.tmpdir=" + Path.of("").toAbsolutePath().relativize(temporaryDirectory));
        demo = builder.start();
    }

    @AfterEach
    void killDemo() {
        demo.descendants().forEach(ProcessHandle::destroyForcibly);
        demo.destroyForcibly();
    }

    @Test
    void showsRebuildAndOutageThenCleansUpAtSigterm() throws Exception {
        awaitOutput("has caught up");
        assertThat(Files.readString(outputFile))
                .contains("curl ", "lag: us-east ", "Every region has switched to generation 2", "(stale)")
                .doesNotContain("\033");
        List<ProcessHandle> nodes = demo.descendants().toList();
        demo.destroy();
        assertThat(demo.waitFor(STEP_TIMEOUT.toSeconds(), TimeUnit.SECONDS)).isTrue();
        assertThat(nodes).hasSizeGreaterThanOrEqualTo(PROCESS_COUNT).noneMatch(DemoIT::isRunning);
        assertThat(temporaryDirectory).isEmptyDirectory();
    }

    @Test
    void leavesNoProcessAfterSigkill() {
        awaitOutput("Loading");
        List<ProcessHandle> nodes = demo.descendants().toList();
        demo.destroyForcibly();
        assertThat(nodes).hasSizeGreaterThanOrEqualTo(PROCESS_COUNT);
        waitFor("the end of the nodes").until(() -> nodes.stream().noneMatch(DemoIT::isRunning));
    }

    /** A zombie counts as alive, but has no command. */
    private static boolean isRunning(ProcessHandle process) {
        return process.isAlive() && process.info().command().isPresent();
    }

    private void awaitOutput(String expected) {
        waitFor("[" + expected + "] in " + outputFile)
                .atMost(STEP_TIMEOUT)
                .failFast("the demo has ended; see " + outputFile, () -> !demo.isAlive())
                .until(() -> Files.readString(outputFile).contains(expected));
    }
}
