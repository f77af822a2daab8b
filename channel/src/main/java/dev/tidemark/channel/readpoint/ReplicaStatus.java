package dev.tidemark.channel.readpoint;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonFormat.Shape;
import com.fasterxml.jackson.annotation.JsonIgnore;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.record.Tick;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The state of one replica, as its index node reports it. Its wire form has no field names, which would be most of it.
 *
 * @param heldTicks the ticks at which it has an exact, open reader, ascending. A tick past a backfill or a peer copy
 *     is listed only once an exact commit precedes it.
 * @param appliedSeqNo how far it has applied the stream, for flow control. It also advances between ticks.
 * @param replayFloorSeqNo the position of the oldest commit that it may reopen; relays keep the log from there
 * @param exactFromSeqNo the position of its first exact commit after its latest backfill, or 0
 * @param documentsDone the documents that the current backfill has copied; otherwise the live document count
 * @param documentsTotal the estimated total of {@code documentsDone}
 * @param unindexedDocumentError names a stored document that this generation's mapping rejects, or the cause of {@link #isOutOfSpace}.
 */
@JsonFormat(shape = Shape.ARRAY)
public record ReplicaStatus(
        @JsonFormat(shape = Shape.ARRAY) ShardId shard,
        State state,
        @JsonFormat(shape = Shape.ARRAY) List<Tick> heldTicks,
        long appliedSeqNo,
        long replayFloorSeqNo,
        long exactFromSeqNo,
        long documentsDone,
        long documentsTotal,
        @Nullable String unindexedDocumentError) {

    private static final String OUT_OF_SPACE_PREFIX = "too little disk space on node ";

    /** What the replica is doing. */
    public enum State {
        /** Opening its commit, or exact and applying the stream. */
        FOLLOWING,
        /** Backfilling, copying from a peer, or waiting for either. It may still hold ticks from before. */
        BACKFILLING,
        /** Unusable until it has been restored. */
        FAILED
    }

    public static ReplicaStatus createOutOfSpace(ShardId shard, String node) {
        String error = OUT_OF_SPACE_PREFIX + "[" + node + "] for shard " + shard.shardNumber();
        return new ReplicaStatus(shard, State.FAILED, List.of(), 0, 0, 0, 0, 0, error);
    }

    /** Returns whether the node has deleted this replica, which does not serve, and restores it only once more space is free. */
    @JsonIgnore
    public boolean isOutOfSpace() {
        return unindexedDocumentError != null && unindexedDocumentError.startsWith(OUT_OF_SPACE_PREFIX);
    }

    /** Returns this status with only the oldest tick, the newest, and {@code point} if it is held. */
    ReplicaStatus summarizeTicks(Tick point) {
        return retainTicks(point::equals);
    }

    /** Returns this status without the ticks that no relay can still propose. One may be two ticks behind {@code point}. */
    ReplicaStatus omitTicksBefore(Tick point) {
        return retainTicks(tick -> tick.seqNo() >= point.seqNo() || tick.number() >= point.number() - 2);
    }

    /** The result always has the oldest tick and the newest. */
    private ReplicaStatus retainTicks(Predicate<Tick> isRetained) {
        List<Tick> ticks = new ArrayList<>();
        for (int i = 0; i < heldTicks.size(); i++) {
            if (i == 0 || i == heldTicks.size() - 1 || isRetained.test(heldTicks.get(i))) {
                ticks.add(heldTicks.get(i));
            }
        }
        return new ReplicaStatus(
                shard,
                state,
                ticks,
                appliedSeqNo,
                replayFloorSeqNo,
                exactFromSeqNo,
                documentsDone,
                documentsTotal,
                unindexedDocumentError);
    }

    public long getNewestHeldSeqNo() {
        return heldTicks.isEmpty() ? 0 : heldTicks.getLast().seqNo();
    }
}
