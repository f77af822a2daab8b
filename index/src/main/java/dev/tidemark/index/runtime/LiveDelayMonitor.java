package dev.tidemark.index.runtime;

import dev.tidemark.channel.ChannelClient;
import dev.tidemark.channel.Checkpoint;
import dev.tidemark.channel.ShardFilter;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.record.Batch;
import dev.tidemark.core.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BooleanSupplier;

/** Measures how long a node's live batches and searches wait. Confined to the event loop. */
public final class LiveDelayMonitor implements BulkExecutor.LiveDelays {
    private final EventLoop loop;
    private final Executor searchExecutor;
    private final Set<MonitoredSubscription> subscriptions = new LinkedHashSet<>();
    private long maxApplyDelayNanos;
    private boolean probePending;
    private long probeStartNanos;
    private long probeCount;
    private long totalSearchWaitNanos;

    public LiveDelayMonitor(EventLoop loop, Executor searchExecutor) {
        this.loop = loop;
        this.searchExecutor = searchExecutor;
    }

    /**
     * Returns a client whose subscriptions count while {@code serving} is true. A batch's delay runs from its delivery
     * to the release of its credit. Such a subscription must be opened, used and closed on the event loop.
     */
    public ChannelClient monitorClient(ChannelClient client, BooleanSupplier serving) {
        return (afterSeqNo, history, filter, listener) ->
                new MonitoredSubscription(client, afterSeqNo, history, filter, listener, serving);
    }

    @Override
    public long pollApplyDelayNanos() {
        // A stalled shard releases nothing.
        subscriptions.forEach(MonitoredSubscription::recordOldestDelay);
        long delayNanos = maxApplyDelayNanos;
        maxApplyDelayNanos = 0;
        return delayNanos;
    }

    /** The probe is an empty task, which waits behind the queued searches and then for a core, as a search does. */
    @Override
    public void startSearchProbe() {
        if (probePending) {
            return;
        }
        probeStartNanos = loop.getNanoTime();
        probePending = true;
        try {
            searchExecutor.execute(() -> {
                long endNanos = loop.getNanoTime();
                loop.execute(() -> finishProbe(endNanos - probeStartNanos));
            });
        } catch (RejectedExecutionException _) {
            finishProbe(Integer.MAX_VALUE);
        }
    }

    @Override
    public long pollSearchWaitNanos() {
        long waitNanos = probeCount > 0
                ? totalSearchWaitNanos / probeCount
                : probePending ? loop.getNanoTime() - probeStartNanos : 0;
        probeCount = 0;
        totalSearchWaitNanos = 0;
        return waitNanos;
    }

    private void finishProbe(long waitNanos) {
        probePending = false;
        probeCount++;
        totalSearchWaitNanos += waitNanos;
    }

    private final class MonitoredSubscription implements ChannelClient.Subscription, ChannelClient.Listener {
        /** One for each batch whose credit has not been released, so the credit bounds it. */
        private final Queue<Long> arrivalNanos = new ArrayDeque<>();

        private final ChannelClient.Listener listener;
        private final BooleanSupplier serving;
        private final ChannelClient.Subscription delegate;

        MonitoredSubscription(
                ChannelClient client,
                long afterSeqNo,
                History history,
                ShardFilter filter,
                ChannelClient.Listener listener,
                BooleanSupplier serving) {
            this.listener = listener;
            this.serving = serving;
            delegate = client.subscribe(afterSeqNo, history, filter, this);
            subscriptions.add(this);
        }

        @Override
        public void onBatch(Batch batch) {
            arrivalNanos.add(loop.getNanoTime());
            listener.onBatch(batch);
        }

        @Override
        public void onGap(Checkpoint checkpoint) {
            listener.onGap(checkpoint);
        }

        @Override
        public boolean isAtGap() {
            return delegate.isAtGap();
        }

        @Override
        public void releaseCredit(Batch batch) {
            recordOldestDelay();
            arrivalNanos.poll();
            delegate.releaseCredit(batch);
        }

        @Override
        public void close() {
            subscriptions.remove(this);
            delegate.close();
        }

        void recordOldestDelay() {
            Long oldestNanos = arrivalNanos.peek();
            if (oldestNanos != null && serving.getAsBoolean()) {
                maxApplyDelayNanos = Math.max(maxApplyDelayNanos, loop.getNanoTime() - oldestNanos);
            }
        }
    }
}
