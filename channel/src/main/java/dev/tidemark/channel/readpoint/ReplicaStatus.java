package dev.tidemark.channel.readpoint;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.record.Tick;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The state of one replica, as its index node reports it.
 *
 * @param heldTicks the ticks at which it has an exact, open reader, ascending. A tick past a backfill or a peer copy
 *     is listed only once an exact commit precedes it.
 * @param appliedSeqNo how far it has applied the stream, for flow control. It also advances between ticks.
 * @param minRetainedSeqNo the position of the oldest commit that it may reopen; relays keep the log from there
 * @param exactFromSeqNo the position of its first exact commit after its latest backfill, or 0
 * @param documentsDone the documents that the current backfill has copied; otherwise the live document count
 * @param documentsTotal the estimated total of {@code documentsDone}
 * @param rebuildError names a stored document that this generation's mapping rejects, or the cause of {@link Phase#OUT_OF_SPACE}
 * @param epoch that of the newest held tick, which identifies its history; null without one, in a summary, and from release 0.3.0
 */
public record ReplicaStatus(
        ShardId shard,
        Phase phase,
        List<Tick> heldTicks,
        long appliedSeqNo,
        long minRetainedSeqNo,
        long exactFromSeqNo,
        long documentsDone,
        long documentsTotal,
        @Nullable String rebuildError,
        History.@Nullable Epoch epoch) {
    /** Without an epoch. */
    public ReplicaStatus(
            ShardId shard,
            Phase phase,
            List<Tick> heldTicks,
            long appliedSeqNo,
            long minRetainedSeqNo,
            long exactFromSeqNo,
            long documentsDone,
            long documentsTotal,
            @Nullable String rebuildError) {
        this(
                shard,
                phase,
                heldTicks,
                appliedSeqNo,
                minRetainedSeqNo,
                exactFromSeqNo,
                documentsDone,
                documentsTotal,
                rebuildError,
                null);
    }

    /** What the replica is doing. */
    public enum Phase {
        /** It holds no tick yet, and opens its storage or a commit. */
        OPENING,
        /** It is exact and applies the stream. It holds a tick, unless it has only begun to replay its index from the creation. */
        STREAMING,
        /** It backfills, copies from a peer, or waits for either. It may still hold ticks from before. */
        BACKFILLING,
        /** As {@link #BACKFILLING}, with the documents from before a gap in the log. */
        BACKFILLING_GAP,
        /** It is closed until it is reopened. It may still hold ticks from before. */
        FAILED,
        /** It does not serve, and is built or restored only once more disk space is free. */
        OUT_OF_SPACE
    }

    /** A group of phases that routing, placement and cutovers treat alike. */
    public enum State {
        FOLLOWING,
        BACKFILLING,
        FAILED
    }

    /** {@code lackingBytes} is 0 if it is unknown. */
    public static ReplicaStatus createOutOfSpace(ShardId shard, String node, long lackingBytes) {
        String error = "too little disk space on node [" + node + "] for shard " + shard.shardNumber()
                + (lackingBytes > 0 ? ", which lacks at least " + lackingBytes + " bytes" : "");
        return new ReplicaStatus(shard, Phase.OUT_OF_SPACE, List.of(), 0, 0, 0, 0, 0, error);
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static ReplicaStatus decodeStatus(LegacyReplicaStatus encoded) {
        return encoded.decodeStatus();
    }

    @JsonValue
    LegacyReplicaStatus encodeStatus() {
        return LegacyReplicaStatus.encodeStatus(this);
    }

    public State getState() {
        return switch (phase) {
            case OPENING, STREAMING -> State.FOLLOWING;
            case BACKFILLING, BACKFILLING_GAP -> State.BACKFILLING;
            case FAILED, OUT_OF_SPACE -> State.FAILED;
        };
    }

    public boolean isOutOfSpace() {
        return phase == Phase.OUT_OF_SPACE;
    }

    /** Of a shard's replicas, that with the highest priority runs the backfill. An empty one has priority 0. */
    public static long computeBackfillPriority(Phase phase, long documentsDone) {
        return Math.max(documentsDone, phase == Phase.BACKFILLING_GAP ? 1 : 0);
    }

    public long getBackfillPriority() {
        return computeBackfillPriority(phase, documentsDone);
    }

    /** Returns this status with only the oldest tick, the newest, and {@code point} if it is held. */
    ReplicaStatus summarizeTicks(Tick point) {
        return retainTicks(point::equals, null);
    }

    /** Returns this status without the ticks that no relay can still propose. One may be two ticks behind {@code point}. */
    ReplicaStatus omitTicksBefore(Tick point) {
        return retainTicks(tick -> tick.seqNo() >= point.seqNo() || tick.number() >= point.number() - 2, epoch);
    }

    /** The result always has the oldest tick and the newest. */
    private ReplicaStatus retainTicks(Predicate<Tick> isRetained, History.@Nullable Epoch retainedEpoch) {
        List<Tick> ticks = new ArrayList<>();
        for (int i = 0; i < heldTicks.size(); i++) {
            if (i == 0 || i == heldTicks.size() - 1 || isRetained.test(heldTicks.get(i))) {
                ticks.add(heldTicks.get(i));
            }
        }
        return new ReplicaStatus(
                shard,
                phase,
                ticks,
                appliedSeqNo,
                minRetainedSeqNo,
                exactFromSeqNo,
                documentsDone,
                documentsTotal,
                rebuildError,
                retainedEpoch);
    }

    public long getNewestHeldSeqNo() {
        return heldTicks.isEmpty() ? 0 : heldTicks.getLast().seqNo();
    }
}
