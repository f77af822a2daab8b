package dev.tidemark.gateway.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.config.LogMembership;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Topology;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlacementHealthTest {
    @Test
    void warnsOfNoZoneIfThereAreThreeOrNone() {
        assertThat(createHealth(createTopology("a", "b", "c")).listWarnings()).isEmpty();
        assertThat(createHealth(createTopology(null, null, null)).listWarnings())
                .isEmpty();
    }

    @Test
    void namesTheZoneWithoutWhichNoMajorityRemains() {
        assertThat(createHealth(createTopology("a", "b", "a")).listWarnings())
                .containsExactly(
                        "zone [a] is a single point of failure: it has 2 of the 3 log nodes, and 2 of the 3 voting relays");
        assertThat(createHealth(createTopology("a", "b", "c", "c")).listWarnings())
                .containsExactly("zone [c] is a single point of failure: it has 2 of the 4 log nodes");
    }

    @Test
    void takesALostNodeForReplacedOnlyOnceItHasNoVote() {
        Topology topology = createTopology("a", "b", "c", "c").withLostNodes(List.of("us-2", "us-3"));
        assertThat(createHealth(topology).isReplaced("us-3")).isFalse();

        PlacementHealth health =
                createHealth(topology.withLogMembership(new LogMembership(topology.lostNodes(), null)));
        assertThat(health.isReplaced("us-2")).isFalse();
        assertThat(health.isReplaced("us-3")).isTrue();
    }

    @Test
    void namesTheOneOfThreeLogRegionsThatHasHalfOfTheLogNodes() {
        List<String> regions = List.of("us", "us", "us", "eu", "eu", "ap");
        Topology topology = new Topology(
                "us",
                IntStream.range(0, regions.size())
                        .mapToObj(
                                i -> new NodeSpec("log-" + i, regions.get(i), List.of(Role.LOG), "", 0, 0, 0, Map.of()))
                        .toList());

        assertThat(createHealth(topology).listWarnings())
                .containsExactly("region [us] is a single point of failure: it has 3 of the 6 log nodes");
        assertThat(createHealth(topology.withLogMembership(LogMembership.DEFAULT.withReplacedNode("log-0")))
                        .listWarnings())
                .isEmpty();
    }

    private static PlacementHealth createHealth(Topology topology) {
        return new PlacementHealth(topology, "us", List.of());
    }

    private static Topology createTopology(String... zones) {
        return new Topology(
                "us",
                IntStream.range(0, zones.length)
                        .mapToObj(i -> new NodeSpec("us-" + i, "us", List.of(Role.values()), "", 0, 0, 0, Map.of())
                                .withZone(zones[i]))
                        .toList());
    }
}
