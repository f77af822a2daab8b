package dev.tidemark.home.leader;

import dev.tidemark.channel.readpoint.RegionStatus;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.Generation;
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
        if (exposingRegions.isEmpty()) {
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

    /** Returns the regions that may return a field which the target generation hides. A region that is cut off stays one until it has caught up. */
    List<String> listExposingRegions(Catalog catalog, IndexMetadata index) {
        return catalog.topology().listRegions().stream()
                .filter(region -> mayExposeFields(index, region))
                .toList();
    }

    private boolean mayExposeFields(IndexMetadata index, String region) {
        Rebuild rebuild = CatalogEditor.getRebuild(index);
        boolean isAnnounced = rebuild.sourceFilterSeqNo() > 0;
        RegionStatus status = regions.findNewestStatus(region).orElse(null);
        Integer servedNumber = status == null ? null : status.generations().get(index.name());
        if (status == null || servedNumber == null) {
            return isAnnounced || exposesFields(index, region);
        }
        if (isAnnounced && rebuild.allowsCutover(region) && status.point().seqNo() >= rebuild.sourceFilterSeqNo()) {
            return false;
        }
        // The catalog drops a generation with the record of its last cutover, which the region passes later.
        return index.generations().stream()
                .filter(generation -> generation.publicNumber() == servedNumber)
                .findFirst()
                .map(served -> exposesFields(index, served))
                .orElseGet(() -> Schema.of(index.getTargetGeneration().layout()).hidesFields());
    }

    private static boolean exposesFields(IndexMetadata index, String region) {
        return exposesFields(index, index.getActiveGeneration(region));
    }

    private static boolean exposesFields(IndexMetadata index, Generation served) {
        return !MappingChanges.listExposedPatterns(
                        Schema.of(index.getTargetGeneration().layout()), Schema.of(served.layout()))
                .isEmpty();
    }

    private boolean isAwaited(String region, long seqNo) {
        return regions.findRecentStatus(region)
                .map(status -> status.point().seqNo() < seqNo)
                .orElseGet(() -> regions.isReachable(region));
    }
}
