package dev.tidemark.channel.relay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.SimulatedChannel;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.config.LogMembership;
import dev.tidemark.core.config.NodeState;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.record.Batch;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RelayMembershipTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final SimulatedChannel channel = new SimulatedChannel(1, Map.of(), 3, "eu").startNodes();

    @Test
    void theLastVoterEntersANewEpochOnceBothPeersAreDraining() {
        List.of("eu-1", "eu-2").forEach(channel::killNode);
        channel.simulation.runFor(TIMEOUT);
        Batch drain = commitTopology(new Topology(
                "home",
                channel.topology.nodes(),
                Map.of("eu-1", NodeState.DRAINING, "eu-2", NodeState.DRAINING),
                channel.topology.votingSets(),
                LogMembership.DEFAULT,
                List.of()));
        assertThat(channel.isCurrent("eu-3")).isFalse();

        channel.announceTopology("eu-3", drain.findCatalog().orElseThrow());

        channel.waitUntil(() -> channel.isCurrent("eu-3"), TIMEOUT);
    }

    @Test
    void stopsBeforeTheRemovalOfItsRegionUntilThatIsAddedAgain() {
        long lastSeqNo = channel.getSyncedSeqNo("eu-1");
        commitTopology(new Topology(
                "home",
                channel.topology.nodes().stream()
                        .filter(node -> node.region().equals("home"))
                        .toList()));
        assertThat(List.of("eu-1", "eu-2", "eu-3"))
                .extracting(channel::getSyncedSeqNo)
                .containsOnly(lastSeqNo);

        Catalog added = commitTopology(channel.topology).findCatalog().orElseThrow();
        List.of("eu-1", "eu-2", "eu-3").forEach(relay -> channel.announceTopology(relay, added));

        channel.waitUntil(() -> channel.isCurrent("eu-3"), TIMEOUT);
    }

    private Batch commitTopology(Topology topology) {
        Batch batch = channel.getHistory().addTopology(topology);
        channel.commitBatch(batch);
        channel.simulation.runFor(TIMEOUT);
        return batch;
    }
}
