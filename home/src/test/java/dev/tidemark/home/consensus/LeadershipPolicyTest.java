package dev.tidemark.home.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.home.consensus.LeaderConnectivity.Outages;
import dev.tidemark.home.consensus.LeadershipPolicy.Action;
import dev.tidemark.home.consensus.LeadershipPolicy.Observation;
import dev.tidemark.home.consensus.LeadershipPolicy.Phase;
import dev.tidemark.home.consensus.LeadershipPolicy.StepDown;
import dev.tidemark.home.consensus.LeadershipPolicy.Symptom;
import dev.tidemark.home.consensus.MemberIdentity.Group;
import dev.tidemark.home.consensus.MemberStatus.Activity;
import dev.tidemark.home.consensus.MemberStatus.MemberStatusResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class LeadershipPolicyTest {
    private static final List<String> NODES = List.of("log0", "log1", "log2");
    private static final Group GROUP = new Group(
            new UUID(1, 1), NODES.stream().map(node -> new MemberId(node, "a")).toList());
    private static final Outages NO_OUTAGE = new Outages(List.of(), List.of());
    private static final ResourceDelays HEALTHY = new ResourceDelays(3_000, 1_000, 200, 500);
    private static final ResourceDelays SLOW_DISK = new ResourceDelays(500_000, 0, 0, 0);
    private static final ResourceDelays SLOW_CPU = new ResourceDelays(0, 0, 15_000, 0);
    private static final List<ResourceDelays> FAULTS =
            List.of(SLOW_DISK, SLOW_CPU, new ResourceDelays(0, 900_000, 0, 0), new ResourceDelays(0, 0, 0, 300_000));

    static LongStream listSeeds() {
        return LongStream.range(0, 20);
    }

    @Test
    void returnsHomeOnceANodeThereHasBeenReachableForFiveSeconds() {
        SimulatedGroup group = new SimulatedGroup(1);
        group.homeNodes = List.of("log2");
        group.unreachableNodes.add("log2");
        group.advanceMillis(60_000);
        group.unreachableNodes.clear();
        group.advanceMillis(4_500);
        assertThat(group.stepDowns).isEmpty();
        group.advanceMillis(1_000);
        assertThat(group.leader).isEqualTo("log2");
        group.advanceMillis(60_000);
        assertThat(group.stepDowns)
                .extracting(StepDown::action)
                .containsExactly(LeadershipPolicy.Action.DRAIN_AND_TRANSFER);
    }

    @Test
    void returnsHomeOnlyAfterAMembershipChange() {
        SimulatedGroup group = new SimulatedGroup(1);
        group.homeNodes = List.of("log2");
        group.changingMembers = true;
        group.advanceMillis(60_000);
        assertThat(group.stepDowns).isEmpty();
        group.changingMembers = false;
        group.advanceMillis(5_500);
        assertThat(group.leader).isEqualTo("log2");
    }

    @Test
    void doublesTheDelayOfEachReturnToAHomeThatKeepsFailing() {
        SimulatedGroup group = new SimulatedGroup(1);
        group.homeNodes = List.of("log2");
        for (int delayMillis : List.of(5_000, 10_000, 20_000, 40_000, 80_000, 80_000)) {
            group.leader = "log0";
            group.advanceMillis(delayMillis - 500);
            assertThat(group.leader).isEqualTo("log0");
            group.advanceMillis(1_000);
            assertThat(group.leader).isEqualTo("log2");
        }
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void leavesHomeOnlyForLongDelaysAndReturnsAfterThem(long seed) {
        SimulatedGroup group = new SimulatedGroup(seed);
        group.homeNodes = List.of("log0");
        group.faultsByNode.put("log0", new ResourceDelays(200_000, 0, 7_000, 0));
        group.advanceMillis(60_000);
        assertThat(group.transferCount)
                .as("handovers to another region for short delays")
                .isZero();
        group.faultsByNode.put("log0", new ResourceDelays(1_000_000, 0, 0, 0));
        group.advanceMillis(300_000);
        assertThat(group.transferCount).isOne();
        group.faultsByNode.clear();
        group.advanceMillis(6_000);
        assertThat(group.leader).isEqualTo("log0");
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void replacesEachOfASeriesOfSlowLeadersWithinASecond(long seed) {
        SimulatedGroup group = new SimulatedGroup(seed);
        for (int faultCount = 1; faultCount <= 10; faultCount++) {
            group.advanceMillis(20_000);
            group.faultsByNode.put(group.leader, group.drawFault());
            group.advanceMillis(1_000);
            assertThat(group.transferCount).isEqualTo(faultCount);
            group.advanceMillis(15_000);
            group.faultsByNode.clear();
        }
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void keepsTheLeaderWhileAllNodesAreEquallySlow(long seed) {
        SimulatedGroup group = new SimulatedGroup(seed);
        ResourceDelays fault = group.drawFault();
        NODES.forEach(node -> group.faultsByNode.put(node, fault));
        group.advanceMillis(300_000);
        assertThat(group.transferCount).isZero();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void transfersOnceUnderALoadThatSlowsEveryLeader(long seed) {
        SimulatedGroup group = new SimulatedGroup(seed);
        ResourceDelays fault = group.drawFault();
        NODES.forEach(node -> group.leaderFaultsByNode.put(node, fault));
        group.advanceMillis(590_000);
        assertThat(group.transferCount).isOne();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void ignoresShortDelays(long seed) {
        SimulatedGroup group = new SimulatedGroup(seed);
        for (int i = 0; i < 100; i++) {
            group.faultsByNode.put(group.leader, group.drawFault());
            group.advanceMillis(group.random.nextInt(50, 550));
            group.faultsByNode.clear();
            group.advanceMillis(group.random.nextInt(50, 2_000));
        }
        assertThat(group.transferCount).isZero();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void doesNotReturnToANodeThatIsHealthyOnlyAsAFollower(long seed) {
        SimulatedGroup group = new SimulatedGroup(seed);
        group.leaderFaultsByNode.put("log0", group.drawFault());
        group.advanceMillis(30_000);
        group.faultsByNode.put(group.leader, group.drawFault());
        group.advanceMillis(30_000);
        assertThat(group.transferCount).isEqualTo(2);
        assertThat(group.stepDowns.getLast().successors()).hasSize(1).doesNotContain("log0");
    }

    @Test
    void keepsALeaderWhoseMajorityIsInOtherRegions() {
        SimulatedGroup group = new SimulatedGroup(1);
        NODES.forEach(node ->
                group.faultsByNode.put(node, new ResourceDelays(0, 0, 0, node.equals("log0") ? 190_000 : 80_000)));
        group.advanceMillis(60_000);
        assertThat(group.transferCount).isZero();
    }

    @Test
    void skipsFollowersThatAreSlowOrUnreachable() {
        SimulatedGroup group = new SimulatedGroup(1);
        group.faultsByNode.putAll(Map.of("log0", SLOW_DISK, "log1", SLOW_CPU));
        group.unreachableNodes.add("log2");
        group.advanceMillis(10_000);
        assertThat(group.transferCount).isZero();
        group.unreachableNodes.clear();
        group.advanceMillis(1_000);
        assertThat(group.stepDowns).extracting(StepDown::successors).containsExactly(List.of("log2"));
    }

    @Test
    void skipsFollowersThatAreRecoveringBlockedOrCutOff() {
        List<UnaryOperator<MemberStatusResponse>> impairments = List.of(
                response -> new MemberStatusResponse(response.status(), Map.of(), NO_OUTAGE, false, null),
                response -> new MemberStatusResponse(response.status(), Map.of(), NO_OUTAGE, true, response.delays()),
                response -> new MemberStatusResponse(
                        response.status(),
                        Map.of(),
                        new Outages(List.of(), List.of("west")),
                        false,
                        response.delays()));
        for (UnaryOperator<MemberStatusResponse> impairment : impairments) {
            SimulatedGroup group = new SimulatedGroup(1);
            group.followerImpairment = impairment;
            group.faultsByNode.put("log0", SLOW_DISK);
            group.advanceMillis(10_000);
            assertThat(group.transferCount).isZero();
        }
    }

    @ParameterizedTest
    @CsvSource({
        "DEPOSED, TRANSFER",
        "MAJORITY_LOST, TRANSFER",
        "APPENDER_FAILED, TRANSFER",
        "STATE_STALLED, TRANSFER",
        "TRANSPORT_BLOCKED, ABANDON",
        "REMOVAL_PLANNED, DRAIN_AND_TRANSFER"
    })
    void stepsDownAtOnceForASymptom(Symptom symptom, Action expectedAction) {
        SimulatedGroup group = new SimulatedGroup(1);
        group.symptoms.add(symptom);
        group.advanceMillis(50);
        assertThat(group.stepDowns).extracting(StepDown::action).containsExactly(expectedAction);
    }

    /** One policy per node on a shared clock. Each delay varies at random by 40%, and a transfer takes no time. */
    private static final class SimulatedGroup {
        final Map<String, ResourceDelays> faultsByNode = new HashMap<>();

        /** The delays that a node has only while it leads. */
        final Map<String, ResourceDelays> leaderFaultsByNode = new HashMap<>();

        final Set<String> unreachableNodes = new HashSet<>();
        final Set<Symptom> symptoms = EnumSet.noneOf(Symptom.class);
        final List<StepDown> stepDowns = new ArrayList<>();
        final SplittableRandom random;
        UnaryOperator<MemberStatusResponse> followerImpairment = UnaryOperator.identity();
        String leader = "log0";
        List<String> homeNodes = NODES;
        boolean changingMembers;
        int transferCount;
        private final Map<String, LeadershipPolicy> policiesByNode = new TreeMap<>();
        private long nowNanos;

        SimulatedGroup(long seed) {
            random = new SplittableRandom(seed);
            nowNanos = random.nextLong();
            NODES.forEach(node ->
                    policiesByNode.put(node, new LeadershipPolicy(node, Duration.ofMillis(400), () -> nowNanos)));
            advanceMillis(5_000);
        }

        ResourceDelays drawFault() {
            return FAULTS.get(random.nextInt(FAULTS.size()));
        }

        void advanceMillis(long durationMillis) {
            for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 50) {
                nowNanos += Duration.ofMillis(50).toNanos();
                Map<String, MemberStatusResponse> responses = collectResponses();
                policiesByNode.forEach((node, policy) ->
                        policy.pollStepDown(createObservation(node, responses)).ifPresent(stepDowns::add));
                if (stepDowns.size() > transferCount) {
                    List<String> successors = stepDowns.getLast().successors();
                    leader = successors.isEmpty() ? "log1" : successors.get(random.nextInt(successors.size()));
                    transferCount++;
                }
            }
        }

        private Observation createObservation(String node, Map<String, MemberStatusResponse> responses) {
            boolean leads = node.equals(leader);
            return new Observation(
                    transferCount,
                    leads ? Phase.SERVING : Phase.NOT_STARTED,
                    symptoms,
                    leads ? new LeaderStallDetector.Progress(transferCount, 9, 9, List.of(9L, 9L), 3) : null,
                    null,
                    drawDelays(node),
                    responses,
                    homeNodes,
                    NODES.stream()
                            .filter(other -> homeNodes.contains(other) == homeNodes.contains(node))
                            .toList(),
                    changingMembers);
        }

        private Map<String, MemberStatusResponse> collectResponses() {
            Map<String, MemberStatusResponse> responses = new HashMap<>();
            policiesByNode.forEach((node, policy) -> {
                MemberStatus status = new MemberStatus(
                        MemberIdentity.ofMember(new MemberId(node, "a"), GROUP),
                        node.equals(leader) ? Activity.LEADING : Activity.FOLLOWING,
                        transferCount,
                        new LogPosition(transferCount, 9),
                        GROUP.founders());
                MemberStatusResponse response = new MemberStatusResponse(
                        status, Map.of(), NO_OUTAGE, false, policy.createReport(drawDelays(node)));
                responses.put(node, node.equals(leader) ? response : followerImpairment.apply(response));
            });
            responses.keySet().removeAll(unreachableNodes);
            return responses;
        }

        private ResourceDelays drawDelays(String node) {
            ResourceDelays mean = HEALTHY.raiseTo(faultsByNode.getOrDefault(node, HEALTHY))
                    .raiseTo(node.equals(leader) ? leaderFaultsByNode.getOrDefault(node, HEALTHY) : HEALTHY);
            return new ResourceDelays(
                    addNoise(mean.diskMicros()),
                    addNoise(mean.applyMicros()),
                    addNoise(mean.cpuMicros()),
                    addNoise(mean.networkMicros()));
        }

        private long addNoise(long micros) {
            return (long) (micros * random.nextDouble(0.6, 1.4));
        }
    }
}
