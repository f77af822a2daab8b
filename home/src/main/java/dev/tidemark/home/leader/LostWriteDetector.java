package dev.tidemark.home.leader;

import dev.tidemark.channel.readpoint.RegionStatus;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.WriteHold;
import dev.tidemark.home.sequencer.LeaderTerm;
import dev.tidemark.home.sequencer.Proposer;
import dev.tidemark.protocol.home.WriteResponse;
import dev.tidemark.protocol.home.WriteResult;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Begins a {@link WriteHold} if a region holds writes that home has lost without a restore: with emptied or rolled-back disks, or in a
 * forced recovery. After a possible rollback, the first writes wait until each reachable region has compared its history with home's.
 * Once the term has accepted a write, a report begins a hold only if the latest possible rollback has had none. {@code
 * models/late_hold.pml} checks the rules. Confined to the term's event loop.
 */
final class LostWriteDetector {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    /** Counts from the start of the term. It ends the wait for a region that reports, but cannot follow home. */
    private static final Duration COMPARISON_TIMEOUT = Duration.ofSeconds(5);

    private final LeaderTerm term;
    private final Proposer proposer;
    private final RegionMonitor regions;
    private final LostHistoryGuard guard;
    private final long startNanos;
    private final Deque<CompletableFuture<@Nullable Void>> waitingRequests = new ArrayDeque<>();
    private boolean detecting;

    LostWriteDetector(LeaderTerm term, Proposer proposer, RegionMonitor regions, LostHistoryGuard guard) {
        this.term = term;
        this.proposer = proposer;
        this.regions = regions;
        this.guard = guard;
        startNanos = term.loop().getNanoTime();
        detecting = term.mayHaveLostHistory();
    }

    /** Must follow each report. */
    void maybeBeginHold() {
        Catalog catalog = proposer.getCatalog();
        if (!(detecting || hasRollbackWithoutHold()) || proposer.isStopped()) {
            return;
        }
        long lostSeqNo = regions.findLostSeqNo();
        if (Math.min(lostSeqNo, guard.getHighestLostSeqNo())
                >= Math.max(catalog.knownLossSeqNo(), catalog.history().reseedSeqNo())) {
            long knownLossSeqNo = History.computeUnusedSeqNo(
                    Math.max(lostSeqNo, guard.getHighestLostSeqNo()),
                    term.clockSeqNo().getAsLong());
            // The later records are above knownLossSeqNo, so their loss begins another hold.
            Catalog next = catalog.withSeqNo(Math.max(knownLossSeqNo, proposer.getNextSeqNo()))
                    .withKnownLossSeqNo(knownLossSeqNo);
            var _ = proposer.proposeCatalog(
                    catalog.writeHold() == null ? next.withWriteHold(WriteHold.WITHOUT_BACKUP) : next, null);
        }
    }

    /** Runs the requests in their order, each once it is decided whether a hold applies to it. */
    CompletableFuture<WriteResponse> admitRequest(Supplier<CompletableFuture<WriteResponse>> request) {
        if (!detecting && waitingRequests.isEmpty()) {
            return request.get();
        }
        CompletableFuture<@Nullable Void> admitted = new CompletableFuture<>();
        CompletableFuture<WriteResponse> response = admitted.thenCompose(_ -> request.get());
        var _ = response.thenAccept(completed -> term.loop().execute(() -> observeResponse(completed)));
        waitingRequests.addLast(admitted);
        if (waitingRequests.size() == 1) {
            pollRegions();
        }
        return response;
    }

    private void observeResponse(WriteResponse response) {
        if (proposer.getCatalog().writeHold() == null
                && response.results().stream().anyMatch(WriteResult::hasRecord)) {
            detecting = false;
        }
    }

    private void pollRegions() {
        if (!proposer.isStopped() && awaitsComparison()) {
            term.loop().schedule(POLL_INTERVAL, this::pollRegions);
            return;
        }
        maybeBeginHold();
        while (!waitingRequests.isEmpty()) {
            if (proposer.isStopped()) {
                waitingRequests.removeFirst().completeExceptionally(Proposer.createNotLeaderFailure(""));
            } else {
                waitingRequests.removeFirst().complete(null);
            }
        }
    }

    private boolean hasRollbackWithoutHold() {
        Catalog catalog = proposer.getCatalog();
        return catalog.history().findPossibleRestoreSeqNo(proposer.getNextSeqNo() - 1) > catalog.knownLossSeqNo();
    }

    private boolean awaitsComparison() {
        Catalog catalog = proposer.getCatalog();
        if (catalog.writeHold() != null
                || !hasRollbackWithoutHold()
                || term.loop().getNanoTime() - startNanos > term.loop().scaleTimeout(COMPARISON_TIMEOUT.toNanos())) {
            return false;
        }
        List<String> followingRegions = regions.listRecentStatuses().stream()
                .filter(guard::followsThisHistory)
                .map(RegionStatus::region)
                .toList();
        return catalog.topology().listRegions().stream()
                .anyMatch(region -> regions.isReachable(region) && !followingRegions.contains(region));
    }
}
