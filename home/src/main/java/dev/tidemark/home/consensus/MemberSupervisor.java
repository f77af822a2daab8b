package dev.tidemark.home.consensus;

import dev.tidemark.core.Futures;
import dev.tidemark.core.config.RecoveryOverride;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.core.runtime.StateFile.CorruptFileException;
import dev.tidemark.home.consensus.MemberIdentity.Group;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.RoleContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.apache.lucene.util.IORunnable;
import org.apache.lucene.util.IOUtils;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.ExitUtils;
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
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    private final RoleContext context;
    private final LogStorage storage;
    private final MemberIncarnations incarnations;
    private final StateMachineDriver driver;
    private final EventLoop downloadLoop;
    private final LogRetention retention;
    private final MemberWitness witness;
    private final LeaderMaintenance leaderMaintenance;

    /** At most one of these two is set. With neither, the node cannot report its status. */
    private volatile @Nullable RatisMember member;

    private volatile @Nullable MemberIdentity emptyIdentity;
    private volatile boolean recovered;
    private volatile boolean following;
    private volatile boolean closed;
    private @Nullable LogRecovery recovery;
    private EventLoop.@Nullable Timer reopenTimer;
    private @Nullable CompletableFuture<StatusRound> finalRound;
    private @Nullable String unsavedDamage;
    private LogPosition catchUpTarget = LogPosition.NONE;
    private boolean forced;

    MemberSupervisor(
            RoleContext context,
            LogStorage storage,
            MemberIncarnations incarnations,
            StateMachineDriver driver,
            EventLoop downloadLoop) {
        this.context = context;
        this.storage = storage;
        this.incarnations = incarnations;
        this.driver = driver;
        this.downloadLoop = downloadLoop;
        this.witness = new MemberWitness(context.settings());
        this.retention = LogRetention.fromSettings(context.settings());
        this.leaderMaintenance = new LeaderMaintenance(context, driver, incarnations);
        this.forced = context.settings().get(RecoveryOverride.FORCE_RECOVERY);
    }

    void startSupervision() {
        runStep(() -> {
            IOUtils.rm(getDownloadDirectory());
            openDisk();
        });
        context.loop().schedulePeriodically(CHECK_INTERVAL, () -> runStep(this::checkMember));
        context.loop().schedulePeriodically(PURGE_INTERVAL, () -> runStep(this::maintainFiles));
    }

    Optional<RatisMember> findMember() {
        return Optional.ofNullable(member);
    }

    Optional<MemberStatus> findStatus() {
        try {
            return findMember()
                    .map(RatisMember::getStatus)
                    .or(() -> Optional.ofNullable(emptyIdentity).map(MemberStatus::ofEmpty));
        } catch (IllegalStateException | IllegalArgumentException e) {
            // The server closed its log during the call.
            return Optional.empty();
        }
    }

    boolean isRecovered() {
        return recovered && following;
    }

    boolean hasLeftGroup(String node) {
        return leaderMaintenance.hasLeftGroup(node);
    }

    void rejoinAsEmpty(String reason) {
        runStep(() -> {
            unsavedDamage = reason;
            openDisk();
        });
    }

    void closeMember() {
        findMember().ifPresent(leaderMaintenance::transferLeadership);
        closed = true;
        stopRecovery();
        stopServer();
    }

    @Override
    public void foundGroup(Group group) {
        runStep(() -> {
            MemberId id = Objects.requireNonNull(emptyIdentity).id();
            stopServer();
            LOG.info("founding group {} with the members {}", group.id(), group.founders());
            storage.writeIdentity(MemberIdentity.ofMember(id, group));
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
            catchUpTarget = leaderPosition;
            witness.startRecording(
                    identity, incarnations.getNumber(context.node().name()), Floors.NONE);
            startServer(identity).admitMember(Floors.NONE);
        });
    }

    @Override
    public void resumeMember(long incarnation, Floors floors) {
        RatisMember current = Objects.requireNonNull(member);
        LOG.info("member {} resumes with {}", current.getIdentity().id(), floors);
        forced = false;
        catchUpTarget = floors.log();
        if (current.getFloors() == null) {
            witness.startRecording(current.getIdentity(), incarnation, floors);
        }
        current.admitMember(floors);
    }

    /** Starts from the disk alone, like a new process. */
    private void openDisk() throws IOException {
        stopRecovery();
        stopServer();
        recovered = false;
        // A state that cannot be opened has no durable position, against which the log would look corrupt.
        driver.maybeReopenState();
        MemberIdentity identity = loadIdentity();
        if (identity.group() == null) {
            emptyIdentity = identity;
        } else {
            startServer(identity);
        }
        recovery = LogRecovery.startRounds(
                context, incarnations, forced, witness.findPromises(identity).orElse(null), this);
    }

    private MemberIdentity loadIdentity() throws IOException {
        String node = context.node().name();
        Optional<MemberIdentity> stored =
                unsavedDamage == null ? storage.readIdentity(driver.getDurablePosition()) : Optional.empty();
        if (stored.isPresent() && stored.get().id().node().equals(node)) {
            return stored.get();
        }
        MemberIdentity identity = new MemberIdentity(MemberId.generateId(node, context.random()), null, unsavedDamage);
        if (stored.isPresent()) {
            // The directory is a copy of another node's, which is as good as an old disk of this node.
            MemberId id = storage.findConfiguredId(node).orElse(identity.id());
            identity = new MemberIdentity(id, stored.get().group(), stored.get().damage());
        }
        if (unsavedDamage != null) {
            LOG.error("log node [{}] will discard its data once a leader can replace it: {}", node, unsavedDamage);
        }
        storage.writeIdentity(identity);
        unsavedDamage = null;
        return identity;
    }

    private RatisMember startServer(MemberIdentity identity) throws IOException {
        RatisMember started = new RatisMember(context, identity, storage, driver, witness, this::fetchCheckpoint);
        try {
            started.startServer();
        } catch (IOException | IllegalStateException | CompletionException | ExitUtils.ExitException e) {
            started.closeServer();
            throw new IOException("cannot start the Raft server: " + Futures.unwrapFailure(e), e);
        }
        member = started;
        return started;
    }

    private void stopServer() {
        RatisMember stopped = member;
        member = null;
        emptyIdentity = null;
        following = false;
        finalRound = null;
        if (reopenTimer != null) {
            reopenTimer.cancel();
        }
        if (stopped != null) {
            stopped.closeServer();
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

    private void checkMember() throws IOException {
        RatisMember current = member;
        if (current == null) {
            return;
        }
        Optional<String> failure = current.findFailure().or(driver::findIoError);
        if (failure.isPresent()) {
            throw new IOException(failure.get());
        }
        if (!recovered
                && current.getFloors() != null
                && current.findLeader().isPresent()
                && current.listStableMembers().contains(current.getIdentity().id())
                && driver.getAppliedPosition().compareTo(catchUpTarget) >= 0
                && pollFinalRound(current)) {
            LOG.info("member {} has recovered at {}", current.getIdentity().id(), driver.getAppliedPosition());
            recovered = true;
            driver.reportRecovery();
            stopRecovery();
        }
        if (following != current.pollCurrent()) {
            following = !following;
            LOG.info(
                    "the log is {} at {}",
                    following ? "current" : "behind its leader, or has none,",
                    driver.getAppliedPosition());
        }
        current.maybeCampaign();
        leaderMaintenance.checkLeadership(current);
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
        RatisMember current = member;
        if (current == null) {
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
    private CompletableFuture<TermIndex> fetchCheckpoint(RatisMember requester, String sourceNode) {
        CompletableFuture<TermIndex> result = new CompletableFuture<>();
        Group group = Objects.requireNonNull(requester.getIdentity().group());
        CheckpointDownload download = new CheckpointDownload(
                new PeerCheckpointReader(context.endpoint(), new Address(sourceNode, Role.LOG), group.id()),
                () -> !requester.equals(member));
        downloadLoop.execute(() -> {
            try {
                LOG.info("copying a checkpoint from [{}]", sourceNode);
                long byteCount = download.copyCheckpoint(getDownloadDirectory());
                context.metrics()
                        .counter("tidemark.raft.checkpoint.received.bytes")
                        .increment((double) byteCount);
                context.loop().execute(() -> runStep(() -> installCheckpoint(requester)));
            } catch (IOException e) {
                LOG.warn("cannot copy a checkpoint from [{}]: {}", sourceNode, e.getMessage());
                downloadLoop.schedule(RETRY_DELAY, () -> result.completeExceptionally(e));
            }
        });
        return result;
    }

    /** The floors stay valid, because this process has held the disk throughout. */
    private void installCheckpoint(RatisMember requester) throws IOException {
        if (requester.equals(member)) {
            Floors floors = Objects.requireNonNull(requester.getFloors());
            stopServer();
            driver.installCheckpoint(getDownloadDirectory());
            IOUtils.rm(getDownloadDirectory());
            LOG.info("installed a checkpoint at {}", driver.getAppliedPosition());
            startServer(requester.getIdentity()).admitMember(floors);
        }
    }

    private Path getDownloadDirectory() {
        return storage.getCheckpointDirectory().resolve("incoming");
    }

    /** Handles every disk failure alike: the node leaves Raft, and starts again from its disk. */
    private void runStep(IORunnable step) {
        if (closed) {
            return;
        }
        try {
            step.run();
        } catch (CorruptFileException e) {
            unsavedDamage = e.getMessage();
            scheduleReopen(Duration.ZERO);
        } catch (IOException | UncheckedIOException e) {
            LOG.error("the log in {} failed, and is reopened: {}", storage.getRatisDirectory(), e.getMessage());
            context.metrics().counter("tidemark.raft.failures").increment();
            scheduleReopen(RETRY_DELAY);
        }
    }

    private void scheduleReopen(Duration delay) {
        stopRecovery();
        stopServer();
        recovered = false;
        reopenTimer = context.loop().schedule(delay, () -> runStep(this::openDisk));
    }
}
