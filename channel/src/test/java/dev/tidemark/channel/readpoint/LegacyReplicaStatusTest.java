package dev.tidemark.channel.readpoint;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonFormat.Shape;
import dev.tidemark.channel.readpoint.ReplicaStatus.Phase;
import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.record.Tick;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class LegacyReplicaStatusTest {
    private static final long INDEX_ID = 7;
    private static final ShardId SHARD = new ShardId(INDEX_ID, 1, 2);
    private static final List<Tick> TICKS = List.of(new Tick(30, 3, 7));

    /** The record of release 0.3.0. */
    @JsonFormat(shape = Shape.ARRAY)
    record ReleasedStatus(
            @JsonFormat(shape = Shape.ARRAY) ShardId shard,
            String state,
            @JsonFormat(shape = Shape.ARRAY) List<Tick> heldTicks,
            long appliedSeqNo,
            long replayFloorSeqNo,
            long exactFromSeqNo,
            long documentsDone,
            long documentsTotal,
            @Nullable String unindexedDocumentError) {}

    @ParameterizedTest
    @EnumSource
    void preservesEachPhaseWhateverTheOtherValues(Phase phase) {
        for (long appliedSeqNo : List.of(0L, INDEX_ID, 31L)) {
            ReplicaStatus status = new ReplicaStatus(SHARD, phase, List.of(), appliedSeqNo, 20, 10, 0, 9, null);
            assertThat(transmitValue(status, ReplicaStatus.class)).isEqualTo(status);
        }
    }

    @ParameterizedTest
    @EnumSource
    void sendsTheSentinelValuesOfThePreviousRelease(Phase phase) {
        assertThat(transmitValue(List.of(createStatus(phase), createStatus(phase)), ReleasedStatus[].class))
                .containsExactly(createReleasedStatus(phase), createReleasedStatus(phase));
    }

    @ParameterizedTest
    @EnumSource
    void readsTheSentinelValuesOfThePreviousRelease(Phase phase) {
        ReplicaStatus expected = phase == Phase.BACKFILLING_GAP
                ? new ReplicaStatus(SHARD, Phase.BACKFILLING, TICKS, 31, 20, 0, 1, 9, null)
                : createStatus(phase);
        ReplicaStatus received = transmitValue(createReleasedStatus(phase), ReplicaStatus.class);

        assertThat(received).isEqualTo(expected);
        assertThat(received.getBackfillPriority()).isEqualTo(createStatus(phase).getBackfillPriority());
    }

    private static ReplicaStatus createStatus(Phase phase) {
        return switch (phase) {
            case OPENING -> new ReplicaStatus(SHARD, phase, List.of(), 20, 20, 0, 0, 0, null);
            case STREAMING -> new ReplicaStatus(SHARD, phase, List.of(), INDEX_ID, INDEX_ID, 0, 0, 0, null);
            case BACKFILLING -> new ReplicaStatus(SHARD, phase, List.of(), 31, 20, 0, 0, 9, null);
            case BACKFILLING_GAP -> new ReplicaStatus(SHARD, phase, TICKS, 31, 20, 0, 0, 9, null);
            case FAILED -> new ReplicaStatus(SHARD, phase, TICKS, 0, 0, 0, 0, 0, "document [1]");
            case OUT_OF_SPACE -> ReplicaStatus.createOutOfSpace(SHARD, "eu-1", 0);
        };
    }

    private static ReleasedStatus createReleasedStatus(Phase phase) {
        return switch (phase) {
            case OPENING -> new ReleasedStatus(SHARD, "FOLLOWING", List.of(), 20, 20, 0, 0, 0, null);
            case STREAMING -> new ReleasedStatus(SHARD, "FOLLOWING", List.of(), INDEX_ID, INDEX_ID, 0, 0, 0, null);
            case BACKFILLING -> new ReleasedStatus(SHARD, "BACKFILLING", List.of(), 31, 20, 0, 0, 9, null);
            case BACKFILLING_GAP -> new ReleasedStatus(SHARD, "BACKFILLING", TICKS, 31, 20, 0, 1, 9, null);
            case FAILED -> new ReleasedStatus(SHARD, "FAILED", TICKS, 0, 0, 0, 0, 0, "document [1]");
            case OUT_OF_SPACE ->
                new ReleasedStatus(
                        SHARD, "FAILED", List.of(), 0, 0, 0, 0, 0, "too little disk space on node [eu-1] for shard 2");
        };
    }

    private static <T> T transmitValue(Object value, Class<T> receivedType) {
        return Json.BINARY_MAPPER.readValue(Json.BINARY_MAPPER.writeValueAsBytes(value), receivedType);
    }
}
