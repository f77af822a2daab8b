package dev.tidemark.home;

import dev.tidemark.channel.DiskProbe;
import dev.tidemark.channel.readpoint.ReadinessProbe;
import dev.tidemark.channel.source.HomeChannel;
import dev.tidemark.core.catalog.EpochCause;
import dev.tidemark.core.config.CoreSettings;
import dev.tidemark.core.runtime.ThreadEventLoop;
import dev.tidemark.core.runtime.Threads;
import dev.tidemark.core.settings.HomeSettings;
import dev.tidemark.home.consensus.ReplicatedLog;
import dev.tidemark.home.consensus.member.RaftReplicatedLog;
import dev.tidemark.home.flow.CommitTimeline;
import dev.tidemark.home.leader.LeaderService;
import dev.tidemark.home.leader.LeaderWarmUp;
import dev.tidemark.home.leader.LostHistoryGuard;
import dev.tidemark.home.sequencer.LeaderTerm;
import dev.tidemark.home.store.AppliedState;
import dev.tidemark.home.store.DocumentStore;
import dev.tidemark.home.store.GeneratedRows;
import dev.tidemark.home.store.PrefetchingReader;
import dev.tidemark.home.store.RocksLibrary;
import dev.tidemark.home.store.StoreScrubber;
import dev.tidemark.home.verify.HomeVerifyService;
import dev.tidemark.home.write.DocumentLengthLimits;
import dev.tidemark.transport.RoleContext;
import io.micrometer.core.instrument.Counter;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@code log} role: a member of the Raft group with its document store, channel history and sequencer. */
public final class HomeRole implements AutoCloseable {
    public static final String STORE_DIRECTORY = "store";
    public static final String RAFT_DIRECTORY = "raft";

    private static final Logger LOG = LoggerFactory.getLogger(HomeRole.class);

    private static final long MIN_STORE_MEMORY_BYTES = 32 << 20;
    private static final Duration CHANNEL_SYNC_TIMEOUT = Duration.ofSeconds(10);

    private final RoleContext context;
    private final Counter corruptionCounter;
    private final int workerCount = Math.clamp(Runtime.getRuntime().availableProcessors() * 3L / 4, 2, 12);
    private final SecureRandom random = new SecureRandom();
    private final CompletableFuture<ReplicatedLog> log = new CompletableFuture<>();
    private final ThreadEventLoop sequencerLoop;
    private final ExecutorService workers;
    private final ExecutorService deferredCheckWorkers;
    private final HomeChannel channel;
    private final DocumentStore store;
    private final StoreScrubber scrubber;
    private final DiskSpaceMonitor diskSpaceMonitor;
    private final DiskProbe diskProbe;
    private final LeaderService leaderService;
    private final BackfillService backfillService;
    private final HomeVerifyService verifyService;
    private final HomeStateMachine stateMachine;

    private HomeRole(RoleContext context, Path directory, @Nullable GeneratedRows generatedRows) {
        this.context = context;
        corruptionCounter = context.metrics().counter("tidemark.home.store.corruptions");
        sequencerLoop = new ThreadEventLoop("home-sequencer", context.settings().get(CoreSettings.TIMER_SCALE));
        context.endpoint().watchLoop(sequencerLoop);
        workers = createWorkers("home-worker");
        deferredCheckWorkers = createWorkers("home-deferred-check");
        channel = HomeChannel.open(context, directory.resolve("channel"));
        store = new DocumentStore(
                directory.resolve(STORE_DIRECTORY),
                context.getTopology(),
                computeStoreMemory(context),
                this::syncChannel,
                this::rejoinAfterCorruption,
                generatedRows);
        scrubber = new StoreScrubber(store, context.settings().get(HomeSettings.SCRUB_INTERVAL));
        diskSpaceMonitor = new DiskSpaceMonitor(
                directory.resolve(STORE_DIRECTORY).toFile(),
                () -> store.getState().catalog());
        diskProbe = new DiskProbe(directory);
        CommitTimeline timeline = new CommitTimeline(context.loop().getNanoTime());
        leaderService = new LeaderService(
                context,
                sequencerLoop,
                new PrefetchingReader(store),
                timeline,
                () -> findLog().flatMap(ReplicatedLog::findLeader));
        backfillService = new BackfillService(context, store);
        verifyService =
                new HomeVerifyService(context.endpoint(), store, context.settings(), leaderService::awaitCurrentStore);
        stateMachine = new HomeStateMachine(context, store, channel, timeline, new TermForwarder());
        context.endpoint().onRequest(ReadinessProbe.class, context.loop(), (_, _) -> {
            boolean recovered = store.isUsable()
                    && findLog().filter(ReplicatedLog::isRecovered).isPresent();
            return CompletableFuture.completedFuture(
                    new ReadinessProbe.Readiness(recovered, diskProbe.hasFailed(), channel.isCopyingRetainedLog()));
        });
    }

    /** Opens the node's state in {@code directory} and joins the group, without waiting for its other members. */
    public static HomeRole start(RoleContext context, Path directory) {
        long maxDocumentBytes = context.settings().get(CoreSettings.MAX_DOCUMENT_BYTES);
        if (maxDocumentBytes > DocumentLengthLimits.MAX_ENTRY_SOURCE_BYTES) {
            throw new IllegalArgumentException(
                    "setting [" + CoreSettings.MAX_DOCUMENT_BYTES.key() + "]: expected at most "
                            + DocumentLengthLimits.MAX_ENTRY_SOURCE_BYTES + " bytes, got " + maxDocumentBytes);
        }
        RocksLibrary.loadLibrary(directory.resolve("native"));
        HomeRole role = new HomeRole(context, directory, GeneratedRows.loadRows(context.settings()));
        role.log.complete(RaftReplicatedLog.start(context, directory.resolve(RAFT_DIRECTORY), role.stateMachine));
        var _ = LeaderWarmUp.startWarmUp(context.getTopology());
        return role;
    }

    /** The sequencer bounds the queue, by its requests, its slices and its uncommitted batches. */
    private ExecutorService createWorkers(String name) {
        return Threads.createPool(name, workerCount);
    }

    private static long computeStoreMemory(RoleContext context) {
        long configuredBytes = context.settings().get(HomeSettings.STORE_MEMORY);
        return Math.max(
                configuredBytes > 0 ? configuredBytes : context.getHeapBudget().heapBytes() / 2,
                MIN_STORE_MEMORY_BYTES);
    }

    private Optional<ReplicatedLog> findLog() {
        return log.isDone() ? Optional.of(log.join()) : Optional.empty();
    }

    /**
     * Raft does not replay what the store has flushed, so the channel's log must be durable first. If its disk does
     * not respond, a crash leaves a hole in it, which it fills from another log node.
     */
    private void syncChannel() {
        channel.syncLog()
                .orTimeout(CHANNEL_SYNC_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .handle((_, failure) -> {
                    if (failure != null) {
                        LOG.warn("flushing the document store ahead of the channel's log: {}", failure.toString());
                    }
                    return true;
                })
                .join();
    }

    private void rejoinAfterCorruption(String reason) {
        LOG.error("{}; this node restores the store from another log node", reason);
        corruptionCounter.increment();
        log.thenAccept(started -> started.rejoinAsEmpty(reason));
    }

    @Override
    public void close() {
        log.join().close();
        scrubber.close();
        diskSpaceMonitor.close();
        diskProbe.close();
        backfillService.close();
        verifyService.close();
        workers.shutdown();
        deferredCheckWorkers.shutdown();
        sequencerLoop.execute(sequencerLoop::close);
        stateMachine.close();
        store.close();
        channel.close();
    }

    private final class TermForwarder implements HomeStateMachine.TermListener {
        @Override
        public void onTermStarted(long term, AppliedState applied) {
            LOG.info("leading term {} after seqNo {}", term, applied.seqNo());
            boolean mayFollowRollback = stateMachine.mayFollowRollback(term);
            // With a late clock, a restore would otherwise rank below an earlier one, whose regions would fence it.
            long minClockSeqNo = applied.catalog().history().endsWithRestore(applied.seqNo())
                    ? context.membership().getHighestResumeSeqNo() + 1
                    : 0;
            leaderService.startTerm(
                    new LeaderTerm(
                            log.join(),
                            term,
                            random.nextLong(),
                            mayFollowRollback ? EpochCause.POSSIBLE_ROLLBACK : EpochCause.ELECTION,
                            context.settings(),
                            sequencerLoop,
                            workers,
                            workerCount,
                            stateMachine.getProposedRecords(),
                            stateMachine.getReceipts(),
                            context.metrics(),
                            deferredCheckWorkers,
                            () -> Math.max(minClockSeqNo, LostHistoryGuard.computeUnusedSeqNo(Instant.now())),
                            stateMachine.mayHaveLostHistory(term),
                            context.membership().getVersions(),
                            context.membership().listConfiguredRegions()),
                    applied);
        }

        @Override
        public void onTermEnded() {
            leaderService.endTerm();
        }
    }
}
