package dev.tidemark.rig.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.readpoint.RegionStatus;
import dev.tidemark.channel.readpoint.RegisterProtocol.Exchange;
import dev.tidemark.core.Json;
import dev.tidemark.gateway.read.FreshnessDemand;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The read point's traffic at the relays stays bounded as a region grows. */
class RegionScaleTest {
    private final List<Object> messages = new ArrayList<>();

    @Test
    void limitsTheRateAndSizeOfStatuses() {
        SimulatedCluster cluster = new SizedRegion(60, 1, 12, 5).startLoadedCluster(1, this::recordMessage);
        messages.clear();
        cluster.getSimulation().runFor(Duration.ofSeconds(1));
        List<RegionStatus> statuses = listMessages(RegionStatus.class).stream()
                .filter(status -> status.region().equals(SizedRegion.NAME))
                .toList();
        assertThat(statuses).hasSizeBetween(150, 250);

        byte[] bytes = Json.BINARY_MAPPER.writeValueAsBytes(statuses.getLast());
        assertThat(bytes.length / 60).as("bytes per replica").isLessThan(80);
        assertThat(Json.BINARY_MAPPER.readValue(bytes, RegionStatus.class)).isEqualTo(statuses.getLast());
    }

    @Test
    void limitsTheExchangesOfAllGateways() {
        SimulatedCluster cluster = new SizedRegion(1, 20, 1, 1).startLoadedCluster(1, this::recordMessage);
        List<GatewayNode> gateways = SimulatedCluster.listGateways(cluster.listNodes(SizedRegion.NAME));
        messages.clear();
        for (int i = 0; i < 200; i++) {
            gateways.forEach(gateway -> gateway.readIndex("missing", FreshnessDemand.NONE));
            cluster.getSimulation().runFor(Duration.ofNanos(500_000));
        }
        assertThat(listMessages(Exchange.class).size() / 3)
                .as("exchanges in 100 ms")
                .isBetween(900, 1_100);
    }

    private Object recordMessage(Object message) {
        messages.add(message);
        return message;
    }

    private <M> List<M> listMessages(Class<M> type) {
        return messages.stream().filter(type::isInstance).map(type::cast).toList();
    }
}
