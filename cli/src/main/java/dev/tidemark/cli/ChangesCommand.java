package dev.tidemark.cli;

import dev.tidemark.tools.changes.ConsumerCommand;
import dev.tidemark.tools.changes.CursorLock;
import dev.tidemark.tools.changes.FeedPosition;
import dev.tidemark.tools.changes.FeedReader;
import dev.tidemark.tools.client.RestClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(name = "changes", description = "Prints the changes of an index as NDJSON, until it is interrupted.")
final class ChangesCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Mixin
    UrlOption gateway;

    @Option(names = "--index", required = true, paramLabel = "NAME", description = "The index, or an alias of it.")
    String indexName;

    @Option(names = "--from-start", description = "Also prints every document, unless the cursor file exists.")
    boolean fromStart;

    @Option(
            names = "--cursor-file",
            paramLabel = "FILE",
            description =
                    "Continues at the position in this file, and saves it after each page that --exec has handled.")
    @Nullable
    Path cursorFile;

    @Option(
            names = "--exec",
            paramLabel = "COMMAND",
            description =
                    "Runs this shell command with each page as its standard input. Exit code 0 confirms the page. Needs --cursor-file.")
    @Nullable
    String command;

    @Option(names = "--no-follow", description = "Exits once it has printed every change that the region has.")
    boolean noFollow;

    @Override
    public Integer call() throws IOException, InterruptedException {
        checkOptions();
        try (CursorLock _ = cursorFile == null ? null : new CursorLock(cursorFile);
                RestClient client = gateway.createClient()) {
            ConsumerCommand consumer =
                    cursorFile == null || command == null ? null : new ConsumerCommand(command, cursorFile);
            FeedReader reader = new FeedReader(
                    gateway.openTarget(client),
                    indexName,
                    message -> Tidemark.printError(spec.commandLine().getErr(), message));
            Optional<FeedPosition> saved = cursorFile == null ? Optional.empty() : FeedPosition.readFile(cursorFile);
            FeedPosition position = saved.isPresent() ? saved.get() : reader.fetchStartPosition(fromStart);
            savePosition(position);
            FeedReader.Page page;
            do {
                page = reader.fetchPage(position, !noFollow);
                if (consumer == null) {
                    printLines(page.lines());
                } else if (!page.lines().isEmpty()) {
                    consumer.handlePage(page.lines());
                }
                position = page.position();
                savePosition(position);
            } while (!(noFollow && page.isCurrent()));
        }
        return ExitCode.OK;
    }

    private void checkOptions() throws IOException {
        if (cursorFile == null && command == null) {
            return;
        }
        if (cursorFile == null || command == null || command.isBlank()) {
            throw new ParameterException(
                    spec.commandLine(),
                    "--cursor-file and --exec need each other, because a pipe cannot confirm that its reader has handled a line;"
                            + " replace [| COMMAND] with [--exec COMMAND]");
        }
        Path directory = cursorFile.toAbsolutePath().resolveSibling("");
        if (!Files.isDirectory(directory)) {
            throw new NoSuchFileException(directory.toString());
        }
    }

    private void savePosition(FeedPosition position) throws IOException {
        if (cursorFile != null) {
            position.writeFile(cursorFile);
        }
    }

    private void printLines(String lines) throws IOException {
        PrintWriter output = spec.commandLine().getOut();
        output.append(lines);
        // Each flushes, and neither reports the other's failure.
        if (output.checkError() || System.out.checkError()) {
            throw new IOException("cannot write to the standard output");
        }
    }
}
