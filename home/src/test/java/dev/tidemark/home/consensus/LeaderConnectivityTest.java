package dev.tidemark.home.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.home.consensus.LeaderConnectivity.Outages;
import dev.tidemark.home.consensus.MemberIdentity.Group;
import dev.tidemark.home.consensus.MemberStatus.Activity;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class LeaderConnectivityTest {
    private static final Group GROUP = new Group(
            new UUID(1, 1), List.of(new MemberId("log0", "a"), new MemberId("log1", "a"), new MemberId("log2", "a")));
    private static final Outages NO_OUTAGE = new Outages(List.of(), List.of());
    private static final Outages WEST_OUTAGE = new Outages(List.of(), List.of("west"));
    private static final Outages LEADER_OUTAGE = new Outages(List.of("log0"), List.of());

    @Test
    void handsOverIfNoFollowerCanConnectToTheLeader() {
        assertThat(findSuccessors(NO_OUTAGE, LEADER_OUTAGE, LEADER_OUTAGE)).containsExactly("log1", "log2");
        assertThat(findSuccessors(NO_OUTAGE, LEADER_OUTAGE, NO_OUTAGE)).isEmpty();
    }

    @Test
    void handsOverOnlyToAFollowerThatReachesMoreRegions() {
        assertThat(findSuccessors(WEST_OUTAGE, WEST_OUTAGE, NO_OUTAGE)).containsExactly("log2");
        assertThat(findSuccessors(WEST_OUTAGE, WEST_OUTAGE, new Outages(List.of(), List.of("eu"))))
                .isEmpty();
    }

    @Test
    void ignoresAnUnreachableLogNodeThatIsNoMember() {
        Outages outages = new Outages(List.of("log0", "successor"), List.of());

        assertThat(findSuccessors(NO_OUTAGE, outages, outages)).containsExactly("log1", "log2");
    }

    private static List<String> findSuccessors(Outages leader, Outages firstFollower, Outages secondFollower) {
        List<MemberStatus> answers = GROUP.founders().stream()
                .map(id -> new MemberStatus(
                        MemberIdentity.ofMember(id, GROUP),
                        id.node().equals("log0") ? Activity.LEADING : Activity.FOLLOWING,
                        1,
                        new LogPosition(1, 9),
                        GROUP.founders()))
                .toList();
        StatusRound round = new StatusRound(
                answers, Map.of("log0", leader, "log1", firstFollower, "log2", secondFollower), Set.of());
        LeaderConnectivity connectivity = new LeaderConnectivity(0);
        assertThat(connectivity.pollSuccessors("log0", round, 0)).isEmpty();
        assertThat(connectivity.pollSuccessors("log0", round, 1)).isEmpty();
        return connectivity.pollSuccessors("log0", round, 1 + LeaderConnectivity.HANDOVER_DELAY.toNanos());
    }
}
