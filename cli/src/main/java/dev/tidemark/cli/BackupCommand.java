package dev.tidemark.cli;

import dev.tidemark.gateway.admin.BackupRoutes;
import dev.tidemark.home.backup.Backup;
import dev.tidemark.home.consensus.CheckpointReader;
import dev.tidemark.protocol.home.CheckpointProtocol;
import dev.tidemark.protocol.home.CheckpointProtocol.Chunk;
import dev.tidemark.protocol.home.CheckpointProtocol.FileEntry;
import dev.tidemark.protocol.home.CheckpointProtocol.Manifest;
import dev.tidemark.protocol.home.CheckpointProtocol.ReadLogCheckpoint;
import dev.tidemark.tools.LiveDisplay;
import dev.tidemark.tools.client.RestClient;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestResponse;
import dev.tidemark.tools.client.RestTarget;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

@Command(name = "backup", description = "Copies the home store into a new directory, while writes continue.")
final class BackupCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Mixin
    UrlOption gateway;

    @Option(names = "--to", required = true, paramLabel = "DIR", description = "The backup; it must not exist yet.")
    Path directory;

    @Override
    public Integer call() throws IOException {
        PrintWriter output = spec.commandLine().getOut();
        try (RestClient client = gateway.createClient()) {
            Backup backup = Backup.createBackup(new GatewayReader(gateway.openTarget(client), output), directory);
            output.println("created " + describeBackup(backup));
        }
        return ExitCode.OK;
    }

    static String describeBackup(Backup backup) {
        Backup.Manifest manifest = backup.manifest();
        return LiveDisplay.escapeControls("%s of %s: %,.1f MB, through seq_no %d, indexes %s"
                .formatted(
                        backup.directory(),
                        Instant.ofEpochSecond(manifest.createdEpochSecond()),
                        backup.getByteCount() / 1e6,
                        manifest.seqNo(),
                        manifest.indexNames()));
    }

    /** Reads one checkpoint of the leader through {@link BackupRoutes}. */
    private static final class GatewayReader implements CheckpointReader {
        private final RestTarget target;
        private final PrintWriter output;
        private String node = "";

        GatewayReader(RestTarget target, PrintWriter output) {
            this.target = target;
            this.output = output;
        }

        @Override
        public Manifest createCheckpoint() throws IOException {
            JsonNode response = target.execute(RestRequest.create("POST", "/_backup")
                            .withTimeout(CheckpointProtocol.CREATE_TIMEOUT.multipliedBy(2)))
                    .requireJson();
            node = response.required("node").asString();
            List<FileEntry> files = response.required("files")
                    .valueStream()
                    .map(file -> new FileEntry(
                            file.required("name").asString(),
                            file.required("bytes").asLong()))
                    .toList();
            output.println(LiveDisplay.escapeControls("copying %,.1f MB from log node [%s]"
                    .formatted(files.stream().mapToLong(FileEntry::byteCount).sum() / 1e6, node)));
            return new Manifest(UUID.fromString(response.required("id").asString()), files);
        }

        @Override
        public Chunk readChunk(ReadLogCheckpoint request) throws IOException {
            RestResponse response = target.execute(RestRequest.create(
                    "GET",
                    getPath(request.checkpointId()) + "?file=" + request.fileIndex() + "&offset=" + request.offset()));
            if (!response.isSuccessful()) {
                throw new IOException(response.describe());
            }
            return new Chunk(
                    response.body(), Long.parseLong(response.headers().get(BackupRoutes.CHECKSUM_HEADER, "-1")));
        }

        @Override
        public void releaseCheckpoint(UUID checkpointId) {
            target.send(RestRequest.create("DELETE", getPath(checkpointId)))
                    .handle((_, _) -> true)
                    .join();
        }

        private String getPath(UUID checkpointId) {
            return "/_backup/" + RestRequest.encodeSegment(node) + "/" + checkpointId;
        }
    }
}
