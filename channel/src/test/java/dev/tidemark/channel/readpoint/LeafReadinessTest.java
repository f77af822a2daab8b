package dev.tidemark.channel.readpoint;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.uplink.LinkStatus;
import dev.tidemark.simulator.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeafReadinessTest {
    private static final String LEAF = "relay-4";

    @ParameterizedTest
    @CsvSource({
        "relay-1, 100, false, true",
        ", 100, false, false",
        "relay-1, 50, false, false",
        "relay-1, 100, true, false"
    })
    void countsALeafAsAvailableOnlyWhileItKeepsUpWithAVoter(
            String parent, long seqNo, boolean historyMismatch, boolean expectedAvailable) {
        SimulatedRegion region = new SimulatedRegion(1);
        for (String relay : SimulatedRegion.RELAYS) {
            region.linksByRelay.put(relay, createLink("home-1", 100, false));
            region.startRelay(relay, new SimulatedDisk());
        }
        region.linksByRelay.put(LEAF, createLink(parent, seqNo, historyMismatch));
        region.startRelay(LEAF, new SimulatedDisk());
        region.simulation.runFor(Duration.ofSeconds(4));

        assertThat(!region.reportedStatuses.getLast().unavailableNodes().contains(LEAF))
                .isEqualTo(expectedAvailable);
    }

    private static LinkStatus createLink(String parent, long seqNo, boolean historyMismatch) {
        return new LinkStatus(
                parent, null, List.of(), seqNo, 0, 0, 0, historyMismatch, false, seqNo, List.of(), List.of());
    }
}
