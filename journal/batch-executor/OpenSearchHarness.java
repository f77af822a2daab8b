import dev.tidemark.core.Json;
import dev.tidemark.rig.local.OpenSearchProcess;
import dev.tidemark.rig.workload.*;
import java.net.URI;
import java.net.http.*;
import java.nio.file.*;
import java.util.*;
import java.util.stream.*;

/**
 * Loads the listings of SearchHarness.java into OpenSearch, updates a sixth as many, and prints its process's CPU per
 * search by class. Arguments: the installation, a file from SearchFile.java, and a number of rounds.
 */
public final class OpenSearchHarness {
    static final ListingGenerator LISTINGS = new ListingGenerator(7, 100_000_000);
    static final HttpClient CLIENT = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    static URI address;

    public static void main(String[] arguments) throws Exception {
        try (OpenSearchProcess server = new OpenSearchProcess(Path.of(arguments[0]), Path.of("opensearch.log"), Map.of(),
                List.of("-Xms8g", "-Xmx8g", "-XX:+UseParallelGC", "-XX:+UseCompactObjectHeaders", "-XX:+UseTransparentHugePages", "-XX:ActiveProcessorCount=12", "--add-modules=jdk.incubator.vector"))) {
            address = server.awaitAddress();
            sendRequest("PUT", "", new String(new ListingIndex("listings").createIndexRequest(1, 0, Map.of(
                    "index.refresh_interval", "10s", "index.translog.durability", "async", "index.compound_format", "false",
                    "index.use_compound_file", "false", "index.merge.scheduler.auto_throttle", "false", "index.search.concurrent_segment_search.mode", "none")).body()));
            IntStream.range(0, 10).parallel().forEach(thread -> {
                for (int batch = thread; batch < 3800; batch += 10) {
                    writeBatch(batch);
                }
            });
            sendRequest("POST", "/_flush", "");
            Thread.sleep(15_000);
            Map<String, List<String>> searches = Files.lines(Path.of(arguments[1])).map(line -> line.split("\t")).collect(
                    Collectors.groupingBy(parts -> parts[0], TreeMap::new, Collectors.mapping(parts -> parts[1], Collectors.toList())));
            for (int round = 0; round < Integer.parseInt(arguments[2]); round++) {
                for (var search : searches.entrySet()) {
                    long startNanos = readCpuNanos(server);
                    search.getValue().parallelStream().forEach(body -> sendRequest("POST", "/_search", body));
                    System.out.printf("%d %s %d us%n", round, search.getKey(), (readCpuNanos(server) - startNanos) / search.getValue().size() / 1000);
                }
            }
            System.out.println(sendRequest("GET", "/_stats?filter_path=_all.total.docs,_all.total.segments.count", ""));
        }
    }

    static void writeBatch(int batch) {
        Random random = new Random(batch);
        StringBuilder body = new StringBuilder();
        for (int i = 0; i < 1000; i++) {
            long id = batch < 3300 ? batch * 1000L + i : (long) Math.pow(random.nextDouble(1, Math.pow(3.3e6, 0.1)), 10);
            body.append("{\"index\":{\"_id\":\"" + id + "\"}}\n" + Json.MAPPER.writeValueAsString(LISTINGS.createListing(id, batch < 3300 ? 0 : batch)) + "\n");
        }
        sendRequest("POST", "/_bulk?filter_path=errors", body.toString());
    }

    /** Counts the search and network threads, and so omits compilation and garbage collection, as SearchHarness does. */
    static long readCpuNanos(OpenSearchProcess server) throws Exception {
        long nanos = 0;
        for (var task : new java.io.File("/proc/" + server.getProcessId() + "/task").listFiles()) {
            try {
                if (Files.readString(Path.of(task + "/comm")).startsWith("opensearch[")) {
                    nanos += Long.parseLong(Files.readString(Path.of(task + "/schedstat")).split(" ")[0]);
                }
            } catch (java.io.IOException _) {
                // The thread has ended.
            }
        }
        return nanos;
    }

    static String sendRequest(String method, String path, String body) {
        HttpResponse<String> response = CLIENT.sendAsync(HttpRequest.newBuilder(address.resolve("/listings" + path))
                .header("Content-Type", "application/json").method(method, HttpRequest.BodyPublishers.ofString(body)).build(),
                HttpResponse.BodyHandlers.ofString()).join();
        if (response.statusCode() != 200) {
            throw new IllegalStateException(response.body());
        }
        return response.body();
    }
}
