package dev.tidemark.home.consensus.member;

import static dev.tidemark.home.consensus.member.LogCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.Membership;
import dev.tidemark.core.config.LogMembership;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.NodeState;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import dev.tidemark.home.consensus.MemberId;
import dev.tidemark.home.consensus.MemberIdentity;
import dev.tidemark.home.consensus.MemberStatus;
import dev.tidemark.home.consensus.member.LogCluster.Node;
import dev.tidemark.home.consensus.ratis.LogStorage;
import dev.tidemark.home.consensus.ratis.RestoredGroup;
import dev.tidemark.transport.Lane;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class LogMembershipTest {
    @Test
    void followsTheTopologyWhenANodeIsAddedAndTheLeaderIsRemoved(@TempDir Path directory) throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 3)) {
            cluster.startAll();
            cluster.writeValues(100, 8);

            cluster.addNodeSpec("log3");
            publishTopology(cluster, 1);
            cluster.startAll();
            cluster.assertConverged();

            String removed = cluster.awaitLeader().name();
            cluster.removeNodeSpec(removed);
            publishTopology(cluster, 2);
            List<String> remaining = cluster.getTopology().listLogNodes();
            await().untilAsserted(() -> assertThat(remaining)
                    .allMatch(name -> cluster.getStatus(name).listMemberNodes().equals(remaining)));

            // Two of the three remaining nodes are a majority, and a restart needs no answer from the removed one.
            cluster.killNode(removed);
            cluster.killNode(remaining.getFirst());
            cluster.assertConverged();
            cluster.startAll();
            cluster.assertConverged();
        }
    }

    @Test
    void admitsAnotherMemberAfterAJoiningOneHasDied(@TempDir Path directory) throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 3)) {
            cluster.startAll();
            cluster.writeValues(10, 8);
            cluster.addNodeSpec("log3");
            RaftPortProxy joiningPort = cluster.getProxy("log3");
            joiningPort.limitRate(1);
            publishTopology(cluster, 1);
            cluster.startNode("log3");
            await().until(() -> joiningPort.getByteCount() > 0);
            cluster.killNode("log3");
            cluster.removeNodeSpec("log3");
            cluster.addNodeSpec("log4");
            publishTopology(cluster, 2);
            LogCluster.Node replacement = cluster.startNode("log4");
            // Ratis notices the dead member by itself only while the log is idle.
            await().pollInterval(Duration.ofMillis(50)).until(() -> {
                cluster.writeValues(1, 8);
                return replacement.log().isRecovered();
            });
        }
    }

    @Test
    void survivesTheLossOfASuccessorAsSoonAsItIsAMember(@TempDir Path directory) throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 3)) {
            cluster.startAll();
            cluster.writeValues(10, 8);
            String lost = cluster.listFollowers().getFirst();
            cluster.killNode(lost);
            cluster.addNodeSpec("log3");
            publishTopology(
                    cluster, 1, cluster.getTopology().withLogMembership(LogMembership.DEFAULT.withReplacedNode(lost)));
            await().until(() -> cluster.awaitLeader().log().hasLeftGroup("log3"));
            assertThat(cluster.awaitLeader().log().hasLeftGroup(lost)).isFalse();
            assertThat(List.of(lost, "log3"))
                    .filteredOn(cluster.awaitLeader().log()::isMember)
                    .containsExactly(lost);

            await().untilAsserted(() -> assertThat(cluster.awaitLeader().log().listWorkingMembers())
                    .hasSize(2)
                    .doesNotContain(lost));

            cluster.startNode("log3");
            await().pollInterval(Duration.ofMillis(1))
                    .until(() -> cluster.getStatus(cluster.awaitLeader().name())
                            .listMemberNodes()
                            .contains("log3"));
            cluster.killNode("log3");

            await().until(() -> cluster.awaitLeader().log().hasLeftGroup(lost));
            cluster.writeValues(10, 8);
        }
    }

    @Test
    void abortsAnAdmissionOnlyForAReplacementOrAfterTheRemovalOfItsNode() {
        MemberId member = new MemberId("a", "1");
        List<MemberId> members = List.of(member);
        List<MemberId> enlarged = List.of(member, new MemberId("b", "1"));
        List<MemberId> replaced = List.of(new MemberId("a", "2"));
        List<String> logNodes = List.of("a", "b", "c");
        assertThat(MembershipPlanner.shouldAbortChange(members, enlarged, replaced, logNodes))
                .isTrue();
        assertThat(MembershipPlanner.shouldAbortChange(members, enlarged, members, List.of("a")))
                .isTrue();
        assertThat(MembershipPlanner.shouldAbortChange(members, enlarged, members, logNodes))
                .isFalse();
        assertThat(MembershipPlanner.shouldAbortChange(members, replaced, enlarged, logNodes))
                .isFalse();
        assertThat(MembershipPlanner.shouldAbortChange(
                        members, enlarged, List.of(member, new MemberId("c", "1")), logNodes))
                .isFalse();
        List<MemberId> exchanged = List.of(new MemberId("b", "1"));
        assertThat(MembershipPlanner.shouldAbortChange(members, exchanged, replaced, logNodes))
                .isTrue();
        assertThat(MembershipPlanner.shouldAbortChange(members, replaced, exchanged, logNodes))
                .isFalse();
    }

    @Test
    void stopsTheGroupThatAnAddedNodeHasFounded(@TempDir Path directory) throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 1)) {
            cluster.startAll();
            NodeSpec originalNode = cluster.getTopology().getNode("log0");
            cluster.removeNodeSpec("log0");
            cluster.addNodeSpec("log1");
            cluster.startAll();
            Topology extended = new Topology(
                    "home", List.of(originalNode, cluster.getTopology().getNode("log1")));
            cluster.getNode("log0")
                    .context()
                    .membership()
                    .offerSnapshot(new Membership.Snapshot(1, History.EMPTY, extended));
            await().until(() -> cluster.getNode("log1").state().ledTerm == 0
                    && cluster.getStatus("log1").activity() == MemberStatus.Activity.INACTIVE);
            assertThat(cluster.awaitLeader().name()).isEqualTo("log0");
        }
    }

    @Test
    void excludesARestoredNodeOnlyIfItWasNoMemberOfTheUnknownLeadersGroup(@TempDir Path directory) throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 1)) {
            startRestoredNode(cluster);

            assertThat(pollAsUnknownLeader(cluster.getNode("log0"), List.of("log0", "log9")))
                    .isNotEqualTo(MemberStatus.Activity.INACTIVE);
            assertThat(pollAsUnknownLeader(cluster.getNode("log0"), List.of("log9")))
                    .isEqualTo(MemberStatus.Activity.INACTIVE);
        }
    }

    @Test
    void fencesARestoredNodeOnlyForARestoreAfterItsOwn(@TempDir Path directory) throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 1)) {
            startRestoredNode(cluster);
            cluster.awaitLeader()
                    .context()
                    .membership()
                    .observeHomeCatalog(Catalog.create(
                                    1,
                                    History.EMPTY.withResumeSeqNo(100),
                                    cluster.getTopology(),
                                    List.of(),
                                    Settings.DEFAULTS)
                            .withKnownLossSeqNo(200));

            assertThat(sendFence(cluster, directory, 99)).isEqualTo(MemberStatus.Activity.LEADING);
            assertThat(sendFence(cluster, directory, 101)).isEqualTo(MemberStatus.Activity.INACTIVE);
        }
    }

    @Test
    void fencesAnOriginalNodeWithoutACatalogAndKeepsTheFenceAfterACrash(@TempDir Path directory) throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 1)) {
            cluster.startAll();
            cluster.awaitLeader();

            assertThat(sendFence(cluster, directory, 1)).isEqualTo(MemberStatus.Activity.INACTIVE);

            cluster.killNode("log0");
            cluster.startNode("log0");
            assertThat(await().until(() -> cluster.findMember("log0"), Optional::isPresent)
                            .orElseThrow()
                            .findHistoryConflict())
                    .isPresent();
        }
    }

    @Test
    void fencesANodeThatLearnsOfARestoreWithoutTheLeadersMessage(@TempDir Path directory) throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 1)) {
            cluster.startAll();
            Membership membership = cluster.awaitLeader().context().membership();
            History original = History.EMPTY.appendEpoch(1, 1);
            membership.observeHomeCatalog(
                    Catalog.create(200, original, cluster.getTopology(), List.of(), Settings.DEFAULTS));
            cluster.addNodeSpec("log1");
            cluster.removeNodeSpec("log0");

            membership.offerSnapshot(new Membership.Snapshot(
                    101, original.appendEpoch(2, 5).withResumeSeqNo(100), cluster.getTopology()));

            await().until(() ->
                    new LogStorage(cluster.getLogDirectory("log0")).readFence().isPresent());
            assertThat(cluster.getStatus("log0").activity()).isEqualTo(MemberStatus.Activity.INACTIVE);
        }
    }

    @Test
    void admitsAFollowingNodeWithALaterTerm(@TempDir Path directory) throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 3)) {
            cluster.startAll();
            cluster.addNodeSpec("log3");
            Node joining = cluster.startNode("log3");
            await().until(() -> cluster.getStatus("log3").activity() == MemberStatus.Activity.FOLLOWING);
            long laterTerm = cluster.getStatus(cluster.awaitLeader().name()).term() + 1_000;
            cluster.findMember("log3").orElseThrow().raiseTerm(laterTerm, "test");

            publishTopology(cluster, 1);

            await().until(joining.log()::isRecovered);
            cluster.assertConverged();
        }
    }

    /** Returns the activity of {@code log0} after a fence from the leader of another restored group. */
    private static MemberStatus.Activity sendFence(LogCluster cluster, Path directory, long resumeSeqNo)
            throws IOException {
        Path leaderDirectory = directory.resolve("restored-" + resumeSeqNo);
        new RestoredGroup(new UUID(5, 6), cluster.getTopology()).writeMemberFiles("log0", leaderDirectory);
        MemberIdentity leader = new LogStorage(leaderDirectory)
                .readIdentity(RestoredGroup.POSITION)
                .orElseThrow();
        var endpoint = cluster.getNode("log0").context().endpoint();
        endpoint.send(endpoint.getAddress(), Lane.CONTROL, new SpareFence(leader, 1, resumeSeqNo));
        return cluster.getStatus("log0").activity();
    }

    private static void startRestoredNode(LogCluster cluster) throws IOException {
        ListStateMachine state =
                new ListStateMachine(cluster.getDirectory("log0").resolve("state"));
        state.applyEntry(RestoredGroup.POSITION, new byte[0]);
        state.requestFlush();
        new RestoredGroup(new UUID(1, 2), cluster.getTopology())
                .writeMemberFiles("log0", cluster.getLogDirectory("log0"));
        cluster.startAll();
    }

    private static MemberStatus.Activity pollAsUnknownLeader(Node node, List<String> memberNodes) {
        MemberId id = new MemberId("log9", "1");
        MemberIdentity leader = MemberIdentity.ofMember(id, new MemberIdentity.Group(new UUID(3, 4), List.of(id)));
        var request = new MemberStatus.MemberStatusRequest(Map.of(), leader, memberNodes);
        var endpoint = node.context().endpoint();
        return endpoint.call(endpoint.getAddress(), Lane.CONTROL, request, Duration.ofMinutes(1))
                .join()
                .status()
                .activity();
    }

    @Test
    void admitsARebootedNodeWithALaterTermWhileAnotherIsDead(@TempDir Path directory) throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 5)) {
            cluster.startAll();
            cluster.writeValues(10, 8);
            MemberIdentity.Group group =
                    Objects.requireNonNull(cluster.getStatus("log0").identity().group());
            List<String> followers = cluster.listFollowers();
            cluster.killNode(followers.getFirst());
            cluster.killNode(followers.getLast());
            new LogStorage(cluster.getLogDirectory(followers.getFirst())).skipAbandonedTerms(group);

            await().until(cluster.startNode(followers.getFirst()).log()::isRecovered);
            cluster.assertConverged();
        }
    }

    @Test
    void survivesARestartOfEveryNodeAsSoonAsADrainedNodeHasLeftTheGroup(@TempDir Path directory) throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 4)) {
            cluster.startAll();
            cluster.writeValues(10, 8);
            String drained = cluster.listFollowers().getFirst();
            assertThat(cluster.awaitLeader().log().hasLeftGroup(drained)).isFalse();

            publishTopology(
                    cluster,
                    1,
                    new Topology(
                            "home",
                            cluster.getTopology().nodes(),
                            Map.of(drained, NodeState.DRAINED),
                            Map.of(),
                            LogMembership.DEFAULT,
                            List.of()));
            await().until(() -> cluster.awaitLeader().log().hasLeftGroup(drained));
            cluster.killAll();
            cluster.removeNodeSpec(drained);

            cluster.startAll();
            cluster.assertConverged();
        }
    }

    @Test
    void keepsItsTermInAMinorityThatIncludesTheLeader(@TempDir Path directory) throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 5)) {
            cluster.startAll();
            cluster.assertConverged();
            String leader = cluster.awaitLeader().name();
            String follower = cluster.listFollowers().getFirst();

            cluster.separateNodes(Set.of(leader, follower));
            long term = cluster.getStatus(follower).term();

            // Ratis itself checks the majority only while the log is idle.
            await().until(() ->
                    cluster.appendValue(cluster.getNode(leader), term, 8).isCompletedExceptionally());
            LogCluster.assertRemainsTrue(() -> cluster.getStatus(follower).term() == term);
            cluster.healPartition();
            cluster.assertConverged();
        }
    }

    @Test
    void stopsTheServerOfASpareAndAdmitsItAgain(@TempDir Path directory) throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 4)) {
            cluster.startAll();
            cluster.writeValues(10, 8);
            String spare = cluster.awaitLeader().name();

            publishTopology(
                    cluster, 1, cluster.getTopology().withLogMembership(LogMembership.DEFAULT.addSpareNode(spare)));
            await().until(() -> cluster.awaitLeader().log().hasLeftGroup(spare)
                    && cluster.findMember(spare).isEmpty());
            cluster.writeValues(10, 8);
            LogCluster.assertRemainsTrue(() -> cluster.findMember(spare).isEmpty());

            publishTopology(cluster, 2);
            cluster.assertConverged();
            assertThat(cluster.getStatus(cluster.awaitLeader().name()).listMemberNodes())
                    .contains(spare);
        }
    }

    @Test
    void electsNoLeaderAmongSparesWithLogsFromBeforeTheMove(@TempDir Path directory) throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 3)) {
            List<String> spares = cluster.getTopology().listLogNodes();
            publishTopology(cluster, 1, moveLogAndRollBackSpares(cluster));
            await().during(Duration.ofSeconds(5))
                    .atMost(Duration.ofSeconds(12))
                    .until(() -> spares.stream()
                            .allMatch(spare -> cluster.getStatus(spare).activity() == MemberStatus.Activity.INACTIVE));

            cluster.healPartition();
            publishTopology(cluster, 2);
            cluster.assertConverged();
        }
    }

    @Test
    void fencesSparesWithLogsAndTopologiesFromBeforeTheMove(@TempDir Path directory) throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 3)) {
            Topology original = cluster.getTopology();
            moveLogAndRollBackSpares(cluster);
            List<Node> spares =
                    original.listLogNodes().stream().map(cluster::getNode).toList();
            spares.forEach(spare -> publishTopology(spare, 1, original));
            await().until(() -> spares.stream().anyMatch(spare -> spare.state().ledTerm != 0));

            cluster.healPartition();
            LogCluster.assertRemainsTrue(() -> spares.stream().allMatch(spare -> spare.state().ledTerm == 0));
            original.listLogNodes().forEach(cluster::killNode);
            cluster.assertConverged();

            cluster.separateNodes(Set.copyOf(original.listLogNodes()));
            for (String spare : original.listLogNodes()) {
                publishTopology(cluster.startNode(spare), 1, original);
            }
            await().until(() -> original.listLogNodes().stream()
                    .flatMap(spare -> cluster.findMember(spare).stream())
                    .anyMatch(member -> member.findHistoryConflict().isPresent()));
            assertNoLeader(cluster, original.listLogNodes());
        }
    }

    @Test
    void electsNoLeaderAmongRestoredSparesWhateverTheyReachOfAnotherRegion(@TempDir Path directory) throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 3)) {
            Membership currentRelay = cluster.startRemoteRelay("current");
            Membership outdatedRelay = cluster.startRemoteRelay("outdated");
            cluster.startRemoteRelay("third");
            Topology original = cluster.getTopology();
            outdatedRelay.offerSnapshot(new Membership.Snapshot(1, History.EMPTY, original));
            List<String> spares = original.listLogNodes();
            Topology moved = moveLogAndRollBackSpares(cluster);
            spares.forEach(cluster::killNode);
            cluster.separateNodes(Set.of("log0", "log1", "log2", "outdated"));
            currentRelay.offerSnapshot(new Membership.Snapshot(2, History.EMPTY, moved));
            for (String spare : spares) {
                publishTopology(cluster.startNode(spare), 1, original);
            }

            assertNoLeader(cluster, spares);
            cluster.separateNodes(Set.copyOf(moved.listLogNodes()));
            assertNoLeader(cluster, spares);
        }
    }

    @Test
    void recoversFromARebootOfEveryNodeOnceTwoRelaysOfAnotherRegionAnswer(@TempDir Path directory) throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 3)) {
            List<Membership> relays = Stream.of("relay0", "relay1", "relay2")
                    .map(cluster::startRemoteRelay)
                    .toList();
            relays.forEach(
                    relay -> relay.offerSnapshot(new Membership.Snapshot(1, History.EMPTY, cluster.getTopology())));
            cluster.startAll();
            cluster.writeValues(10, 8);
            cluster.killAll();
            cluster.isolateNode("relay0");

            cluster.startAll();

            cluster.assertConverged();
        }
    }

    private static void assertNoLeader(LogCluster cluster, List<String> nodes) {
        await().during(Duration.ofSeconds(4))
                .failFast(() ->
                        nodes.stream().anyMatch(node -> cluster.getNode(node).state().ledTerm != 0))
                .until(() -> true);
    }

    /** Moves the log to three new nodes, restarts the old ones cut off and with earlier disks, and returns the new topology. */
    private static Topology moveLogAndRollBackSpares(LogCluster cluster) throws IOException {
        List<String> spares = cluster.getTopology().listLogNodes();
        cluster.startAll();
        cluster.assertConverged();
        cluster.killAll();
        for (int i = 0; i < spares.size(); i++) {
            cluster.copyDisk(spares.get(i), "old-" + spares.get(i));
            cluster.addNodeSpec("log" + (spares.size() + i));
        }
        cluster.startAll();
        Topology moved = cluster.getTopology().withLogMembership(new LogMembership(spares, null));
        publishTopology(cluster, 1, moved);
        await().until(() ->
                spares.stream().allMatch(spare -> cluster.findMember(spare).isEmpty()));
        cluster.writeValues(10, 8);

        cluster.separateNodes(Set.copyOf(moved.listLogNodes()));
        for (String spare : spares) {
            cluster.killNode(spare);
            cluster.copyDisk("old-" + spare, spare);
            cluster.startNode(spare);
        }
        return moved;
    }

    private static void publishTopology(LogCluster cluster, long seqNo) {
        publishTopology(cluster, seqNo, cluster.getTopology());
    }

    private static void publishTopology(LogCluster cluster, long seqNo, Topology topology) {
        cluster.listNodes().forEach(node -> publishTopology(node, seqNo, topology));
    }

    private static void publishTopology(Node node, long seqNo, Topology topology) {
        node.context()
                .membership()
                .observeCatalog(Catalog.create(seqNo, History.EMPTY, topology, List.of(), Settings.DEFAULTS));
    }
}
