package dev.tidemark.tools.export;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.protocol.history.BackupContents;
import dev.tidemark.protocol.history.EncodedCatalog;
import dev.tidemark.protocol.history.PastIndexes;
import dev.tidemark.protocol.history.RegionHistory;
import dev.tidemark.tools.client.Credentials;
import dev.tidemark.tools.client.RestClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.lucene.util.IOConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The backups that {@code recover} and {@code export} accept once the relays' logs lack the catalog of the restored one. */
class BackupSelectionTest {
    private static final long RESTORED_SEQ_NO = 5;
    private static final History LOST_HISTORY = History.EMPTY.appendEpoch(7, 1);
    private static final History HOME_HISTORY = LOST_HISTORY.appendEpoch(8, RESTORED_SEQ_NO + 1);
    private static final Catalog CATALOG = Catalog.createEmpty(new Topology(
            "us", List.of(new NodeSpec("us-1", "us", List.of(Role.values()), "localhost", 0, 0, 0, Map.of()))));

    private record EmptyBackup(long seqNo, History history) implements BackupContents {
        @Override
        public long getSeqNo() {
            return seqNo;
        }

        @Override
        public Catalog readCatalog() {
            return CATALOG.withHistory(history);
        }

        @Override
        public void scanDocuments(long indexId, IOConsumer<List<DocumentRecord>> consumer) {}

        @Override
        public List<DocumentRecord> readDocuments(long indexId, Set<String> ids) {
            return List.of();
        }
    }

    private final RestClient client = new RestClient(1, Credentials.NONE);
    private HttpServer gateway;
    private SurvivingHistory survivor;

    @BeforeEach
    void startGateway() throws IOException {
        gateway = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        gateway.createContext("/_history/home", exchange -> {
            byte[] body = Json.MAPPER.writeValueAsBytes(createRegion(HOME_HISTORY, 1_000));
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        gateway.start();
        RegionHistory region = createRegion(LOST_HISTORY, 10);
        survivor = new SurvivingHistory(
                client.openTarget(
                        URI.create("http://127.0.0.1:" + gateway.getAddress().getPort())),
                region,
                region,
                new PastIndexes(region.epochs(), List.of(), region.catalog()),
                List.of());
    }

    @AfterEach
    void stopGateway() {
        client.close();
        gateway.stop(0);
    }

    @ParameterizedTest
    @ValueSource(longs = {RESTORED_SEQ_NO - 1, RESTORED_SEQ_NO + 1})
    void refusesAnotherBackupOfTheLostHistory(long seqNo) {
        var backup = new EmptyBackup(seqNo, LOST_HISTORY);

        assertThatThrownBy(() -> RecoveryPlan.fetchPlan(survivor, backup))
                .hasMessageContaining("the backup from which home was restored");
        assertThatThrownBy(() -> RecoveryPlan.fetchBase(survivor, backup, RESTORED_SEQ_NO))
                .hasMessageContaining("the backup from which home was restored");
    }

    @Test
    void acceptsTheRestoredBackupAndANewBackupOfHome() throws IOException {
        for (var backup : List.of(new EmptyBackup(RESTORED_SEQ_NO, LOST_HISTORY), new EmptyBackup(900, HOME_HISTORY))) {
            assertThat(RecoveryPlan.fetchPlan(survivor, backup).sharedSeqNo()).isEqualTo(RESTORED_SEQ_NO);
        }
    }

    private static RegionHistory createRegion(History history, long watermark) {
        return new RegionHistory(
                "us",
                watermark,
                history.epochs(),
                HOME_HISTORY.epochs(),
                List.of(),
                List.of(),
                List.of(),
                Map.of(),
                EncodedCatalog.encodeCatalog(CATALOG.withHistory(history)));
    }
}
