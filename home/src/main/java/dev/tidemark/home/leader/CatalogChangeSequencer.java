package dev.tidemark.home.leader;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.record.Batch;
import dev.tidemark.home.catalog.CatalogEditor;
import dev.tidemark.home.flow.CommitTimeline;
import dev.tidemark.home.sequencer.LeaderTerm;
import dev.tidemark.home.sequencer.Proposer;
import dev.tidemark.protocol.home.CatalogChange;
import dev.tidemark.protocol.home.CatalogChangeRequest;
import dev.tidemark.protocol.home.CatalogChangeRequest.Result;
import dev.tidemark.protocol.home.CatalogResponse;
import dev.tidemark.protocol.home.LeaderTimestamp;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Executes each catalog change of a client at most once, and in the order of the timestamps, however often and in whatever order
 * its transmissions arrive. Confined to the term's event loop.
 *
 * <p>A gateway fetches a timestamp between the arrival of a request and its response. So a request that follows that response has a
 * later timestamp, or one of a later epoch, and its execution fences every transmission of the first request.
 */
final class CatalogChangeSequencer {
    /** Exceeds the round trip to any region. */
    private static final Duration RESERVATION_TIMEOUT = Duration.ofSeconds(1);

    /** Later changes wait for the repetition of a fenced one, which a nearer gateway could otherwise fence for ever. */
    private record Reservation(UUID requestId, long timestampNanos, CompletableFuture<@Nullable Void> released) {}

    private final LeaderTerm term;
    private final Proposer proposer;
    private final CatalogService catalogService;
    private final CommitTimeline timeline;
    private final List<Reservation> reservations = new ArrayList<>();
    private final Map<UUID, CompletableFuture<Result>> uncommittedChanges = new HashMap<>();
    private long fenceNanos;

    CatalogChangeSequencer(LeaderTerm term, Proposer proposer, CatalogService catalogService, CommitTimeline timeline) {
        this.term = term;
        this.proposer = proposer;
        this.catalogService = catalogService;
        this.timeline = timeline;
        fenceNanos = term.loop().getNanoTime();
    }

    /** The future of {@code preparer} must complete on the event loop. */
    CompletableFuture<Result> executeRequest(
            CatalogChangeRequest request, Supplier<CompletableFuture<Function<CatalogEditor, Catalog>>> preparer) {
        if (request.timestamp().epochId() != term.epochId()) {
            return proposer.awaitEpochCommit().thenApply(_ -> new Result(null, null, proposer.createTimestamp()));
        }
        return preparer.get()
                .thenCompose(transition ->
                        awaitEarlierReservations(request).thenCompose(_ -> sequenceChange(request, transition)));
    }

    private CompletableFuture<Void> awaitEarlierReservations(CatalogChangeRequest request) {
        return CompletableFuture.allOf(reservations.stream()
                .filter(reservation ->
                        reservation.timestampNanos() - request.timestamp().nanoTime() < 0
                                && !reservation.requestId().equals(request.requestId()))
                .map(Reservation::released)
                .toArray(CompletableFuture<?>[]::new));
    }

    private CompletableFuture<Result> sequenceChange(
            CatalogChangeRequest request, Function<CatalogEditor, Catalog> transition) {
        UUID requestId = request.requestId();
        reservations.stream()
                .filter(reservation -> reservation.requestId().equals(requestId))
                .forEach(reservation -> releaseReservation(reservation, Duration.ZERO));
        if (term.loop().getNanoTime() - request.deadlineNanos() >= 0) {
            throw ApiException.unavailable("the change reached home after its [timeout]");
        }
        Long leaseDeadlineNanos = request.leaseDeadlineNanos();
        if (request.timestamp().nanoTime() - fenceNanos < 0
                || (leaseDeadlineNanos != null && term.loop().getNanoTime() - leaseDeadlineNanos >= 0)) {
            return CompletableFuture.completedFuture(new Result(null, null, reserveTimestamp(requestId)));
        }
        fenceNanos = request.timestamp().nanoTime();
        CompletableFuture<Result> uncommitted = uncommittedChanges.get(requestId);
        if (uncommitted != null) {
            return uncommitted;
        }
        Batch committed = term.receipts().findCatalogBatch(requestId).orElse(null);
        if (committed != null) {
            return CompletableFuture.completedFuture(
                    createResult(new CatalogResponse(committed.findCatalog().orElseThrow(), committed.lastSeqNo())));
        }
        Catalog next;
        try {
            checkRequest(request);
            next = transition.apply(catalogService.createEditor());
            if (request.ifMaxSeqNo() != null) {
                checkMaxSeqNo(next, request.ifMaxSeqNo());
            }
        } catch (ApiException e) {
            return proposer.awaitCommit().thenApply(_ -> new Result(null, e.toError(), proposer.createTimestamp()));
        }
        CompletableFuture<Result> result =
                catalogService.commitCatalog(next, requestId).thenApply(this::createResult);
        uncommittedChanges.put(requestId, result);
        return result.whenComplete((_, _) -> uncommittedChanges.remove(requestId));
    }

    private void checkRequest(CatalogChangeRequest request) {
        if (request.unconfirmedAfterSeqNo() != null
                && term.receipts().mayHaveEvicted(request.requestId(), request.unconfirmedAfterSeqNo())) {
            throw ApiException.unavailable(
                    "the outcome is unknown: the leader of the home log lacks the receipts of the change's earlier attempts");
        }
        for (String name : request.change().listTargetNames()) {
            proposer.getCatalog().findIndex(name).ifPresent(index -> {
                checkCreatedBefore(request, index.getStartSeqNo(), "index [" + index.name() + "]");
                if (request.change() instanceof CatalogChange.OfRebuild && index.rebuild() != null) {
                    checkCreatedBefore(
                            request,
                            Math.max(
                                    index.getTargetGeneration().beginSeqNo(),
                                    index.rebuild().rollbackSeqNo()),
                            "the latest rebuild of index [" + index.name() + "]");
                }
            });
        }
    }

    /** No write is sequenced between this check and the record of {@code next}. */
    private void checkMaxSeqNo(Catalog next, long ifMaxSeqNo) {
        for (IndexMetadata index : proposer.getCatalog().indexes()) {
            boolean keepsNames = next.findIndex(index.id())
                    .filter(changed -> changed.aliases().containsAll(index.aliases()))
                    .isPresent();
            long seqNoBound = proposer.getWriteSeqNoBound(index);
            if (!keepsNames && seqNoBound > ifMaxSeqNo) {
                throw new ApiException(
                        409,
                        "concurrent_change_exception",
                        "index [" + index.name() + "] may have writes through seq_no [" + seqNoBound
                                + "], above if_max_seq_no [" + ifMaxSeqNo + "]; nothing has changed");
            }
        }
    }

    private void checkCreatedBefore(CatalogChangeRequest request, long creationSeqNo, String subject) {
        long nowNanos = term.loop().getNanoTime();
        if (creationSeqNo > request.knownSeqNo()
                && timeline.getAppliedByNanos(creationSeqNo, nowNanos) - request.arrivalNanos() > 0) {
            throw new ApiException(
                    409,
                    "concurrent_change_exception",
                    subject + " may have been created after this request was sent; nothing has changed");
        }
    }

    private LeaderTimestamp reserveTimestamp(UUID requestId) {
        LeaderTimestamp timestamp = proposer.createTimestamp();
        Reservation reservation = new Reservation(requestId, timestamp.nanoTime(), new CompletableFuture<>());
        reservations.add(reservation);
        releaseReservation(reservation, RESERVATION_TIMEOUT);
        return timestamp;
    }

    private void releaseReservation(Reservation reservation, Duration delay) {
        term.loop().schedule(delay, () -> {
            reservations.remove(reservation);
            reservation.released().complete(null);
        });
    }

    private Result createResult(CatalogResponse response) {
        return new Result(response, null, proposer.createTimestamp());
    }
}
