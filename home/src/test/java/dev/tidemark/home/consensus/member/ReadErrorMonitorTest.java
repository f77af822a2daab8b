package dev.tidemark.home.consensus.member;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.home.consensus.LogPosition;
import dev.tidemark.home.consensus.MemberId;
import dev.tidemark.home.consensus.MemberIdentity;
import dev.tidemark.home.consensus.MemberIdentity.Group;
import dev.tidemark.home.consensus.MemberStatus;
import dev.tidemark.home.consensus.MemberStatus.Activity;
import dev.tidemark.home.consensus.StatusRound;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class ReadErrorMonitorTest {
    private static final Group GROUP = new Group(
            new UUID(1, 1), List.of(new MemberId("log0", "a"), new MemberId("log1", "a"), new MemberId("log2", "a")));
    private static final long DELAY_NANOS = ReadErrorMonitor.DISCARD_DELAY.toNanos();

    private final ReadErrorMonitor monitor = new ReadErrorMonitor();

    @Test
    void keepsTheDataWithoutALeader() {
        StatusRound round = new StatusRound(
                List.of(createStatus(1, Activity.FOLLOWING, 9), createStatus(2, Activity.FOLLOWING, 9)));
        assertThat(monitor.pollDiscardable(round, 0)).isFalse();
        assertThat(monitor.pollDiscardable(round, 100 * DELAY_NANOS)).isFalse();
    }

    @Test
    void keepsTheDataUntilAMajorityHasHeldTheLogForTheDelay() {
        StatusRound lagging =
                new StatusRound(List.of(createStatus(1, Activity.LEADING, 9), createStatus(2, Activity.FOLLOWING, 8)));
        assertThat(monitor.pollDiscardable(lagging, 0)).isFalse();
        assertThat(monitor.pollDiscardable(lagging, 2 * DELAY_NANOS)).isFalse();
        StatusRound current =
                new StatusRound(List.of(createStatus(1, Activity.LEADING, 20), createStatus(2, Activity.FOLLOWING, 9)));
        assertThat(monitor.pollDiscardable(current, 3 * DELAY_NANOS)).isFalse();
        assertThat(monitor.pollDiscardable(current, 4 * DELAY_NANOS)).isTrue();
    }

    private static MemberStatus createStatus(int node, Activity activity, long lastIndex) {
        MemberIdentity identity = MemberIdentity.ofMember(GROUP.founders().get(node), GROUP);
        return new MemberStatus(identity, activity, 1, new LogPosition(1, lastIndex), GROUP.founders());
    }
}
