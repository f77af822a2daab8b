package dev.tidemark.channel;

import dev.tidemark.core.catalog.History;
import dev.tidemark.core.record.Batch;

/** Subscribes shards to their region's relays, and fails over between the relays. Thread-safe. */
public interface ChannelClient {
    /** Receives one subscription's stream on the role's event loop: in order, exactly once. Must not block. */
    interface Listener {
        /**
         * Receives the batch that covers the next position. Only the first batch may also hold records at or before
         * {@code afterSeqNo}.
         */
        void onBatch(Batch batch);

        /** No relay retains the next position. The stream continues after {@code checkpoint}. */
        void onGap(Checkpoint checkpoint);
    }

    /** An open subscription. */
    interface Subscription extends AutoCloseable {
        /** Returns the credit of a batch that has left memory. The stream pauses while no credit is left. */
        void releaseCredit(Batch batch);

        /** Returns whether no live relay has the next position, and the gap waits for one that may. For the event loop. */
        default boolean isAtGap() {
            return false;
        }

        @Override
        void close();
    }

    /**
     * Opens a subscription to the records after {@code afterSeqNo}.
     *
     * @param history the history that the subscriber's state belongs to; a relay with another one is not used
     */
    Subscription subscribe(long afterSeqNo, History history, ShardFilter filter, Listener listener);
}
