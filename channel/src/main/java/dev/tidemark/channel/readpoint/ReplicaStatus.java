package dev.tidemark.channel.readpoint;

import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.record.Tick;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of one replica, as its index node reports it.
 *
 * @param heldTicks the ticks at which it has an exact, open reader, ascending. A tick past a backfill or a peer copy
 *     is listed only once an exact commit precedes it.
 * @param appliedSeqNo the end of the gapless prefix that it has applied
 * @param replayFloorSeqNo the position of the oldest commit that it may reopen; relays keep the log from there
 * @param exactFromSeqNo the position of its first exact commit after its latest backfill, or 0
 * @param documentsDone the documents that the current backfill has copied; otherwise the live document count
 * @param documentsTotal the estimated total of {@code documentsDone}
 * @param unindexedDocumentError names a stored document that this generation's mapping rejects
 */
public record ReplicaStatus(
        ShardId shard,
        State state,
        List<Tick> heldTicks,
        long appliedSeqNo,
        long replayFloorSeqNo,
        long exactFromSeqNo,
        long documentsDone,
        long documentsTotal,
        @Nullable String unindexedDocumentError) {

    /** What the replica is doing. */
    public enum State {
        /** Opening its commit, or exact and applying the stream. */
        FOLLOWING,
        /** Backfilling, copying from a peer, or waiting for either. It may still hold ticks from before. */
        BACKFILLING,
        /** Unusable until it has been restored. */
        FAILED
    }

    public long getNewestHeldSeqNo() {
        return heldTicks.isEmpty() ? 0 : heldTicks.getLast().seqNo();
    }
}
