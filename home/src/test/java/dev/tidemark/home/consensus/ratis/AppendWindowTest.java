package dev.tidemark.home.consensus.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.config.Settings;
import dev.tidemark.home.consensus.RaftTimeouts;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class AppendWindowTest {
    private final AppendWindow window = new AppendWindow(new RaftTimeouts(Settings.DEFAULTS));

    @Test
    void endsProbingWhenASlowFollowerAcceptsAnEarlierProbe() {
        window.recordRequest(1, 0);
        window.recordRequest(2, Duration.ofMillis(500).toNanos());
        window.recordReply(1, true, Duration.ofMillis(600).toNanos());
        assertThat(window.isProbing()).isFalse();
    }

    @Test
    void keepsProbingWhenARequestFromBeforeTheRejectionIsAccepted() {
        window.recordRequest(1, 0);
        window.recordRequest(2, 0);
        window.recordRequest(3, 0);
        window.startProbing();
        window.recordReply(1, false, 1);
        window.recordReply(2, true, 2);
        assertThat(window.isFull(3)).isTrue();
    }
}
