package dev.tidemark.rig.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.gateway.read.FreshnessDemand;
import dev.tidemark.gateway.read.ReadResult;
import dev.tidemark.protocol.home.CatalogChange;
import dev.tidemark.protocol.home.DeleteIndexRequest;
import dev.tidemark.protocol.home.RestoreIndexRequest;
import java.time.Duration;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A region passes the restore of an index before its backfill ends, whichever catalogs it has missed. The checkers verify each read. */
class IndexRestoreScenarioTest {
    private static final String OTHER_INDEX = "shops";

    private SimulatedCluster cluster;

    @ParameterizedTest
    @CsvSource({"false, none", "true, none", "false, restore", "true, restore", "false, both", "true, both"})
    void passesARestoreBeforeItsBackfillEnds(boolean hasOtherIndex, String missedCatalogs) {
        SizedRegion region = new SizedRegion(3, 1, 2, 2);
        cluster = region.startCluster(region.createCluster(
                1,
                Defect.NONE,
                Map.of("backfill.chunk_bytes", "100b", "backfill.window_chunks", "2", "backfill.max_rate", "1kbit")));
        Workload workload = new Workload(cluster);
        if (hasOtherIndex) {
            workload.createIndex(OTHER_INDEX, Workload.formatSettings(1, 1));
        }
        workload.startClients();
        cluster.getSimulation().runFor(Duration.ofSeconds(3));

        Runnable reconnect = missedCatalogs.equals("both") ? disconnectRegion() : () -> {};
        callHome(new DeleteIndexRequest(Workload.MAIN_INDEX));
        cluster.getSimulation().runFor(Duration.ofSeconds(10));
        reconnect = missedCatalogs.equals("restore") ? disconnectRegion() : reconnect;
        callHome(new RestoreIndexRequest(
                cluster.getCatalog().deletedIndexes().getFirst().getUuid(), null));
        long restoreSeqNo = cluster.getCatalog().getIndex(Workload.MAIN_INDEX).restoreSeqNo();
        reconnect.run();

        waitUntil(
                () -> cluster.getCheckers().points().getPoint(SizedRegion.NAME).seqNo() > restoreSeqNo);
        assertThat(cluster.listNodes(SizedRegion.NAME).stream()
                        .flatMap(node -> node.findIndex().stream())
                        .flatMap(index -> index.getStatuses().values().stream())
                        .filter(status -> status.shard().generation() == 2))
                .isNotEmpty()
                .allMatch(status -> status.heldTicks().isEmpty());
        assertThat(isServedFresh(OTHER_INDEX)).isEqualTo(hasOtherIndex);
        waitUntil(() -> isServedFresh(Workload.MAIN_INDEX));
    }

    private Runnable disconnectRegion() {
        return new Partitions(cluster.getNetwork())
                .addPartition(cluster.listNodes(SizedRegion.NAME), cluster.listNodes(), false);
    }

    private void callHome(CatalogChange change) {
        assertThat(cluster.awaitResult(getGateway("home").callHome(change))).isPresent();
    }

    private boolean isServedFresh(String indexName) {
        var demand = new FreshnessDemand(cluster.getHistory().getState().seqNo(), null, Duration.ofSeconds(3));
        return cluster.awaitResult(getGateway(SizedRegion.NAME).readIndex(indexName, demand))
                .filter(ReadResult.Success.class::isInstance)
                .isPresent();
    }

    private GatewayNode getGateway(String region) {
        return SimulatedCluster.listGateways(cluster.listNodes(region)).getFirst();
    }

    private void waitUntil(BooleanSupplier condition) {
        assertThat(cluster.waitUntil(condition, Duration.ofMinutes(2)))
                .as(cluster::describeState)
                .isTrue();
    }
}
