package dev.tidemark.channel.readpoint;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.readpoint.RegisterProtocol.Exchange;
import dev.tidemark.channel.readpoint.RegisterProtocol.RegisterValue;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.VotingSet;
import dev.tidemark.core.record.Tick;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ExchangeClientTest {
    private final SimulatedRegion region = new SimulatedRegion(0);
    private final ExchangeClient client = region.startGateway("gateway-1");

    @Test
    void discardsTheReplyOfAnEarlierIncarnation() {
        answerExchanges("relay-1", 5, Map.of("relay-1", 1L));
        answerExchanges("relay-2", 5, Map.of("relay-1", 2L));
        assertThat(runExchange()).isCompletedExceptionally();

        answerExchanges("relay-1", 5, Map.of("relay-1", 2L));
        assertThat(runExchange().join().tick().number()).isEqualTo(5);
    }

    @Test
    void writesTheHigherOfTwoValuesBackBeforeReturningIt() {
        answerExchanges("relay-1", 6, Map.of());
        List<Tick> candidates = answerExchanges("relay-2", 5, Map.of());
        assertThat(runExchange().join().tick().number()).isEqualTo(6);
        assertThat(candidates).containsExactly(Tick.ZERO, SimulatedRegion.createTick(6));
    }

    @Test
    void doesNotServeACallerFromAnExchangeThatBeganEarlier() {
        answerExchanges("relay-1", 5, Map.of());
        List<Tick> candidates = answerExchanges("relay-2", 5, Map.of());
        client.readAndAdvancePoint(Tick.ZERO);
        client.readAndAdvancePoint(Tick.ZERO);
        assertThat(runExchange()).isCompleted();
        assertThat(candidates).hasSize(2);
    }

    private CompletableFuture<ObservedPoint> runExchange() {
        CompletableFuture<ObservedPoint> result = client.readAndAdvancePoint(Tick.ZERO);
        region.simulation.runFor(Duration.ofSeconds(1));
        return result;
    }

    /** Returns the candidates that the scripted relay receives. */
    private List<Tick> answerExchanges(String relay, long tickNumber, Map<String, Long> incarnations) {
        List<Tick> candidates = new ArrayList<>();
        RoleContext context = region.network.startRole(relay, Role.RELAY, Settings.DEFAULTS);
        context.endpoint().onRequest(Exchange.class, context.loop(), (_, request) -> {
            candidates.add(request.candidate());
            Tick value = Tick.selectNewer(request.candidate(), SimulatedRegion.createTick(tickNumber));
            return CompletableFuture.completedFuture(
                    new RegisterValue(relay, value, incarnations, VotingSet.UNKNOWN, false, true, null, List.of()));
        });
        return candidates;
    }
}
