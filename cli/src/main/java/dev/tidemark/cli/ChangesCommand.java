package dev.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.core.Json;
import dev.tidemark.core.runtime.FileDisk;
import dev.tidemark.tools.LiteralJson;
import dev.tidemark.tools.client.RestClient;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestResponse;
import dev.tidemark.tools.client.RestTarget;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@Command(name = "changes", description = "Prints the changes of an index as NDJSON, until it is interrupted.")
final class ChangesCommand implements Callable<Integer> {
    private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(5);
    private static final String SCROLL_KEEP_ALIVE = "5m";
    private static final int SCROLL_PAGE_SIZE = 1_000;
    private static final int CHANGE_PAGE_SIZE = 10_000;
    private static final int CHANGE_SOURCE_DEPTH = 3;
    private static final int HIT_SOURCE_DEPTH = 4;

    @Spec
    CommandSpec spec;

    @Mixin
    UrlOption gateway;

    @Option(names = "--index", required = true, paramLabel = "NAME", description = "The index, or an alias of it.")
    String indexName;

    @Option(names = "--from-start", description = "First prints every document, unless the cursor file exists.")
    boolean fromStart;

    @Option(
            names = "--cursor-file",
            paramLabel = "FILE",
            description = "Continues at the cursor in this file, and saves it after each printed page.")
    @Nullable
    Path cursorFile;

    @Option(names = "--no-follow", description = "Exits once it has printed every change that the region has.")
    boolean noFollow;

    @Override
    public Integer call() throws IOException {
        if (cursorFile != null && !Files.isDirectory(getDirectory(cursorFile))) {
            throw new NoSuchFileException(getDirectory(cursorFile).toString());
        }
        try (RestClient client = gateway.createClient()) {
            RestTarget target = gateway.openTarget(client);
            // A wrong URL fails at once; later requests outlast a restart of the gateway.
            target.execute(RestRequest.create("GET", "/"));
            String start = "";
            if (cursorFile != null && Files.exists(cursorFile) && Files.size(cursorFile) > 0) {
                start = "&cursor="
                        + RestRequest.encodeSegment(Files.readString(cursorFile).strip());
            } else if (fromStart) {
                start = "&after_seq_no=" + printDocuments(target);
            }
            printChanges(target, start);
        }
        return ExitCode.OK;
    }

    /** Returns the watermark at which it has read the documents. */
    private long printDocuments(RestTarget target) throws IOException {
        Map<String, Object> search =
                Map.of("size", SCROLL_PAGE_SIZE, "sort", "_doc", "version", true, "seq_no_primary_term", true);
        JsonNode page = fetchPage(
                target,
                RestRequest.create("POST", getIndexPath() + "/_search?scroll=" + SCROLL_KEEP_ALIVE, search),
                HIT_SOURCE_DEPTH);
        long watermark = page.requiredAt("/_replication/watermark").asLong();
        while (!page.requiredAt("/hits/hits").isEmpty()) {
            printLines(page.requiredAt("/hits/hits")
                    .valueStream()
                    .map(ChangesCommand::convertHit)
                    .toList());
            Map<String, Object> next = Map.of("scroll", SCROLL_KEEP_ALIVE, "scroll_id", page.required("_scroll_id"));
            page = fetchPage(target, RestRequest.create("POST", "/_search/scroll", next), HIT_SOURCE_DEPTH);
        }
        target.executeWithRetries(
                RestRequest.create("DELETE", "/_search/scroll", Map.of("scroll_id", page.required("_scroll_id"))),
                RETRY_TIMEOUT);
        return watermark;
    }

    private static JsonNode convertHit(JsonNode hit) {
        ObjectNode change = Json.MAPPER.createObjectNode();
        List.of("_seq_no", "_id", "_version").forEach(key -> change.set(key, hit.required(key)));
        return change.put("op", "index").set("_source", hit.required("_source"));
    }

    /** The first request does not wait, so that the starting position is saved at once. */
    private void printChanges(RestTarget target, String start) throws IOException {
        String parameters = start;
        while (true) {
            JsonNode page = fetchPage(
                    target,
                    RestRequest.create("GET", getIndexPath() + "/_changes?size=" + CHANGE_PAGE_SIZE + parameters),
                    CHANGE_SOURCE_DEPTH);
            printLines(page.required("changes"));
            String cursor = page.required("cursor").asString();
            if (cursorFile != null) {
                new FileDisk(getDirectory(cursorFile))
                        .replaceFile(cursorFile.getFileName().toString(), (cursor + "\n").getBytes(UTF_8));
            }
            if (noFollow
                    && page.required("cursor_seq_no").asLong()
                            >= page.requiredAt("/_replication/watermark").asLong()) {
                return;
            }
            parameters = "&cursor=" + cursor + (noFollow ? "" : "&wait=10s");
        }
    }

    private void printLines(Iterable<JsonNode> changes) throws IOException {
        PrintWriter output = spec.commandLine().getOut();
        for (JsonNode change : changes) {
            // A source keeps its white space. JSON has no line break inside a string.
            output.append(Json.MAPPER
                            .writeValueAsString(change)
                            .replace('\n', ' ')
                            .replace('\r', ' '))
                    .append('\n');
        }
        // Each flushes, and neither reports the other's failure.
        if (output.checkError() || System.out.checkError()) {
            throw new IOException("cannot write to the standard output");
        }
    }

    private static JsonNode fetchPage(RestTarget target, RestRequest request, int sourceDepth) throws IOException {
        RestResponse response = target.executeWithRetries(request, RETRY_TIMEOUT);
        if (!response.isSuccessful()) {
            throw new IOException(response.describe());
        }
        return LiteralJson.readTree(new String(response.body(), UTF_8), sourceDepth);
    }

    private String getIndexPath() {
        return "/" + RestRequest.encodeSegment(indexName);
    }

    private static Path getDirectory(Path file) {
        return file.toAbsolutePath().resolveSibling("");
    }
}
