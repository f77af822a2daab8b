package dev.tidemark.home.consensus;

import dev.tidemark.transport.Request;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive committed entries of the Raft log.
 *
 * @param afterIndex the index that precedes them
 * @param complete whether the source had applied no later entry
 */
public record CommittedEntries(long afterIndex, List<Entry> entries, boolean complete) {
    /** One request is in flight at a time, so this must exceed what the log takes in the longest round trip. */
    public static final int MAX_BYTES = 8 << 20;

    /** For {@code payload}, see {@link ReplicatedStateMachine#applyEntry}. */
    public record Entry(LogPosition position, byte[] payload) {}

    /** Reads after {@code afterIndex}, or if that is null, after a position that any later checkpoint of the source includes. */
    public record ReadCommittedEntries(
            UUID groupId, @Nullable Long afterIndex) implements Request<CommittedEntries> {
        @Override
        public Class<CommittedEntries> getResponseType() {
            return CommittedEntries.class;
        }
    }

    public long countBytes() {
        return entries.stream().mapToLong(entry -> entry.payload().length).sum();
    }
}
