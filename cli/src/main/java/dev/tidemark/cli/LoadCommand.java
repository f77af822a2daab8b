package dev.tidemark.cli;

import dev.tidemark.core.Json;
import dev.tidemark.home.backup.Backup;
import dev.tidemark.protocol.home.WritePriority;
import dev.tidemark.tools.LiveDisplay;
import dev.tidemark.tools.client.BulkWriter;
import dev.tidemark.tools.client.RestClient;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestResponse;
import dev.tidemark.tools.client.RestTarget;
import dev.tidemark.tools.export.ConflictMerger;
import dev.tidemark.tools.export.ExportTarget;
import dev.tidemark.tools.load.DocumentReader;
import dev.tidemark.tools.load.DocumentReader.Document;
import dev.tidemark.tools.load.DocumentUpload;
import dev.tidemark.tools.load.DocumentUpload.Versioning;
import dev.tidemark.tools.load.InputFile;
import dev.tidemark.tools.load.InputOptions;
import dev.tidemark.tools.load.Row;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@Command(
        name = "load",
        description = "Loads NDJSON, a JSON array or CSV, gzipped or not. The exit code is 1 if any row is rejected.",
        sortOptions = false)
final class LoadCommand implements Callable<Integer> {
    private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(2);

    @Spec
    CommandSpec spec;

    @Mixin
    UrlOption gateway;

    @Option(names = "--index", required = true, paramLabel = "NAME", description = "Created if it does not exist.")
    String indexName;

    @Option(
            names = "--mappings",
            paramLabel = "FILE",
            description = "A new index's mappings (default: proposed from the first rows).")
    @Nullable
    Path mappingsFile;

    @Option(
            names = "--shards",
            paramLabel = "N",
            description = "A new index's number_of_shards (default: the cluster's).")
    @Nullable
    Integer shardCount;

    @Option(names = "--overwrite", description = "Replaces documents of any version, and raises their versions by one.")
    boolean overwrite;

    @Option(
            names = "--priority",
            paramLabel = "low|normal",
            description = "Low leaves other writes and searches their capacity (default: low).")
    WritePriority priority = WritePriority.LOW;

    @Option(
            names = "--allow-missing-writes",
            description =
                    "Loads an export although a region or a deleted index holds other writes, or a region does not answer.")
    boolean allowsMissingWrites;

    @Option(
            names = "--backup",
            paramLabel = "DIR",
            description = "For merging an export: the last backup before its writes (default: that of recover).")
    @Nullable
    Path backupDirectory;

    @Option(
            names = "--exports",
            paramLabel = "DIR",
            description =
                    "For merging an export: the exports that home loaded after that restore (default: those of recover).")
    @Nullable
    Path exportDirectory;

    @Option(names = "--dry-run", description = "Prints the documents as NDJSON, and writes nothing.")
    boolean dryRun;

    @Mixin
    InputOptions inputOptions;

    @Parameters(paramLabel = "FILE")
    Path path;

    /** False if the caller ends the write hold, after further checks. */
    private boolean reportsLoad = true;

    @Override
    public Integer call() throws IOException, InterruptedException {
        LiveDisplay display = new LiveDisplay(
                dryRun ? spec.commandLine().getErr() : spec.commandLine().getOut());
        try (InputFile file = new InputFile(path, inputOptions, display::printMessage);
                RestClient client = gateway.createClient()) {
            RestTarget target = gateway.openTarget(client);
            Consumer<Row.Rejected> rejectionPrinter =
                    row -> display.printMessage(path + ": line " + row.lineNumber() + " rejected: " + row.reason());
            DocumentReader reader = file.findExportHeader().isPresent()
                    ? openExportReader(file, display)
                    : prepareReader(file, target, display);
            long rejectedCount = dryRun
                    ? printDocuments(reader, rejectionPrinter)
                    : uploadDocuments(file, reader, target, display, rejectionPrinter);
            return rejectedCount == 0 ? ExitCode.OK : ExitCode.SOFTWARE;
        }
    }

    /** Runs this command as a step of the command {@code caller}, which compares the export with the regions and ends the write hold. Returns the exit code. */
    static int loadExport(CommandSpec caller, UrlOption gateway, String indexName, Path file)
            throws IOException, InterruptedException {
        LoadCommand command = new LoadCommand();
        command.spec = caller;
        command.gateway = gateway;
        command.indexName = indexName;
        command.inputOptions = new InputOptions();
        command.path = file;
        command.allowsMissingWrites = true;
        command.reportsLoad = false;
        return command.call();
    }

    private DocumentReader openExportReader(InputFile file, LiveDisplay display) throws IOException {
        if (definesIndex() || overwrite) {
            throw new IllegalArgumentException(
                    "an export has its own definition and versions; omit --mappings, --type, --shards and --overwrite");
        }
        return new DocumentReader(file, List.of(), display::printMessage);
    }

    /** Creates a missing index once the first rows have proved readable. */
    private DocumentReader prepareReader(InputFile file, RestTarget target, LiveDisplay display) throws IOException {
        RestResponse existing = fetchMappings(target, display);
        boolean indexExists = existing.status() != 404;
        List<JsonNode> mappings = indexExists ? getExistingMappings(existing) : List.of(chooseMappings(file, display));
        if (indexExists && definesIndex()) {
            throw new IllegalArgumentException("index [" + indexName
                    + "] exists; omit --mappings, --type and --shards, or change them with 'rebuild'");
        }
        DocumentReader reader = new DocumentReader(file, mappings, display::printMessage);
        if (overwrite && reader.hasVersionField()) {
            throw new IllegalArgumentException("--overwrite cannot be combined with a version field");
        }
        if (dryRun || indexExists || createIndex(target, mappings.getFirst(), display)) {
            return reader;
        }
        refreshIndex(target);
        return new DocumentReader(file, getExistingMappings(fetchMappings(target, display)), display::printMessage);
    }

    private RestResponse fetchMappings(RestTarget target, LiveDisplay display) throws IOException {
        return sendWithRetries(target, RestRequest.create("GET", getIndexPath() + "/_rebuild/_mapping"), display);
    }

    private boolean definesIndex() {
        return mappingsFile != null || shardCount != null || inputOptions.hasFieldTypes();
    }

    private static RestResponse sendWithRetries(RestTarget target, RestRequest request, LiveDisplay display)
            throws IOException {
        return target.executeWithRetries(request, RETRY_TIMEOUT, display::printMessage);
    }

    private void refreshIndex(RestTarget target) throws IOException {
        target.executeWithRetries(RestRequest.create("POST", getIndexPath() + "/_refresh"), RETRY_TIMEOUT)
                .requireJson();
    }

    private String getIndexPath() {
        return "/" + RestRequest.encodeSegment(indexName);
    }

    private static List<JsonNode> getExistingMappings(RestResponse response) throws IOException {
        // The only key is the name of the index, for which indexName may be an alias.
        JsonNode index = response.requireJson().iterator().next();
        return List.of(index.required("mappings"), index.path("target_mappings"));
    }

    private JsonNode chooseMappings(InputFile file, LiveDisplay display) throws IOException {
        if (mappingsFile != null && inputOptions.hasFieldTypes()) {
            throw new IllegalArgumentException("--type cannot be combined with --mappings");
        }
        if (mappingsFile != null) {
            return JsonFiles.readObject(mappingsFile);
        }
        ObjectNode mappings = DocumentReader.proposeMappings(file, display::printMessage);
        display.printMessage("proposed mappings (--type or --mappings sets others): " + mappings);
        return mappings;
    }

    /** Returns false if an earlier attempt or another client has created the index. */
    private boolean createIndex(RestTarget target, JsonNode mappings, LiveDisplay display) throws IOException {
        ObjectNode body = Json.MAPPER.createObjectNode().set("mappings", mappings);
        if (shardCount != null) {
            body.putObject("settings").put("number_of_shards", shardCount);
        }
        RestResponse response = sendWithRetries(target, RestRequest.create("PUT", getIndexPath(), body), display);
        if (response.status() == 400 && response.describe().contains("resource_already_exists_exception")) {
            display.printMessage("index [" + indexName + "] exists by now, and keeps its mappings");
            return false;
        }
        response.requireJson();
        display.printMessage("created index [" + indexName + "]");
        return true;
    }

    private long printDocuments(DocumentReader reader, Consumer<Row.Rejected> rejectionPrinter) throws IOException {
        PrintWriter output = spec.commandLine().getOut();
        AtomicLong rejectedCount = new AtomicLong();
        Consumer<Row.Rejected> rejectionConsumer = rejectionPrinter.andThen(_ -> rejectedCount.incrementAndGet());
        for (Document document = reader.readDocument(rejectionConsumer);
                document != null;
                document = reader.readDocument(rejectionConsumer)) {
            output.println(LiveDisplay.escapeJsonControls(document.source().toString()));
        }
        return rejectedCount.get();
    }

    private long uploadDocuments(
            InputFile file,
            DocumentReader reader,
            RestTarget target,
            LiveDisplay display,
            Consumer<Row.Rejected> rejectionPrinter)
            throws IOException, InterruptedException {
        Versioning versioning =
                overwrite ? Versioning.OVERWRITE : reader.hasVersionField() ? Versioning.EXTERNAL : Versioning.INITIAL;
        JsonNode exportHeader = file.findExportHeader().orElse(null);
        ExportTarget export = exportHeader == null
                ? null
                : new ExportTarget(target, exportHeader, indexName, allowsMissingWrites, display::printMessage);
        if (export != null) {
            // Home may lack the alias, or have it on another index.
            indexName = export.getIndexName();
            export.prepareIndex();
        }
        ConflictMerger merger = export == null
                ? null
                : export.createMerger(backupDirectory, exportDirectory, Backup::openBackup, rejectionPrinter);
        DocumentUpload upload = new DocumentUpload(
                new BulkWriter(target, RETRY_TIMEOUT),
                indexName,
                versioning,
                priority.name().toLowerCase(Locale.ROOT),
                export == null ? null : export.getReplaceableSeqNo(),
                export != null && export.areDeletesFinal(),
                merger == null ? null : merger::addRow,
                rejectionPrinter);
        Supplier<DocumentUpload.Totals> totals =
                () -> merger == null ? upload.getTotals() : upload.getTotals().addTotals(merger.getTotals());
        long startNanos = System.nanoTime();
        try {
            upload.uploadAll(
                    reader,
                    () -> display.updateLines(List.of(
                            LiveDisplay.formatBar(file.getProgress()) + " " + formatTotals(totals.get(), startNanos))));
            if (merger != null) {
                merger.flushRows();
            }
        } finally {
            display.finishWith(List.of(formatTotals(totals.get(), startNanos)));
        }
        if (export == null) {
            refreshIndex(target);
        } else {
            export.findMergeAdvice(totals.get().rejectedCount() > 0).ifPresent(display::printMessage);
            export.refreshIndex();
            export.finishIndex();
            if (reportsLoad && totals.get().rejectedCount() == 0) {
                ReseedCommand.awaitDeferredReseed(
                        target, export.reportCompleteLoad(), spec.commandLine().getOut());
            }
        }
        return totals.get().rejectedCount();
    }

    private static String formatTotals(DocumentUpload.Totals totals, long startNanos) {
        return "%,d saved (%,d replaced the same id), %s%,d rejected, %,.0f/s"
                .formatted(
                        totals.savedCount(),
                        totals.replacedCount(),
                        totals.outdatedCount() == 0
                                ? ""
                                : "%,d older than the stored version, ".formatted(totals.outdatedCount()),
                        totals.rejectedCount(),
                        totals.savedCount() * 1e9 / (System.nanoTime() - startNanos));
    }
}
