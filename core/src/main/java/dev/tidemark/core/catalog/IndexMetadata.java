package dev.tidemark.core.catalog;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One index.
 *
 * @param id the {@code seqNo} of the catalog record that created it
 * @param generations those in use, ascending: each that is active in a region, and the target of a started rebuild
 * @param activeGenerations by region: the generation that answers reads
 * @param aliases further names of the index, sorted
 */
public record IndexMetadata(
        long id,
        String name,
        List<Generation> generations,
        Map<String, Integer> activeGenerations,
        @Nullable Rebuild rebuild,
        List<String> aliases) {
    public IndexMetadata {
        // A catalog of format version 2 lacks the component.
        aliases = Objects.requireNonNullElse(aliases, List.of());
    }

    /** Describes a new index. To change an existing one, use {@link #withGenerations}, which keeps its aliases. */
    public IndexMetadata(
            long id,
            String name,
            List<Generation> generations,
            Map<String, Integer> activeGenerations,
            @Nullable Rebuild rebuild) {
        this(id, name, generations, activeGenerations, rebuild, List.of());
    }

    public IndexMetadata withGenerations(
            List<Generation> newGenerations, Map<String, Integer> newActiveGenerations, @Nullable Rebuild newRebuild) {
        return new IndexMetadata(id, name, newGenerations, newActiveGenerations, newRebuild, aliases);
    }

    public IndexMetadata withAliases(List<String> newAliases) {
        return new IndexMetadata(id, name, generations, activeGenerations, rebuild, newAliases);
    }

    public Optional<Generation> findGeneration(int number) {
        return generations.stream()
                .filter(generation -> generation.number() == number)
                .findFirst();
    }

    /** Returns the newest generation in use, which every region serves or builds. */
    public Generation getTargetGeneration() {
        return generations.getLast();
    }

    /** Returns the generation that answers in {@code region}; for a region without an entry, the target. */
    public Generation getActiveGeneration(String region) {
        Integer number = activeGenerations.get(region);
        return number == null ? getTargetGeneration() : findGeneration(number).orElseThrow();
    }

    public List<ShardId> listShards(Generation generation) {
        return IntStream.range(0, generation.layout().shardCount())
                .mapToObj(shardNumber -> new ShardId(id, generation.number(), shardNumber))
                .toList();
    }
}
