package dev.tidemark.tools.changes;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A shell command that handles one page per run, and confirms it with exit code 0.
 *
 * <p>Each run holds a lock through flock(1). A run can outlive a killed parent, and must not apply its page after a later one.
 */
public final class ConsumerCommand {
    private final String command;
    private final String lockFile;

    /** Blocks until no earlier run for {@code cursorFile} is left. */
    public ConsumerCommand(String command, Path cursorFile) throws IOException, InterruptedException {
        this.command = command;
        lockFile = cursorFile.toAbsolutePath() + ".lock";
        if (new ProcessBuilder("flock", lockFile, "true").inheritIO().start().waitFor() != 0) {
            throw new IOException("cannot lock " + lockFile);
        }
    }

    /** The standard input is a file, because a pipe would end within a line if this process were killed. */
    public void handlePage(String lines) throws IOException, InterruptedException {
        Path pageFile = Files.createTempFile("tidemark-changes-", ".ndjson");
        Process process;
        try {
            Files.writeString(pageFile, lines);
            process = new ProcessBuilder("flock", "--nonblock", lockFile, "sh", "-c", command)
                    .redirectInput(pageFile.toFile())
                    .redirectOutput(Redirect.INHERIT)
                    .redirectError(Redirect.INHERIT)
                    .start();
        } finally {
            Files.delete(pageFile);
        }
        int exitCode = process.waitFor();
        if (exitCode != 0) {
            throw new IOException("the command of --exec exited with " + exitCode + ", or another process has locked "
                    + lockFile + "; the next run repeats this page");
        }
    }
}
