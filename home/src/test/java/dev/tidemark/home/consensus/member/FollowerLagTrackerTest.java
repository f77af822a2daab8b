package dev.tidemark.home.consensus.member;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.home.consensus.LogPosition;
import dev.tidemark.home.consensus.MemberId;
import dev.tidemark.home.consensus.MemberIdentity;
import dev.tidemark.home.consensus.MemberStatus;
import dev.tidemark.home.consensus.MemberStatus.Activity;
import dev.tidemark.home.consensus.StatusRound;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FollowerLagTrackerTest {
    private final FollowerLagTracker tracker = new FollowerLagTracker();

    @Test
    void reportsADelayWhileAFollowerOfThreeNodesLacksAnOldEntry() {
        for (long index = 100; index <= 500; index += 100) {
            assertThat(pollRound(3, index, index, 100)).isFalse();
        }
        assertThat(pollRound(3, 600, 600, 199)).isTrue();
        assertThat(pollRound(3, 700, 700, 300)).isFalse();
    }

    @Test
    void reportsNoDelayIfTheCurrentFollowersAreAMajority() {
        assertThat(pollRound(5, 100, 100, 100, 100, 1)).isFalse();
        assertThat(pollRound(5, 100, 100, 100, 1)).isTrue();
    }

    @Test
    void reportsNoDelayIfTheFollowersThatAnswerCouldElectNobody() {
        assertThat(pollRound(3, 100, 100)).isFalse();
        assertThat(pollRound(1, 100)).isFalse();
    }

    /** {@code lastIndexes} has the log's end on the leader, and then on each follower that answers. */
    private boolean pollRound(int nodeCount, long... lastIndexes) {
        List<MemberStatus> answers = IntStream.range(0, lastIndexes.length)
                .mapToObj(number -> new MemberStatus(
                        new MemberIdentity(new MemberId("log-" + number, "a"), null, null),
                        number == 0 ? Activity.LEADING : Activity.FOLLOWING,
                        1,
                        new LogPosition(1, lastIndexes[number]),
                        List.of()))
                .toList();
        return tracker.pollFailoverDelayed("log-0", nodeCount, new StatusRound(answers));
    }
}
