package dev.tidemark.gateway.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Json;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.gateway.search.ReadOperations;
import dev.tidemark.gateway.search.ReadResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** In a read of several items, a lost shard fails only the items of its index. */
class LostShardTest {
    private static final String UNAVAILABLE = "no_shard_available_action_exception";
    private static final String NOT_FOUND = "index_not_found_exception";

    private final SimulatedReadRegion region = new SimulatedReadRegion(2, List.of(List.of("a")));
    private final ReadOperations reads = new ReadOperations(
            region.network.startRole("gateway-1", Role.GATEWAY, Settings.DEFAULTS), region.getReader(), Runnable::run);

    LostShardTest() {
        region.network.getProcess("a").kill();
    }

    @Test
    void failsOneItemOfAMultiSearch() {
        byte[] body = "{\"index\":\"items\"}\n{}\n{\"index\":\"other\"}\n{}\n".getBytes(UTF_8);

        JsonNode response = awaitResponse(reads.multiSearch(null, Map.of(), body, FreshnessDemand.NONE, _ -> {}));

        assertThat(response.requiredAt("/responses/0/error/type").asString()).isEqualTo(UNAVAILABLE);
        assertThat(response.requiredAt("/responses/1/error/type").asString()).isEqualTo(NOT_FOUND);
    }

    @Test
    void failsOneItemOfAMultiGet() {
        byte[] body = "{\"docs\":[{\"_id\":\"1\"},{\"_index\":\"other\",\"_id\":\"1\"}]}".getBytes(UTF_8);

        JsonNode response = awaitResponse(reads.multiGet("items", Map.of(), body, FreshnessDemand.NONE, _ -> {}));

        assertThat(response.requiredAt("/docs/0/error/type").asString()).isEqualTo(UNAVAILABLE);
        assertThat(response.requiredAt("/docs/1/error/type").asString()).isEqualTo(NOT_FOUND);
    }

    private JsonNode awaitResponse(CompletableFuture<ReadResponse> response) {
        assertThat(region.simulation.runUntil(response::isDone, Duration.ofSeconds(4)))
                .isTrue();
        assertThat(response.join().status()).isEqualTo(200);
        return Json.MAPPER.readTree(response.join().body());
    }
}
