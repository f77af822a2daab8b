package dev.tidemark.home.consensus;

import dev.tidemark.home.consensus.MemberStatus.Activity;
import dev.tidemark.home.consensus.MemberStatus.MemberStatusResponse;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides when a leader steps down, how, and for which successors. It has no thread and does no I/O. Not thread-safe. */
public final class LeadershipPolicy {
    /** A fact about this node that needs no comparison with the others. */
    public enum Symptom {
        DEPOSED("Raft has ended its term"),
        MAJORITY_LOST("no majority answers it"),
        APPENDER_FAILED("it cannot send the log to a member"),
        STATE_STALLED("a read or write of its store hangs"),
        TRANSPORT_BLOCKED("a thread of its transport is blocked"),
        REMOVAL_PLANNED("it is being removed from the group");

        private final String reason;

        Symptom(String reason) {
            this.reason = reason;
        }
    }

    /** Whether this node accepts appends in its current term. */
    public enum Phase {
        NOT_STARTED,
        SERVING,
        ENDED
    }

    /** How a leader steps down. */
    public enum Action {
        /** Commits the accepted appends, and then transfers the leadership. */
        DRAIN_AND_TRANSFER,
        /** Fails the incomplete appends, whose senders resend them, and transfers the leadership. */
        TRANSFER,
        /** Also stops the heartbeats, so that the followers elect a leader even if no transfer is possible. */
        ABANDON
    }

    /** Empty {@code successors} allow every log node. */
    public record StepDown(Action action, List<String> successors, String reason) {}

    /** A leader's status round, and when it ended. */
    public record LeaderRound(StatusRound round, long endNanos) {}

    /**
     * This node's view at one moment.
     *
     * @param progress null unless Raft takes this node for the leader of a term that it has not abandoned
     * @param lastRound the last round that this node has completed as a leader
     * @param responsesByNode the recent status of each responsive log node, this one included
     * @param homeNodes the log nodes of the home region
     * @param regionNodes those of this node's region
     * @param changingMembers whether this leader has a membership change in progress
     */
    public record Observation(
            long term,
            Phase phase,
            Set<Symptom> symptoms,
            LeaderStallDetector.@Nullable Progress progress,
            @Nullable LeaderRound lastRound,
            ResourceDelays delays,
            Map<String, MemberStatusResponse> responsesByNode,
            List<String> homeNodes,
            List<String> regionNodes,
            boolean changingMembers) {}

    /** Two rounds that each time out for a dead node. Their loop can hang with the disk. */
    private static final Duration MAX_ROUND_AGE = Duration.ofMillis(2_500);

    /** A handover to another region stops the writes for several round trips, and is later reversed. */
    private static final int REMOTE_TOLERANCE_FACTOR = 4;

    private final String node;
    private final ResourceDelays remoteTolerance;
    private final LongSupplier nanoClock;
    private final LeaderStallDetector stallDetector;
    private final SlowLeaderDetector slowLeaderDetector;
    private final LeaderConnectivity connectivity;
    private final HomePreference homePreference;
    private @Nullable LeaderRound handledRound;

    public LeadershipPolicy(String node, Duration electionTimeout, LongSupplier nanoClock) {
        this.node = node;
        this.nanoClock = nanoClock;
        stallDetector = new LeaderStallDetector(electionTimeout);
        slowLeaderDetector = new SlowLeaderDetector(electionTimeout);
        remoteTolerance = ResourceDelays.computeTolerance(electionTimeout.multipliedBy(REMOTE_TOLERANCE_FACTOR));
        homePreference = new HomePreference(electionTimeout);
        connectivity = new LeaderConnectivity(nanoClock.getAsLong());
    }

    /** Thread-safe. */
    public DelayReport createReport(ResourceDelays currentDelays) {
        return new DelayReport(currentDelays, slowLeaderDetector.getLeaderDelays());
    }

    /** Call it several times per election timeout, on followers too. */
    public Optional<StepDown> pollStepDown(Observation observation) {
        long nowNanos = nanoClock.getAsLong();
        homePreference.observeHomeNodes(observation.homeNodes(), nowNanos);
        Optional<StepDown> abandonment =
                pollStall(observation, nowNanos).map(reason -> new StepDown(Action.ABANDON, List.of(), reason));
        if (observation.phase() != Phase.SERVING) {
            slowLeaderDetector.recordFollowerDelays(observation.delays(), nowNanos);
            return abandonment;
        }
        return abandonment
                .or(() -> checkSymptoms(observation, nowNanos))
                .or(() -> pollConnectivity(observation.lastRound()))
                .or(() -> pollSlowness(observation, nowNanos))
                .or(() -> pollHomePreference(observation, nowNanos));
    }

    private Optional<String> pollStall(Observation observation, long nowNanos) {
        LeaderStallDetector.Progress progress = observation.progress();
        Optional<String> stall = stallDetector.pollStall(progress, nowNanos);
        if (progress == null) {
            return stall;
        }
        // A blocked apply keeps the term from starting, so that nothing else would hand it over.
        if (observation.symptoms().contains(Symptom.STATE_STALLED)
                && observation.phase() == Phase.NOT_STARTED
                && 2 * progress.matchIndexes().size() > progress.memberCount()) {
            return Optional.of(Symptom.STATE_STALLED.reason);
        }
        // Raft has threads and connections of its own, so it continues while no write can reach this node.
        return observation.symptoms().contains(Symptom.TRANSPORT_BLOCKED) && progress.memberCount() > 1
                ? Optional.of(Symptom.TRANSPORT_BLOCKED.reason)
                : stall;
    }

    private static Optional<StepDown> checkSymptoms(Observation observation, long nowNanos) {
        LeaderRound lastRound = observation.lastRound();
        boolean everyFollowerBlocked = lastRound != null
                && nowNanos - lastRound.endNanos() < MAX_ROUND_AGE.toNanos()
                && lastRound.round().isEveryFollowerBlocked();
        return Stream.of(
                        Symptom.DEPOSED,
                        Symptom.MAJORITY_LOST,
                        Symptom.APPENDER_FAILED,
                        Symptom.STATE_STALLED,
                        Symptom.REMOVAL_PLANNED)
                .filter(observation.symptoms()::contains)
                .filter(symptom -> symptom != Symptom.STATE_STALLED || !everyFollowerBlocked)
                .findFirst()
                .map(symptom -> new StepDown(
                        symptom == Symptom.REMOVAL_PLANNED ? Action.DRAIN_AND_TRANSFER : Action.TRANSFER,
                        List.of(),
                        symptom.reason));
    }

    private Optional<StepDown> pollConnectivity(@Nullable LeaderRound lastRound) {
        if (lastRound == null || lastRound.equals(handledRound)) {
            return Optional.empty();
        }
        handledRound = lastRound;
        List<String> successors = connectivity.pollSuccessors(node, lastRound.round(), lastRound.endNanos());
        return successors.isEmpty()
                ? Optional.empty()
                : Optional.of(new StepDown(
                        Action.DRAIN_AND_TRANSFER,
                        successors,
                        "of failed connections: " + lastRound.round().outagesByNode()));
    }

    private Optional<StepDown> pollSlowness(Observation observation, long nowNanos) {
        Map<String, DelayReport> reportsByCandidate = collectCandidateReports(observation);
        if (observation.delays().isWithin(remoteTolerance)) {
            reportsByCandidate.keySet().retainAll(observation.regionNodes());
        }
        List<String> successors = slowLeaderDetector.pollSuccessors(
                observation.term(), observation.delays(), reportsByCandidate, nowNanos);
        // A drain would wait for the slow resource.
        return successors.isEmpty()
                ? Optional.empty()
                : Optional.of(new StepDown(
                        Action.TRANSFER, successors, "it is slower than " + successors + ": " + observation.delays()));
    }

    private Optional<StepDown> pollHomePreference(Observation observation, long nowNanos) {
        // Ratis refuses a transfer during a membership change, and an election would abort that change.
        Map<String, DelayReport> reportsByCandidate =
                observation.changingMembers() ? Map.of() : collectCandidateReports(observation);
        List<String> successors = homePreference.pollSuccessors(
                node, observation.term(), observation.delays(), reportsByCandidate, nowNanos);
        return successors.isEmpty()
                ? Optional.empty()
                : Optional.of(new StepDown(
                        Action.DRAIN_AND_TRANSFER, successors, successors + " of the home region can lead"));
    }

    /** A node that is recovering reports no delays. */
    private Map<String, DelayReport> collectCandidateReports(Observation observation) {
        MemberStatusResponse own = observation.responsesByNode().get(node);
        Map<String, DelayReport> reportsByNode = new HashMap<>();
        observation.responsesByNode().forEach((name, response) -> {
            MemberStatus status = response.status();
            if (own != null
                    && response.delays() != null
                    && !response.stateBlocked()
                    && status.activity() == Activity.FOLLOWING
                    && status.term() == observation.term()
                    && own.status().members().contains(status.identity().id())
                    && response.outages().permitsSuccession(own.outages(), own.status())) {
                reportsByNode.put(name, response.delays());
            }
        });
        return reportsByNode;
    }
}
