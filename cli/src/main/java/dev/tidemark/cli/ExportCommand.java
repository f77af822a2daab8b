package dev.tidemark.cli;

import dev.tidemark.core.config.Role;
import dev.tidemark.core.runtime.FileDisk;
import dev.tidemark.home.backup.Backup;
import dev.tidemark.home.backup.LogNodeContents;
import dev.tidemark.tools.client.RestClient;
import dev.tidemark.tools.client.RestTarget;
import dev.tidemark.tools.export.AcceptedLoss;
import dev.tidemark.tools.export.IndexExport;
import dev.tidemark.tools.export.LogNodeExport;
import dev.tidemark.tools.export.SurvivingHistory;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.apache.lucene.util.IOFunction;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "export", description = "Writes the changes of an index that home has lost to a file for load.")
final class ExportCommand implements Callable<Integer> {
    /** Exactly one of the options is set. */
    static final class Source {
        @Option(
                names = "--backup",
                paramLabel = "DIR",
                description = "Exports from the gateway's region what this backup lacks.")
        @Nullable
        Path backupDirectory;

        @Option(
                names = "--data-dir",
                paramLabel = "DIR",
                description = "Exports from this stopped log node what home lacks.")
        @Nullable
        Path dataDirectory;
    }

    @Spec
    CommandSpec spec;

    @Mixin
    UrlOption gateway;

    @ArgGroup(multiplicity = "1")
    @Nullable
    Source sourceOptions;

    @Option(names = "--index", required = true, paramLabel = "NAME", description = "The index to export.")
    String indexName;

    @Option(
            names = "--to",
            required = true,
            paramLabel = "FILE",
            description = "The NDJSON file; it must not exist yet.")
    Path outputFile;

    @Option(
            names = "--allow-missing-deletes",
            description = "Exports although the relays' logs no longer reach back to the backup.")
    boolean allowsMissingDeletes;

    @Option(
            names = "--allow-missing-writes",
            description =
                    "Exports although the logs have a gap after the region's watermark, or a torn or corrupt entry.")
    boolean allowsMissingWrites;

    @Override
    public Integer call() throws IOException {
        if (Files.exists(outputFile)) {
            throw new IOException(outputFile + " already exists");
        }
        Source source = Objects.requireNonNull(sourceOptions);
        PrintWriter messages = spec.commandLine().getOut();
        try (RestClient client = gateway.createClient()) {
            RestTarget target = gateway.openTarget(client);
            if (source.dataDirectory != null) {
                exportLogNode(target, source.dataDirectory, messages);
            } else {
                Backup backup = Backup.openBackup(Objects.requireNonNull(source.backupDirectory));
                IndexExport export = new IndexExport(
                        SurvivingHistory.fetchHistory(target, messages::println), backup, indexName, messages::println);
                writeFile(
                        outputFile,
                        output -> export.writeRows(
                                output,
                                new AcceptedLoss(allowsMissingDeletes, allowsMissingWrites, allowsMissingWrites),
                                export.fetchUnexportedChanges()),
                        messages);
            }
        }
        return ExitCode.OK;
    }

    private void exportLogNode(RestTarget target, Path dataDirectory, PrintWriter messages) throws IOException {
        Path logDirectory = dataDirectory.resolve(Role.LOG.toString());
        if (!Files.isDirectory(logDirectory)) {
            throw new IllegalArgumentException(dataDirectory + " is not the data directory of a log node");
        }
        try (var _ = DataDirectory.lockDirectory(dataDirectory);
                LogNodeContents contents =
                        LogNodeContents.openDirectory(logDirectory, defect -> reportDefect(defect, messages))) {
            LogNodeExport export =
                    new LogNodeExport(target, contents, contents.getTerm(), indexName, messages::println);
            writeFile(outputFile, export::writeRows, messages);
        }
    }

    private void reportDefect(String defect, PrintWriter messages) throws IOException {
        String description = defect + ", so the file lacks any later write";
        if (!allowsMissingWrites) {
            throw new IOException(
                    description + "; export from another log node, or accept that with --allow-missing-writes");
        }
        messages.println(description);
    }

    /** Creates {@code file} atomically. {@code rowWriter} returns a summary of its rows. */
    static void writeFile(Path file, IOFunction<Writer, String> rowWriter, PrintWriter messages) throws IOException {
        Path partialFile = file.resolveSibling(file.getFileName() + ".partial");
        String summary;
        try (Writer output = Files.newBufferedWriter(partialFile)) {
            summary = rowWriter.apply(output);
        } catch (IOException | RuntimeException e) {
            Files.deleteIfExists(partialFile);
            throw e;
        }
        IOUtils.fsync(partialFile, false);
        Files.move(partialFile, file);
        FileDisk.syncDirectory(file.toAbsolutePath().resolveSibling(""));
        messages.println("exported " + summary + ", to " + file);
    }
}
