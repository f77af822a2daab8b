package dev.tidemark.home.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.channel.readpoint.RegionReport;
import dev.tidemark.channel.readpoint.RegionStatus;
import dev.tidemark.channel.uplink.LinkStatus;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.NodeState;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.record.Tick;
import dev.tidemark.protocol.home.AddNodesRequest;
import dev.tidemark.protocol.home.DrainNodeRequest;
import dev.tidemark.protocol.home.GetNodesRequest;
import dev.tidemark.protocol.home.RemoveNodeRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LogNodeDrainTest {
    private static final String NODE = "us-4";

    private final SimulatedHome home = new SimulatedHome(1, Map.of());

    @BeforeEach
    void addAndDrainNode() {
        home.call(new AddNodesRequest(
                List.of(new NodeSpec(NODE, "us", List.of(Role.LOG), "127.0.0.1", 0, 0, 0, Map.of()))));
        home.call(new DrainNodeRequest(NODE, true));
    }

    @Test
    void isSafeToStopOnlyOnceRaftHasRemovedIt() {
        reportHomeRegion(List.of());

        assertThat(getNodeStatus().state()).isEqualTo(NodeState.DRAINING);
        assertThatThrownBy(() -> home.call(new RemoveNodeRequest(NODE))).hasMessageContaining("leaving the Raft group");

        home.formerMembers.add(NODE);
        assertThat(getNodeStatus().state()).isEqualTo(NodeState.DRAINED);
        assertThat(home.call(new RemoveNodeRequest(NODE)).catalog().topology().findNode(NODE))
                .isEmpty();
    }

    @Test
    void staysAMemberWhileAnotherLogNodeIsDownUnlessItIsDownItself() {
        home.call(new AddNodesRequest(
                List.of(new NodeSpec("us-5", "us", List.of(Role.LOG), "127.0.0.1", 0, 0, 0, Map.of()))));

        reportHomeRegion(List.of("us-5"));
        assertThat(getNodeStatus().drainBlocker()).isEqualTo("nodes [us-5] are down or recovering");

        reportHomeRegion(List.of(NODE, "us-5"));
        assertThat(home.getApplied().catalog().topology().listLogNodes()).doesNotContain(NODE);
    }

    @Test
    void namesTheBlockerAlthoughADeadRelayHasReportedANewerReadPoint() {
        home.call(new DrainNodeRequest(NODE, false));
        reportHomeRegion(List.of());
        home.simulation.runFor(Duration.ofSeconds(10));
        home.call(new DrainNodeRequest(NODE, true));

        LinkStatus link = new LinkStatus(
                "us-1", "us", List.of(), home.getApplied().catalog().seqNo(), 0, 0, 0, false);
        home.call(new RegionReport(
                new RegionStatus("us", "us-2", Tick.ZERO, null, Map.of(), link, Map.of(), List.of("us-1"))));

        assertThat(getNodeStatus().drainBlocker()).isEqualTo("nodes [us-1] are down or recovering");
    }

    /** The layout is 3+3+1 with the spare eu-7. Its region sends no report, so only the Raft configuration shows which node lacks a vote. */
    @ParameterizedTest
    @CsvSource({"false, eu-7", "true, eu-4"})
    void cancelsADrainWithoutDemotingAnotherMember(boolean isSuccessorAdmitted, String expectedSpare) {
        List<Role> regionRoles = List.of(Role.RELAY, Role.INDEX, Role.GATEWAY);
        addNodes("ap", regionRoles, "ap-1", "ap-2", "ap-3");
        addNodes("eu", List.of(Role.LOG), "eu-4", "eu-5", "eu-6");
        addNodes("ap", List.of(Role.LOG), "ap-4");
        addNodes("eu", List.of(Role.LOG), "eu-7");
        if (!isSuccessorAdmitted) {
            home.formerMembers.add("eu-7");
        }
        home.call(new DrainNodeRequest("eu-4", true));

        Topology topology =
                home.call(new DrainNodeRequest("eu-4", false)).catalog().topology();

        assertThat(topology.logMembership().spareNodes()).containsExactly(expectedSpare);
    }

    private void addNodes(String region, List<Role> roles, String... names) {
        home.call(new AddNodesRequest(Stream.of(names)
                .map(name -> new NodeSpec(name, region, roles, name, 1, 2, 3, Map.of()))
                .toList()));
    }

    private void reportHomeRegion(List<String> unavailableNodes) {
        Tick tick = home.getApplied().tick();
        LinkStatus link = new LinkStatus("us-1", "us", List.of(), tick.seqNo(), 0, 0, 0, false);
        home.call(new RegionReport(
                new RegionStatus("us", "us-1", tick, 100L, Map.of(), link, Map.of(), unavailableNodes)));
        home.simulation.runFor(Duration.ofSeconds(1));
    }

    private GetNodesRequest.NodeStatus getNodeStatus() {
        return home.call(new GetNodesRequest()).nodes().stream()
                .filter(node -> node.spec().name().equals(NODE))
                .findFirst()
                .orElseThrow();
    }
}
