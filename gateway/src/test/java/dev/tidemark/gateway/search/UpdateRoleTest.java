package dev.tidemark.gateway.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.access.Access;
import dev.tidemark.protocol.home.WriteOperation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UpdateRoleTest {
    @ParameterizedTest
    @CsvSource({"WRITE, true", "ADMIN, false"})
    void tellsHomeOnEveryRouteWhetherTheKeyMaySeeHiddenValues(
            Access role, boolean expectedConcealment, @TempDir Path directory) throws IOException {
        String script = "{'script': 'ctx._source.views++'}";
        try (SmallIndex index = new SmallIndex("{}", List.of("{'views': 1}"));
                SearchServer server = new SearchServer(index.fixture, directory)) {
            server.sendPost(role, "/items/_update_by_query", "{'query': {'match_all': {}}, " + script.substring(1));
            server.sendPost(role, "/items/_update/a", script);
            server.sendPost(role, "/items/_bulk", "{'update': {'_id': 'b'}}\n" + script + "\n");
            server.sendPost(role, "/items/_bulk", "{'index': {'_id': 'c', 'if_max_seq_no': 0}}\n{}\n");

            assertThat(server.receivedOperations)
                    .map(WriteOperation::concealsHiddenValues)
                    .hasSize(4)
                    .containsOnly(expectedConcealment);
        }
    }
}
