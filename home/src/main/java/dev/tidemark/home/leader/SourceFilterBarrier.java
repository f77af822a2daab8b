package dev.tidemark.home.leader;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.ClusterVersion;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.Rebuild;
import dev.tidemark.home.catalog.CatalogEditor;
import dev.tidemark.mapping.MappingChanges;
import dev.tidemark.mapping.Schema;
import java.util.List;
import java.util.Optional;

/**
 * Delays a cutover that hides fields until the other connected regions hide them too, whatever their lag. The regions pass one record at different
 * times, so the target's {@code _source} filter takes effect with an earlier catalog.
 */
record SourceFilterBarrier(RegionMonitor regions) {
    /** Returns the catalog that replaces the cutover of {@code region} to the target generation, or empty if that may proceed. */
    Optional<Catalog> planDelay(CatalogEditor editor, IndexMetadata index, String region) {
        Catalog catalog = editor.catalog();
        Rebuild rebuild = CatalogEditor.getRebuild(index);
        List<String> exposingRegions = index.listBuildingRegions().stream()
                .filter(other -> !other.equals(region) && rebuild.allowsCutover(other) && exposesFields(index, other))
                .toList();
        if (exposingRegions.isEmpty() || !catalog.supports(ClusterVersion.V0_4)) {
            return Optional.empty();
        }
        if (rebuild.sourceFilterSeqNo() == 0) {
            return Optional.of(catalog.replaceIndex(
                    index.withGenerations(
                            index.generations(),
                            index.activeGenerations(),
                            rebuild.withSourceFilterSeqNo(editor.seqNo())),
                    editor.seqNo()));
        }
        return exposingRegions.stream().anyMatch(other -> isAwaited(other, rebuild.sourceFilterSeqNo()))
                ? Optional.of(catalog)
                : Optional.empty();
    }

    private static boolean exposesFields(IndexMetadata index, String region) {
        return !MappingChanges.listExposedPatterns(
                        Schema.of(index.getTargetGeneration().layout()),
                        Schema.of(index.getActiveGeneration(region).layout()))
                .isEmpty();
    }

    private boolean isAwaited(String region, long seqNo) {
        return regions.findRecentStatus(region)
                .map(status -> status.point().seqNo() < seqNo)
                .orElseGet(() -> regions.isReachable(region));
    }
}
