package dev.tidemark.cli;

import dev.tidemark.core.Json;
import dev.tidemark.tools.LiveDisplay;
import dev.tidemark.tools.client.BulkWriter;
import dev.tidemark.tools.client.RestClient;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestResponse;
import dev.tidemark.tools.client.RestTarget;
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
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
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

    @Option(names = "--dry-run", description = "Prints the documents as NDJSON, and writes nothing.")
    boolean dryRun;

    @Mixin
    InputOptions inputOptions;

    @Parameters(paramLabel = "FILE")
    Path path;

    @Override
    public Integer call() throws IOException {
        LiveDisplay display = new LiveDisplay(
                dryRun ? spec.commandLine().getErr() : spec.commandLine().getOut());
        try (InputFile file = new InputFile(path, inputOptions, display::printMessage);
                RestClient client = gateway.createClient()) {
            RestTarget target = gateway.openTarget(client);
            RestResponse existing = target.execute(RestRequest.create("GET", getIndexPath() + "/_mapping"));
            boolean indexExists = existing.status() != 404;
            JsonNode mappings = indexExists ? getExistingMappings(existing) : chooseMappings(file, display);
            DocumentReader reader = new DocumentReader(file, mappings, display::printMessage);
            if (overwrite && reader.hasVersionField()) {
                throw new IllegalArgumentException("--overwrite cannot be combined with a version field");
            }
            Consumer<Row.Rejected> rejectionPrinter =
                    row -> display.printMessage(path + ": line " + row.lineNumber() + " rejected: " + row.reason());
            if (!dryRun && !indexExists) {
                createIndex(target, mappings);
                display.printMessage("created index [" + indexName + "]");
            }
            long rejectedCount = dryRun
                    ? printDocuments(reader, rejectionPrinter)
                    : uploadDocuments(file, reader, target, display, rejectionPrinter);
            return rejectedCount == 0 ? ExitCode.OK : ExitCode.SOFTWARE;
        }
    }

    private String getIndexPath() {
        return "/" + RestRequest.encodeSegment(indexName);
    }

    private JsonNode getExistingMappings(RestResponse response) throws IOException {
        // The only key is the name of the index, for which indexName may be an alias.
        JsonNode mappings = response.requireJson().iterator().next().required("mappings");
        if (mappingsFile != null || shardCount != null || inputOptions.hasFieldTypes()) {
            throw new IllegalArgumentException("index [" + indexName
                    + "] exists; omit --mappings, --type and --shards, or change them with 'rebuild'");
        }
        return mappings;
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

    private void createIndex(RestTarget target, JsonNode mappings) throws IOException {
        ObjectNode body = Json.MAPPER.createObjectNode().set("mappings", mappings);
        if (shardCount != null) {
            body.putObject("settings").put("number_of_shards", shardCount);
        }
        target.execute(RestRequest.create("PUT", getIndexPath(), body)).requireJson();
    }

    private long printDocuments(DocumentReader reader, Consumer<Row.Rejected> rejectionPrinter) throws IOException {
        PrintWriter output = spec.commandLine().getOut();
        AtomicLong rejectedCount = new AtomicLong();
        Consumer<Row.Rejected> rejectionConsumer = rejectionPrinter.andThen(_ -> rejectedCount.incrementAndGet());
        for (Document document = reader.readDocument(rejectionConsumer);
                document != null;
                document = reader.readDocument(rejectionConsumer)) {
            output.println(document.source());
        }
        return rejectedCount.get();
    }

    private long uploadDocuments(
            InputFile file,
            DocumentReader reader,
            RestTarget target,
            LiveDisplay display,
            Consumer<Row.Rejected> rejectionPrinter)
            throws IOException {
        Versioning versioning =
                overwrite ? Versioning.OVERWRITE : reader.hasVersionField() ? Versioning.EXTERNAL : Versioning.INITIAL;
        DocumentUpload upload =
                new DocumentUpload(new BulkWriter(target, RETRY_TIMEOUT), indexName, versioning, rejectionPrinter);
        long startNanos = System.nanoTime();
        try {
            upload.uploadAll(
                    reader,
                    () -> display.updateLines(List.of(LiveDisplay.formatBar(file.getProgress()) + " "
                            + formatTotals(upload.getTotals(), startNanos))));
        } finally {
            display.finishWith(List.of(formatTotals(upload.getTotals(), startNanos)));
        }
        target.executeWithRetries(RestRequest.create("POST", getIndexPath() + "/_refresh"), RETRY_TIMEOUT)
                .requireJson();
        return upload.getTotals().rejectedCount();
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
