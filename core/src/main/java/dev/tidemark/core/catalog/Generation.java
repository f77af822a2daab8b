package dev.tidemark.core.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * One layout of an index, and where its shards are.
 *
 * @param beginSeqNo the catalog record that began it. Generation 1 is empty and exact at this position.
 * @param placement by region, then by shard number: the index nodes that hold a replica
 * @param publicNumber the number that clients see. A rollback to this generation raises it, whereas {@code number}
 *     identifies the shards and never changes.
 * @param pausedRegions those that neither build this generation nor switch to it until an operator resumes them
 */
public record Generation(
        int number,
        long beginSeqNo,
        Layout layout,
        Source source,
        Map<String, List<List<String>>> placement,
        int publicNumber,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> pausedRegions) {
    public Generation {
        // A catalog of format version 2 lacks the component.
        publicNumber = Math.max(publicNumber, number);
        // A catalog of release 0.5.0 lacks the component.
        pausedRegions = Objects.requireNonNullElse(pausedRegions, List.of());
    }

    /** Describes a new generation. */
    public Generation(
            int number, long beginSeqNo, Layout layout, Source source, Map<String, List<List<String>>> placement) {
        this(number, beginSeqNo, layout, source, placement, number, List.of());
    }

    /** Where the documents that precede {@code beginSeqNo} are read from. */
    public enum Source {
        /** The home store. */
        HOME,
        /** The region's active generation. */
        LOCAL
    }

    /** Returns no nodes for a shard that the placement lacks, which home then places. */
    public List<String> listReplicaNodes(String region, int shardNumber) {
        List<List<String>> shards = placement.getOrDefault(region, List.of());
        return shardNumber < shards.size() ? shards.get(shardNumber) : List.of();
    }

    public Generation withPlacement(String region, List<List<String>> nodesByShard) {
        Map<String, List<List<String>>> changed = new LinkedHashMap<>(placement);
        changed.put(region, nodesByShard);
        return withPlacements(changed);
    }

    public Generation withPlacements(Map<String, List<List<String>>> newPlacement) {
        return new Generation(number, beginSeqNo, layout, source, newPlacement, publicNumber, pausedRegions);
    }

    public Generation withLayout(Layout newLayout) {
        return new Generation(number, beginSeqNo, newLayout, source, placement, publicNumber, pausedRegions);
    }

    public Generation withPublicNumber(int newPublicNumber) {
        return new Generation(number, beginSeqNo, layout, source, placement, newPublicNumber, pausedRegions);
    }

    public Generation withPausedRegions(List<String> regions) {
        return new Generation(number, beginSeqNo, layout, source, placement, publicNumber, regions);
    }
}
