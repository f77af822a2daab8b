package dev.tidemark.home.sequencer;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.EpochCause;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.WrittenPaths;
import dev.tidemark.core.config.CoreSettings;
import dev.tidemark.core.record.Batch;
import dev.tidemark.core.record.CatalogRecord;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.LogRecord;
import dev.tidemark.core.record.RecordCodec;
import dev.tidemark.core.record.Tick;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.core.settings.HomeSettings;
import dev.tidemark.home.consensus.LeadershipLostException;
import dev.tidemark.home.consensus.ReplicatedLog;
import dev.tidemark.home.store.AppliedState;
import dev.tidemark.home.store.AttributeState;
import dev.tidemark.home.store.SourceDelta;
import dev.tidemark.protocol.home.HomeClient;
import dev.tidemark.protocol.home.LeaderTimestamp;
import dev.tidemark.protocol.home.WriteResult;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the records of one term, groups them into batches, adds the ticks, compresses the batches in parallel, and
 * appends them to the Raft log in order. Confined to the term's event loop, on which its futures complete.
 */
public final class Proposer {
    private static final int FULL_BATCH_BYTES = 512 << 10;

    /** The most bytes that one record and its receipt may add to an entry that is not full. */
    static final int MAX_RECORD_BYTES = ReplicatedLog.MAX_PAYLOAD_BYTES - 3 * FULL_BATCH_BYTES / 2;

    /**
     * Batches this large arise when the leader is short of CPU time, and their size makes up for a weaker compression.
     */
    private static final int FAST_COMPRESSION_BYTES = 320 << 10;

    /** Bounds the written paths of all indexes, so that the catalog fits a Raft entry. An index that would exceed it covers every path. */
    private static final int MAX_PATH_CHARACTER_COUNT = 512 << 10;

    /** The size of a batch after which the next one gets the whole batch interval. */
    private static final int BUSY_RECORD_COUNT = 80;

    /** A batch of this size compresses well enough, and is sealed after half of the batch interval. */
    private static final int EARLY_BATCH_RECORD_COUNT = 100;

    private static final int MAX_UNCOMMITTED_ENTRY_COUNT = 1_024;

    /** One Raft entry. Without records it is a barrier. */
    private static final class Proposal {
        final long firstSeqNo;
        final List<LogRecord> records = new ArrayList<>();
        final Map<Long, SourceDelta> deltasBySeqNo = new HashMap<>();
        final Map<UUID, WriteReceipt.Builder> receiptsByRequest = new LinkedHashMap<>();
        final CompletableFuture<@Nullable Void> committed = new CompletableFuture<>();
        int recordBytes;
        double cost;
        long sealNanos;
        byte @Nullable [] payload;

        Proposal(long firstSeqNo) {
            this.firstSeqNo = firstSeqNo;
        }
    }

    private final LeaderTerm term;
    private final EventLoop loop;
    private final Runnable onLeadershipLost;
    private final Duration maxBatchInterval;
    private final long tickIntervalNanos;
    private final TickSchedule tickSchedule;
    private final Timer encodeLatency;
    private final CompletableFuture<@Nullable Void> epochCommitted;
    private final Deque<Proposal> unappended = new ArrayDeque<>();
    private final Deque<Proposal> appended = new ArrayDeque<>();
    private final long inheritedSeqNo;
    private final Map<Long, Long> lastWriteSeqNosByIndexId = new HashMap<>();
    private Duration batchInterval = Duration.ZERO;
    private Proposal open;
    private CompletableFuture<Proposal> nextTickProposal = new CompletableFuture<>();
    private Catalog catalog;
    private Tick tick;
    private long nextSeqNo;
    private long appendedSeqNo;
    private long sealNanos;
    private EventLoop.@Nullable Timer sealTimer;
    private long sealDeadlineNanos;
    private boolean stopped;

    /**
     * Continues after {@code applied}, which must reflect every entry of an earlier term, by proposing the catalog
     * record that opens the term's epoch.
     *
     * @param onLeadershipLost runs when an append has failed; it must call {@link #stopProposing}
     */
    public Proposer(LeaderTerm term, AppliedState applied, Runnable onLeadershipLost) {
        this.term = term;
        this.loop = term.loop();
        this.onLeadershipLost = onLeadershipLost;
        maxBatchInterval = term.settings().get(HomeSettings.BATCH_INTERVAL);
        tickIntervalNanos = term.settings().get(CoreSettings.TICK_INTERVAL).toNanos();
        tickSchedule = new TickSchedule(tickIntervalNanos);
        encodeLatency = term.createStageTimer("encode");
        catalog = applied.catalog();
        tick = applied.tick();
        appendedSeqNo = applied.seqNo();
        inheritedSeqNo = applied.seqNo();
        // The first batch of a cluster covers the unused positions from 1 on, so a stream from position 0 has no gap.
        open = new Proposal(applied.seqNo() + 1);
        nextSeqNo = applied.seqNo() == 0 ? term.settings().get(HomeSettings.FIRST_SEQ_NO) : open.firstSeqNo;
        History history =
                catalog.history().appendEpoch(new History.Epoch(term.epochId(), nextSeqNo, term.epochCause()));
        if (catalog.history().endsWithRestore(applied.seqNo())) {
            nextSeqNo = History.computeUnusedSeqNo(nextSeqNo, term.clockSeqNo().getAsLong());
            catalog = catalog.withKnownLossSeqNo(nextSeqNo);
            history = history.withResumeSeqNo(nextSeqNo);
        } else if (term.epochCause() == EpochCause.POSSIBLE_ROLLBACK) {
            // No record takes the position of a lost write, which a read could name as its min_watermark.
            nextSeqNo = History.computeUnusedSeqNo(nextSeqNo, term.clockSeqNo().getAsLong());
        }
        // This also raises the stored catalog of an old release, before the first write.
        epochCommitted = proposeCatalog(
                catalog.withSeqNo(nextSeqNo)
                        .withHistory(history)
                        .withClusterVersion(term.memberVersions().selectVersion(catalog, true)),
                null);
    }

    /** Returns the newest proposed catalog, which may not be committed yet. */
    public Catalog getCatalog() {
        return catalog;
    }

    public boolean isStopped() {
        return stopped;
    }

    public long getNextSeqNo() {
        return nextSeqNo;
    }

    /** Returns the last position that was handed to the log. No later record of this term can be committed yet. */
    public long getAppendedSeqNo() {
        return appendedSeqNo;
    }

    /**
     * Must precede each document record. The catalog passes {@link #getWriteSeqNoBound} on to later leaders, from the first row of an
     * export until the next other write. That takes at most three catalogs for an index in a term.
     */
    void prepareWrite(long indexId, boolean restoresLostWrite) {
        if (!lastWriteSeqNosByIndexId.containsKey(indexId)) {
            IndexMetadata index = catalog.findIndex(indexId).orElseThrow();
            long seqNoBound = restoresLostWrite ? getWriteSeqNoBound(index) : 0;
            if (seqNoBound != index.changes().writeSeqNoBound()) {
                var _ = proposeCatalog(
                        catalog.replaceIndex(
                                index.withChanges(index.changes().withWriteSeqNoBound(seqNoBound)), nextSeqNo),
                        null);
            }
        }
        if (!restoresLostWrite) {
            lastWriteSeqNosByIndexId.put(indexId, nextSeqNo);
        }
    }

    /** Must precede the record of a document with such unmapped paths, so that every log that has the document has them too. */
    void recordWrittenPaths(Map<Long, Set<String>> pathsByIndexId) {
        long characterCount = catalog.indexes().stream()
                .mapToLong(index -> index.writtenPaths().countCharacters())
                .sum();
        List<IndexMetadata> indexes = new ArrayList<>();
        for (IndexMetadata index : catalog.indexes()) {
            WrittenPaths previous = index.writtenPaths();
            WrittenPaths next = previous.addPaths(pathsByIndexId.getOrDefault(index.id(), Set.of()));
            long otherCount = characterCount - previous.countCharacters();
            if (!next.equals(previous) && otherCount + next.countCharacters() > MAX_PATH_CHARACTER_COUNT) {
                next = WrittenPaths.ALL;
            }
            characterCount = otherCount + next.countCharacters();
            indexes.add(index.withWrittenPaths(next));
        }
        if (!indexes.equals(catalog.indexes())) {
            var _ = proposeCatalog(catalog.withSeqNo(nextSeqNo).withIndexes(indexes), null);
        }
    }

    /** Returns a position after which the index was neither created nor written, except to restore a lost write. Proposed records count. */
    public long getWriteSeqNoBound(IndexMetadata index) {
        long storedSeqNo = index.changes().writeSeqNoBound();
        return lastWriteSeqNosByIndexId.getOrDefault(
                index.id(), storedSeqNo > 0 ? storedSeqNo : Math.max(index.getStartSeqNo(), inheritedSeqNo));
    }

    /** Reads the leader's clock. A sender may learn the timestamp only after {@link #awaitEpochCommit}. */
    public LeaderTimestamp createTimestamp() {
        return new LeaderTimestamp(term.epochId(), appendedSeqNo, loop.getNanoTime());
    }

    /** Returns a future that completes when the record that opens the term's epoch has been committed. */
    public CompletableFuture<@Nullable Void> awaitEpochCommit() {
        return epochCommitted;
    }

    /** Adds the {@code result} of the operation at {@code index} of a request to the entry of the next record. */
    void addReceiptResult(UUID requestId, int index, WriteResult result) {
        open.receiptsByRequest
                .computeIfAbsent(requestId, _ -> new WriteReceipt.Builder(requestId, index, new ArrayList<>()))
                .results()
                .add(result);
        open.recordBytes += WriteReceipt.countErrorBytes(result);
    }

    /** Marks the next record, which has {@code attributes} if it is an attribute update, if its content may be stored as a delta. */
    void markDeltaExpansion(@Nullable AttributeState attributes) {
        if (attributes != null && attributes.contentIsDelta()) {
            open.deltasBySeqNo.put(nextSeqNo, SourceDelta.createExpansionMarker(attributes.contentSeqNo()));
        }
    }

    /** Proposes {@code record}, which must have the position {@link #getNextSeqNo}. */
    public void proposeDocument(DocumentRecord record, int recordBytes, double cost) {
        loop.checkInEventLoop();
        addRecord(record);

        tickSchedule.recordWrite();
        open.recordBytes += recordBytes;
        open.cost += cost;
        if (open.recordBytes >= FULL_BATCH_BYTES) {
            sealProposal(isTickDue());
        } else {
            scheduleSeal(sealNanos + batchInterval.toNanos());
        }
    }

    /**
     * Proposes {@code next} in a batch of its own with a tick. Its position must be at least {@link #getNextSeqNo}, and the
     * batch also covers any unused positions before it.
     *
     * @param requestId the client's change that gets a receipt in the same entry, if any
     */
    public CompletableFuture<@Nullable Void> proposeCatalog(Catalog next, @Nullable UUID requestId) {
        loop.checkInEventLoop();
        if (!open.records.isEmpty()) {
            sealProposal(false);
        }
        nextSeqNo = Math.max(nextSeqNo, next.seqNo());
        catalog = recordSkippedRange(next);
        lastWriteSeqNosByIndexId
                .keySet()
                .removeIf(indexId -> next.findIndex(indexId).isEmpty());
        addRecord(new CatalogRecord(catalog));
        if (requestId != null) {
            addReceiptResult(requestId, 0, new WriteResult(WriteResult.Outcome.UPDATED, 0, next.seqNo(), null));
        }
        CompletableFuture<@Nullable Void> committed = open.committed;
        sealProposal(true);
        return committed;
    }

    /** Counts the records of a restore itself as skipped, and position 1, which is no write in any history, as used. */
    private Catalog recordSkippedRange(Catalog next) {
        long firstSeqNo = catalog.history().endsWithRestore(open.firstSeqNo - 1)
                ? catalog.history().findRestoreSeqNo(open.firstSeqNo - 1)
                : Math.max(2, open.firstSeqNo);
        return firstSeqNo < next.seqNo()
                ? next.withHistory(
                        next.history().appendSkippedRange(new History.SkippedRange(firstSeqNo, next.seqNo() - 1)))
                : next;
    }

    /**
     * Returns a future that completes when an entry that is appended after this call has been committed. Every record
     * proposed before the call is then committed, and no other leader had committed anything at the time of the call.
     * So an answer that was computed from the proposed state before the call is linearizable.
     */
    public CompletableFuture<@Nullable Void> awaitCommit() {
        // Only the end of a request seals a batch early, so that the request does not span two entries.
        return awaitCommit(
                open.records.size() >= EARLY_BATCH_RECORD_COUNT ? maxBatchInterval.dividedBy(2) : batchInterval);
    }

    /** As {@link #awaitCommit()}, but forces an entry only {@code entryInterval} after the previous one. */
    public CompletableFuture<@Nullable Void> awaitCommit(Duration entryInterval) {
        if (!stopped) {
            scheduleSeal(sealNanos + entryInterval.toNanos());
        }
        return open.committed;
    }

    /**
     * As {@link #awaitCommit()}, but completes only when a majority knows that a tick after the records is committed.
     * The regions can then show them without a leader. Followers learn of a commit with the next entry.
     */
    CompletableFuture<@Nullable Void> awaitTickOnFollowers() {
        requestTick();
        return (hasRecordsAfterTick() ? nextTickProposal.thenCompose(proposal -> proposal.committed) : awaitCommit())
                .thenCompose(_ -> awaitCommit());
    }

    /** Ticks after the records proposed so far, without waiting for the whole tick interval. */
    public void requestTick() {
        loop.checkInEventLoop();
        if (!stopped && hasRecordsAfterTick()) {
            tickSchedule.requestTick();
            scheduleSeal(computeTickDeadlineNanos());
        }
    }

    /**
     * Returns the failure for a request that lost its leader.
     *
     * @param firstSeqNo the position of the request's first record, or {@link Long#MAX_VALUE} if it has none
     */
    public ApiException createLeadershipFailure(long firstSeqNo) {
        return firstSeqNo <= appendedSeqNo
                ? ApiException.unavailable("the home log changed its leader; the outcome of the request is unknown")
                : createNotLeaderFailure("");
    }

    /** Returns the failure with which a log node declines a request that it has not executed. */
    public static ApiException createNotLeaderFailure(String presumedLeader) {
        return new ApiException(HomeClient.NOT_LEADER_STATUS, "not_leader_exception", presumedLeader);
    }

    /** Appends nothing more, and fails every incomplete future as if its request had no records. */
    public void stopProposing() {
        stopped = true;
        cancelSealTimer();
        ApiException failure = createNotLeaderFailure("");
        appended.forEach(proposal -> proposal.committed.completeExceptionally(failure));
        unappended.forEach(proposal -> proposal.committed.completeExceptionally(failure));
        open.committed.completeExceptionally(failure);
        nextTickProposal.completeExceptionally(failure);
    }

    private void addRecord(LogRecord record) {
        if (stopped || record.seqNo() != nextSeqNo) {
            throw new IllegalStateException("cannot propose seqNo " + record.seqNo() + ": the next seqNo is "
                    + nextSeqNo + " and stopped is " + stopped);
        }
        open.records.add(record);
        nextSeqNo++;
    }

    private boolean isTickDue() {
        return hasRecordsAfterTick() && loop.getNanoTime() - computeTickDeadlineNanos() >= 0;
    }

    private boolean hasRecordsAfterTick() {
        return nextSeqNo - 1 > tick.seqNo();
    }

    private long computeTickDeadlineNanos() {
        return tickSchedule.computeDeadlineNanos(nextSeqNo - tick.seqNo());
    }

    private void scheduleSeal(long deadlineNanos) {
        if (sealTimer != null && deadlineNanos - sealDeadlineNanos >= 0) {
            return;
        }
        cancelSealTimer();
        sealDeadlineNanos = deadlineNanos;
        sealTimer = loop.schedule(Duration.ofNanos(Math.max(0, deadlineNanos - loop.getNanoTime())), () -> {
            sealTimer = null;
            if (unappended.size() + appended.size() < MAX_UNCOMMITTED_ENTRY_COUNT) {
                sealProposal(isTickDue());
            } else {
                scheduleSeal(loop.getNanoTime() + tickIntervalNanos);
            }
        });
    }

    private void cancelSealTimer() {
        if (sealTimer != null) {
            sealTimer.cancel();
            sealTimer = null;
        }
    }

    private void sealProposal(boolean withTick) {
        cancelSealTimer();
        sealNanos = loop.getNanoTime();
        if (withTick) {
            tick = new Tick(nextSeqNo, tick.number() + 1, catalog.seqNo());
            tickSchedule.recordTick(sealNanos);
            addRecord(tick);
            nextTickProposal.complete(open);
            nextTickProposal = new CompletableFuture<>();
        } else if (hasRecordsAfterTick()) {
            scheduleSeal(computeTickDeadlineNanos());
        }
        Proposal proposal = open;
        proposal.sealNanos = sealNanos;
        // Larger batches compress better and share the cost of a Raft entry. A lone client gains nothing from waiting.
        int loadCount = Math.min(proposal.records.size(), BUSY_RECORD_COUNT);
        batchInterval = Duration.ofNanos(
                maxBatchInterval.toNanos() * (BUSY_RECORD_COUNT + 4L * loadCount) / (5 * BUSY_RECORD_COUNT));
        open = new Proposal(nextSeqNo);
        unappended.addLast(proposal);
        if (proposal.records.isEmpty()) {
            appendWhenInOrder(proposal, new byte[0]);
        } else {
            term.workers().execute(() -> {
                byte[] payload = encodeProposal(proposal);
                loop.execute(() -> appendWhenInOrder(proposal, payload));
            });
        }
    }

    private byte[] encodeProposal(Proposal proposal) {
        LogRecord last = proposal.records.getLast();
        Batch batch = new Batch(
                proposal.firstSeqNo,
                last.seqNo(),
                last instanceof Tick lastTick ? lastTick : null,
                proposal.recordBytes >= FAST_COMPRESSION_BYTES
                        ? RecordCodec.compressRecordsFast(proposal.records)
                        : RecordCodec.encodeRecords(proposal.records, true));
        List<WriteReceipt> receipts = proposal.receiptsByRequest.values().stream()
                .map(WriteReceipt.Builder::buildReceipt)
                .toList();
        return new LogEntry(term.epochId(), (int) Math.ceil(proposal.cost), batch, proposal.deltasBySeqNo, receipts)
                .encodeEntry();
    }

    private void appendWhenInOrder(Proposal encoded, byte[] payload) {
        encoded.payload = payload;
        appendEncodedProposals();
    }

    private void appendEncodedProposals() {
        while (!stopped && !unappended.isEmpty()) {
            Proposal proposal = unappended.getFirst();
            if (proposal.payload == null) {
                return;
            }
            if (!proposal.records.isEmpty()) {
                term.proposedRecords().offerRecords(term.epochId(), proposal.firstSeqNo, proposal.records);
            }
            CompletableFuture<Long> result = term.log().append(term.term(), proposal.payload);
            if (isRefused(result)) {
                // Before a handover the log refuses new entries, but commits those that it has. Stopping before they
                // complete would leave their outcome unknown. Each completion leads here again.
                if (appended.isEmpty()) {
                    loop.execute(() -> completeProposal(proposal, false));
                }
                return;
            }
            appended.addLast(unappended.removeFirst());
            if (!proposal.records.isEmpty()) {
                appendedSeqNo = proposal.records.getLast().seqNo();
                encodeLatency.record(loop.getNanoTime() - proposal.sealNanos, TimeUnit.NANOSECONDS);
            }
            result.whenComplete((_, failure) -> loop.execute(() -> completeProposal(proposal, failure == null)));
        }
    }

    /** Returns whether an entry is known never to enter the log. */
    private static boolean isRefused(CompletableFuture<Long> result) {
        return result.isCompletedExceptionally()
                && result.exceptionNow() instanceof LeadershipLostException lost
                && !lost.isPossiblyCommitted();
    }

    private void completeProposal(Proposal proposal, boolean committed) {
        if (stopped) {
            return;
        }
        if (committed) {
            appended.remove(proposal);
            proposal.committed.complete(null);
            appendEncodedProposals();
        } else {
            onLeadershipLost.run();
        }
    }
}
