package dev.tidemark.home.consensus;

import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The durable identity of a log node.
 *
 * @param group null if the node is empty or damaged
 * @param damage why the node's log or state is unusable. A damaged node counts as empty, except that it proves that a
 *     history exists and so prevents a bootstrap.
 */
public record MemberIdentity(
        MemberId id, @Nullable Group group, @Nullable String damage) {
    /** One Raft group, and so one history. {@code founders} is its first configuration. */
    public record Group(UUID id, List<MemberId> founders) {}

    public static MemberIdentity ofMember(MemberId id, Group group) {
        return new MemberIdentity(id, group, null);
    }

    /** Returns whether the node belongs to a group, or did before its data was damaged. */
    public boolean hasHistory() {
        return group != null || damage != null;
    }
}
