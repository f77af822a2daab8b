package dev.tidemark.rig.simulation;

import dev.tidemark.channel.Checkpoint;
import dev.tidemark.channel.backfill.BackfillChunk;
import dev.tidemark.channel.backfill.BackfillRequest;
import dev.tidemark.channel.readpoint.ReadinessProbe;
import dev.tidemark.channel.source.HomeChannel;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.EpochCause;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.RecordCodec;
import dev.tidemark.core.settings.HomeSettings;
import dev.tidemark.home.consensus.LeadershipLostException;
import dev.tidemark.home.consensus.ReplicatedLog;
import dev.tidemark.home.flow.CommitTimeline;
import dev.tidemark.home.leader.LeaderService;
import dev.tidemark.home.sequencer.CommittedReceipts;
import dev.tidemark.home.sequencer.LeaderTerm;
import dev.tidemark.home.sequencer.LogEntry;
import dev.tidemark.home.sequencer.ProposedRecords;
import dev.tidemark.home.store.AppliedState;
import dev.tidemark.home.store.DocumentKey;
import dev.tidemark.home.store.DocumentReader;
import dev.tidemark.home.store.DocumentState;
import dev.tidemark.simulator.Simulation;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** The log role of one process: the real channel, sequencer and catalog, on a prefix of the committed history. */
final class LogNode implements ReplicatedLog, DocumentReader {
    private static final Duration FLUSH_INTERVAL = Duration.ofMillis(500);
    private static final int MAX_STEP_DOWN_DELAY_MS = 1_500;
    private static final int MAX_COMMIT_DELAY_MS = 5;

    /** Holds the receipts of a few seconds, so that some resent requests find theirs evicted. */
    private static final int MAX_RECEIPT_BYTES = 8 << 10;

    /** A node that lacks more entries than this may receive a checkpoint instead. */
    private static final int RETAINED_ENTRY_COUNT = 10;

    /** The wall clock's microseconds when a simulation starts. */
    private static final long START_CLOCK_SEQ_NO = 1_800_000_000_000_000L;

    /** An entry that is not known to be committed. */
    record Append(long term, byte[] payload, CompletableFuture<Long> committed) {}

    private final RoleContext context;
    private final Simulation.ProcessLoop process;
    private final Simulation simulation;
    private final LogGroup group;
    private final CommittedHistory history;
    private final HomeChannel channel;
    private final CommitTimeline timeline;
    private final LeaderService leaderService;
    private final CommittedReceipts receipts = new CommittedReceipts(MAX_RECEIPT_BYTES);
    private final int startEntryCount;
    private final List<Append> appends = new ArrayList<>();
    private int appliedEntryCount;
    private boolean appliedLiveWrite;

    /** The term that this node believes it leads, or 0. */
    private long leadingTerm;

    LogNode(RoleContext context, SimulatedCluster cluster, NodeDisks disks, Executor diskExecutor) {
        this.context = context;
        process = cluster.getNetwork().getProcess(context.node().name());
        simulation = cluster.getSimulation();
        group = cluster.getLogGroup();
        history = cluster.getHistory();
        startEntryCount = history.getEntryCount();
        channel = new HomeChannel(context, disks.homeLog, diskExecutor, () -> {});
        timeline = new CommitTimeline(process.getNanoTime());
        leaderService = new LeaderService(context, process, this, timeline, this::findLeader);
        installState(disks.storedEntryCount);
        process.schedulePeriodically(FLUSH_INTERVAL, () -> {
            int entryCount = appliedEntryCount;
            channel.syncLog().thenRun(() -> disks.storedEntryCount = entryCount);
        });
        context.endpoint()
                .onRequest(
                        BackfillRequest.class,
                        diskExecutor,
                        (_, request) -> CompletableFuture.completedFuture(readChunk(request)));
        context.endpoint()
                .onRequest(
                        ReadinessProbe.class,
                        process,
                        (_, _) ->
                                CompletableFuture.completedFuture(new ReadinessProbe.Readiness(isRecovered(), false)));
    }

    String getName() {
        return context.node().name();
    }

    boolean reachesMember(LogNode other) {
        return process.isRunning()
                && other.process.isRunning()
                && context.endpoint().isResponsive(other.getName());
    }

    List<Append> listAppends(long term) {
        return appends.stream().filter(append -> append.term() == term).toList();
    }

    void completeAppends(List<Append> committed) {
        appends.removeAll(committed);
        applyEntries();
        committed.forEach(append -> append.committed().complete(0L));
    }

    void scheduleCatchUp() {
        if (appliedEntryCount < history.getEntryCount()) {
            process.schedule(drawDelay(MAX_COMMIT_DELAY_MS), this::applyEntries);
        }
    }

    void scheduleStepDown() {
        process.schedule(drawDelay(MAX_STEP_DOWN_DELAY_MS), this::stepDownIfDeposed);
    }

    void startTerm(long term) {
        applyEntries();
        leadingTerm = term;
        channel.setLeader(true);
        if (getApplied().seqNo() == 0) {
            context.membership().getVersions().markAsFounder();
        }
        Executor workers = task -> process.schedule(drawDelay(2), task);
        leaderService.startTerm(
                new LeaderTerm(
                        this,
                        term,
                        context.random().nextLong(),
                        EpochCause.ELECTION,
                        context.settings(),
                        process,
                        workers,
                        2,
                        new ProposedRecords(),
                        receipts,
                        context.metrics(),
                        workers,
                        this::getClockSeqNo,
                        !appliedLiveWrite,
                        context.membership().getVersions(),
                        context.membership().listConfiguredRegions()),
                getApplied());
    }

    @Override
    public CompletableFuture<Long> append(long term, byte[] payload) {
        if (term != leadingTerm) {
            return CompletableFuture.failedFuture(new LeadershipLostException("term " + term + " has ended", false));
        }
        appends.add(new Append(term, payload, new CompletableFuture<>()));
        process.schedule(drawDelay(MAX_COMMIT_DELAY_MS), () -> group.commitAppends(this));
        return appends.getLast().committed();
    }

    @Override
    public Optional<String> findLeader() {
        return group.findLeader();
    }

    @Override
    public boolean isRecovered() {
        return true;
    }

    @Override
    public boolean hasLeftGroup(String node) {
        return group.hasLeftGroup(node);
    }

    @Override
    public void rejoinAsEmpty(String reason) {
        throw new IllegalStateException("the in-memory store cannot be corrupt: " + reason);
    }

    @Override
    public void close() {}

    @Override
    public long getReadableSeqNo() {
        return getApplied().seqNo();
    }

    @Override
    public DocumentState readDocument(DocumentKey key, boolean withSource) {
        return history.getDocumentState(key.indexId(), key.id(), getReadableSeqNo());
    }

    /** Only a random scenario that selects position 1 has a clock. In the others, a jump would skip 2^31 or change a fixed workload. */
    private long getClockSeqNo() {
        return "1".equals(context.settings().values().get(HomeSettings.FIRST_SEQ_NO.key()))
                ? START_CLOCK_SEQ_NO + TimeUnit.NANOSECONDS.toMicros(simulation.getNanoTime())
                : 0;
    }

    private void stepDownIfDeposed() {
        if (leadingTerm != 0 && leadingTerm != group.getTerm()) {
            leadingTerm = 0;
            channel.setLeader(false);
            leaderService.endTerm();
            LeadershipLostException failure = new LeadershipLostException("the leader was deposed", true);
            appends.forEach(append -> append.committed().completeExceptionally(failure));
            appends.clear();
        }
    }

    private void applyEntries() {
        stepDownIfDeposed();
        boolean purged = leadingTerm == 0 && history.getEntryCount() - appliedEntryCount > RETAINED_ENTRY_COUNT;
        if (purged && context.random().nextBoolean()) {
            installState(history.getEntryCount() - context.random().nextInt(RETAINED_ENTRY_COUNT));
        }
        while (appliedEntryCount < history.getEntryCount()) {
            LogEntry entry = history.getEntry(appliedEntryCount++);
            appliedLiveWrite |=
                    appliedEntryCount > startEntryCount && !entry.batch().hasCatalog();
            receipts.addEntry(entry);
            timeline.addBatch(process.getNanoTime(), entry.batch().lastSeqNo(), entry.cost());
            channel.appendBatch(entry.batch());
        }
    }

    private void installState(int entryCount) {
        appliedEntryCount = entryCount;
        AppliedState state = getApplied();
        channel.resetLog(new Checkpoint(state.tick(), state.catalog()), state.seqNo());
        receipts.restartAfter(state.seqNo());
        timeline.restartAfter(process.getNanoTime(), state.seqNo());
    }

    private BackfillChunk readChunk(BackfillRequest request) {
        AppliedState state = getApplied();
        if (state.seqNo() < Math.max(request.minimumMark(), request.indexId())) {
            throw ApiException.unavailable("this log node has not applied seqNo " + request.minimumMark());
        }
        if (state.catalog().findIndex(request.indexId()).isEmpty()) {
            throw ApiException.indexNotFound("id " + request.indexId());
        }
        List<DocumentRecord> changed = history.listDocuments(request.indexId(), request.range(), state.seqNo()).stream()
                .filter(document -> document.seqNo() > request.sinceSeqNo())
                .filter(document -> !(request.omitsTombstones() && document instanceof DocumentRecord.Delete))
                .toList();
        MemorySnapshot.Prefix<DocumentRecord> prefix =
                MemorySnapshot.selectPrefix(changed, request.range(), request.maxBytes());
        return new BackfillChunk(
                prefix.range(),
                state.seqNo(),
                state.catalog().history(),
                RecordCodec.encodeRecords(prefix.documents(), false));
    }

    private AppliedState getApplied() {
        return history.getStateAfter(appliedEntryCount);
    }

    private Duration drawDelay(int maxDelayMs) {
        return Duration.ofNanos(context.random().nextLong(maxDelayMs * 1_000_000L));
    }
}
