package dev.tidemark.home.consensus;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The Raft log of the log nodes. Thread-safe; only {@link #close} blocks. Futures complete on the log's
 * threads, so their callbacks must not block.
 *
 * <p>Appends are fenced by term. The entries appended for one term enter the log in call order, in that term or not at
 * all, and the committed ones are always a prefix of them. When leadership ends, {@link
 * ReplicatedStateMachine#onLeadershipLost} is called and every incomplete future fails with {@link
 * LeadershipLostException}. A later leader may still commit a prefix of those entries, which are then applied like any
 * others. An append fails for no other reason, and every later append for its term fails too.
 */
public interface ReplicatedLog extends AutoCloseable {
    /** The largest payload of an entry. */
    int MAX_PAYLOAD_BYTES = 16 << 20;

    /**
     * Appends {@code payload}, which the caller must not modify afterwards. The future completes with the entry's
     * index once a majority has synced the entry and this node has applied it. The caller bounds the incomplete
     * appends to 64 MiB and 4,096 entries; beyond twice that, the node steps down.
     *
     * <p>By then this node has also applied every entry that any leader committed before the call, so an empty payload
     * is a barrier.
     *
     * @param term from {@link ReplicatedStateMachine#onLeadershipGained}
     */
    CompletableFuture<Long> append(long term, byte[] payload);

    /**
     * Returns whether this node's leadership of {@code term} has ended, although {@link ReplicatedStateMachine#onLeadershipLost} may still
     * wait for a blocked call of the state machine. A log that never delays that notification may return false.
     */
    default boolean hasTermEnded(long term) {
        return false;
    }

    /** Returns the name of the node that is presumed to lead. It is a routing hint. */
    Optional<String> findLeader();

    /**
     * Returns whether this node is a voting member that has applied everything committed before its start, and now
     * leads or closely follows a leader.
     */
    boolean isRecovered();

    /**
     * Returns whether this leader knows that no member needs the log node {@code node}: it was not admitted, or its removal is
     * committed, and every member that answers has applied that. A log without members returns true.
     */
    default boolean hasLeftGroup(String node) {
        return true;
    }

    /** Returns whether the last Raft configuration that this node has applied has the log node {@code node}. */
    default boolean isMember(String node) {
        return !hasLeftGroup(node);
    }

    /** Returns the members that were active in the last poll of this leader's term, or none unless they were a majority. */
    default List<String> listWorkingMembers() {
        return List.of();
    }

    /** Returns whether this leader's successor could commit nothing until a follower has copied a backlog. */
    default boolean isFailoverDelayed() {
        return false;
    }

    /**
     * Stops using this node's log and state, durably, and rejoins the group as a new member. The state is cleared only
     * once a leader is known to exist. For a corrupt state.
     *
     * @param reason names the corrupt file
     */
    void rejoinAsEmpty(String reason);

    /** Transfers leadership if this node leads, and stops. The state machine receives no call after the return. */
    @Override
    void close();
}
