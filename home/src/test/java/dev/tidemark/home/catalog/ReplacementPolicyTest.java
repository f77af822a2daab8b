package dev.tidemark.home.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.readpoint.RegionStatus;
import dev.tidemark.channel.uplink.LinkStatus;
import dev.tidemark.core.config.LogMembership;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.NodeState;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.config.VotingSet;
import dev.tidemark.core.record.Tick;
import dev.tidemark.home.catalog.ReplacementPolicy.Liveness;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The first letter of a node's name is its zone. */
class ReplacementPolicyTest {
    private Topology topology;
    private long seqNo;
    private final Set<String> expiredNodes = new HashSet<>();
    private final Set<String> recoveringNodes = new HashSet<>();
    private final List<String> leavingNodes = new ArrayList<>();
    private final List<String> joiningNodes = new ArrayList<>();
    private boolean isChangeCommitted = true;

    @Test
    void replacesALostRelayOnlyWhileTheOthersHaveRecoveredAndKeepsItAsASpare() {
        createNodes(Role.RELAY, "a1", "b1", "c1", "a2", "c2");
        expiredNodes.add("c1");
        recoveringNodes.add("b1");
        assertVoters("a1", "b1", "c1");

        recoveringNodes.clear();
        assertVoters("a1", "b1", "c2");
        assertThat(topology.nodeStates()).isEmpty();

        admitRelay();
        expiredNodes.clear();
        assertVoters("a1", "b1", "c2");
        expiredNodes.add("c2");
        assertVoters("a1", "b1", "c1");
    }

    @Test
    void replacesNeitherOfTwoLostRelays() {
        createNodes(Role.RELAY, "a1", "b1", "c1", "a2", "c2");
        expiredNodes.addAll(List.of("a1", "c1"));

        assertVoters("a1", "b1", "c1");
    }

    @Test
    void givesNoZoneAMajorityOfTheRelays() {
        createNodes(Role.RELAY, "a1", "b1", "c1", "a2", "b2");
        expiredNodes.add("c1");

        assertVoters("a1", "b1", "c1");
    }

    @Test
    void spreadsVotingRelaysOneAtATime() {
        createNodes(Role.RELAY, "a1", "a2", "a3", "b1", "b2", "c1");

        assertVoters("b1", "a2", "a3");
        admitRelay();
        assertVoters("b1", "c1", "a3");
        admitRelay();
        assertVoters("b1", "c1", "a3");
    }

    @Test
    void makesALostFourthLogNodeASpareAndAdmitsItForTheNextLoss() {
        createNodes(Role.LOG, "a1", "b1", "c1", "c2");
        expiredNodes.add("c1");
        assertLogNodes("a1", "b1", "c2");

        expiredNodes.clear();
        assertLogNodes("a1", "b1", "c2");

        expiredNodes.add("c2");
        leavingNodes.add("c1");
        assertLogNodes("a1", "b1", "c2");

        leavingNodes.clear();
        isChangeCommitted = false;
        assertLogNodes("a1", "b1", "c1", "c2");

        isChangeCommitted = true;
        assertLogNodes("a1", "b1", "c1");
    }

    @Test
    void makesAReplacedLogNodeASpareOnlyAfterItsRemovalEvenIfItHasReturned() {
        beginReplacement();
        expiredNodes.clear();
        assertLogNodes("a1", "b1", "c1", "c2");

        isChangeCommitted = true;
        assertLogNodes("a1", "b1", "c2");
    }

    @Test
    void selectsAnotherSuccessorIfTheFirstIsLostBeforeItsAdmission() {
        beginReplacement();
        expiredNodes.add("c2");

        assertLogNodes("a1", "b1", "c1", "c3");
        assertThat(topology.findReplacedLogNode()).contains("c1");
    }

    @Test
    void cancelsTheReplacementOfALogNodeWhenAnotherIsDrained() {
        beginReplacement();
        topology = topology.withNodeState("a1", NodeState.DRAINING);
        assertThat(topology.findReplacedLogNode()).isEmpty();

        assertLogNodes("a1", "b1", "c1", "c2");
        assertThat(topology.logMembership().replacedNode()).isNull();
    }

    /** Loses {@code c1}, whose successor {@code c2} is not admitted yet. */
    private void beginReplacement() {
        createNodes(Role.LOG, "a1", "b1", "c1", "c2", "c3");
        topology = topology.withLogMembership(new LogMembership(List.of("c2", "c3"), null));
        isChangeCommitted = false;
        joiningNodes.add("c2");
        expiredNodes.add("c1");
        assertLogNodes("a1", "b1", "c1", "c2");
    }

    @Test
    void keepsALostLogNodeWithoutASpare() {
        createNodes(Role.LOG, "a1", "b1", "c1", "d1", "e1");
        expiredNodes.add("c1");

        assertLogNodes("a1", "b1", "c1", "d1", "e1");
    }

    @Test
    void givesNoZoneAMajorityOfTheLogNodes() {
        createNodes(Role.LOG, "a1", "a2", "b1", "c1");
        expiredNodes.add("c1");
        assertLogNodes("a1", "a2", "b1", "c1");

        topology = topology.withLogMembership(LogMembership.DEFAULT.addSpareNode("a2"));
        assertLogNodes("a1", "b1", "c1");
    }

    @Test
    void givesNoRegionAMajorityOfTheLogNodes() {
        createNodes(Role.LOG, "a1", "b1");
        List<NodeSpec> nodes = new ArrayList<>(topology.nodes());
        nodes.add(createNode("c1", "eu", Role.values()));
        nodes.add(createNode("d1", "eu", Role.values()));
        nodes.add(createNode("e1", "eu", Role.RELAY));
        topology = topology.withNodes(nodes);
        expiredNodes.add("a1");

        assertLogNodes("a1", "b1", "c1", "d1");
    }

    private void createNodes(Role role, String... names) {
        List<NodeSpec> nodes = new ArrayList<>();
        Stream.of(names).forEach(name -> nodes.add(createNode(name, "us", role)));
        if (role == Role.LOG) {
            Stream.of("x1", "y1", "z1")
                    .forEach(name -> nodes.add(createNode(name, "us", Role.RELAY, Role.INDEX, Role.GATEWAY)));
        }
        topology = new Topology("us", nodes);
    }

    private static NodeSpec createNode(String name, String region, Role... roles) {
        return PlacementFixture.createNode(name, region, roles).withZone(name.substring(0, 1));
    }

    private void admitRelay() {
        topology = topology.withVotingSet(
                "us", new VotingSet(++seqNo, topology.getVotingSet("us").voters(), null));
    }

    private void assertVoters(String... expected) {
        applySteps();
        assertThat(topology.listVotingRelays("us")).containsExactly(expected);
    }

    private void assertLogNodes(String... expected) {
        applySteps();
        assertThat(topology.listLogNodes()).containsExactly(expected);
    }

    private void applySteps() {
        for (int step = 0; step < 10; step++) {
            topology = planStep().orElse(topology);
        }
        assertThat(planStep()).isEmpty();
        assertThat(topology.lostNodes()).hasSameElementsAs(expiredNodes);
    }

    private Optional<Topology> planStep() {
        List<String> unavailableNodes =
                Stream.concat(expiredNodes.stream(), recoveringNodes.stream()).toList();
        LinkStatus link = new LinkStatus(null, null, List.of(), seqNo, 0, 0, 0, false);
        RegionStatus status = new RegionStatus("us", "a1", Tick.ZERO, 0L, Map.of(), link, Map.of(), unavailableNodes);
        HomeMove.GroupStatus group = new HomeMove.GroupStatus(
                "b1",
                topology.listLogNodes().stream()
                        .filter(unavailableNodes::contains)
                        .toList(),
                leavingNodes,
                List.of(),
                isChangeCommitted
                        ? topology.findReplacedLogNode().stream().toList()
                        : topology.listLogNodes().stream()
                                .filter(joiningNodes::contains)
                                .toList());
        Set<String> upNodes = topology.nodes().stream()
                .map(NodeSpec::name)
                .filter(node -> !expiredNodes.contains(node))
                .collect(Collectors.toSet());
        return new ReplacementPolicy(topology, ++seqNo, status, group).planStep(new Liveness(expiredNodes, upNodes));
    }
}
