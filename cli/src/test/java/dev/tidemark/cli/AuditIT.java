package dev.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Short audits with fixed seeds. Their histories and logs are in {@code target/clusters/}. */
@Tag("latency")
class AuditIT {
    private static final boolean SMALL_MACHINE = Runtime.getRuntime().availableProcessors() <= 4;
    private static final String RANDOM_FAULT_OPTIONS = "--seed=1 --regions=2 --duration=60s --max-fault-duration=5s";
    private static final String FULL_LOAD_OPTIONS = "--write-rate=200";

    /** Health is green only with enough CPU for the load, and the full load can saturate a small machine. */
    private static final String LOAD_OPTIONS =
            SMALL_MACHINE ? "--write-rate=30 --read-rate=6 --rebuild-interval=25s" : FULL_LOAD_OPTIONS;

    @Test
    void keepsEveryPromiseUnderRandomFaults() throws IOException {
        Path directory = runAudit("audit", RANDOM_FAULT_OPTIONS);

        assertThat(runCommand(List.of("audit", "--check=" + directory.resolve("history.json.gz"))))
                .containsPattern("linearizable +[1-9]");
    }

    /** With separate roles the gateways stay up, so reads alternate between them throughout. */
    @Test
    void neverGoesBackwardWhileReplicasAndRelaysArePausedKilledAndWiped() throws IOException {
        runAudit(
                "audit-roles",
                "--seed=2 --regions=1 --separate-roles --heap=512m --duration=45s --max-fault-duration=3s"
                        + " --faults=pause,kill,empty_disk");
    }

    @Test
    void keepsEveryPromiseButGreenHealthUnderOverload() throws IOException {
        assumeTrue(SMALL_MACHINE, "a larger machine runs the full load in the other tests");
        Path directory = TestCluster.createEmptyDirectory("audit-overload");
        StringWriter output = new StringWriter();

        executeCommand(listAuditArguments(directory, RANDOM_FAULT_OPTIONS + " " + FULL_LOAD_OPTIONS), output);

        assertThat(output.toString()).containsPattern("linearizable +[1-9]");
        assertThat(output.toString().lines().filter(line -> line.startsWith("VIOLATION ")))
                .allMatch(line -> line.startsWith("VIOLATION RECOVERY: ") && line.contains(" is not green: "));
    }

    private static Path runAudit(String name, String options) throws IOException {
        Path directory = TestCluster.createEmptyDirectory(name);
        runCommand(listAuditArguments(directory, options + " " + LOAD_OPTIONS));
        return directory;
    }

    private static List<String> listAuditArguments(Path directory, String options) {
        List<String> arguments = new ArrayList<>(List.of("audit", "--output=" + directory));
        arguments.addAll(List.of(options.split(" ")));
        arguments.add("--max-lag=" + TestCluster.MAX_LAG.toSeconds() + "s");
        return arguments;
    }

    private static String runCommand(List<String> arguments) {
        StringWriter output = new StringWriter();
        int exitCode = executeCommand(arguments, output);
        assertThat(exitCode)
                .as("exit code of %s, which printed:%n%s", arguments, output)
                .isZero();
        return output.toString();
    }

    private static int executeCommand(List<String> arguments, StringWriter output) {
        PrintWriter writer = new PrintWriter(output);
        int exitCode =
                Tidemark.createCommandLine().setOut(writer).setErr(writer).execute(arguments.toArray(String[]::new));
        System.out.println(output);
        return exitCode;
    }
}
