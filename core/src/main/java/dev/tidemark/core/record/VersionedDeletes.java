package dev.tidemark.core.record;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.ClusterVersion;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.WrittenPaths;
import java.util.stream.Stream;

/**
 * Tells the tombstones of deletes with an external version from those to which an earlier release has given their {@code _version} as one.
 *
 * @param separateVersionsSeqNo every later record keeps its external version apart from {@code _version}, as from cluster version 0.4
 * @param exactVersionsSeqNo where cluster version 0.5 began
 */
public record VersionedDeletes(long separateVersionsSeqNo, long exactVersionsSeqNo) {
    public static VersionedDeletes fromCatalog(Catalog catalog) {
        return new VersionedDeletes(
                catalog.supports(ClusterVersion.V0_4) ? findSeparateVersionsSeqNo(catalog) : Long.MAX_VALUE,
                getExactSeqNo(catalog));
    }

    private static long getExactSeqNo(Catalog catalog) {
        return catalog.supports(ClusterVersion.V0_5) ? catalog.exactVersionsSeqNo() : Long.MAX_VALUE;
    }

    /** Release 0.4.0 did not record where its cluster version began. Each index, generation or epoch with a feature of it lies after that. */
    private static long findSeparateVersionsSeqNo(Catalog catalog) {
        return Stream.of(
                        catalog.indexes().stream()
                                .filter(index -> !index.writtenPaths().equals(WrittenPaths.ALL))
                                .map(IndexMetadata::id),
                        catalog.indexes().stream()
                                .flatMap(index -> index.generations().stream())
                                .filter(generation -> generation.layout().indexingVersion() >= 4)
                                .map(Generation::beginSeqNo),
                        catalog.history().epochs().stream()
                                .filter(epoch -> epoch.cause() != null)
                                .map(History.Epoch::firstSeqNo))
                .flatMap(seqNos -> seqNos)
                .reduce(getExactSeqNo(catalog), Math::min);
    }

    /** Returns whether the delete at {@code seqNo} certainly had an external version. Under 0.4, a null row of load left version 0. */
    public boolean isVersioned(long seqNo, ExternalVersion external) {
        return external.origin() == ExternalVersion.Origin.LAST_WRITE
                && seqNo > (external.value() > 0 ? separateVersionsSeqNo : exactVersionsSeqNo);
    }
}
