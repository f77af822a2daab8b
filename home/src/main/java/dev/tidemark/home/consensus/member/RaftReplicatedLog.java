package dev.tidemark.home.consensus.member;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.runtime.ThreadEventLoop;
import dev.tidemark.core.settings.ConsensusSettings;
import dev.tidemark.home.consensus.CheckpointSource;
import dev.tidemark.home.consensus.CommittedEntries;
import dev.tidemark.home.consensus.CommittedEntries.ReadCommittedEntries;
import dev.tidemark.home.consensus.LeaderConnectivity.Outages;
import dev.tidemark.home.consensus.LeadershipLostException;
import dev.tidemark.home.consensus.LogPosition;
import dev.tidemark.home.consensus.MemberIdentity;
import dev.tidemark.home.consensus.MemberIncarnations;
import dev.tidemark.home.consensus.MemberStatus.MemberStatusRequest;
import dev.tidemark.home.consensus.MemberStatus.MemberStatusResponse;
import dev.tidemark.home.consensus.RaftTimeouts;
import dev.tidemark.home.consensus.ReplicatedLog;
import dev.tidemark.home.consensus.ReplicatedStateMachine;
import dev.tidemark.home.consensus.StallTimer;
import dev.tidemark.home.consensus.StateMachineDriver;
import dev.tidemark.home.consensus.TermAppends;
import dev.tidemark.home.consensus.ratis.CommittedEntryReader;
import dev.tidemark.home.consensus.ratis.LogStorage;
import dev.tidemark.home.consensus.ratis.RatisMember;
import dev.tidemark.home.consensus.ratis.RestoredGroup;
import dev.tidemark.protocol.home.BootstrapRequest;
import dev.tidemark.transport.RoleContext;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;

/**
 * The {@link ReplicatedLog} on Apache Ratis. The group's members follow the log nodes of the context's topology, which
 * must reflect every applied catalog by the time that {@link ReplicatedStateMachine#onLeadershipGained} returns.
 */
public final class RaftReplicatedLog implements ReplicatedLog {
    private static final Duration MONITOR_INTERVAL = Duration.ofMillis(50);
    private static final Duration MAX_IDLE_TIME = Duration.ofSeconds(1);
    private static final int STATE_TIMEOUT_FACTOR = 12;

    // Each of these may block, on a Ratis lock or on the disk, without delaying the others or the role's loop.
    private final ThreadEventLoop supervisorLoop = new ThreadEventLoop("raft-supervisor");
    private final ThreadEventLoop monitorLoop = new ThreadEventLoop("raft-monitor");
    private final ThreadEventLoop appendLoop = new ThreadEventLoop("raft-append");
    private final ThreadEventLoop statusLoop = new ThreadEventLoop("raft-status");
    private final ThreadEventLoop uploadLoop = new ThreadEventLoop("raft-checkpoint-upload");
    private final ThreadEventLoop downloadLoop = new ThreadEventLoop("raft-checkpoint-download");

    private final StateMachineDriver driver;
    private final MemberIncarnations incarnations;
    private final MemberSupervisor supervisor;
    private final LeadershipMonitor leadershipMonitor;
    private final Object appendLock = new Object();
    private final AtomicBoolean closed = new AtomicBoolean();
    private volatile boolean stateStalled;

    /** Precedes {@link #stateStalled}, so that a leader knows of a simultaneous stall before it would hand over. */
    private volatile boolean stateBlocked;

    // Confined to monitorLoop.
    private final StallTimer idleTimer = new StallTimer();
    private final StallTimer stateTimer = new StallTimer();
    private final StallTimer blockedStateTimer = new StallTimer();
    private CompletableFuture<?> idleBarrier = CompletableFuture.completedFuture(null);

    private RaftReplicatedLog(RoleContext context, LogStorage storage, ReplicatedStateMachine stateMachine) {
        driver = new StateMachineDriver(
                stateMachine, appendLoop, context.metrics().timer("tidemark.raft.commit.latency"));
        RoleContext supervisorContext = new RoleContext(
                context.node(),
                context.membership(),
                context.settings(),
                context.endpoint(),
                supervisorLoop,
                // Member ids must never repeat, even if the role's generator is seeded.
                new SplittableRandom(UUID.randomUUID().getLeastSignificantBits()),
                context.metrics(),
                context.resources());
        incarnations = storage.openIncarnations();
        RaftTimeouts timeouts = new RaftTimeouts(context.settings());
        supervisor = new MemberSupervisor(supervisorContext, storage, incarnations, driver, downloadLoop, timeouts);
        leadershipMonitor = new LeadershipMonitor(context, monitorLoop, driver, supervisor, timeouts);
    }

    /**
     * Returns without waiting for the other log nodes. The state machine may be called before the return.
     *
     * @param directory is used by the log alone
     * @throws UncheckedIOException if the node's Raft port cannot be bound
     */
    public static RaftReplicatedLog start(RoleContext context, Path directory, ReplicatedStateMachine stateMachine) {
        checkPort(context.node(), context.node().resolveBindHost(context.settings()));
        LogStorage storage = new LogStorage(directory);
        RaftReplicatedLog log = new RaftReplicatedLog(context, storage, stateMachine);
        context.endpoint()
                .onRequest(
                        MemberStatusRequest.class, log.statusLoop, (_, request) -> log.reportStatus(context, request));
        context.endpoint()
                .onRequest(
                        BootstrapRequest.class,
                        log.supervisorLoop,
                        (_, request) -> log.supervisor.bootstrapGroup(request));
        new CheckpointSource(
                        storage.getCheckpointDirectory().resolve("outgoing"),
                        log.uploadLoop,
                        log.driver,
                        log::isMemberOf)
                .startServing(context.endpoint());
        context.endpoint()
                .onRequest(ReadCommittedEntries.class, log.uploadLoop, (_, request) -> log.readEntries(request));
        context.endpoint()
                .onMessage(
                        SpareFence.class,
                        log.statusLoop,
                        (_, fence) -> fence.maybeFenceNode(
                                context, log.supervisor.findMember().orElse(null), storage));
        log.statusLoop.schedulePeriodically(
                MONITOR_INTERVAL,
                () -> SpareFence.maybeFenceReplacedNode(
                        context, log.supervisor.findMember().orElse(null), storage));
        log.registerGauges(context.metrics());
        log.supervisorLoop.execute(log.supervisor::startSupervision);
        // The supervisor's loop uses the disk, so it can hang with it.
        log.leadershipMonitor.startMeasurements();
        log.monitorLoop.schedulePeriodically(
                MONITOR_INTERVAL,
                () -> log.supervisor
                        .findMember()
                        .ifPresent(member -> log.leadershipMonitor.checkLeadership(member, log.stateStalled)));
        log.monitorLoop.schedulePeriodically(MONITOR_INTERVAL, log::maybeAppendBarrier);
        Duration electionTimeout = context.settings().get(ConsensusSettings.ELECTION_TIMEOUT);
        log.monitorLoop.schedulePeriodically(MONITOR_INTERVAL, () -> log.checkStateOperations(electionTimeout));
        return log;
    }

    @Override
    public CompletableFuture<Long> append(long term, byte[] payload) {
        if (payload.length > MAX_PAYLOAD_BYTES) {
            throw new IllegalArgumentException(
                    "payload has " + payload.length + " bytes, expected at most " + MAX_PAYLOAD_BYTES);
        }
        TermAppends led = driver.getLeaderTerm();
        if (led != null && led.getTerm() == term) {
            synchronized (appendLock) {
                TermAppends.Append append = led.acceptAppend(payload);
                if (append != null) {
                    appendLoop.execute(() -> supervisor.findMember().ifPresent(member -> member.submitAppend(append)));
                    return append.result();
                }
            }
            if (led.hasEnded()) {
                driver.endLeadership(led);
            }
        }
        return CompletableFuture.failedFuture(
                new LeadershipLostException("this node does not lead term " + term, false));
    }

    @Override
    public boolean hasTermEnded(long term) {
        TermAppends led = driver.getLeaderTerm();
        return led == null || led.getTerm() != term || led.hasEnded();
    }

    @Override
    public Optional<String> findLeader() {
        return supervisor.findMember().flatMap(RatisMember::findLeader);
    }

    @Override
    public boolean isRecovered() {
        return supervisor.isRecovered() && !stateStalled;
    }

    @Override
    public boolean hasLeftGroup(String node) {
        return supervisor.getLeaderMaintenance().hasLeftGroup(node);
    }

    @Override
    public boolean isMember(String node) {
        return supervisor.findMember().stream()
                .flatMap(member -> member.listAppliedMembers().stream())
                .anyMatch(member -> member.node().equals(node));
    }

    @Override
    public List<String> listWorkingMembers() {
        return Stream.ofNullable(supervisor.getLeaderMaintenance().getLastRound())
                .flatMap(last -> last.round().findWorkingLeader().stream()
                        .filter(leader -> !hasTermEnded(leader.term()))
                        .flatMap(leader -> last.round().listActiveNodes(leader.members()).stream()))
                .toList();
    }

    @Override
    public boolean isFailoverDelayed() {
        return supervisor.getLeaderMaintenance().isFailoverDelayed();
    }

    @Override
    public void rejoinAsEmpty(String reason) {
        driver.suspendState();
        supervisorLoop.execute(() -> supervisor.rejoinAsEmpty(reason));
    }

    @Override
    public void close() {
        if (closed.compareAndSet(false, true)) {
            CompletableFuture.runAsync(supervisor::closeMember, supervisorLoop).join();
            driver.closeDriver();
            leadershipMonitor.close();
            List.of(supervisorLoop, monitorLoop, appendLoop, statusLoop, uploadLoop, downloadLoop)
                    .forEach(ThreadEventLoop::close);
        }
    }

    /** Barriers still commit while only the state's files hang. */
    private void checkStateOperations(Duration electionTimeout) {
        Duration timeout = electionTimeout.multipliedBy(STATE_TIMEOUT_FACTOR);
        Long operationNanos = driver.findOldestOperationNanos().orElse(null);
        stateBlocked = blockedStateTimer.pollStalled(operationNanos, electionTimeout, System.nanoTime());
        stateStalled = stateTimer.pollStalled(operationNanos, timeout, System.nanoTime());
    }

    /** A sequencer that hangs in a read of the disk appends nothing, and the leader would look idle instead of stalled. */
    private void maybeAppendBarrier() {
        TermAppends led = driver.getLeaderTerm();
        LogPosition position = led != null && idleBarrier.isDone() ? driver.getAppliedPosition() : null;
        if (idleTimer.pollStalled(position, MAX_IDLE_TIME, System.nanoTime()) && led != null) {
            idleBarrier = append(led.getTerm(), new byte[0]);
        }
    }

    private CompletableFuture<MemberStatusResponse> reportStatus(RoleContext context, MemberStatusRequest request) {
        if (request.leader() != null) {
            checkGroup(context, request.leader(), Objects.requireNonNullElse(request.memberNodes(), List.of()));
        }
        try {
            incarnations.raiseNumbers(request.incarnations());
        } catch (UncheckedIOException e) {
            throw ApiException.unavailable("cannot store the incarnation numbers: " + e.getMessage());
        }
        return supervisor
                .findStatus()
                .map(status -> new MemberStatusResponse(
                        status,
                        incarnations.getNumbers(),
                        Outages.detectOutages(context.getTopology(), context.endpoint()::isResponsive),
                        stateBlocked,
                        isRecovered() ? leadershipMonitor.createReport() : null))
                .map(CompletableFuture::completedFuture)
                .orElseGet(() -> CompletableFuture.failedFuture(ApiException.unavailable("the log is not open")));
    }

    /**
     * New log nodes that know only each other found a group of their own. Once a cluster adds them, its gateways would use it. But
     * the restore of one of its {@code memberNodes} has abandoned the history of {@code leader}.
     */
    private void checkGroup(RoleContext context, MemberIdentity leader, List<String> memberNodes) {
        String leaderNode = leader.id().node();
        supervisor
                .findMember()
                .filter(member -> !Objects.equals(member.getIdentity().group(), leader.group())
                        && context.getTopology().findNode(leaderNode).isEmpty())
                .filter(member -> !(RestoredGroup.isRestored(
                                Objects.requireNonNull(member.getIdentity().group()))
                        && memberNodes.contains(context.node().name())))
                .ifPresent(member -> member.excludeFromGroup("it was added to the cluster of [" + leaderNode
                        + "], but had started with a configuration that lists no log node of that cluster"));
    }

    private CompletableFuture<CommittedEntries> readEntries(ReadCommittedEntries request) {
        RatisMember member = supervisor
                .findMember()
                .filter(_ -> isMemberOf(request.groupId()))
                .orElseThrow(() -> ApiException.unavailable("this node holds no log of group " + request.groupId()));
        long afterIndex = Objects.requireNonNullElse(
                request.afterIndex(), driver.getDurablePosition().index());
        return CompletableFuture.completedFuture(CommittedEntryReader.readEntries(
                member, afterIndex, driver.getAppliedPosition().index()));
    }

    private boolean isMemberOf(UUID groupId) {
        return supervisor
                .findMember()
                .map(member -> member.getIdentity().group())
                .filter(group -> group.id().equals(groupId))
                .isPresent();
    }

    private void registerGauges(MeterRegistry metrics) {
        Gauge.builder(
                        "tidemark.raft.term",
                        () -> supervisor.findMember().map(RatisMember::getTerm).orElse(0L))
                .register(metrics);
        Gauge.builder(
                        "tidemark.raft.applied.index",
                        () -> driver.getAppliedPosition().index())
                .register(metrics);
        Gauge.builder("tidemark.raft.leader", () -> driver.getLeaderTerm() == null ? 0 : 1)
                .register(metrics);
        Gauge.builder("tidemark.raft.recovered", () -> isRecovered() ? 1 : 0).register(metrics);
    }

    /** The server binds later and retries forever, so a wrong address would otherwise only be logged. */
    private static void checkPort(NodeSpec node, String host) {
        try (ServerSocket socket = new ServerSocket()) {
            socket.setReuseAddress(true);
            socket.bind(new InetSocketAddress(host, node.raftPort()));
        } catch (IOException e) {
            throw new UncheckedIOException(
                    "node [" + node.name() + "] cannot bind its Raft port " + host + ":" + node.raftPort() + ": "
                            + e.getMessage(),
                    e);
        }
    }
}
