package dev.tidemark.home.catalog;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.Rebuild;
import dev.tidemark.mapping.MappingChanges;
import dev.tidemark.mapping.Schema;
import dev.tidemark.mapping.StrictWaiver;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The effect of the removal of {@code region} on an index. */
record RegionRemoval(String region) {
    /** Returns {@code index} without the region, or throws status 409. */
    IndexMetadata removeRegion(IndexMetadata index) {
        checkCutoverRemains(index, "index [" + index.name() + "]", "switch another region first");
        Map<String, Integer> activeGenerations = removeEntry(index.activeGenerations());
        List<Generation> generations = index.generations().stream()
                .filter(generation ->
                        generation.number() == index.getTargetGeneration().number()
                                || activeGenerations.keySet().stream()
                                        .anyMatch(other -> index.findHeldGeneration(other, generation.number())
                                                .isPresent()))
                .map(generation -> generation.withPlacements(removeEntry(generation.placement())))
                .toList();
        Rebuild rebuild = index.rebuild();
        if (rebuild == null) {
            return index.withGenerations(generations, activeGenerations, null);
        }
        rebuild = rebuild.allowCutover(List.copyOf(activeGenerations.keySet()), _ -> false);
        // If the region is added again, it joins the generation of another one, whose number must not be lower.
        boolean isAhead = activeGenerations.keySet().stream()
                .anyMatch(other -> index.getActiveGeneration(other).publicNumber()
                        < index.getActiveGeneration(region).publicNumber());
        int offset = isAhead ? rebuild.generation() + 1 - generations.getFirst().publicNumber() : 0;
        return index.withGenerations(
                generations.stream()
                        .map(generation -> generation.withPublicNumber(generation.publicNumber() + offset))
                        .toList(),
                activeGenerations,
                rebuild.withGeneration(rebuild.generation() + offset));
    }

    /** A restore drops the removed regions from a deleted index. Throws status 409. */
    void checkDeletedIndex(IndexMetadata index, String uuid, List<String> currentRegions) {
        Map<String, Integer> activeGenerations = new LinkedHashMap<>(index.activeGenerations());
        activeGenerations.keySet().retainAll(currentRegions);
        checkCutoverRemains(
                index.withGenerations(index.generations(), activeGenerations, index.rebuild()),
                "the deleted index [" + index.name() + "] with uuid [" + uuid + "]",
                "restore or purge that first");
    }

    /**
     * The active generations are the only record of a cutover. Without it, the earlier {@code dynamic: strict} would be trusted although documents
     * violate it, and an abort would expose hidden fields.
     */
    private void checkCutoverRemains(IndexMetadata index, String subject, String advice) {
        IndexMetadata remaining =
                index.withGenerations(index.generations(), removeEntry(index.activeGenerations()), index.rebuild());
        Generation newest = index.getNewestActiveGeneration();
        Generation remainingNewest = remaining.getNewestActiveGeneration();
        if (remainingNewest.number() == newest.number()) {
            return;
        }
        boolean revivesStrict = index.generations().stream()
                .anyMatch(generation -> MappingChanges.hasStrictObject(generation.layout())
                        && StrictWaiver.mayViolateStrict(index, generation)
                        && !StrictWaiver.mayViolateStrict(remaining, generation));
        if (revivesStrict
                || !MappingChanges.listExposedPatterns(Schema.of(newest.layout()), Schema.of(remainingNewest.layout()))
                        .isEmpty()) {
            throw new ApiException(
                    409,
                    "rebuild_conflict_exception",
                    "[" + region + "] is the only region that serves generation " + newest.publicNumber() + " of "
                            + subject + ", which "
                            + (revivesStrict ? "accepts fields that [dynamic: strict] forbade" : "hides fields") + "; "
                            + advice);
        }
    }

    private <V> Map<String, V> removeEntry(Map<String, V> valuesByRegion) {
        Map<String, V> remaining = new LinkedHashMap<>(valuesByRegion);
        remaining.remove(region);
        return remaining;
    }
}
