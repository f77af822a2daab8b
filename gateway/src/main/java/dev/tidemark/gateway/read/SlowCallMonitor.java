package dev.tidemark.gateway.read;

import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.Iterator;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a call to an index node is hedged or abandoned. One sweep replaces a timer per call. The gateway's
 * limit on requests in flight bounds the queue. Thread-safe.
 */
final class SlowCallMonitor {
    private static final Duration SWEEP_INTERVAL = Duration.ofMillis(10);
    private static final long HEDGE_DELAY_NANOS = Duration.ofMillis(50).toNanos();

    /** Below the timeout for the retries of a read, so that an abandoned call is retried. */
    private static final long ABANDON_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

    /** Slow calls to responsive nodes are hedged within a budget, so that hedging cannot amplify an overload. */
    private static final double HEDGES_PER_COMPLETED_CALL = 0.05;

    private static final double MAX_HEDGE_BUDGET = 200;

    private static final class WatchedCall {
        final String node;
        final long startNanoTime;
        final CompletableFuture<?> response;
        /** Null once it has run. */
        @Nullable
        Runnable hedge;

        WatchedCall(String node, long startNanoTime, CompletableFuture<?> response, @Nullable Runnable hedge) {
            this.node = node;
            this.startNanoTime = startNanoTime;
            this.response = response;
            this.hedge = hedge;
        }
    }

    private final RoleContext context;
    private final Queue<WatchedCall> calls = new ConcurrentLinkedQueue<>();
    private double hedgeBudget = MAX_HEDGE_BUDGET;

    SlowCallMonitor(RoleContext context) {
        this.context = context;
    }

    void start() {
        context.loop().schedulePeriodically(SWEEP_INTERVAL, this::sweepCalls);
    }

    /**
     * Runs {@code hedge}, if there is one, once if {@code response} is slow, and fails {@code response} if the node
     * stays silent.
     */
    void watchCall(String node, CompletableFuture<?> response, @Nullable Runnable hedge) {
        calls.add(new WatchedCall(node, context.loop().getNanoTime(), response, hedge));
    }

    private void sweepCalls() {
        long now = context.loop().getNanoTime();
        for (Iterator<WatchedCall> iterator = calls.iterator(); iterator.hasNext(); ) {
            WatchedCall call = iterator.next();
            long ageNanos = now - call.startNanoTime;
            if (call.response.isDone()) {
                iterator.remove();
                hedgeBudget = Math.min(MAX_HEDGE_BUDGET, hedgeBudget + HEDGES_PER_COMPLETED_CALL);
            } else if (ageNanos >= HEDGE_DELAY_NANOS) {
                boolean responsive = context.endpoint().isResponsive(call.node);
                Runnable hedge = call.hedge;
                if (hedge != null && (!responsive || hedgeBudget >= 1)) {
                    hedgeBudget -= responsive ? 1 : 0;
                    call.hedge = null;
                    hedge.run();
                } else if (!responsive && ageNanos >= ABANDON_DELAY_NANOS) {
                    call.response.completeExceptionally(
                            new ReplicaUnavailableException("node [" + call.node + "] is not responding"));
                }
            }
        }
    }
}
