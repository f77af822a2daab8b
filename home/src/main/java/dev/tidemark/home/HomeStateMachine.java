package dev.tidemark.home;

import dev.tidemark.channel.Checkpoint;
import dev.tidemark.channel.source.HomeChannel;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.record.Batch;
import dev.tidemark.home.consensus.LogPosition;
import dev.tidemark.home.consensus.ReplicatedStateMachine;
import dev.tidemark.home.consensus.TermSkip;
import dev.tidemark.home.flow.CommitTimeline;
import dev.tidemark.home.leader.ShadowLeader;
import dev.tidemark.home.sequencer.CommittedReceipts;
import dev.tidemark.home.sequencer.LogEntry;
import dev.tidemark.home.sequencer.ProposedRecords;
import dev.tidemark.home.store.AppliedState;
import dev.tidemark.home.store.DocumentStore;
import dev.tidemark.home.store.StoreCheckpoint;
import dev.tidemark.home.store.StoreUpdate;
import dev.tidemark.home.store.StoreWriter;
import dev.tidemark.transport.RoleContext;
import io.micrometer.core.instrument.Gauge;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes each committed batch to the channel and to the store. Every log node does the same, so all of them serve
 * identical batches. The channel's log may be ahead of the store after a restart, and then ignores the replay.
 */
final class HomeStateMachine implements ReplicatedStateMachine, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(HomeStateMachine.class);
    private static final Duration STORE_POLL_INTERVAL = Duration.ofMillis(5);

    /** Receives the terms in which this node leads. It must not block. */
    interface TermListener {
        /** The store shows all of {@code applied}. */
        void onTermStarted(long term, AppliedState applied);

        void onTermEnded();
    }

    private final RoleContext context;
    private final DocumentStore store;
    private final StoreWriter writer;
    private final ShadowLeader shadowLeader;
    private final HomeChannel channel;
    private final CommitTimeline timeline;
    private final TermListener termListener;
    private final ProposedRecords proposedRecords = new ProposedRecords();
    private final CommittedReceipts receipts = new CommittedReceipts();
    private volatile AppliedState applied;
    private volatile boolean recovered;
    private volatile @Nullable String historyConflict;
    private boolean leading;

    /** The term of the last write that was applied after this node's recovery, or 0. */
    private long lastLiveWriteTerm;

    HomeStateMachine(
            RoleContext context,
            DocumentStore store,
            HomeChannel channel,
            CommitTimeline timeline,
            TermListener termListener) {
        this.context = context;
        this.store = store;
        this.channel = channel;
        this.timeline = timeline;
        this.termListener = termListener;
        writer = new StoreWriter(store);
        shadowLeader = new ShadowLeader(store);
        applied = adoptStoreState();
        Gauge.builder("tidemark.home.applied.seq.no", () -> applied.seqNo()).register(context.metrics());
        Gauge.builder("tidemark.home.store.seq.no", store::getReadableSeqNo).register(context.metrics());
    }

    ProposedRecords getProposedRecords() {
        return proposedRecords;
    }

    CommittedReceipts getReceipts() {
        return receipts;
    }

    /** Returns whether no write was saved since this node started, or since the last skip of terms before {@code term}. */
    boolean mayHaveLostHistory(long term) {
        return lastLiveWriteTerm == 0 || TermSkip.isSkip(lastLiveWriteTerm, term);
    }

    /** Returns whether {@code term} opens the first epoch after a recovery in which the disks may have been rolled back. */
    boolean mayFollowRollback(long term) {
        return TermSkip.isSkip(applied.epochTerm(), term)
                && !applied.catalog().history().endsWithRestore(applied.seqNo());
    }

    @Override
    public void applyEntry(LogPosition position, byte[] payload) {
        AppliedState previous = applied;
        LogEntry entry = payload.length == 0 ? null : LogEntry.decodeEntry(payload);
        Catalog catalog = entry == null ? null : findCatalogAfter(entry).orElse(null);
        if (entry == null || catalog == null) {
            applied = new AppliedState(
                    position, previous.seqNo(), previous.tick(), previous.catalog(), previous.epochTerm());
            writer.submitUpdate(new StoreUpdate(applied, null, Map.of(), null, receipts.encodeUpdate(null)));
            return;
        }
        Batch batch = entry.batch();
        if (recovered && !batch.hasCatalog()) {
            lastLiveWriteTerm = position.term();
        }
        receipts.addEntry(entry);
        timeline.addBatch(context.loop().getNanoTime(), batch.lastSeqNo(), entry.cost());
        if (batch.hasCatalog()) {
            context.membership().observeHomeCatalog(catalog);
        }
        channel.appendBatch(batch).join();
        applied = new AppliedState(
                position, batch.lastSeqNo(), Objects.requireNonNullElse(batch.tick(), previous.tick()), catalog);
        writer.submitUpdate(new StoreUpdate(
                applied,
                batch,
                entry.deltasBySeqNo(),
                proposedRecords.takeRecords(entry),
                receipts.encodeUpdate(entry)));
        if (catalog.history().resumeSeqNo() != previous.catalog().history().resumeSeqNo()) {
            // Without this catalog, a node that has crashed appears newly restored, and no later restore fences it.
            writer.requestFlush();
        }
        // Earlier, the shadow leader and its compilations would take a third of the CPU time of the catch-up.
        if (recovered && !leading) {
            var _ = shadowLeader.offerEntry(applied, entry);
        }
    }

    /**
     * Returns the catalog after {@code entry}, or empty if the entry does not continue the current position and epoch.
     * Such an entry was resolved against another state, which the log's fencing by term excludes within one history. So
     * this node holds another, and must leave the group.
     */
    private Optional<Catalog> findCatalogAfter(LogEntry entry) {
        Batch batch = entry.batch();
        Optional<Catalog> catalog = entry.findCatalogAfter(applied);
        if (catalog.isPresent()) {
            return catalog;
        }
        String message = "the batch of epoch " + entry.epochId() + " at seqNo " + batch.firstSeqNo()
                + " does not continue seqNo " + applied.seqNo();
        if (leading) {
            // Returning would acknowledge the writes of the skipped entry.
            throw new IllegalStateException(message);
        }
        LOG.warn("skipping a Raft entry: {}", message);
        historyConflict = message;
        return Optional.empty();
    }

    @Override
    public LogPosition getDurablePosition() {
        return store.getDurablePosition();
    }

    @Override
    public void requestFlush() {
        writer.requestFlush();
    }

    @Override
    public void onRecovered() {
        recovered = true;
    }

    @Override
    public void onLeadershipGained(long term) {
        writer.awaitWritten();
        if (store.isUsable()) {
            leading = true;
            channel.setLeader(true);
            termListener.onTermStarted(term, applied);
        }
    }

    @Override
    public void onLeadershipLost() {
        leading = false;
        channel.setLeader(false);
        termListener.onTermEnded();
    }

    @Override
    public void createCheckpoint(Path directory) {
        // A backup must hold every acknowledged write, and the store is written after the acknowledgement.
        long appliedSeqNo = applied.seqNo();
        while (store.getReadableSeqNo() < appliedSeqNo && store.isUsable()) {
            LockSupport.parkNanos(STORE_POLL_INTERVAL.toNanos());
        }
        store.createCheckpoint(directory);
    }

    @Override
    public LogPosition verifyCheckpoint(Path directory) throws IOException {
        return StoreCheckpoint.verifyCheckpoint(directory).position();
    }

    @Override
    public long getStoredBytes() {
        return store.getTableBytes();
    }

    @Override
    public void installCheckpoint(Path directory) {
        replaceState(directory);
    }

    @Override
    public void clearState() {
        replaceState(null);
    }

    @Override
    public Optional<Long> findOldestOperationNanos() {
        return store.findOldestOperationNanos();
    }

    @Override
    public Optional<Long> findOldestReadNanos() {
        return store.findOldestReadNanos();
    }

    @Override
    public Optional<String> findIoError() {
        return store.findIoError();
    }

    @Override
    public Optional<String> findHistoryConflict() {
        return Optional.ofNullable(historyConflict).or(channel::findHistoryConflict);
    }

    @Override
    public void reopenState() {
        writer.awaitWritten();
        store.reopenDatabase();
        applied = adoptStoreState();
    }

    private void replaceState(@Nullable Path checkpointDirectory) {
        writer.awaitWritten();
        store.replaceState(checkpointDirectory);
        historyConflict = null;
        applied = adoptStoreState();
    }

    /** Moves the channel up to the store's state; it fetches the skipped records from another log node. */
    private AppliedState adoptStoreState() {
        AppliedState state = store.getState();
        context.membership().observeHomeCatalog(state.catalog());
        // A catalog record shares its batch with a tick, so the catalog at the last tick is the current one.
        channel.resetLog(new Checkpoint(state.tick(), state.catalog()), state.seqNo());
        store.readReceipts().ifPresentOrElse(receipts::restoreReceipts, () -> receipts.restartAfter(state.seqNo()));
        timeline.restartAfter(context.loop().getNanoTime(), state.seqNo());
        return state;
    }

    @Override
    public void close() {
        shadowLeader.close();
        writer.close();
    }
}
