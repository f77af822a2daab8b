package dev.tidemark.home.consensus.member;

import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.core.runtime.ThreadEventLoop;
import dev.tidemark.core.settings.ConsensusSettings;
import dev.tidemark.home.consensus.DelayReport;
import dev.tidemark.home.consensus.LeadershipPolicy;
import dev.tidemark.home.consensus.LeadershipPolicy.Observation;
import dev.tidemark.home.consensus.LeadershipPolicy.Phase;
import dev.tidemark.home.consensus.LeadershipPolicy.StepDown;
import dev.tidemark.home.consensus.LeadershipPolicy.Symptom;
import dev.tidemark.home.consensus.LogIndexes;
import dev.tidemark.home.consensus.RaftTimeouts;
import dev.tidemark.home.consensus.ResourceDelays;
import dev.tidemark.home.consensus.StateMachineDriver;
import dev.tidemark.home.consensus.TermAppends;
import dev.tidemark.home.consensus.ratis.RatisMember;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes this node's observations to the {@link LeadershipPolicy}, and carries out its decisions. Confined to a loop that uses neither
 * the disk nor a lock that is held during a disk operation.
 */
final class LeadershipMonitor implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LeadershipMonitor.class);

    private record Decision(long term, StepDown stepDown) {}

    /** May block on a lock of Ratis. It also requests transfers, because a node that lacks CPU takes 0.2 s to start a thread. */
    private final ThreadEventLoop samplerLoop = new ThreadEventLoop("raft-sampler");

    private final DelayTracker delayTracker = new DelayTracker();
    private final RoleContext context;
    private final EventLoop loop;
    private final StateMachineDriver driver;
    private final MemberSupervisor supervisor;
    private final Duration electionTimeout;
    private final RaftTimeouts timeouts;
    private final LeadershipPolicy policy;
    private final PeerPoller peerPoller;
    private volatile ResourceDelays delays = ResourceDelays.NONE;
    private @Nullable Decision lastDecision;
    private CompletableFuture<?> resignation = CompletableFuture.completedFuture(null);

    LeadershipMonitor(
            RoleContext context,
            EventLoop loop,
            StateMachineDriver driver,
            MemberSupervisor supervisor,
            RaftTimeouts timeouts) {
        this.timeouts = timeouts;
        this.context = context;
        this.loop = loop;
        this.driver = driver;
        this.supervisor = supervisor;
        electionTimeout = context.settings().get(ConsensusSettings.ELECTION_TIMEOUT);
        policy = new LeadershipPolicy(context.node().name(), electionTimeout, System::nanoTime);
        peerPoller = new PeerPoller(context, loop, electionTimeout, timeouts);
    }

    void startMeasurements() {
        loop.schedulePeriodically(electionTimeout.dividedBy(2), peerPoller::pollNodes);
        scheduleSample();
    }

    /** Thread-safe. */
    DelayReport createReport() {
        return policy.createReport(delays);
    }

    void checkLeadership(RatisMember member, boolean stateStalled) {
        // In this order, a term that the driver is just starting never appears to have ended.
        long lastLedTerm = driver.getLastLedTerm();
        TermAppends led = driver.getLeaderTerm();
        TermAppends served = led == null || led.hasEnded() ? null : led;
        long term = served == null ? member.getTerm() : served.getTerm();
        Phase idlePhase = term == lastLedTerm ? Phase.ENDED : Phase.NOT_STARTED;
        policy.pollStepDown(new Observation(
                        term,
                        served == null ? idlePhase : Phase.SERVING,
                        collectSymptoms(member, served, stateStalled),
                        member.findLeaderProgress().orElse(null),
                        supervisor.getLeaderMaintenance().getLastRound(),
                        delays,
                        peerPoller.collectResponses(),
                        context.getTopology().listHomeLogNodes(),
                        context.getTopology().listNodes(context.node().region(), Role.LOG),
                        supervisor.getLeaderMaintenance().isChangingMembers()))
                .map(stepDown -> new Decision(term, stepDown))
                .ifPresent(decision -> executeDecision(member, led, decision));
        if (served == null || served.hasEnded()) {
            maybeResignTerm(member, lastLedTerm);
        }
    }

    @Override
    public void close() {
        samplerLoop.close();
    }

    private Set<Symptom> collectSymptoms(RatisMember member, @Nullable TermAppends served, boolean stateStalled) {
        Set<Symptom> symptoms = EnumSet.allOf(Symptom.class);
        symptoms.removeIf(symptom -> !switch (symptom) {
            // Ratis's notification is lost if it comes just before the driver starts the term.
            case DEPOSED -> served != null && !member.isLeader(served.getTerm());
            // Ratis checks its majority only while no entry is appended.
            case MAJORITY_LOST ->
                served != null && !member.hasActiveMajority(timeouts.extendTimeout(electionTimeout.multipliedBy(3)));
            case APPENDER_FAILED -> served != null && member.hasFailedAppender(served.getTerm());
            case REMOVAL_PLANNED ->
                served != null && supervisor.getLeaderMaintenance().isRemovalPlanned(served);
            case STATE_STALLED -> stateStalled;
            case TRANSPORT_BLOCKED -> context.endpoint().isBlocked();
        });
        return symptoms;
    }

    private void executeDecision(RatisMember member, @Nullable TermAppends led, Decision decision) {
        switch (decision.stepDown().action()) {
            case DRAIN_AND_TRANSFER -> {
                var _ = Objects.requireNonNull(led)
                        .drainAppends()
                        .whenCompleteAsync((_, _) -> driver.endLeadership(led), loop);
            }
            case TRANSFER -> driver.endLeadership(led);
            case ABANDON -> member.abandonTerm(decision.term());
        }
        if (!decision.equals(lastDecision)) {
            lastDecision = decision;
            // The output may be a file on a disk that hangs.
            Thread.startVirtualThread(() -> LOG.warn(
                    "log node [{}] stops leading term {}, because {}",
                    context.node().name(),
                    decision.term(),
                    decision.stepDown().reason()));
        }
    }

    /** An ended term accepts no more appends, so only an election lets writes continue. */
    private void maybeResignTerm(RatisMember member, long endedTerm) {
        if (member.isLeader(endedTerm)
                && resignation.isDone()
                && member.findHistoryConflict().isEmpty()) {
            List<String> successors = listSuccessors(endedTerm);
            resignation = CompletableFuture.supplyAsync(() -> member.resignLeadership(successors), samplerLoop)
                    .thenCompose(Function.identity());
        }
    }

    /** Of the successors that the policy has named, those of the home region take precedence, and then those of this region. */
    private List<String> listSuccessors(long endedTerm) {
        Topology topology = context.getTopology();
        if (lastDecision == null
                || lastDecision.term() != endedTerm
                || lastDecision.stepDown().successors().isEmpty()) {
            return topology.listLogNodes();
        }
        List<String> successors = lastDecision.stepDown().successors();
        return Stream.of(topology.homeRegion(), context.node().region())
                .map(region -> topology.listNodes(region, Role.LOG).stream()
                        .filter(successors::contains)
                        .toList())
                .filter(nodes -> !nodes.isEmpty())
                .findFirst()
                .orElse(successors);
    }

    private void scheduleSample() {
        long dueNanos = System.nanoTime() + DelayTracker.SAMPLE_INTERVAL.toNanos();
        samplerLoop.schedule(DelayTracker.SAMPLE_INTERVAL, () -> {
            long wakeUpDelayNanos = System.nanoTime() - dueNanos;
            LogIndexes indexes =
                    supervisor.findMember().map(RatisMember::readIndexes).orElse(LogIndexes.NONE);
            long readAgeNanos = driver.findOldestReadNanos()
                    .map(startNanos -> System.nanoTime() - startNanos)
                    .orElse(0L);
            delays = delayTracker.recordSample(
                    indexes, readAgeNanos, wakeUpDelayNanos, peerPoller.getMajorityRoundTripNanos(), System.nanoTime());
            scheduleSample();
        });
    }
}
