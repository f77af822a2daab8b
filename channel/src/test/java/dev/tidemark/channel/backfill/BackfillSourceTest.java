package dev.tidemark.channel.backfill;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.SimulatedChannel;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.record.HashRange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BackfillSourceTest {
    @Test
    void usesTheLeaderOnceTheOnlyFollowerKeepsFailing() {
        SimulatedChannel channel = new SimulatedChannel(1, Map.of(), 3, "eu").startNodes();
        BackfillClient client =
                new BackfillClient(channel.network.startRole("eu-index", Role.INDEX, Settings.DEFAULTS));
        channel.makeStoreStale("home-2");
        channel.killNode("home-3");
        channel.simulation.runFor(Duration.ofSeconds(2));

        List<CompletableFuture<BackfillChunk>> chunks = new ArrayList<>();
        for (int i = 0; i < 10; i++) {
            chunks.add(client.fetchFromHome(new BackfillRequest(1, HashRange.ALL, 0, 0, 1000)));
            channel.simulation.runFor(Duration.ofSeconds(1));
        }

        assertThat(chunks.getFirst()).isCompletedExceptionally();
        assertThat(chunks.subList(7, 10)).allSatisfy(chunk -> assertThat(chunk).isCompleted());
    }
}
