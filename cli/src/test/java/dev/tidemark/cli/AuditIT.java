package dev.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Short audits with fixed seeds. Their histories and logs are in {@code target/clusters/}. */
class AuditIT {
    /** The promises assume enough CPU for the load, and the larger load saturates two cores without any fault. */
    private static final String LOAD_OPTIONS = Runtime.getRuntime().availableProcessors() > 4
            ? "--write-rate=200"
            : "--write-rate=30 --read-rate=6 --rebuild-interval=25s";

    @Test
    void keepsEveryPromiseUnderRandomFaults() throws IOException {
        Path directory = runAudit("audit", "--seed=1 --regions=2 --duration=60s --max-fault-duration=5s");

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

    private static Path runAudit(String name, String options) throws IOException {
        Path directory = TestCluster.createEmptyDirectory(name);
        List<String> arguments = new ArrayList<>(List.of("audit", "--output=" + directory));
        arguments.addAll(List.of(options.split(" ")));
        arguments.addAll(List.of(LOAD_OPTIONS.split(" ")));
        arguments.add("--max-lag=" + TestCluster.MAX_LAG.toSeconds() + "s");
        runCommand(arguments);
        return directory;
    }

    private static String runCommand(List<String> arguments) {
        StringWriter output = new StringWriter();
        PrintWriter writer = new PrintWriter(output);
        int exitCode =
                Tidemark.createCommandLine().setOut(writer).setErr(writer).execute(arguments.toArray(String[]::new));
        System.out.println(output);
        assertThat(exitCode)
                .as("exit code of %s, which printed:%n%s", arguments, output)
                .isZero();
        return output.toString();
    }
}
