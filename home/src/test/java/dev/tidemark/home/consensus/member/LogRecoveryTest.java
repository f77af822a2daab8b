package dev.tidemark.home.consensus.member;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import dev.tidemark.home.consensus.LeaderConnectivity;
import dev.tidemark.home.consensus.LogPosition;
import dev.tidemark.home.consensus.MemberAckMarker.AcknowledgedState;
import dev.tidemark.home.consensus.MemberId;
import dev.tidemark.home.consensus.MemberIdentity;
import dev.tidemark.home.consensus.MemberIdentity.Group;
import dev.tidemark.home.consensus.MemberIncarnations;
import dev.tidemark.home.consensus.MemberStatus;
import dev.tidemark.home.consensus.MemberStatus.Activity;
import dev.tidemark.home.consensus.MemberStatus.MemberStatusRequest;
import dev.tidemark.home.consensus.MemberStatus.MemberStatusResponse;
import dev.tidemark.home.consensus.StatusRound;
import dev.tidemark.home.consensus.VoteLowerBounds;
import dev.tidemark.simulator.SimulatedDisk;
import dev.tidemark.simulator.SimulatedNetwork;
import dev.tidemark.simulator.Simulation;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jspecify.annotations.Nullable;

/** The decisions of {@link LogRecovery} on a simulated network that delays and loses messages. */
class LogRecoveryTest {
    private static final String SEED = "7";

    @Property(tries = 20, seed = SEED)
    void resumesUnderTheHighestTermAndBestLogOfEveryMember(@ForAll long seed) {
        Scenario scenario = new Scenario(seed, 3);
        scenario.reportMember(0, Activity.INACTIVE, 1, new LogPosition(1, 90));
        scenario.reportMember(1, Activity.INACTIVE, 5, new LogPosition(1, 99));
        assertThat(scenario.startRecovery(0, false)).isEmpty();

        scenario.reportMember(2, Activity.INACTIVE, 3, new LogPosition(3, 20));
        assertThat(scenario.runRounds()).containsExactly(new VoteLowerBounds(5, new LogPosition(3, 20)));
    }

    @Property(tries = 20, seed = SEED)
    void lowersTheLogFloorButNeverRaisesIt(@ForAll long seed) {
        Scenario scenario = new Scenario(seed, 3);
        scenario.reportMember(0, Activity.INACTIVE, 1, new LogPosition(1, 5));
        scenario.reportMember(1, Activity.LEADING, 1, new LogPosition(1, 9));
        scenario.reportEmpty(2, false);
        scenario.startRecovery(0, false);
        scenario.reportMember(1, Activity.LEADING, 1, new LogPosition(1, 50));
        scenario.runRounds();
        scenario.reportMember(1, Activity.INACTIVE, 2, new LogPosition(1, 7));

        assertThat(scenario.runRounds())
                .containsExactly(
                        new VoteLowerBounds(1, new LogPosition(1, 9)), new VoteLowerBounds(1, new LogPosition(1, 7)));
    }

    @Property(tries = 20, seed = SEED)
    void pollsEveryMemberTwice(@ForAll long seed) {
        Scenario scenario = new Scenario(seed, 3);
        scenario.reportMember(0, Activity.INACTIVE, 1, new LogPosition(1, 5));
        scenario.reportMember(1, Activity.INACTIVE, 1, new LogPosition(1, 5));
        scenario.reportMember(2, Activity.FOLLOWING, 1, new LogPosition(1, 5));
        scenario.afterAnswerOfNode2 = () -> scenario.reportMember(2, Activity.FOLLOWING, 2, new LogPosition(2, 6));

        assertThat(scenario.startRecovery(0, false)).containsExactly(new VoteLowerBounds(2, new LogPosition(2, 6)));
    }

    @Property(tries = 20, seed = SEED)
    void takesANewIdWhenOnlyAMajorityWithTheCurrentLeaderAnswers(@ForAll long seed) {
        Scenario scenario = new Scenario(seed, 5);
        scenario.reportMember(0, Activity.INACTIVE, 3, new LogPosition(2, 5));
        scenario.reportMember(1, Activity.LEADING, 2, new LogPosition(2, 9));
        scenario.reportMember(2, Activity.FOLLOWING, 2, new LogPosition(2, 9));
        scenario.reportMember(3, Activity.FOLLOWING, 2, new LogPosition(2, 9));
        assertThat(scenario.startRecovery(0, false)).as("the leader is stale").isEmpty();

        scenario.reportMember(3, Activity.INACTIVE, 2, new LogPosition(2, 9));
        scenario.runRounds();
        scenario.reportMember(1, Activity.LEADING, 4, new LogPosition(4, 10));
        assertThat(scenario.runRounds()).as("the leader has no majority").isEmpty();

        scenario.reportMember(3, Activity.FOLLOWING, 4, new LogPosition(4, 10));
        assertThat(scenario.runRounds()).containsExactly("join with log");
    }

    @Property(tries = 20, seed = SEED)
    void forcedRecoveryStillNeedsAMajority(@ForAll long seed) {
        Scenario scenario = new Scenario(seed, 3);
        scenario.reportMember(0, Activity.INACTIVE, 1, new LogPosition(1, 5));
        assertThat(scenario.startRecovery(0, true)).isEmpty();

        scenario.reportMember(1, Activity.FOLLOWING, 2, new LogPosition(1, 9));
        assertThat(scenario.runRounds()).containsExactly(new VoteLowerBounds(2, new LogPosition(1, 9)));
    }

    @Property(tries = 20, seed = SEED)
    void createsAGroupOnlyOnRequestAndOnlyIfEveryNodeIsEmpty(@ForAll long seed) {
        Scenario scenario = new Scenario(seed, 3);
        scenario.reportEmpty(0, false);
        scenario.reportEmpty(1, false);
        scenario.startRecovery(1, false);
        scenario.startRecovery(0, true);
        assertThat(scenario.requestBootstraps()).as("one node is unresponsive").isEmpty();
        scenario.reportEmpty(2, true);
        assertThat(scenario.requestBootstraps()).as("one node is damaged").isEmpty();
        scenario.reportEmpty(2, false);
        assertThat(scenario.runRounds()).isEmpty();
        assertThat(scenario.requestBootstraps()).map(Group::founders).containsOnly(scenario.group.founders());
    }

    @Property(tries = 20, seed = SEED)
    void keepsTheLogOfAnotherHistory(@ForAll long seed) {
        Scenario scenario = new Scenario(seed, 3);
        scenario.reportMember(1, Activity.LEADING, 1, new LogPosition(1, 9));
        scenario.reportMember(2, Activity.FOLLOWING, 1, new LogPosition(1, 9));
        scenario.group = new Group(new UUID(2, 2), scenario.group.founders());
        scenario.reportMember(0, Activity.INACTIVE, 7, new LogPosition(7, 700));

        assertThat(scenario.startRecovery(0, false)).noneMatch(String.class::isInstance);
    }

    @Property(tries = 20, seed = SEED)
    void neverVotesBelowTheEntriesThatItsAckMarkerHasConfirmed(@ForAll long seed) {
        Scenario scenario = new Scenario(seed, 3);
        IntStream.range(0, 3).forEach(node -> scenario.reportMember(node, Activity.INACTIVE, 1, new LogPosition(1, 5)));
        scenario.setAckMarker(new VoteLowerBounds(1, new LogPosition(1, 12)), new LogPosition(1, 9));
        assertThat(scenario.startRecovery(0, false))
                .containsExactly(
                        new VoteLowerBounds(1, new LogPosition(1, 12)), new VoteLowerBounds(1, new LogPosition(1, 9)));
    }

    @Property(tries = 20, seed = SEED)
    void forcedRecoveryIgnoresTheAckMarker(@ForAll long seed) {
        Scenario scenario = new Scenario(seed, 3);
        IntStream.range(0, 3).forEach(node -> scenario.reportMember(node, Activity.INACTIVE, 1, new LogPosition(1, 5)));
        scenario.setAckMarker(new VoteLowerBounds(1, new LogPosition(1, 9)), new LogPosition(1, 9));
        assertThat(scenario.startRecovery(0, true)).containsExactly(new VoteLowerBounds(1, new LogPosition(1, 5)));
    }

    @Property(tries = 20, seed = SEED)
    void prefersItsAckMarkerToTheUncommittedTailOfTheLeader(@ForAll long seed) {
        Scenario scenario = new Scenario(seed, 3);
        scenario.reportMember(0, Activity.INACTIVE, 1, new LogPosition(1, 5));
        scenario.reportMember(1, Activity.LEADING, 1, new LogPosition(1, 9));
        scenario.reportMember(2, Activity.INACTIVE, 1, new LogPosition(1, 5));
        scenario.setAckMarker(new VoteLowerBounds(1, new LogPosition(1, 5)), new LogPosition(1, 5));
        assertThat(scenario.startRecovery(0, false)).containsExactly(new VoteLowerBounds(1, new LogPosition(1, 5)));
    }

    @Property(tries = 20, seed = SEED)
    void prefersItsAckMarkerToANewId(@ForAll long seed) {
        Scenario scenario = new Scenario(seed, 5);
        scenario.reportMember(0, Activity.INACTIVE, 2, new LogPosition(2, 5));
        scenario.reportMember(1, Activity.LEADING, 2, new LogPosition(2, 9));
        scenario.reportMember(2, Activity.FOLLOWING, 2, new LogPosition(2, 9));
        scenario.reportMember(3, Activity.FOLLOWING, 2, new LogPosition(2, 9));
        scenario.setAckMarker(new VoteLowerBounds(2, new LogPosition(2, 5)), new LogPosition(2, 5));
        assertThat(scenario.startRecovery(0, false)).containsExactly(new VoteLowerBounds(2, new LogPosition(2, 5)));
    }

    @Property(tries = 20, seed = SEED)
    void skipsToTheWallClockUnlessAMajorityIsActive(@ForAll long seed, @ForAll boolean hasActiveMajority) {
        Scenario scenario = new Scenario(seed, 3);
        scenario.wallClockMillis = 1_000;
        LogPosition log = new LogPosition(2, 5);
        scenario.reportMember(0, Activity.INACTIVE, 2, log);
        scenario.reportMember(1, Activity.FOLLOWING, 2, log);
        scenario.reportMember(2, hasActiveMajority ? Activity.LEADING : Activity.INACTIVE, 2, log);

        assertThat(scenario.startRecovery(0, false))
                .containsExactly(new VoteLowerBounds(hasActiveMajority ? 2 : 1_000, log));
    }

    /** Nodes that report a given status, and the decisions of those that recover. */
    private static final class Scenario implements LogRecovery.Listener {
        private final Simulation simulation;
        private final SimulatedNetwork network;
        private final Map<Integer, RoleContext> contexts = new HashMap<>();
        private final Map<Integer, MemberStatus> statuses = new HashMap<>();
        private final List<Object> decisions = new ArrayList<>();
        private Group group;
        private @Nullable AcknowledgedState ackMarker;
        private long wallClockMillis;
        private Runnable afterAnswerOfNode2 = () -> {};

        Scenario(long seed, int nodeCount) {
            List<NodeSpec> nodes = IntStream.range(0, nodeCount)
                    .mapToObj(i -> new NodeSpec("log" + i, "home", List.of(Role.LOG), "127.0.0.1", 0, 0, 0, Map.of()))
                    .toList();
            group = new Group(
                    new UUID(1, 1),
                    nodes.stream().map(node -> new MemberId(node.name(), "a")).toList());
            simulation = new Simulation(seed);
            network = new SimulatedNetwork(simulation, new Topology("home", nodes));
            network.setMessageFaults(new SimulatedNetwork.MessageFaults(0.3, 0, 0.1));
        }

        void reportMember(int node, Activity activity, long term, LogPosition log) {
            MemberIdentity identity = MemberIdentity.ofMember(group.founders().get(node), group);
            reportStatus(node, new MemberStatus(identity, activity, term, log, group.founders()));
        }

        void setAckMarker(VoteLowerBounds floors, LogPosition confirmedLog) {
            ackMarker = new AcknowledgedState(
                    MemberIdentity.ofMember(group.founders().getFirst(), group), 0, floors, confirmedLog);
        }

        void reportEmpty(int node, boolean damaged) {
            MemberId id = group.founders().get(node);
            reportStatus(node, MemberStatus.ofEmpty(new MemberIdentity(id, null, damaged ? "corrupt" : null)));
        }

        List<Object> startRecovery(int node, boolean forced) {
            LogRecovery.startRounds(
                    Objects.requireNonNull(contexts.get(node)),
                    new MemberIncarnations(new SimulatedDisk()),
                    forced,
                    ackMarker,
                    _ -> wallClockMillis,
                    this);
            return runRounds();
        }

        /** Returns the groups that node 0 creates for 100 requests. */
        List<Group> requestBootstraps() {
            RoleContext context = Objects.requireNonNull(contexts.get(0));
            List<Group> groups = new ArrayList<>();
            for (int i = 0; i < 100; i++) {
                var _ = StatusRound.pollWithoutIncarnations(context)
                        .thenAccept(round -> groups.add(GroupBootstrap.createGroup(context, round)));
                simulation.runFor(Duration.ofSeconds(5));
            }
            return groups;
        }

        List<Object> runRounds() {
            simulation.runFor(Duration.ofMinutes(1));
            return decisions;
        }

        @Override
        public void bootstrapGroup(Group founded) {
            decisions.add(founded.founders());
        }

        @Override
        public void joinGroup(MemberIdentity identity, boolean keepLog, LogPosition leaderPosition) {
            assertThat(identity.id()).isNotIn(group.founders());
            decisions.add(keepLog ? "join with log" : "join without log");
        }

        @Override
        public void resumeMember(long incarnation, VoteLowerBounds floors) {
            decisions.add(floors);
        }

        private void reportStatus(int node, MemberStatus status) {
            if (statuses.put(node, status) == null) {
                RoleContext context = network.startRole("log" + node, Role.LOG, Settings.DEFAULTS);
                contexts.put(node, context);
                context.endpoint().onRequest(MemberStatusRequest.class, context.loop(), (_, _) -> {
                    MemberStatus answer = statuses.get(node);
                    if (node == 2) {
                        afterAnswerOfNode2.run();
                    }
                    return CompletableFuture.completedFuture(new MemberStatusResponse(
                            answer, Map.of(), new LeaderConnectivity.Outages(List.of(), List.of()), false, null));
                });
            }
        }
    }
}
