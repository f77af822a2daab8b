package dev.tidemark.cli;

import static dev.tidemark.cli.TestCluster.HOME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.rig.local.LocalClusterSpec;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestResponse;
import dev.tidemark.tools.client.RestTarget;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Checks which byte counts each role gets, before and after an index hides a field. */
class ByteCountsIT {
    private static final String LOG_SIZE_METRIC = "tidemark_channel_log_bytes";

    @Test
    void givesCompressedSizesOnlyToAdminWhileAnIndexHidesFields() throws IOException {
        try (TestCluster cluster = TestCluster.start(
                "byte-counts", LocalClusterSpec.builder().regionCount(1).enableSecurity())) {
            RestTarget admin = cluster.getTarget(HOME);
            RestTarget reader = cluster.openTargetWithRole("read");
            String metricsPath = "/metrics?node=" + cluster.findLeader();
            cluster.createIndex("shops", "{}");
            TestCluster.waitFor("the log's size")
                    .untilAsserted(
                            () -> assertThat(fetchText(reader, metricsPath)).contains(LOG_SIZE_METRIC));

            cluster.createIndex("listings", "{\"mappings\": {\"_source\": {\"excludes\": [\"phone\"]}}}");

            String metrics = fetchText(reader, metricsPath);
            assertThat(metrics.lines().filter(line -> line.matches("\\w*_bytes.*")))
                    .allMatch(line -> line.startsWith("disk_") || line.startsWith("jvm_memory_"));
            assertThat(metrics)
                    .contains("\ntidemark_home_leader", "\ndisk_total_bytes")
                    .containsPattern("\ndisk_free_bytes\\{.*} \\d\\d0+\n");
            assertThat(listWanByteCounts(reader)).allMatch(JsonNode::isNull);
            JsonNode stats = fetchResponse(reader, "/_stats").requireJson();
            assertThat(stats.findValues("store")).hasSize(2);
            assertThat(stats.at("/indices/shops").findValues("store")).hasSize(2);
            assertThat(stats.at("/indices/listings").findValues("docs")).hasSize(2);
            assertThat(fetchResponse(reader, "/_cat/shards?format=json").requireJson())
                    .isNotEmpty()
                    .allMatch(row -> row.required("store").isNull()
                            == row.required("index").asString().equals("listings"));

            assertThat(fetchText(admin, metricsPath)).contains(LOG_SIZE_METRIC);
            assertThat(listWanByteCounts(admin)).allMatch(JsonNode::isNumber);
            assertThat(fetchResponse(admin, "/_stats").requireJson().findValues("store"))
                    .hasSize(6);
        }
    }

    private static List<JsonNode> listWanByteCounts(RestTarget target) throws IOException {
        JsonNode counts = fetchResponse(target, "/_replication").requireJson().at("/regions/" + HOME + "/wan_bytes");
        return List.of(counts.required("live"), counts.required("bulk"));
    }

    private static String fetchText(RestTarget target, String path) throws IOException {
        return new String(fetchResponse(target, path).body(), StandardCharsets.UTF_8);
    }

    private static RestResponse fetchResponse(RestTarget target, String path) throws IOException {
        return target.executeWithRetries(RestRequest.create("GET", path), TestCluster.TIMEOUT);
    }
}
