package dev.tidemark.core.catalog;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The latest rebuild of an index.
 *
 * @param generation the public number of its target
 * @param cutoverRegions with {@code manualCutover}, the regions that may switch once they are ready
 * @param heldRegions the regions that may not switch to the generation that was the target before this rebuild, because
 *     its cutover is manual. That generation is the target again if this rebuild fails or is aborted.
 * @param fallback the generation to which a rollback returns, as long as the index has it
 * @param rollbackSeqNo if this is a rollback, whose target existed before, its catalog record; otherwise 0
 * @param missedGenerations by region: the number of an earlier target, for which the region was released while it was
 *     unreachable, and to which it switches first
 * @param sourceFilterSeqNo the catalog record from which the released regions also apply the target's {@code _source} filter, although none
 *     may have switched; otherwise 0
 */
public record Rebuild(
        int generation,
        State state,
        boolean manualCutover,
        List<String> cutoverRegions,
        @Nullable String error,
        List<String> heldRegions,
        @Nullable Fallback fallback,
        long rollbackSeqNo,
        Map<String, Integer> missedGenerations,
        long sourceFilterSeqNo) {

    public Rebuild {
        // A catalog of format version 2 lacks the component.
        heldRegions = Objects.requireNonNullElse(heldRegions, List.of());
        // A catalog of release 0.2.0 lacks the component.
        missedGenerations = Objects.requireNonNullElse(missedGenerations, Map.of());
    }

    /** Creates a rebuild whose {@code _source} filter has not taken effect early. */
    public Rebuild(
            int generation,
            State state,
            boolean manualCutover,
            List<String> cutoverRegions,
            @Nullable String error,
            List<String> heldRegions,
            @Nullable Fallback fallback,
            long rollbackSeqNo,
            Map<String, Integer> missedGenerations) {
        this(
                generation,
                state,
                manualCutover,
                cutoverRegions,
                error,
                heldRegions,
                fallback,
                rollbackSeqNo,
                missedGenerations,
                0);
    }

    /**
     * The target before a rebuild.
     *
     * @param retentionMillis how long the regions that have switched keep it current after the last cutover; null if they
     *     delete it
     * @param previousGenerationNumber the fallback of the manual cutover that this rebuild has interrupted, which is the
     *     fallback again if this rebuild fails or is aborted; 0 if there is none, or once a region has switched
     * @param strictGenerationNumber the generation that such an interrupted cutover had retained, so that its {@code dynamic: strict}
     *     stays enforced; otherwise 0
     */
    public record Fallback(
            int generationNumber,
            @Nullable Long retentionMillis,
            int previousGenerationNumber,
            int strictGenerationNumber) {
        public Fallback(int generationNumber, @Nullable Long retentionMillis, int previousGenerationNumber) {
            this(generationNumber, retentionMillis, previousGenerationNumber, 0);
        }
    }

    public Rebuild withGeneration(int publicNumber) {
        return new Rebuild(
                publicNumber,
                state,
                manualCutover,
                cutoverRegions,
                error,
                heldRegions,
                fallback,
                rollbackSeqNo,
                missedGenerations,
                sourceFilterSeqNo);
    }

    public Rebuild withFallback(@Nullable Fallback newFallback) {
        return new Rebuild(
                generation,
                state,
                manualCutover,
                cutoverRegions,
                error,
                heldRegions,
                newFallback,
                rollbackSeqNo,
                missedGenerations,
                sourceFilterSeqNo);
    }

    public Rebuild withSourceFilterSeqNo(long seqNo) {
        return new Rebuild(
                generation,
                state,
                manualCutover,
                cutoverRegions,
                error,
                heldRegions,
                fallback,
                rollbackSeqNo,
                missedGenerations,
                seqNo);
    }

    public Rebuild withMissedGenerations(Map<String, Integer> newMissedGenerations) {
        return new Rebuild(
                generation,
                state,
                manualCutover,
                cutoverRegions,
                error,
                heldRegions,
                fallback,
                rollbackSeqNo,
                newMissedGenerations,
                sourceFilterSeqNo);
    }

    /** Returns this rebuild with the new {@code region} released exactly if {@code templateRegion} is. */
    public Rebuild addRegion(String region, String templateRegion) {
        UnaryOperator<List<String>> adder = regions -> regions.contains(templateRegion)
                ? Stream.concat(regions.stream(), Stream.of(region)).toList()
                : regions;
        Map<String, Integer> newMissedGenerations = new TreeMap<>(missedGenerations);
        newMissedGenerations.compute(region, (_, _) -> missedGenerations.get(templateRegion));
        return new Rebuild(
                generation,
                state,
                manualCutover,
                adder.apply(cutoverRegions),
                error,
                adder.apply(heldRegions),
                fallback,
                rollbackSeqNo,
                newMissedGenerations,
                sourceFilterSeqNo);
    }

    /** Returns whether {@code region} may switch to the target generation of the index once it is ready. */
    public boolean allowsCutover(String region) {
        return state == State.STARTED
                ? !manualCutover || cutoverRegions.contains(region)
                : !heldRegions.contains(region);
    }

    /** Returns this rebuild with only {@code regions}, of which those that match {@code allowed} may also switch. */
    public Rebuild allowCutover(List<String> regions, Predicate<String> allowed) {
        List<String> allowedRegions =
                regions.stream().filter(allowed.or(this::allowsCutover)).toList();
        boolean started = state == State.STARTED;
        Map<String, Integer> newMissedGenerations = new TreeMap<>(missedGenerations);
        newMissedGenerations.keySet().retainAll(regions);
        return new Rebuild(
                generation,
                state,
                manualCutover,
                started && manualCutover ? allowedRegions : List.of(),
                error,
                heldRegions.stream()
                        .filter(region -> regions.contains(region) && (started || !allowedRegions.contains(region)))
                        .toList(),
                fallback,
                rollbackSeqNo,
                newMissedGenerations,
                sourceFilterSeqNo);
    }

    /** A rebuild stays {@code STARTED} after its cutovers; the active generations show those. */
    public enum State {
        STARTED,
        FAILED,
        ABORTED
    }
}
