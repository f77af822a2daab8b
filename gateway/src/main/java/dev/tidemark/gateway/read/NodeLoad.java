package dev.tidemark.gateway.read;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Futures;
import dev.tidemark.protocol.shard.ShardSearchRequest;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** One gateway's estimate of how long an index node takes to answer, and its limit on calls to that node. Thread-safe. */
final class NodeLoad {
    /** Differences in latency well below this hardly affect the choice of a node. */
    private static final double BASE_LATENCY_NANOS = Duration.ofMillis(2).toNanos();

    /** Bounds the effect of one expensive search, which says little about its node. */
    private static final long MAX_SAMPLE_NANOS = Duration.ofMillis(50).toNanos();

    /** The estimate for a node without calls decays, so that the node is tried again. */
    private static final double DECAY_NANOS = Duration.ofSeconds(1).toNanos();

    private static final double SAMPLE_WEIGHT = 0.125;
    private static final int BASE_CALL_COUNT = 4;

    /** A call within this process needs no encoding, encryption or system call on either side. */
    private static final double LOCAL_COST_RATIO = 0.25;

    /** The slowdown at a latency of 20 ms. Beyond it, spreading the calls gains more than avoiding the network. */
    private static final double MAX_LOCAL_SLOWDOWN = 11;

    /** The slowdown at a latency of 40 ms. Beyond it, each read may be expensive, and is routed separately. */
    private static final double MAX_GROUPED_SLOWDOWN = 21;

    /** A node that has been unavailable for this long may have restarted, with a cold JIT compiler and empty caches. */
    private static final long MIN_RESTART_NANOS = Duration.ofSeconds(1).toNanos();

    private static final long PROBE_INTERVAL_NANOS = Duration.ofMillis(2).toNanos();

    /** A node is probed if its slowdown is this many times that of the chosen node. */
    private static final double PROBED_SLOWDOWN_RATIO = 2;

    /** A node counts as overloaded for this long after it has rejected a call or reached its call limit. */
    private static final long OVERLOAD_NANOS = Duration.ofSeconds(1).toNanos();

    /** The change of the limit for one rejection, so that a node that sheds its whole queue halves the limit. */
    private static final double LIMIT_STEP = 0.5;

    /** The limit settles where the node rejects this share of the calls. */
    private static final double TARGET_REJECTION_RATIO = 0.02;

    /** How a call has ended. */
    enum Outcome {
        ANSWERED,
        /** The node is overloaded. */
        REJECTED,
        /** The node lacks the tick, the connection was lost, or the call timed out. */
        UNAVAILABLE
    }

    private final String name;
    private double callLimit;
    private long overloadEndNanos;
    private int callCount;
    private double latencyNanos;
    private long lastSampleNanos;
    private long lastAvailableNanos;

    /** The time of the last response, or of the start of the only call if that is later. */
    private long lastProgressNanos;

    NodeLoad(String name, long nowNanos) {
        this.name = name;
        lastSampleNanos = nowNanos;
        // A caller may have read the clock before it created this object.
        overloadEndNanos = nowNanos - Duration.ofDays(1).toNanos();
        lastAvailableNanos = nowNanos - MIN_RESTART_NANOS;
    }

    static Outcome classifyOutcome(@Nullable Throwable failure) {
        if (failure != null && Futures.unwrapFailure(failure) instanceof ApiException error) {
            return switch (error.getStatus()) {
                case 429 -> Outcome.REJECTED;
                case 503, ShardSearchRequest.TICK_NOT_HELD_STATUS -> Outcome.UNAVAILABLE;
                default -> Outcome.ANSWERED;
            };
        }
        return failure == null ? Outcome.ANSWERED : Outcome.UNAVAILABLE;
    }

    String getName() {
        return name;
    }

    /** Records that the node has a current replica. A new or restarted node counts as slow until it shows otherwise. */
    synchronized void recordAvailability(long nowNanos) {
        if (nowNanos - lastAvailableNanos >= MIN_RESTART_NANOS) {
            latencyNanos = MAX_SAMPLE_NANOS;
            lastSampleNanos = nowNanos;
        }
        lastAvailableNanos = nowNanos;
    }

    synchronized void startCall(long nowNanos) {
        if (callCount++ == 0) {
            lastProgressNanos = nowNanos;
        }
    }

    /** Returns whether the node is idle only because it is much slower than one with {@code chosenSlowdown}. */
    synchronized boolean needsProbe(long nowNanos, double chosenSlowdown) {
        return callCount == 0
                && nowNanos - lastSampleNanos >= PROBE_INTERVAL_NANOS
                && computeSlowdown(nowNanos) >= PROBED_SLOWDOWN_RATIO * chosenSlowdown;
    }

    synchronized boolean isOverloaded(long nowNanos) {
        return nowNanos - overloadEndNanos < 0;
    }

    /** Returns false if the node would probably reject a further call. The overload lasts while that happens. */
    synchronized boolean checkCallLimit(long nowNanos) {
        if (isOverloaded(nowNanos) && callCount + 1 > callLimit) {
            overloadEndNanos = nowNanos + OVERLOAD_NANOS;
            return false;
        }
        return true;
    }

    /** A failure counts as the slowest answer, or else a node that fails quickly would attract calls. */
    synchronized void finishCall(long startNanos, long nowNanos, Outcome outcome) {
        if (outcome == Outcome.REJECTED) {
            callLimit = Math.max(1, (isOverloaded(nowNanos) ? callLimit : callCount) - LIMIT_STEP);
            overloadEndNanos = nowNanos + OVERLOAD_NANOS;
        } else if (outcome == Outcome.ANSWERED) {
            callLimit += TARGET_REJECTION_RATIO * LIMIT_STEP;
        }
        callCount--;
        long sampleNanos =
                outcome == Outcome.ANSWERED ? Math.min(nowNanos - startNanos, MAX_SAMPLE_NANOS) : MAX_SAMPLE_NANOS;
        latencyNanos = (1 - SAMPLE_WEIGHT) * estimateLatency(nowNanos) + SAMPLE_WEIGHT * sampleNanos;
        lastSampleNanos = nowNanos;
        lastProgressNanos = nowNanos;
    }

    /** A first round that waited in no backlog shows that the limit is too low. Later rounds pass any backlog. */
    synchronized void observeFirstRound(long durationNanos) {
        callLimit += durationNanos < MAX_SAMPLE_NANOS ? LIMIT_STEP : 0;
    }

    /** A node that stalls, as in a garbage collection, counts as slow before any of its calls has ended. */
    synchronized double computeSlowdown(long nowNanos) {
        double stallNanos = callCount == 0 ? 0 : Math.min(nowNanos - lastProgressNanos, MAX_SAMPLE_NANOS);
        return 1 + Math.max(estimateLatency(nowNanos), stallNanos) / BASE_LATENCY_NANOS;
    }

    /** Returns whether the node should get further reads of the batch of which it has just got one. */
    synchronized boolean acceptsGroup(long nowNanos) {
        return !isOverloaded(nowNanos) && computeSlowdown(nowNanos) < MAX_GROUPED_SLOWDOWN;
    }

    /**
     * The latency is squared, so that a slow node gets far less than a share in proportion to its speed. A node that is
     * {@code local} to the gateway and fast is preferred, for a whole batch of reads.
     */
    synchronized double computeCost(long nowNanos, boolean local) {
        double slowdown = computeSlowdown(nowNanos);
        double callFactor = local && slowdown < MAX_LOCAL_SLOWDOWN
                ? LOCAL_COST_RATIO * (BASE_CALL_COUNT + Math.max(0, callCount - ExchangeBatcher.MAX_BATCH_SIZE))
                : BASE_CALL_COUNT + callCount;
        return !checkCallLimit(nowNanos) ? Double.POSITIVE_INFINITY : slowdown * slowdown * callFactor;
    }

    private double estimateLatency(long nowNanos) {
        double age = Math.max(0, nowNanos - lastSampleNanos) / DECAY_NANOS;
        return latencyNanos / (1 + age * age);
    }
}
