package dev.tidemark.tools.export;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Topology;
import dev.tidemark.protocol.history.EncodedCatalog;
import dev.tidemark.protocol.history.PastIndexes;
import dev.tidemark.protocol.history.RegionHistory;
import dev.tidemark.tools.client.Credentials;
import dev.tidemark.tools.client.RestClient;
import java.net.URI;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SurvivingHistoryTest {
    @Test
    void awaitsTheHomeOfTheBackupIfHomeHasMovedSince() {
        var epochs = History.EMPTY.appendEpoch(7, 1).epochs();
        EncodedCatalog catalog = EncodedCatalog.encodeCatalog(Catalog.createEmpty(new Topology(
                "eu", List.of(new NodeSpec("eu-1", "eu", List.of(Role.values()), "localhost", 0, 0, 0, Map.of())))));
        var region = new RegionHistory("eu", 10, epochs, null, List.of(), List.of(), List.of(), Map.of(), catalog);
        try (RestClient client = new RestClient(1, Credentials.NONE)) {
            var history = new SurvivingHistory(
                    client.openTarget(URI.create("http://127.0.0.1:1")),
                    region,
                    region,
                    new PastIndexes(epochs, List.of(), catalog),
                    List.of());

            assertThat(history.createCoverage("eu", false).formerHome()).isEqualTo("eu");
            assertThat(history.createCoverage("us", false).formerHome()).isNull();
        }
    }
}
