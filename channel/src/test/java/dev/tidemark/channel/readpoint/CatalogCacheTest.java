package dev.tidemark.channel.readpoint;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.readpoint.RegionProtocol.CatalogRequest;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import dev.tidemark.simulator.SimulatedNetwork;
import dev.tidemark.simulator.Simulation;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CatalogCacheTest {
    private static final Topology TOPOLOGY = new Topology(
            "home",
            List.of(new NodeSpec("node", "home", List.of(Role.RELAY, Role.INDEX), "127.0.0.1", 0, 0, 0, Map.of())));

    @Test
    void asksOneRelayUnlessItIsUnresponsive() {
        List<String> relays = List.of("a", "b", "c");
        Topology topology = new Topology(
                "home",
                relays.stream()
                        .map(name -> new NodeSpec(name, "home", List.of(Role.RELAY, Role.INDEX), "", 0, 0, 0, Map.of()))
                        .toList());
        Simulation simulation = new Simulation(1);
        SimulatedNetwork network = new SimulatedNetwork(simulation, topology);
        List<String> askedRelays = new ArrayList<>();
        for (String name : relays) {
            RoleContext relay = network.startRole(name, Role.RELAY, Settings.DEFAULTS);
            relay.endpoint().onRequest(CatalogRequest.class, relay.loop(), (_, request) -> {
                askedRelays.add(name);
                return CompletableFuture.completedFuture(
                        Catalog.create(request.seqNo(), History.EMPTY, topology, List.of(), Settings.DEFAULTS));
            });
        }
        CatalogCache cache = new CatalogCache(network.startRole("a", Role.INDEX, Settings.DEFAULTS));
        cache.fetchCatalog(1);
        simulation.runFor(Duration.ofMillis(100));
        assertThat(askedRelays).hasSize(1);

        network.setPartition((_, to) -> to.equals(askedRelays.getFirst()));
        cache.fetchCatalog(2);
        simulation.runFor(Duration.ofMillis(100));
        assertThat(cache.fetchCatalog(2)).isCompleted();
    }

    /** An index node gets a view only when the catalogs at the point and at the head are both cached. */
    @Test
    void keepsTheCatalogOfAStalledPointWhileNewerOnesArrive() {
        Simulation simulation = new Simulation(1);
        SimulatedNetwork network = new SimulatedNetwork(simulation, TOPOLOGY);
        RoleContext relay = network.startRole("node", Role.RELAY, Settings.DEFAULTS);
        relay.endpoint()
                .onRequest(
                        CatalogRequest.class,
                        relay.loop(),
                        (_, request) -> CompletableFuture.completedFuture(Catalog.create(
                                request.seqNo(), History.EMPTY, TOPOLOGY, List.of(), Settings.DEFAULTS)));
        CatalogCache cache = new CatalogCache(network.startRole("node", Role.INDEX, Settings.DEFAULTS));
        long pointCatalogSeqNo = 2;
        cache.fetchCatalog(1);
        cache.fetchCatalog(pointCatalogSeqNo);

        for (long latestSeqNo = 3; latestSeqNo < 30; latestSeqNo++) {
            cache.fetchCatalog(latestSeqNo);
            simulation.runFor(Duration.ofMillis(100));

            assertThat(cache.fetchCatalog(pointCatalogSeqNo)).isCompleted();
            assertThat(cache.fetchCatalog(latestSeqNo)).isCompleted();
        }
    }
}
