package dev.tidemark.rig.simulation;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.protocol.home.CommitPosition;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The check begins with 2 s of earlier lag, so each region counts as current shortly before its lag exceeds 3 s. */
class ProgressCheckTest {
    private boolean lagGrowing;

    @Test
    void acceptsAnEarlierLagThatEndsWithinTheGracePeriod() {
        assertThatNoException().isThrownBy(() -> checkProgress(Duration.ofSeconds(2)));
    }

    @Test
    void reportsALagThatOutlastsTheGracePeriod() {
        assertThatThrownBy(() -> checkProgress(Duration.ofSeconds(4)))
                .hasMessageContaining("a region has stopped serving fresh reads");
    }

    private void checkProgress(Duration remainingLagDuration) {
        SimulatedCluster cluster = new SizedRegion(2, 1, 1, 2).startLoadedCluster(1, this::overstateCommitPosition);
        lagGrowing = true;
        cluster.getSimulation().runFor(Duration.ofSeconds(2));
        cluster.getSimulation().schedule(remainingLagDuration.toNanos(), () -> lagGrowing = false);

        new ProgressCheck(cluster, new Workload(cluster), List.of(), "no fault").awaitProgress();
    }

    /** No point covers the overstated position, so the probe does not renew the lag bound. */
    private Object overstateCommitPosition(Object message) {
        return lagGrowing && message instanceof CommitPosition position
                ? new CommitPosition(position.seqNo() + 1_000_000, position.history())
                : message;
    }
}
