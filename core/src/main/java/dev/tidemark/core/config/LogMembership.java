package dev.tidemark.core.config;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The exceptions to the rule that every node with the role {@code log} is a member of the Raft group.
 *
 * @param spareNodes those that are not to be members. They keep their other roles.
 * @param leavingRegion the region whose log nodes are becoming spares, while the whole log moves to a new home
 * @param replacedNode the lost log node that becomes a spare once its removal from the Raft group is committed
 */
public record LogMembership(
        List<String> spareNodes,
        @Nullable String leavingRegion,
        @Nullable String replacedNode) {
    public static final LogMembership DEFAULT = new LogMembership(List.of(), null);

    public LogMembership(List<String> spareNodes, @Nullable String leavingRegion) {
        this(spareNodes, leavingRegion, null);
    }

    public LogMembership addSpareNode(String node) {
        return new LogMembership(
                Stream.concat(spareNodes.stream(), Stream.of(node)).toList(), leavingRegion, replacedNode);
    }

    public LogMembership removeSpareNodes(Predicate<String> isRemoved) {
        return new LogMembership(spareNodes.stream().filter(isRemoved.negate()).toList(), leavingRegion, replacedNode);
    }

    public LogMembership withLeavingRegion(@Nullable String region) {
        return new LogMembership(spareNodes, region, replacedNode);
    }

    public LogMembership withReplacedNode(@Nullable String node) {
        return new LogMembership(spareNodes, leavingRegion, node);
    }
}
