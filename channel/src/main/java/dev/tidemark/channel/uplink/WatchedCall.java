package dev.tidemark.channel.uplink;

import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.transport.CallException;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** A call that fails early when its destination stops answering heartbeats. Thread-safe. */
public final class WatchedCall {
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);

    private WatchedCall() {}

    /**
     * Returns the outcome of {@code call}, or a {@link CallException} once {@code node} has not been responsive for
     * {@code heartbeatTimeout}.
     */
    public static <R> CompletableFuture<R> watchNode(
            RoleContext context, String node, Duration heartbeatTimeout, CompletableFuture<R> call) {
        CompletableFuture<R> result = call.copy();
        AtomicLong failedCheckCount = new AtomicLong();
        EventLoop.Timer timer = context.loop().schedulePeriodically(CHECK_INTERVAL, () -> {
            if (context.endpoint().isResponsive(node)) {
                failedCheckCount.set(0);
            } else if (failedCheckCount.incrementAndGet() >= heartbeatTimeout.dividedBy(CHECK_INTERVAL)) {
                result.completeExceptionally(new CallException("node [" + node + "] is not responsive", true));
            }
        });
        result.whenComplete((_, _) -> timer.cancel());
        return result;
    }
}
