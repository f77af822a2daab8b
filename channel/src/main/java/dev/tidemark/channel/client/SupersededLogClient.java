package dev.tidemark.channel.client;

import dev.tidemark.channel.ChannelClient;
import dev.tidemark.channel.ShardFilter;
import dev.tidemark.channel.stream.ReplayRequest;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.record.Batch;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.List;

/**
 * Replays the records through a read point that a re-seed has superseded, and that the region serves until the new generations are
 * built (I5). A subscription asks the relays in turn until it reaches the point or is closed, and reports no gap. {@code
 * models/reseed_replay.pml} checks this.
 *
 * @param pointHistory the history of the catalog at {@code pointSeqNo}
 */
public record SupersededLogClient(RoleContext context, long pointSeqNo, History pointHistory) implements ChannelClient {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration RETRY_DELAY = Duration.ofMillis(500);

    @Override
    public Subscription subscribe(long afterSeqNo, History history, ShardFilter filter, Listener listener) {
        PagedSubscription subscription = new PagedSubscription(afterSeqNo, filter, listener);
        // No record leads to the point from another history, or from before an earlier re-seed.
        if (afterSeqNo >= pointHistory.reseedSeqNo() && !history.conflictsWith(afterSeqNo, pointHistory, pointSeqNo)) {
            context.loop().execute(subscription::fetchPage);
        }
        return subscription;
    }

    /** Has one page in memory at a time. Its state is confined to the event loop. */
    private final class PagedSubscription implements Subscription {
        private final ShardFilter filter;
        private final Listener listener;
        private volatile boolean closed;
        private long seqNo;
        private int relayIndex;
        private int unreleasedBatchCount;

        PagedSubscription(long afterSeqNo, ShardFilter filter, Listener listener) {
            this.seqNo = afterSeqNo;
            this.filter = filter;
            this.listener = listener;
        }

        @Override
        public void releaseCredit(Batch batch) {
            context.loop().execute(() -> {
                if (--unreleasedBatchCount == 0) {
                    fetchPage();
                }
            });
        }

        @Override
        public void close() {
            closed = true;
        }

        void fetchPage() {
            if (closed || seqNo >= pointSeqNo) {
                return;
            }
            List<String> relays = context.getTopology().listNodes(context.node().region(), Role.RELAY);
            Address relay = new Address(relays.get(relayIndex % relays.size()), Role.RELAY);
            context.endpoint()
                    .call(relay, Lane.BULK, new ReplayRequest(seqNo, pointSeqNo, pointHistory, filter), REQUEST_TIMEOUT)
                    .whenComplete((page, failure) ->
                            context.loop().execute(() -> deliverBatches(failure == null ? page.batches() : List.of())));
        }

        private void deliverBatches(List<Batch> batches) {
            if (batches.isEmpty()) {
                relayIndex++;
                context.loop().schedule(RETRY_DELAY, this::fetchPage);
                return;
            }
            seqNo = batches.getLast().lastSeqNo();
            unreleasedBatchCount = batches.size();
            batches.stream().takeWhile(_ -> !closed).forEach(listener::onBatch);
        }
    }
}
