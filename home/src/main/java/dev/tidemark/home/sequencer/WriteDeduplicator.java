package dev.tidemark.home.sequencer;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.History;
import dev.tidemark.protocol.home.WriteDelivery;
import dev.tidemark.protocol.home.WriteLease;
import dev.tidemark.protocol.home.WriteRequest;
import dev.tidemark.protocol.home.WriteResponse;
import dev.tidemark.protocol.home.WriteResult;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * Passes each operation to the {@link Sequencer} at most once, however often and in whatever order the transmissions of
 * its request arrive. Confined to the term's event loop.
 *
 * <p>A transmission to an earlier epoch can commit nothing more, and its committed results are among the receipts. A
 * transmission to this epoch is running, or has its committed results among the receipts, or is still in transit. For
 * the last case, the answer to a resent request is kept until the deadline, after which nothing is sequenced.
 */
public final class WriteDeduplicator {
    private static final WriteResult UNKNOWN_RESULT = WriteResult.ofFailure(ApiException.unavailable(
                    "the outcome is unknown: the leader of the home log lacks the receipts of the write's earlier attempts")
            .toError());

    private final LeaderTerm term;
    private final Proposer proposer;
    private final Sequencer sequencer;
    private final Map<UUID, CompletableFuture<List<WriteResult>>> runningRequests = new HashMap<>();
    private final Map<UUID, CompletableFuture<List<WriteResult>>> resentRequests = new HashMap<>();

    public WriteDeduplicator(LeaderTerm term, Proposer proposer, Sequencer sequencer) {
        this.term = term;
        this.proposer = proposer;
        this.sequencer = sequencer;
    }

    public CompletableFuture<WriteResponse> executeRequest(WriteRequest request) {
        if (request.cancelledRequestId() != null) {
            sequencer.cancelRequest(request.cancelledRequestId());
        }
        WriteLease.Renewal renewal = request.renewal();
        if (renewal != null && renewal.lease().epochId() == term.epochId()) {
            sequencer.renewLeases(renewal);
            if (renewal.awaitsDemand()) {
                return sequencer
                        .awaitRenewalDemand(renewal.senderId())
                        .thenApply(numbers -> new WriteResponse(
                                List.of(), proposer.createTimestamp(), false, numbers.isEmpty() ? null : numbers));
            }
        }
        WriteDelivery delivery = request.delivery();
        if (delivery == null || delivery.attempt().epochId() != term.epochId()) {
            // Senders learn only committed epochs, so the history of every later leader has their attempts' epochs.
            return proposer.awaitEpochCommit().thenApply(_ -> createResponse(List.of()));
        }
        History history = proposer.getCatalog().history();
        if (!delivery.unconfirmedAttempts().stream().allMatch(attempt -> history.containsEpoch(attempt.epochId()))) {
            return reportUnknownOutcome(request).thenApply(this::createResponse);
        }
        long delayCount = sequencer.getDelayCount(request.getPriority());
        CompletableFuture<List<WriteResult>> results = resentRequests.get(delivery.requestId());
        if (results == null) {
            results = delivery.unconfirmedAttempts().isEmpty()
                    ? executeFirstAttempt(request, delivery)
                    : executeResentRequest(request, delivery);
        }
        return results.thenApply(values -> new WriteResponse(
                values, proposer.createTimestamp(), sequencer.getDelayCount(request.getPriority()) > delayCount));
    }

    private CompletableFuture<List<WriteResult>> executeFirstAttempt(WriteRequest request, WriteDelivery delivery) {
        if (delivery.attempt().isExpired(term.loop().getNanoTime())) {
            // A resent request must not join this execution, which ignores the receipts of the other transmissions.
            throw ApiException.rejected("the write reached home after its [timeout]");
        }
        CompletableFuture<List<WriteResult>> results = sequencer.executeWrites(request, delivery, List.of());
        runningRequests.put(delivery.requestId(), results);
        return results.whenComplete((_, _) -> runningRequests.remove(delivery.requestId()));
    }

    private CompletableFuture<List<WriteResult>> executeResentRequest(WriteRequest request, WriteDelivery delivery) {
        UUID requestId = delivery.requestId();
        CompletableFuture<List<WriteResult>> running = runningRequests.get(requestId);
        CompletableFuture<List<WriteResult>> results = running == null ? resumeRequest(request, delivery) : running;
        resentRequests.put(requestId, results);
        long remainingNanos = delivery.attempt().deadlineNanos() - term.loop().getNanoTime();
        term.loop()
                .schedule(
                        Duration.ofNanos(Math.max(0, remainingNanos)),
                        () -> results.whenComplete((_, _) -> resentRequests.remove(requestId)));
        return results;
    }

    private CompletableFuture<List<WriteResult>> resumeRequest(WriteRequest request, WriteDelivery delivery) {
        long afterSeqNo = delivery.unconfirmedAttempts().stream()
                .mapToLong(WriteDelivery.Attempt::afterSeqNo)
                .min()
                .orElseThrow();
        Optional<List<WriteResult>> committedResults = term.receipts().findResults(delivery.requestId(), afterSeqNo);
        if (committedResults.isEmpty()) {
            return reportUnknownOutcome(request);
        }
        try {
            return sequencer.executeWrites(request, delivery, committedResults.get());
        } catch (ApiException e) {
            // Unlike a failure of the transmission, these results say that no attempt has saved anything.
            return CompletableFuture.completedFuture(
                    Collections.nCopies(request.operations().size(), WriteResult.ofFailure(e.toError())));
        }
    }

    /** If this leader is deposed, the commit fails, and the sender asks the next one. */
    private CompletableFuture<List<WriteResult>> reportUnknownOutcome(WriteRequest request) {
        return proposer.awaitCommit()
                .thenApply(_ -> Collections.nCopies(request.operations().size(), UNKNOWN_RESULT));
    }

    private WriteResponse createResponse(List<WriteResult> results) {
        return new WriteResponse(results, proposer.createTimestamp());
    }
}
