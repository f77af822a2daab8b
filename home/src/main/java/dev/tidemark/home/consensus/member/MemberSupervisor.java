package dev.tidemark.home.consensus.member;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Futures;
import dev.tidemark.core.StateMachine;
import dev.tidemark.core.config.RecoveryOverride;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.core.runtime.StateFile.CorruptFileException;
import dev.tidemark.core.runtime.UnreadableFileException;
import dev.tidemark.home.consensus.CheckpointDownload.InsufficientSpaceException;
import dev.tidemark.home.consensus.LogPosition;
import dev.tidemark.home.consensus.MemberAckMarker;
import dev.tidemark.home.consensus.MemberAckMarker.AcknowledgedState;
import dev.tidemark.home.consensus.MemberId;
import dev.tidemark.home.consensus.MemberIdentity;
import dev.tidemark.home.consensus.MemberIdentity.Group;
import dev.tidemark.home.consensus.MemberIncarnations;
import dev.tidemark.home.consensus.MemberStatus;
import dev.tidemark.home.consensus.RaftTimeouts;
import dev.tidemark.home.consensus.StateMachineDriver;
import dev.tidemark.home.consensus.StatusRound;
import dev.tidemark.home.consensus.TermSkip;
import dev.tidemark.home.consensus.VoteLowerBounds;
import dev.tidemark.home.consensus.member.MemberState.AwaitingReopen;
import dev.tidemark.home.consensus.member.MemberState.CatchingUp;
import dev.tidemark.home.consensus.member.MemberState.Closed;
import dev.tidemark.home.consensus.member.MemberState.Empty;
import dev.tidemark.home.consensus.member.MemberState.Inactive;
import dev.tidemark.home.consensus.member.MemberState.Recovered;
import dev.tidemark.home.consensus.member.MemberState.Running;
import dev.tidemark.home.consensus.member.MemberState.Spare;
import dev.tidemark.home.consensus.member.MemberState.Stopped;
import dev.tidemark.home.consensus.ratis.LogRetention;
import dev.tidemark.home.consensus.ratis.LogStorage;
import dev.tidemark.home.consensus.ratis.RatisMember;
import dev.tidemark.protocol.home.BootstrapRequest;
import dev.tidemark.transport.Acknowledgement;
import dev.tidemark.transport.RoleContext;
import io.micrometer.core.instrument.Counter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.lucene.util.IORunnable;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The life cycle of this node's member: it opens the disk, carries out the decisions of {@link LogRecovery}, installs
 * checkpoints, and starts again after a failure. Every change of identity or state happens while no server runs, so
 * that a crash in between leaves what an ordinary start handles.
 *
 * <p>Confined to the context's loop, which it blocks. The getters are thread-safe.
 */
final class MemberSupervisor implements LogRecovery.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(MemberSupervisor.class);
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(50);
    private static final Duration PURGE_INTERVAL = Duration.ofSeconds(1);
    private static final Duration CONFLICT_REPORT_INTERVAL = Duration.ofSeconds(10);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    /** After this time without a check, the loop hangs, as it does with its disk, and the last result is obsolete. */
    private static final Duration MAX_CHECK_AGE = Duration.ofSeconds(5);

    private final RoleContext context;
    private final Counter failureCounter;
    private final LogStorage storage;
    private final MemberIncarnations incarnations;
    private final StateMachineDriver driver;
    private final EventLoop downloadLoop;
    private final CheckpointReceiver checkpointReceiver;
    private final LogRetention retention;
    private final MemberAckMarker ackMarker;
    private final LeaderMaintenance leaderMaintenance;
    private final RemovalDetector removalDetector;
    private final RaftTimeouts timeouts;

    private final StateMachine<MemberState> states = MemberState.createStateMachine();

    private volatile boolean following;
    private volatile long lastCheckNanos;

    /** The last member whose state has advanced past its log, by copied entries. A restart of its server aligns the two. */
    private volatile @Nullable RatisMember bypassedMember;

    private @Nullable LogRecovery recovery;

    private @Nullable CompletableFuture<StatusRound> finalRound;
    private @Nullable ReadErrorMonitor readErrorMonitor;

    /** The corruption that the state has reported, until the identity records it. */
    private @Nullable String unsavedDamage;

    private boolean forced;

    /** See {@link BootstrapRequest#firstHistory}. */
    private boolean firstHistory;

    private long nextConflictReportNanos = System.nanoTime();

    MemberSupervisor(
            RoleContext context,
            LogStorage storage,
            MemberIncarnations incarnations,
            StateMachineDriver driver,
            EventLoop downloadLoop,
            RaftTimeouts timeouts) {
        this.timeouts = timeouts;
        this.context = context;
        failureCounter = context.metrics().counter("tidemark.raft.failures");
        this.storage = storage;
        this.incarnations = incarnations;
        this.driver = driver;
        this.downloadLoop = downloadLoop;
        this.checkpointReceiver = new CheckpointReceiver(context, driver, timeouts, getSpoolDirectory());
        this.ackMarker = new MemberAckMarker(context.settings());
        this.retention = LogRetention.fromSettings(context.settings());
        this.leaderMaintenance = new LeaderMaintenance(context, driver, incarnations, timeouts);
        this.removalDetector = new RemovalDetector(context);
        this.forced = context.settings().get(RecoveryOverride.FORCE_RECOVERY);
    }

    void startSupervision() {
        runStep(() -> {
            IOUtils.rm(getDownloadDirectory(), getSpoolDirectory());
            openDisk();
        });
        context.loop().schedulePeriodically(CHECK_INTERVAL, () -> runStep(this::checkState));
        context.loop().schedulePeriodically(PURGE_INTERVAL, () -> runStep(this::maintainFiles));
    }

    Optional<RatisMember> findMember() {
        return states.getState() instanceof Running running ? Optional.of(running.member()) : Optional.empty();
    }

    Optional<MemberStatus> findStatus() {
        try {
            return states.getState() instanceof Empty(MemberIdentity identity)
                    ? Optional.of(MemberStatus.ofEmpty(identity))
                    : findMember().map(RatisMember::getStatus);
        } catch (IllegalStateException | IllegalArgumentException e) {
            // The server closed its log during the call.
            return Optional.empty();
        }
    }

    boolean isRecovered() {
        return states.getState() instanceof Recovered
                && following
                && System.nanoTime() - lastCheckNanos < MAX_CHECK_AGE.toNanos();
    }

    LeaderMaintenance getLeaderMaintenance() {
        return leaderMaintenance;
    }

    void rejoinAsEmpty(String reason) {
        runStep(() -> {
            unsavedDamage = reason;
            openDisk();
        });
    }

    CompletableFuture<Acknowledgement> bootstrapGroup(BootstrapRequest request) {
        return StatusRound.pollWithoutIncarnations(context)
                .thenApplyAsync(
                        round -> {
                            Group group = GroupBootstrap.createGroup(context, round);
                            if (states.getState() instanceof Empty(MemberIdentity identity)
                                    && group.founders().contains(identity.id())) {
                                firstHistory = request.firstHistory();
                                bootstrapGroup(group);
                            }
                            if (findMember()
                                    .filter(current ->
                                            group.equals(current.getIdentity().group()))
                                    .isEmpty()) {
                                throw ApiException.unavailable("log node ["
                                        + context.node().name() + "] has not started the new group; see its log");
                            }
                            return new Acknowledgement();
                        },
                        context.loop());
    }

    void closeMember() {
        findMember().ifPresent(leaderMaintenance::transferLeadership);
        runStep(checkpointReceiver::discardSpool);
        stopRecovery();
        stopServer();
        states.transitionTo(new Closed());
    }

    @Override
    public void bootstrapGroup(Group group) {
        runStep(() -> {
            MemberId id = ((Empty) states.getState()).identity().id();
            stopServer();
            LOG.info("founding group {} with the members {}", group.id(), group.founders());
            storage.writeIdentity(MemberIdentity.ofMember(id, group));
            context.membership().getVersions().markAsFounder();
            openDisk();
        });
    }

    @Override
    public void joinGroup(MemberIdentity identity, boolean keepLog, LogPosition leaderPosition) {
        runStep(() -> {
            stopServer();
            LOG.info("rejoining as member {}, {} its log", identity.id(), keepLog ? "with" : "without");
            if (!keepLog) {
                storage.deleteLog();
                driver.clearState();
            }
            storage.writeIdentity(identity);
            forced = false;
            ackMarker.startRecording(
                    identity, incarnations.getNumber(context.node().name()), VoteLowerBounds.NONE);
            RatisMember started = startServer(identity);
            started.admitMember(VoteLowerBounds.NONE);
            states.transitionTo(new CatchingUp(started, leaderPosition));
        });
    }

    @Override
    public void resumeMember(long incarnation, VoteLowerBounds floors) {
        RatisMember current = findMember().orElseThrow();
        if (current.findHistoryConflict().isPresent()) {
            return;
        }
        LOG.info("member {} resumes with {}", current.getIdentity().id(), floors);
        forced = false;
        runStep(() -> {
            if (current.getVoteLowerBounds() == null) {
                ackMarker.startRecording(current.getIdentity(), incarnation, floors);
            }
            current.admitMember(floors);
            states.transitionTo(new CatchingUp(current, floors.log()));
        });
    }

    /** Starts from the disk alone, like a new process. */
    private void openDisk() throws IOException {
        stopRecovery();
        stopServer();
        boolean damaged = unsavedDamage != null || storage.isMarkedDamaged();
        incarnations.loadNumbers(damaged);
        if (!damaged) {
            // A state that cannot be opened has no durable position, against which the log would look corrupt.
            driver.maybeReopenState();
        }
        MemberIdentity identity = loadIdentity();
        if (identity.group() == null) {
            states.transitionTo(new Empty(identity));
        } else {
            // The first epoch of a new group then counts as a possible rollback, because regions may hold an earlier
            // history.
            boolean mayReplaceHistory = !firstHistory
                    && identity.group().founders().getFirst().equals(identity.id())
                    && storage.isTermFileMissing(identity.group());
            if (forced || mayReplaceHistory) {
                storage.skipAbandonedTerms(identity.group());
            }
            startServer(identity);
        }
        readErrorMonitor = null;
        AcknowledgedState acknowledged =
                ackMarker.findAcknowledgedState(identity).orElse(null);
        // A disk from before the last reboot has a lower number than the acknowledgement marker. A restored one has
        // none, and starts
        // anew.
        if (acknowledged != null && incarnations.getNumber(context.node().name()) > 0) {
            incarnations.raiseNumbers(Map.of(context.node().name(), acknowledged.incarnation()));
        }
        recovery = LogRecovery.startRounds(context, incarnations, forced, acknowledged, TermSkip::computeTerm, this);
    }

    private MemberIdentity loadIdentity() throws IOException {
        String node = context.node().name();
        if (unsavedDamage != null) {
            markDamaged(unsavedDamage);
            unsavedDamage = null;
        }
        Optional<MemberIdentity> stored = storage.readIdentity(driver.getDurablePosition());
        if (stored.isPresent() && stored.get().id().node().equals(node)) {
            return stored.get();
        }
        MemberIdentity identity = new MemberIdentity(MemberId.generateId(node, context.random()), null, null);
        if (stored.isPresent()) {
            // The directory is a copy of another node's, which is as good as an old disk of this node.
            MemberId id = storage.findConfiguredId(node).orElse(identity.id());
            identity = new MemberIdentity(id, stored.get().group(), stored.get().damage());
            // The operator has accepted the loss of the entries that no remaining disk holds.
            ackMarker.deleteAcknowledgedState();
            if (identity.group() != null) {
                storage.skipAbandonedTerms(identity.group());
            }
        }
        storage.writeIdentity(identity);
        return identity;
    }

    /** No server may be running. */
    private void markDamaged(String reason) {
        String node = context.node().name();
        storage.writeIdentity(new MemberIdentity(MemberId.generateId(node, context.random()), null, reason));
        LOG.error("log node [{}] will discard its data once a leader can replace it: {}", node, reason);
    }

    private RatisMember startServer(MemberIdentity identity) throws IOException {
        Optional<String> fenceReason = storage.readFence();
        RatisMember started =
                new RatisMember(context, identity, storage, driver, ackMarker, timeouts, this::fetchCheckpoint);
        fenceReason.ifPresent(started::excludeFromGroup);
        try {
            started.startServer();
        } catch (IOException | RuntimeException e) {
            started.closeServer();
            throw new IOException("cannot start the Raft server: " + Futures.unwrapFailure(e), e);
        }
        states.transitionTo(new Inactive(started));
        return started;
    }

    private void stopServer() {
        MemberState previous = states.getState();
        states.transitionTo(new Stopped());
        following = false;
        finalRound = null;
        if (previous instanceof AwaitingReopen(EventLoop.Timer timer)) {
            timer.cancel();
        } else if (previous instanceof Running running) {
            // The close can take seconds, in which the pending writes can already be resent to the next leader.
            driver.endLeadership(driver.getLeaderTerm());
            running.member().closeServer();
        }
        driver.endLeadership(driver.getLeaderTerm());
        driver.deliverLeadershipLoss();
    }

    private void stopRecovery() {
        if (recovery != null) {
            recovery.stopRounds();
            recovery = null;
        }
    }

    private void checkState() throws IOException {
        if (states.getState() instanceof Running running) {
            if (removalDetector.pollRemoved()) {
                LOG.info(
                        "log node [{}] has left the group, and is a spare",
                        context.node().name());
                stopRecovery();
                stopServer();
                states.transitionTo(new Spare());
                context.membership().releaseHomeCatalog();
                checkpointReceiver.discardSpool();
            } else {
                checkMember(running.member());
            }
        } else if (states.getState() instanceof Spare
                && context.getTopology().listLogNodes().contains(context.node().name())) {
            openDisk();
        }
    }

    private void checkMember(RatisMember current) throws IOException {
        Optional<String> failure = current.findFailure().or(driver::findIoError);
        if (failure.isPresent()) {
            throw new IOException(failure.get());
        }
        driver.findHistoryConflict().ifPresent(current::excludeFromGroup);
        Optional<String> conflict = current.findHistoryConflict();
        if (conflict.isPresent()) {
            reportConflict(conflict.get());
            return;
        }
        if (following != current.pollCurrent()) {
            following = !following;
            LOG.info(
                    "the log is {} at {}",
                    following ? "current" : "behind its leader, or has none,",
                    driver.getAppliedPosition());
        }
        lastCheckNanos = System.nanoTime();
        if (states.getState() instanceof CatchingUp catchingUp
                && following
                && !current.equals(bypassedMember)
                && current.getVoteLowerBounds() != null
                && current.findLeader().isPresent()
                && current.listStableMembers().contains(current.getIdentity().id())
                && driver.getAppliedPosition().compareTo(catchingUp.target()) >= 0
                && pollFinalRound(current)) {
            LOG.info("member {} has recovered at {}", current.getIdentity().id(), driver.getAppliedPosition());
            states.transitionTo(new Recovered(current));
            driver.reportRecovery();
            stopRecovery();
        }
        current.maybeCampaign();
        leaderMaintenance.maintainGroup(current);
    }

    private void reportConflict(String conflict) {
        following = false;
        driver.endLeadership(driver.getLeaderTerm());
        context.membership().releaseHomeCatalog();
        if (System.nanoTime() - nextConflictReportNanos >= 0) {
            // An export reads the store, and no leader will replay the log into it after a crash.
            driver.requestFlush();
            nextConflictReportNanos = System.nanoTime() + CONFLICT_REPORT_INTERVAL.toNanos();
            LOG.error(
                    "log node [{}] holds another history than the leader, and stays out of the group: {}. Stop it and move"
                            + " its data directory away to make it join",
                    context.node().name(),
                    conflict);
        }
    }

    /**
     * Returns whether a majority has answered since {@code current} became a member. Before that, another node could take
     * an incarnation number without storing it here.
     */
    private boolean pollFinalRound(RatisMember current) {
        if (finalRound != null && !finalRound.isDone()) {
            return false;
        }
        List<MemberId> members = current.listStableMembers();
        if (finalRound != null && finalRound.join().hasActiveMajority(members)) {
            return true;
        }
        finalRound = StatusRound.pollNodes(
                context, incarnations, members.stream().map(MemberId::node).toList());
        return false;
    }

    private void maintainFiles() throws IOException {
        RatisMember current = findMember().orElse(null);
        checkpointReceiver.maybeDiscardSpool();
        if (current == null || current.equals(bypassedMember)) {
            return;
        }
        storage.checkTermFile(Objects.requireNonNull(current.getIdentity().group()));
        try {
            current.purgeLog(retention);
        } catch (IllegalStateException | IllegalArgumentException e) {
            // Ratis closes its log on a write error, at any moment.
            throw new IOException(current.findFailure().orElseThrow(() -> e), e);
        }
    }

    /** Runs on a Ratis thread. */
    private <T> CompletableFuture<T> fetchCheckpoint(RatisMember requester, String leaderNode, long purgedIndex) {
        CompletableFuture<T> result = new CompletableFuture<>();
        Group group = Objects.requireNonNull(requester.getIdentity().group());
        downloadLoop.execute(() -> {
            try {
                if (checkpointReceiver.hasSpooledEntries()) {
                    bypassedMember = requester;
                    checkpointReceiver.applySpooledEntries(() -> !isRunning(requester));
                    context.loop().execute(() -> runStep(() -> restartAfter(requester, () -> {})));
                    return;
                }
                checkpointReceiver.receiveCheckpoint(
                        group.id(), leaderNode, purgedIndex, getDownloadDirectory(), () -> !isRunning(requester));
                context.loop().execute(() -> runStep(() -> restartAfter(requester, this::installCheckpoint)));
            } catch (IOException e) {
                if (e instanceof InsufficientSpaceException shortage
                        && driver.getStoredBytes() > Math.max(0, shortage.missingBytes)) {
                    context.loop().execute(() -> runStep(() -> discardObsoleteState(requester, group, purgedIndex)));
                }
                downloadLoop.schedule(RETRY_DELAY, () -> result.completeExceptionally(e));
            }
        });
        return result;
    }

    private void installCheckpoint() throws IOException {
        driver.installCheckpoint(getDownloadDirectory());
        IOUtils.rm(getDownloadDirectory());
        LOG.info("installed a checkpoint at {}", driver.getAppliedPosition());
    }

    /** If this node lacks the committed entry at {@code purgedIndex}, a majority without it has synced all of its entries. */
    private void discardObsoleteState(RatisMember requester, Group group, long purgedIndex) throws IOException {
        if (requester.getSyncedIndex() < purgedIndex) {
            restartAfter(requester, () -> {
                LOG.warn(
                        "deleting the obsolete state at {}, to make room for a checkpoint",
                        driver.getAppliedPosition());
                storage.deleteSegments(group);
                driver.clearState();
            });
        }
    }

    /** Runs {@code change} without a server. The member needs no recovery, because this process has recorded its promises. */
    private void restartAfter(RatisMember requester, IORunnable change) throws IOException {
        VoteLowerBounds initialBounds = requester.getVoteLowerBounds();
        if (isRunning(requester) && initialBounds != null) {
            MemberState previous = states.getState();
            stopServer();
            // Ratis continues after it has failed to store its term, so its files may lack a promise.
            AcknowledgedState acknowledged =
                    ackMarker.findAcknowledgedState(requester.getIdentity()).orElseThrow();
            change.run();
            RatisMember started = startServer(requester.getIdentity());
            started.admitMember(initialBounds.raiseTo(acknowledged.floors().term(), acknowledged.confirmedLog()));
            states.transitionTo(
                    previous instanceof CatchingUp catchingUp
                            ? new CatchingUp(started, catchingUp.target())
                            : new Recovered(started));
        }
    }

    private boolean isRunning(RatisMember member) {
        return findMember().filter(member::equals).isPresent();
    }

    private Path getSpoolDirectory() {
        return storage.getCheckpointDirectory().resolve("incoming-log");
    }

    private Path getDownloadDirectory() {
        return storage.getCheckpointDirectory().resolve("incoming");
    }

    /** Handles every disk failure alike: the node leaves Raft, and starts again from its disk. */
    private void runStep(IORunnable step) {
        if (states.getState() instanceof Closed) {
            return;
        }
        try {
            step.run();
        } catch (CorruptFileException e) {
            discardData(e);
        } catch (IOException | UncheckedIOException e) {
            LOG.error("the log in {} failed, and is reopened: {}", storage.getRatisDirectory(), e.getMessage());
            failureCounter.increment();
            scheduleReopen(RETRY_DELAY);
            if (e instanceof UnreadableFileException readError) {
                maybeDiscardData(readError);
            } else {
                readErrorMonitor = null;
            }
        }
    }

    /** If the identity cannot be written, the whole disk may be failing, so the next attempt verifies the files again. */
    private void discardData(UncheckedIOException cause) {
        scheduleReopen(Duration.ZERO);
        runStep(() -> markDamaged(String.valueOf(cause.getMessage())));
    }

    private void maybeDiscardData(UnreadableFileException cause) {
        ReadErrorMonitor monitor = Objects.requireNonNullElseGet(readErrorMonitor, ReadErrorMonitor::new);
        readErrorMonitor = monitor;
        var _ = StatusRound.pollWithoutIncarnations(context)
                .thenAccept(round -> context.loop().execute(() -> {
                    if (monitor.equals(readErrorMonitor)
                            && monitor.pollDiscardable(round, context.loop().getNanoTime())) {
                        readErrorMonitor = null;
                        runStep(() -> discardData(cause));
                    }
                }));
    }

    private void scheduleReopen(Duration delay) {
        stopRecovery();
        stopServer();
        states.transitionTo(new AwaitingReopen(context.loop().schedule(delay, () -> runStep(this::openDisk))));
    }
}
