package dev.tidemark.core.settings;

import static dev.tidemark.core.settings.LivenessTimeouts.ELECTION_TIMEOUT;
import static dev.tidemark.core.settings.LivenessTimeouts.HEARTBEAT_TIMEOUT;
import static dev.tidemark.core.settings.LivenessTimeouts.HOME_ROUTE_TIMEOUT;
import static dev.tidemark.core.settings.LivenessTimeouts.INDEX_NODE_TIMEOUT;
import static dev.tidemark.core.settings.LivenessTimeouts.INDIRECT_POLL_DELAY;
import static dev.tidemark.core.settings.LivenessTimeouts.LEADER_TIMEOUT;
import static dev.tidemark.core.settings.LivenessTimeouts.MAX_REGION_REPORT_GAP;
import static dev.tidemark.core.settings.LivenessTimeouts.MAX_RELAY_PAUSE;
import static dev.tidemark.core.settings.LivenessTimeouts.MAX_SOURCE_LAG;
import static dev.tidemark.core.settings.LivenessTimeouts.POLL_INTERVAL;
import static dev.tidemark.core.settings.LivenessTimeouts.REGION_REPORT_INTERVAL;
import static dev.tidemark.core.settings.LivenessTimeouts.RELAY_GAP_DELAY;
import static dev.tidemark.core.settings.LivenessTimeouts.RELAY_WARM_UP;
import static dev.tidemark.core.settings.LivenessTimeouts.REPLICA_DELETION_DELAY;
import static dev.tidemark.core.settings.LivenessTimeouts.SHARD_GAP_DELAY;
import static dev.tidemark.core.settings.LivenessTimeouts.SOURCE_TIMEOUT;
import static dev.tidemark.core.settings.LivenessTimeouts.STREAMING_SOURCE_TIMEOUT;
import static dev.tidemark.core.settings.LivenessTimeouts.STREAM_TIMEOUT;
import static dev.tidemark.core.settings.LivenessTimeouts.SUBSCRIBER_TIMEOUT;
import static dev.tidemark.core.settings.LivenessTimeouts.TAKEOVER_DELAY;
import static dev.tidemark.core.settings.LivenessTimeouts.WAN_HEARTBEAT_TIMEOUT;
import static dev.tidemark.core.settings.LivenessTimeouts.WAN_SOURCE_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class LivenessTimeoutsTest {
    private static final Duration WAN_ROUND_TRIP = Duration.ofMillis(250);
    private static final Duration MAX_FAILOVER_LAG = Duration.ofSeconds(2);
    private static final Duration TWO_POLLS = POLL_INTERVAL.multipliedBy(2);

    @Test
    void oneLostMessageExpiresNothing() {
        assertThat(List.of(SOURCE_TIMEOUT, MAX_SOURCE_LAG, INDIRECT_POLL_DELAY, TAKEOVER_DELAY, INDEX_NODE_TIMEOUT))
                .allSatisfy(timeout -> assertThat(timeout).isGreaterThan(TWO_POLLS));
        assertThat(WAN_SOURCE_TIMEOUT).isGreaterThan(TWO_POLLS.plus(WAN_ROUND_TRIP));
        assertThat(MAX_REGION_REPORT_GAP).isGreaterThan(REGION_REPORT_INTERVAL.multipliedBy(2));
    }

    @Test
    void lowerLayerDetectsAFailureFirst() {
        assertThat(List.of(
                        HEARTBEAT_TIMEOUT, SOURCE_TIMEOUT, SHARD_GAP_DELAY, INDEX_NODE_TIMEOUT, REPLICA_DELETION_DELAY))
                .isSorted()
                .doesNotHaveDuplicates();
        assertThat(List.of(
                        WAN_HEARTBEAT_TIMEOUT,
                        WAN_SOURCE_TIMEOUT,
                        STREAMING_SOURCE_TIMEOUT,
                        STREAM_TIMEOUT,
                        SUBSCRIBER_TIMEOUT))
                .isSorted()
                .doesNotHaveDuplicates();
        assertThat(HEARTBEAT_TIMEOUT).isLessThan(ELECTION_TIMEOUT);
    }

    @Test
    void relayKnowsTheOtherRegionsBeforeItNeedsThem() {
        Duration firstIndirectStatus = INDIRECT_POLL_DELAY.plus(POLL_INTERVAL).plus(WAN_ROUND_TRIP);

        assertThat(firstIndirectStatus).isLessThanOrEqualTo(WAN_SOURCE_TIMEOUT).isLessThan(RELAY_GAP_DELAY);
        assertThat(RELAY_WARM_UP).isGreaterThan(TWO_POLLS.plus(WAN_ROUND_TRIP));
    }

    @Test
    void failoverEndsBeforeTheTimeoutsThatWaitForIt() {
        Duration routeChange = STREAMING_SOURCE_TIMEOUT.plus(TAKEOVER_DELAY).plus(WAN_ROUND_TRIP);

        assertThat(routeChange).isLessThan(MAX_FAILOVER_LAG).isLessThan(HOME_ROUTE_TIMEOUT);
        assertThat(SOURCE_TIMEOUT.plus(TAKEOVER_DELAY).plus(WAN_ROUND_TRIP)).isLessThan(MAX_RELAY_PAUSE);
        assertThat(ELECTION_TIMEOUT.multipliedBy(3).plus(WAN_SOURCE_TIMEOUT)).isLessThan(LEADER_TIMEOUT);
    }
}
