package dev.tidemark.mapping;

import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.Rebuild;
import java.util.Optional;

/** Decides when a rebuild suspends {@code dynamic: strict} of an older generation. */
public final class StrictWaiver {
    private StrictWaiver() {}

    /**
     * Returns whether writes may violate {@code dynamic: strict} of {@code generation}, so that a region that has yet to switch does not
     * make new fields unwritable. No rollback may return to such a generation, so only a pure addition of fields gives up its rollback.
     * A generation that would return a field which the newest one hides stays strict.
     */
    public static boolean isStrictWaived(IndexMetadata index, Generation generation) {
        return mayViolateStrict(index, generation)
                && MappingChanges.listExposedPatterns(
                                Schema.of(index.getNewestActiveGeneration().layout()), Schema.of(generation.layout()))
                        .isEmpty();
    }

    /** Returns whether documents may violate {@code dynamic: strict} of {@code generation}. They remain if a later rebuild ends the waiver. */
    public static boolean mayViolateStrict(IndexMetadata index, Generation generation) {
        if (generation.publicNumber() >= index.getNewestActiveGeneration().publicNumber()
                || keepsStrict(index, generation.number())) {
            return false;
        }
        Rebuild rebuild = index.rebuild();
        if (rebuild == null || rebuild.fallback() == null) {
            // A rebuild of release 0.1.0 names no fallback, and can be rolled back nevertheless.
            return rebuild == null || rebuild.state() != Rebuild.State.STARTED || rebuild.rollbackSeqNo() > 0;
        }
        return (rebuild.fallback().generationNumber() != generation.number()
                        && rebuild.fallback().previousGenerationNumber() != generation.number())
                || MappingChanges.extendsStrictMappings(
                        generation.layout(), index.getNewestActiveGeneration().layout());
    }

    /** Returns whether generation {@code number} is a rollback's target, or is retained for one, or was until a later rebuild began. */
    public static boolean keepsStrict(IndexMetadata index, int number) {
        return index.isRollbackGeneration(number)
                || Optional.ofNullable(index.rebuild())
                        .map(Rebuild::fallback)
                        .filter(fallback -> fallback.strictGenerationNumber() == number)
                        .isPresent();
    }
}
