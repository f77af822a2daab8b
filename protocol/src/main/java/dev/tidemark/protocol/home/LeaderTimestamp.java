package dev.tidemark.protocol.home;

import com.fasterxml.jackson.annotation.JsonFormat;

/**
 * A reading of the monotonic clock of the leader of {@code epochId}, an epoch that is committed.
 *
 * @param seqNo a position before that of every record which this leader sequences later
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record LeaderTimestamp(long epochId, long seqNo, long nanoTime) {}
