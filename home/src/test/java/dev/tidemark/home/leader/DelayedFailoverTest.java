package dev.tidemark.home.leader;

import static dev.tidemark.home.leader.Writes.INDEX_NAME;
import static dev.tidemark.home.leader.Writes.createIndexWrite;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.ApiException;
import dev.tidemark.protocol.home.WriteRequest;
import dev.tidemark.protocol.home.WriteResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A follower is catching up, so the leader's successor could not add a tick for some time. */
class DelayedFailoverTest {
    private final SimulatedHome home = new SimulatedHome(1, Map.of());

    DelayedFailoverTest() {
        home.createIndex(INDEX_NAME, "");
        home.failoverDelayed = true;
    }

    @Test
    void acknowledgesAWriteOnlyOnceAFollowerCanPublishItsTick() {
        for (int writeCount = 0; writeCount < 50; writeCount++) {
            long seqNo = home.write(createIndexWrite("a", "{}")).getFirst().seqNo();
            assertThat(home.followerTickSeqNo).isGreaterThan(seqNo);
        }
    }

    @Test
    void waitsForNoWholeTickInterval() {
        long startNanos = home.simulation.getNanoTime();
        for (int writeCount = 0; writeCount < 50; writeCount++) {
            home.write(createIndexWrite("a", "{}"));
        }

        assertThat(Duration.ofNanos(home.simulation.getNanoTime() - startNanos).dividedBy(50))
                .isLessThan(Duration.ofMillis(20));
    }

    @Test
    void reportsAnUnknownOutcomeIfTheLeaderFailsBeforeTheTick() {
        long startSeqNo = home.getApplied().seqNo();
        CompletableFuture<WriteResponse> response = home.send(new WriteRequest(List.of(createIndexWrite("a", "{}"))));
        home.simulation.runUntil(() -> home.getApplied().seqNo() > startSeqNo, Duration.ofSeconds(1));
        home.changeLeader();
        home.simulation.runFor(Duration.ofSeconds(1));

        assertThat(response.exceptionNow())
                .isInstanceOfSatisfying(
                        ApiException.class,
                        error -> assertThat(error.getStatus()).isEqualTo(503));
    }
}
