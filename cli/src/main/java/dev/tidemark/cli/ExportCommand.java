package dev.tidemark.cli;

import dev.tidemark.core.Json;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.home.backup.Backup;
import dev.tidemark.tools.client.RestClient;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestResponse;
import dev.tidemark.tools.client.RestTarget;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Gatherers;
import org.apache.lucene.util.IOUtils;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;

@Command(
        name = "export",
        description = "Writes the changes of an index that a region holds and a backup lacks to a file for load.")
final class ExportCommand implements Callable<Integer> {
    private static final int HIT_PAGE_SIZE = 100;
    private static final int ID_PAGE_SIZE = 5_000;
    private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(2);
    private static final ObjectReader EXACT_READER =
            Json.MAPPER.reader().with(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);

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

    private long backupSeqNo;
    private long watermark = -1;
    private long putCount;
    private long deleteCount;

    @Override
    public Integer call() throws IOException {
        if (Files.exists(outputFile)) {
            throw new IOException(outputFile + " already exists");
        }
        Backup backup = Backup.openBackup(backupDirectory);
        backupSeqNo = backup.manifest().seqNo();
        Path partialFile = outputFile.resolveSibling(outputFile.getFileName() + ".partial");
        try (RestClient client = gateway.createClient();
                Writer output = Files.newBufferedWriter(partialFile)) {
            RestTarget region = gateway.openTarget(client);
            exportPuts(region, output);
            // A region keeps no tombstones, so a delete shows only as a document of the backup that it lacks.
            backup.scanDocuments(indexName, records -> {
                for (List<DocumentRecord> page : records.stream()
                        .filter(DocumentRecord.Put.class::isInstance)
                        .gather(Gatherers.windowFixed(ID_PAGE_SIZE))
                        .toList()) {
                    exportDeletes(region, page, output);
                }
            });
        }
        IOUtils.fsync(partialFile, false);
        Files.move(partialFile, outputFile);
        spec.commandLine()
                .getOut()
                .println("exported " + putCount + " documents and " + deleteCount + " deletes, from after seq_no "
                        + backupSeqNo + " through " + watermark + ", to " + outputFile);
        return ExitCode.OK;
    }

    private void exportPuts(RestTarget region, Writer output) throws IOException {
        long lastSeqNo = backupSeqNo;
        JsonNode hits;
        do {
            hits = readRegion(
                            region,
                            "_search",
                            Map.of(
                                    "size",
                                    HIT_PAGE_SIZE,
                                    "version",
                                    true,
                                    "_source",
                                    Map.of("ignore_mapping", true),
                                    "track_total_hits",
                                    false,
                                    "sort",
                                    "_seq_no",
                                    "search_after",
                                    List.of(lastSeqNo)))
                    .requiredAt("/hits/hits");
            for (JsonNode hit : hits) {
                writeRow(
                        output,
                        hit.required("_id").asString(),
                        hit.required("_version").asLong(),
                        hit.required("_source"));
                lastSeqNo = hit.requiredAt("/sort/0").asLong();
                putCount++;
            }
        } while (!hits.isEmpty());
    }

    private void exportDeletes(RestTarget region, List<DocumentRecord> documents, Writer output) throws IOException {
        JsonNode results = readRegion(
                        region,
                        "_mget?_source=false",
                        Map.of("ids", documents.stream().map(DocumentRecord::id).toList()))
                .required("docs");
        for (int i = 0; i < documents.size(); i++) {
            if (!results.required(i).required("found").asBoolean()) {
                writeRow(output, documents.get(i).id(), documents.get(i).version() + 1, Json.MAPPER.nullNode());
                deleteCount++;
            }
        }
    }

    private JsonNode readRegion(RestTarget region, String endpoint, Object body) throws IOException {
        RestResponse response = region.executeWithRetries(
                RestRequest.create("POST", "/" + RestRequest.encodeSegment(indexName) + "/" + endpoint, body),
                RETRY_TIMEOUT);
        long responseWatermark =
                response.requireJson().requiredAt("/_replication/watermark").asLong();
        if (responseWatermark < backupSeqNo) {
            throw new IOException("the region's watermark " + responseWatermark + " is below the backup's seq_no "
                    + backupSeqNo + ", so it has nothing to export");
        }
        if (watermark >= 0 && responseWatermark != watermark) {
            throw new IOException("the region's watermark rose from " + watermark + " to " + responseWatermark
                    + ", so it still follows a home");
        }
        watermark = responseWatermark;
        return EXACT_READER.readTree(response.body());
    }

    private static void writeRow(Writer output, String id, long version, JsonNode source) throws IOException {
        output.write(Json.MAPPER
                        .createObjectNode()
                        .put("_id", id)
                        .put("_version", version)
                        .set("_source", source) + "\n");
    }
}
