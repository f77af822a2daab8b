package dev.tidemark.channel.readpoint;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonFormat.Shape;
import dev.tidemark.channel.readpoint.ReplicaStatus.Phase;
import dev.tidemark.channel.readpoint.ReplicaStatus.State;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.record.Tick;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The wire form of a {@link ReplicaStatus}: the array of 0.3.0, which encodes a phase as a state and sentinel values. Release
 * 0.5.0 still sends it. One release after a successor exists, delete this class and the two methods of {@link ReplicaStatus} that name it.
 *
 * @param documentsDone at least 1 in {@link Phase#BACKFILLING_GAP}
 * @param extension null if the sentinel values determine the phase.
 */
@JsonFormat(shape = Shape.ARRAY)
record LegacyReplicaStatus(
        @JsonFormat(shape = Shape.ARRAY) ShardId shard,
        State state,
        @JsonFormat(shape = Shape.ARRAY) List<Tick> heldTicks,
        long appliedSeqNo,
        long replayFloorSeqNo,
        long exactFromSeqNo,
        long documentsDone,
        long documentsTotal,
        @Nullable String unindexedDocumentError,
        @Nullable PhaseExtension extension,
        @JsonFormat(shape = Shape.ARRAY) History.@Nullable Epoch epoch) {
    private static final String OUT_OF_SPACE_PREFIX = "too little disk space on node ";

    @JsonFormat(shape = Shape.ARRAY)
    record PhaseExtension(Phase phase, long documentsDone) {}

    static LegacyReplicaStatus encodeStatus(ReplicaStatus status) {
        LegacyReplicaStatus encoded = encodeStatus(status, null);
        return encoded.inferPhase() == status.phase()
                ? encoded
                : encodeStatus(status, new PhaseExtension(status.phase(), status.documentsDone()));
    }

    private static LegacyReplicaStatus encodeStatus(ReplicaStatus status, @Nullable PhaseExtension extension) {
        return new LegacyReplicaStatus(
                status.shard(),
                status.getState(),
                status.heldTicks(),
                status.appliedSeqNo(),
                status.minRetainedSeqNo(),
                status.exactFromSeqNo(),
                status.getBackfillPriority(),
                status.documentsTotal(),
                status.rebuildError(),
                extension,
                status.epoch());
    }

    ReplicaStatus decodeStatus() {
        return new ReplicaStatus(
                shard,
                extension == null ? inferPhase() : extension.phase(),
                heldTicks,
                appliedSeqNo,
                replayFloorSeqNo,
                exactFromSeqNo,
                extension == null ? documentsDone : extension.documentsDone(),
                documentsTotal,
                unindexedDocumentError,
                epoch);
    }

    /** The backfill of a gap is read as an ordinary one with the same priority. */
    private Phase inferPhase() {
        return switch (state) {
            case FOLLOWING -> heldTicks.isEmpty() && appliedSeqNo != shard.indexId() ? Phase.OPENING : Phase.STREAMING;
            case BACKFILLING -> Phase.BACKFILLING;
            case FAILED ->
                unindexedDocumentError != null && unindexedDocumentError.startsWith(OUT_OF_SPACE_PREFIX)
                        ? Phase.OUT_OF_SPACE
                        : Phase.FAILED;
        };
    }
}
