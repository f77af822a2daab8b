package dev.tidemark.channel.readpoint;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.tidemark.core.catalog.ShardId;

/** A replica of a serving generation that has no reader at a read point: it is behind, or has skipped that tick. */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record LaggingReplica(
        String node,
        @JsonFormat(shape = JsonFormat.Shape.ARRAY) ShardId shard) {}
