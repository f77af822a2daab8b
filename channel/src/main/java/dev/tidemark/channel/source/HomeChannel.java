package dev.tidemark.channel.source;

import dev.tidemark.channel.Checkpoint;
import dev.tidemark.channel.DiskThreads;
import dev.tidemark.channel.backfill.PacedBackfillRequest;
import dev.tidemark.channel.log.SegmentLog;
import dev.tidemark.channel.log.StartPoint;
import dev.tidemark.channel.stream.HoleRepair;
import dev.tidemark.channel.stream.PeerMonitor;
import dev.tidemark.channel.stream.Publisher;
import dev.tidemark.channel.stream.RetainedLogCopy;
import dev.tidemark.channel.stream.SendRateMonitor;
import dev.tidemark.channel.stream.Subscriber;
import dev.tidemark.channel.stream.Upstream;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.record.Batch;
import dev.tidemark.core.runtime.Disk;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.core.runtime.FileDisk;
import dev.tidemark.core.settings.LivenessTimeouts;
import dev.tidemark.transport.RoleContext;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The channel on a log node: it stores committed batches and serves them to relays. Thread-safe. */
public final class HomeChannel implements AutoCloseable {
    private static final long MAX_UNSYNCED_BYTES = 64 << 20;
    private static final Duration REPAIR_INTERVAL = Duration.ofMillis(250);

    private final RoleContext context;
    private final SegmentLog log;
    private final Publisher publisher;
    private final Subscriber subscriber;
    private final HoleRepair repair;
    private final RetainedLogCopy retainedLogCopy;
    private final PeerMonitor peerMonitor;
    private final SendRateMonitor sendRateMonitor;
    private final List<EventLoop.Timer> timers;
    private final Runnable onClose;
    private final History recoveredHistory;
    private final long recoveredSeqNo;
    private volatile @Nullable String historyConflict;
    private volatile boolean leader;
    private volatile boolean copyingRetainedLog;

    /** The last position that was recovered, appended or reset to; 0 for an empty log. */
    private long headSeqNo;

    private long bytesSinceSync;
    private CompletableFuture<Void> previousSync = CompletableFuture.completedFuture(null);

    /** Recovers the log from {@code disk} and starts serving it. Runs {@code onClose} last when it is closed. */
    public HomeChannel(RoleContext context, Disk disk, Executor diskExecutor, Runnable onClose) {
        this.context = context;
        this.onClose = onClose;
        log = SegmentLog.open(context, disk, diskExecutor);
        headSeqNo = log.getHeadSeqNo();
        recoveredSeqNo = headSeqNo;
        recoveredHistory = log.getHistory();
        peerMonitor = new PeerMonitor(context);
        sendRateMonitor = new SendRateMonitor(context);
        publisher = new Publisher(
                context,
                log,
                () -> Upstream.ofLogNode(leader)
                        .withLogRegion(context.node().region())
                        .withSlowPeers(listSlowNodes()));
        subscriber = new Subscriber(context);
        repair = new HoleRepair(context, log, subscriber);
        retainedLogCopy = new RetainedLogCopy(context, log, repair);
        PacedBackfillRequest.registerSource(context);
        context.endpoint().onRequest(WriteScan.class, context.loop(), (_, scan) -> scan.readPage(log));
        timers = List.of(
                context.loop().schedulePeriodically(LivenessTimeouts.POLL_INTERVAL, this::pollPeers),
                context.loop().schedulePeriodically(REPAIR_INTERVAL, this::repairHoles));
    }

    /** Recovers the log from {@code directory} and starts serving it. Blocks. */
    public static HomeChannel open(RoleContext context, Path directory) {
        ExecutorService diskExecutor = DiskThreads.createExecutor("home-channel-disk");
        return new HomeChannel(context, new FileDisk(directory), diskExecutor, diskExecutor::shutdown);
    }

    /**
     * Publishes the committed batch that follows the head, and ignores one at or before it. The caller bounds memory
     * by waiting for the result, which is already complete unless the disk is far behind.
     */
    public synchronized CompletableFuture<Void> appendBatch(Batch batch) {
        if (batch.hasCatalog() && batch.firstSeqNo() <= recoveredSeqNo) {
            batch.findCatalog().ifPresent(catalog -> checkHistory(catalog.history(), batch.lastSeqNo()));
        }
        if (batch.lastSeqNo() <= headSeqNo || historyConflict != null) {
            return CompletableFuture.completedFuture(null);
        }
        // A history may begin at any seqNo. Its first batch covers the unused positions, so 0 is always its start.
        Batch covering = headSeqNo == 0 && isFirstOfHistory(batch)
                ? new Batch(1, batch.lastSeqNo(), batch.tick(), batch.payload())
                : batch;
        if (covering.firstSeqNo() != headSeqNo + 1) {
            throw new IllegalArgumentException(
                    "batch firstSeqNo " + batch.firstSeqNo() + " does not follow headSeqNo " + headSeqNo);
        }
        headSeqNo = batch.lastSeqNo();
        context.loop().execute(() -> publisher.publishBatch(covering));
        bytesSinceSync += batch.payload().length;
        if (bytesSinceSync < MAX_UNSYNCED_BYTES / 2) {
            return CompletableFuture.completedFuture(null);
        }
        CompletableFuture<Void> result = previousSync;
        previousSync = syncLog();
        bytesSinceSync = 0;
        return result;
    }

    /**
     * Continues the log after {@code afterSeqNo}, if that is past the head. The skipped records are fetched from
     * another log node, if one holds them.
     *
     * @param checkpoint the newest tick at or before {@code afterSeqNo}, and its catalog
     */
    public synchronized void resetLog(Checkpoint checkpoint, long afterSeqNo) {
        checkHistory(checkpoint.catalog().history(), afterSeqNo);
        if (afterSeqNo > headSeqNo && historyConflict == null) {
            headSeqNo = afterSeqNo;
            context.loop().execute(() -> publisher.resetLog(new StartPoint(afterSeqNo, checkpoint)));
        }
    }

    /** Describes the recovered records, if any, that contradict those committed since. The log then takes no more. */
    public Optional<String> findHistoryConflict() {
        return Optional.ofNullable(historyConflict);
    }

    /** See {@link RetainedLogCopy#isCopying}. */
    public boolean isCopyingRetainedLog() {
        return copyingRetainedLog;
    }

    /** Completes once everything appended so far is durable. */
    public CompletableFuture<Void> syncLog() {
        return CompletableFuture.supplyAsync(log::sync, context.loop()).thenCompose(Function.identity());
    }

    /** Relays prefer the leader for the live stream, because it commits first, and a follower for backfills. */
    public void setLeader(boolean leader) {
        this.leader = leader;
    }

    @Override
    public void close() {
        timers.forEach(EventLoop.Timer::cancel);
        subscriber.close();
        publisher.close();
        log.close();
        onClose.run();
    }

    private void checkHistory(History committed, long seqNo) {
        if (recoveredHistory.conflictsWith(recoveredSeqNo, committed, seqNo)) {
            historyConflict = "its channel's log, which ends at seqNo " + recoveredSeqNo
                    + ", has other epochs than the committed records through seqNo " + seqNo;
        }
    }

    private void pollPeers() {
        List<String> peers = listPeerNodes();
        peerMonitor.comparePeers(subscriber.listKnownSources(peers, Role.LOG), log.getHeadSeqNo());
        subscriber.pollSources(peers, Role.LOG, 0);
        if (publisher.hasLaggingRelay()) {
            sendRateMonitor.checkSendRate(publisher.getPeakBytesPerSecond());
        }
    }

    private List<String> listSlowNodes() {
        List<String> slowNodes = new ArrayList<>(peerMonitor.listSlowPeers());
        if (sendRateMonitor.isSlow()) {
            slowNodes.add(context.node().name());
        }
        return slowNodes;
    }

    private List<String> listPeerNodes() {
        return context.getTopology().listLogNodes().stream()
                .filter(node -> !node.equals(context.node().name()))
                .toList();
    }

    private void repairHoles() {
        List<Subscriber.Source> peers = subscriber.listLiveSources(listPeerNodes(), Role.LOG).stream()
                .sorted(Comparator.comparing(
                        peer -> !context.isInRegion(peer.address().node())))
                .toList();
        repair.startRepair(peers);
        retainedLogCopy.copyNextSegment(peers);
        copyingRetainedLog = retainedLogCopy.isCopying();
    }

    private static boolean isFirstOfHistory(Batch batch) {
        return batch.findCatalog()
                .flatMap(catalog -> catalog.history().epochs().stream().findFirst())
                .filter(epoch -> epoch.firstSeqNo() == batch.firstSeqNo())
                .isPresent();
    }
}
