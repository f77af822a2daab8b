package dev.tidemark.cli;

import dev.tidemark.core.runtime.FileDisk;
import dev.tidemark.home.backup.Backup;
import dev.tidemark.tools.client.RestClient;
import dev.tidemark.tools.export.IndexExport;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.apache.lucene.util.IOUtils;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "export",
        description = "Writes the changes of an index that a region holds and a backup lacks to a file for load.")
final class ExportCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Mixin
    UrlOption gateway;

    @Option(
            names = "--backup",
            required = true,
            paramLabel = "DIR",
            description = "The backup from which home is restored.")
    Path backupDirectory;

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

    @Override
    public Integer call() throws IOException {
        if (Files.exists(outputFile)) {
            throw new IOException(outputFile + " already exists");
        }
        Backup backup = Backup.openBackup(backupDirectory);
        PrintWriter messages = spec.commandLine().getOut();
        Path partialFile = outputFile.resolveSibling(outputFile.getFileName() + ".partial");
        String summary;
        try (RestClient client = gateway.createClient()) {
            IndexExport export = new IndexExport(gateway.openTarget(client), backup, indexName, messages::println);
            try (Writer output = Files.newBufferedWriter(partialFile)) {
                summary = export.writeRows(output, allowsMissingDeletes);
            }
        }
        IOUtils.fsync(partialFile, false);
        Files.move(partialFile, outputFile);
        FileDisk.syncDirectory(outputFile.toAbsolutePath().resolveSibling(""));
        messages.println("exported " + summary + ", to " + outputFile);
        return ExitCode.OK;
    }
}
