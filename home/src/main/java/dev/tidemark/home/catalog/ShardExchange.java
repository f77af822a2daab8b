package dev.tidemark.home.catalog;

import dev.tidemark.core.catalog.ShardId;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Two moves that exchange a large shard of one node for a small one of another, which leaves their copy counts unchanged. Each
 * exchange lowers the higher of the two nodes' documents per weight, so the exchanges end.
 */
record ShardExchange(Move large, Move small) {
    /** Below this difference between the shards, the fixed cost of a replica dominates. */
    private static final long MIN_DOCUMENT_DIFFERENCE = 1_000;

    /** The target has at most this share of the source's documents per weight. */
    private static final double MAX_LOAD_RATIO = 0.8;

    /** The target's load rises by at most this share of the difference, so that a little growth does not reverse the exchange. */
    private static final double MAX_GAP_RATIO = 0.75;

    record Move(ShardId shard, String source, String target) {}

    record SizedShard(ShardId shard, long documentCount) {}

    /** @param shards the node's copies, the smallest first */
    record SizedNode(String name, int weight, List<SizedShard> shards, double load) {
        static SizedNode createNode(String name, int weight, List<SizedShard> shards) {
            return new SizedNode(
                    name,
                    weight,
                    shards.stream()
                            .sorted(Comparator.comparingLong(SizedShard::documentCount))
                            .toList(),
                    (double) shards.stream()
                                    .mapToLong(SizedShard::documentCount)
                                    .sum()
                            / weight);
        }
    }

    /** Prefers the most loaded source, and then the least loaded target. */
    static Optional<ShardExchange> findExchange(List<SizedNode> nodes, Predicate<Move> isAllowed) {
        List<SizedNode> ascending = nodes.stream()
                .sorted(Comparator.comparingDouble(SizedNode::load))
                .toList();
        return ascending.reversed().stream()
                .flatMap(source -> ascending.stream()
                        .takeWhile(target -> target.load() < MAX_LOAD_RATIO * source.load())
                        .flatMap(target -> findExchange(source, target, isAllowed).stream()))
                .findFirst();
    }

    private static Optional<ShardExchange> findExchange(SizedNode source, SizedNode target, Predicate<Move> isAllowed) {
        double maxDifference = MAX_GAP_RATIO * (source.load() - target.load()) * target.weight();
        return target.shards().stream()
                .filter(small -> isAllowed.test(new Move(small.shard(), target.name(), source.name())))
                .findFirst()
                .flatMap(small -> source.shards().reversed().stream()
                        .filter(large -> large.documentCount() - small.documentCount() <= maxDifference)
                        // Shards of similar sizes are not worth two copies.
                        .takeWhile(large -> large.documentCount() - small.documentCount()
                                >= Math.max(MIN_DOCUMENT_DIFFERENCE, small.documentCount()))
                        .map(large -> new Move(large.shard(), source.name(), target.name()))
                        .filter(isAllowed)
                        .findFirst()
                        .map(move -> new ShardExchange(move, new Move(small.shard(), target.name(), source.name()))));
    }
}
