package dev.tidemark.home.catalog;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.protocol.home.RebuildOptions;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Pauses and resumes the regions of a rebuild. A paused region builds nothing and does not switch. */
public record RebuildPauseEditor(CatalogEditor editor) {
    /** Applies to {@code region}, or to every region that is still building if that is null. */
    public Catalog setPaused(String indexName, @Nullable String region, boolean paused) {
        RebuildOptions.checkPauseSupported(editor.catalog());
        IndexMetadata index = editor.catalog().getIndex(indexName);
        CatalogEditor.getRebuild(index);
        if (region != null) {
            editor.checkRegion(region);
        }
        List<String> regions = index.listBuildingRegions().stream()
                .filter(building -> region == null || region.equals(building))
                .toList();
        if (regions.isEmpty() && paused) {
            throw CatalogEditor.createConflict(
                    index, "is not being rebuilt in " + (region == null ? "any region" : "region [" + region + "]"));
        }
        List<Generation> generations = index.generations().stream()
                .map(generation -> generation.withPausedRegions(index.listBuildingRegions().stream()
                        .filter(building -> regions.contains(building)
                                ? paused
                                : generation.pausedRegions().contains(building))
                        .filter(isBuilder(index, generation))
                        .toList()))
                .toList();
        return generations.equals(index.generations())
                ? editor.catalog()
                : editor.putRebuild(
                        index, generations, index.activeGenerations(), Objects.requireNonNull(index.rebuild()));
    }

    /** A region that has missed a generation builds that one, and then the target. */
    private static Predicate<String> isBuilder(IndexMetadata index, Generation generation) {
        return region -> generation.number() == index.getNextGeneration(region).number()
                || generation.number() == index.getTargetGeneration().number();
    }
}
