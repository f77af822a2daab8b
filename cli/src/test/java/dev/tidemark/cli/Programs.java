package dev.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assumptions;

/** Runs the optional external programs of the tests. */
final class Programs {
    private static final int TIMEOUT_MINUTES = 5;

    private Programs() {}

    /** Returns the program's location, or skips the test if it is not on {@code PATH}. */
    static String locateOrSkip(String name) {
        Optional<Path> program = Stream.of(System.getenv("PATH").split(File.pathSeparator))
                .map(directory -> Path.of(directory, name))
                .filter(Files::isExecutable)
                .findFirst();
        Assumptions.assumeTrue(program.isPresent(), name + " is not on PATH");
        return program.orElseThrow().toString();
    }

    /** Runs a command that must succeed, and returns its standard output and error. */
    static String runCommand(ProcessBuilder command) throws IOException, InterruptedException {
        Path outputFile = Files.createTempFile(Path.of("target"), "command", ".log");
        Process process = command.redirectErrorStream(true)
                .redirectOutput(outputFile.toFile())
                .start();
        try {
            boolean succeeded = process.waitFor(TIMEOUT_MINUTES, TimeUnit.MINUTES) && process.exitValue() == 0;
            String output = Files.readString(outputFile);
            assertThat(succeeded)
                    .as("success of %s:%n%s", command.command(), output)
                    .isTrue();
            return output;
        } finally {
            process.destroyForcibly();
            Files.delete(outputFile);
        }
    }
}
