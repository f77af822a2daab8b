package dev.tidemark.gateway.region;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.gateway.read.FreshnessDemand;
import dev.tidemark.gateway.read.ReadPoint;
import dev.tidemark.gateway.read.ReadResult;
import dev.tidemark.gateway.read.RegionReader;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Waits for this region to reach a state. Cancelling a returned future ends its wait. Thread-safe. */
public final class RegionWaiter {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
    private static final Duration MAX_ATTEMPT_TIMEOUT = Duration.ofSeconds(1);

    private final RegionReader reader;
    private final EventLoop loop;

    public RegionWaiter(RegionReader reader, EventLoop loop) {
        this.reader = reader;
        this.loop = loop;
    }

    /** Returns the named index or throws status 404; without a name, returns all indexes. */
    public static List<IndexMetadata> selectIndexes(Catalog catalog, @Nullable String indexName) {
        return indexName == null ? catalog.indexes() : List.of(catalog.getIndex(indexName));
    }

    /** Returns the current read point, or fails with status 503. */
    public CompletableFuture<ReadPoint> fetchReadPoint() {
        return fetchReadPoint(FreshnessDemand.NONE);
    }

    private CompletableFuture<ReadPoint> fetchReadPoint(FreshnessDemand demand) {
        return reader.read(demand, _ -> CompletableFuture.completedFuture(true)).thenApply(ReadResult::point);
    }

    /**
     * Waits for a read point that includes the record {@code seqNo} of the leader of {@code epochId}, also while the
     * region is stale. Fails with status 504, at once if only a re-seed can move the point, or if a restore has discarded that record.
     */
    public CompletableFuture<ReadPoint> awaitWatermark(long seqNo, long epochId, Duration timeout) {
        Predicate<ReadPoint> isReachedOrDiscarded = point ->
                point.tick().seqNo() >= seqNo && point.catalog().history().containsEpoch(epochId);
        FreshnessDemand demand = new FreshnessDemand(
                seqNo, null, timeout.compareTo(MAX_ATTEMPT_TIMEOUT) < 0 ? timeout : MAX_ATTEMPT_TIMEOUT);
        CompletableFuture<ReadPoint> lastPoint =
                pollUntil(() -> fetchReadPoint(demand), isReachedOrDiscarded.or(_ -> needsReseed()), timeout);
        CompletableFuture<ReadPoint> result = lastPoint.handle((point, failure) -> {
            if (failure != null || !includesPosition(point, seqNo, epochId)) {
                throw new ApiException(
                        504,
                        "timeout_exception",
                        needsReseed()
                                ? "this region serves another history than home's until it is re-seeded"
                                : "the watermark of this region did not reach [" + seqNo
                                        + "] in the history that saved it within [" + timeout.toMillis() + "ms]");
            }
            return point;
        });
        result.whenComplete((_, _) -> lastPoint.cancel(false));
        return result;
    }

    /**
     * Like {@link #awaitWatermark}, but also waits until every shard of {@code indexName}, or of all indexes if that is
     * null, answers a read. The watermark alone does not show that, because it passes a lost shard.
     */
    public CompletableFuture<ReadPoint> awaitSearchable(
            @Nullable String indexName, long seqNo, long epochId, Duration timeout) {
        long deadline = loop.getNanoTime() + timeout.toNanos();
        CompletableFuture<ReadPoint> watermark = awaitWatermark(seqNo, epochId, timeout);
        CompletableFuture<Boolean> searchable = new CompletableFuture<>();
        CompletableFuture<ReadPoint> result = watermark.thenCompose(point -> {
            EventLoop.Timer timer = loop.schedule(
                    Duration.ofNanos(Math.max(deadline - loop.getNanoTime(), MAX_ATTEMPT_TIMEOUT.toNanos())),
                    () -> searchable.complete(false));
            runProbe(() -> probeSearchable(indexName, seqNo, epochId), Boolean::booleanValue, deadline, searchable);
            return searchable.handle((answered, failure) -> {
                timer.cancel();
                if (failure != null || !answered) {
                    throw new ApiException(
                            504,
                            "timeout_exception",
                            "a shard of [" + Objects.requireNonNullElse(indexName, "_all")
                                    + "] was not searchable in this region within [" + timeout.toMillis() + "ms]");
                }
                return point;
            });
        });
        result.whenComplete((_, _) -> {
            watermark.cancel(false);
            searchable.cancel(false);
        });
        return result;
    }

    /** Checks the position after the shards, because a re-seed that restores a lost shard can also discard the position. */
    private CompletableFuture<Boolean> probeSearchable(@Nullable String indexName, long seqNo, long epochId) {
        return reader.probeShards(indexName)
                .thenCompose(answered -> answered
                        ? fetchReadPoint().thenApply(point -> includesPosition(point, seqNo, epochId))
                        : CompletableFuture.completedFuture(false));
    }

    private static boolean includesPosition(ReadPoint point, long seqNo, long epochId) {
        return point.catalog()
                .history()
                .containsPosition(
                        new History.Position(seqNo, epochId), point.tick().seqNo());
    }

    private boolean needsReseed() {
        return reader.findRegionStatus()
                .filter(status -> status.link().needsReseed())
                .isPresent();
    }

    /** Returns false unless {@code probe} ends within {@link #MAX_ATTEMPT_TIMEOUT}. */
    public CompletableFuture<Boolean> limitProbe(CompletableFuture<Boolean> probe) {
        return probe.applyToEither(loop.createDelay(MAX_ATTEMPT_TIMEOUT).thenApply(_ -> false), result -> result);
    }

    /** Repeats {@code probe} until its value meets {@code condition} or the time is up, and returns its last outcome. */
    public <T> CompletableFuture<T> pollUntil(
            Supplier<CompletableFuture<T>> probe, Predicate<T> condition, Duration timeout) {
        CompletableFuture<T> result = new CompletableFuture<>();
        runProbe(probe, condition, loop.getNanoTime() + timeout.toNanos(), result);
        return result;
    }

    private <T> void runProbe(
            Supplier<CompletableFuture<T>> probe, Predicate<T> condition, long deadline, CompletableFuture<T> result) {
        probe.get().whenComplete((value, failure) -> {
            boolean expired = result.isDone() || loop.getNanoTime() - deadline >= 0;
            if (failure == null && (expired || condition.test(value))) {
                result.complete(value);
            } else if (expired) {
                result.completeExceptionally(failure);
            } else {
                loop.schedule(POLL_INTERVAL, () -> runProbe(probe, condition, deadline, result));
            }
        });
    }
}
