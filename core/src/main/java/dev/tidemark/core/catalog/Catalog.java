package dev.tidemark.core.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.FormatVersion;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The whole control-plane state, as of the catalog record at {@code seqNo}. Immutable; only home derives a new one.
 *
 * @param settings the cluster settings that an operator changed at run time
 * @param clusterVersion the committed version; see {@link #supports}
 * @param writeHold null if home accepts writes. It needs no cluster version, because the backups of every release get it.
 * @param deletedIndexes those that can be restored, in the order of their deletion
 * @param knownLossSeqNo another history that ends before this position has had its write hold, or the operator has declined one
 * @param exactVersionsSeqNo where cluster version 0.5 began, or 0. An earlier write may have stored its {@code _version} as its external version.
 * @param lastRecovery null unless the write hold of a restore has ended. Release 0.4.0 drops it.
 */
public record Catalog(
        long seqNo,
        History history,
        Topology topology,
        List<IndexMetadata> indexes,
        Settings settings,
        ClusterVersion clusterVersion,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable WriteHold writeHold,
        List<DeletedIndex> deletedIndexes,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long knownLossSeqNo,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long exactVersionsSeqNo,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable CompletedRecovery lastRecovery) {
    /** The version of the files that hold a catalog: the document store, Raft entries, the channel's segments and the register. */
    public static final FormatVersion FORMAT_VERSION = new FormatVersion(2, ClusterVersion.LATEST.getFormatVersion());

    public Catalog {
        // Catalogs of release 0.3.0 and earlier lack these components.
        clusterVersion = Objects.requireNonNullElse(clusterVersion, ClusterVersion.V0_3);
        deletedIndexes = Objects.requireNonNullElse(deletedIndexes, List.of());
    }

    /** Returns a catalog of the latest cluster version that has no predecessor. A successor comes from the {@code with} methods, which keep the other components. */
    public static Catalog create(
            long seqNo, History history, Topology topology, List<IndexMetadata> indexes, Settings settings) {
        return new Catalog(
                seqNo, history, topology, indexes, settings, ClusterVersion.LATEST, null, List.of(), 0, 0, null);
    }

    /** Returns the catalog before the first record. */
    public static Catalog createEmpty(Topology topology) {
        return create(0, History.EMPTY, topology, List.of(), Settings.DEFAULTS).withClusterVersion(ClusterVersion.V0_3);
    }

    /** Returns whether the formats and behaviour of {@code version} may be used. No build without them ever receives such a catalog, or a record after it. */
    public boolean supports(ClusterVersion version) {
        return clusterVersion.isAtLeast(version);
    }

    /** Returns the history with a further epoch. It stores no {@code cause} in the catalog of a backup of release 0.3.0 or earlier. */
    public History extendHistory(long epochId, long firstSeqNo, EpochCause cause) {
        return history.appendEpoch(
                new History.Epoch(epochId, firstSeqNo, supports(ClusterVersion.V0_4) ? cause : null));
    }

    public Catalog withSeqNo(long newSeqNo) {
        return new Catalog(
                newSeqNo,
                history,
                topology,
                indexes,
                settings,
                clusterVersion,
                writeHold,
                deletedIndexes,
                knownLossSeqNo,
                exactVersionsSeqNo,
                lastRecovery);
    }

    public Catalog withHistory(History newHistory) {
        return new Catalog(
                seqNo,
                newHistory,
                topology,
                indexes,
                settings,
                clusterVersion,
                writeHold,
                deletedIndexes,
                knownLossSeqNo,
                exactVersionsSeqNo,
                lastRecovery);
    }

    public Catalog withTopology(Topology newTopology) {
        return new Catalog(
                seqNo,
                history,
                newTopology,
                indexes,
                settings,
                clusterVersion,
                writeHold,
                deletedIndexes,
                knownLossSeqNo,
                exactVersionsSeqNo,
                lastRecovery);
    }

    public Catalog withIndexes(List<IndexMetadata> newIndexes) {
        return new Catalog(
                seqNo,
                history,
                topology,
                newIndexes,
                settings,
                clusterVersion,
                writeHold,
                deletedIndexes,
                knownLossSeqNo,
                exactVersionsSeqNo,
                lastRecovery);
    }

    public Catalog withSettings(Settings newSettings) {
        return new Catalog(
                seqNo,
                history,
                topology,
                indexes,
                newSettings,
                clusterVersion,
                writeHold,
                deletedIndexes,
                knownLossSeqNo,
                exactVersionsSeqNo,
                lastRecovery);
    }

    public Catalog withWriteHold(@Nullable WriteHold newWriteHold) {
        return new Catalog(
                seqNo,
                history,
                topology,
                indexes,
                settings,
                clusterVersion,
                newWriteHold,
                deletedIndexes,
                knownLossSeqNo,
                exactVersionsSeqNo,
                lastRecovery);
    }

    public Catalog withClusterVersion(ClusterVersion newClusterVersion) {
        return new Catalog(
                seqNo,
                history,
                topology,
                indexes,
                settings,
                newClusterVersion,
                writeHold,
                deletedIndexes,
                knownLossSeqNo,
                !supports(ClusterVersion.V0_5) && newClusterVersion.isAtLeast(ClusterVersion.V0_5)
                        ? seqNo
                        : exactVersionsSeqNo,
                lastRecovery);
    }

    public Catalog withDeletedIndexes(List<DeletedIndex> newDeletedIndexes) {
        return new Catalog(
                seqNo,
                history,
                topology,
                indexes,
                settings,
                clusterVersion,
                writeHold,
                newDeletedIndexes,
                knownLossSeqNo,
                exactVersionsSeqNo,
                lastRecovery);
    }

    public Catalog withKnownLossSeqNo(long newKnownLossSeqNo) {
        return new Catalog(
                seqNo,
                history,
                topology,
                indexes,
                settings,
                clusterVersion,
                writeHold,
                deletedIndexes,
                newKnownLossSeqNo,
                exactVersionsSeqNo,
                lastRecovery);
    }

    public Catalog withLastRecovery(CompletedRecovery newLastRecovery) {
        return new Catalog(
                seqNo,
                history,
                topology,
                indexes,
                settings,
                clusterVersion,
                writeHold,
                deletedIndexes,
                knownLossSeqNo,
                exactVersionsSeqNo,
                newLastRecovery);
    }

    /** Returns what a shard's stream carries: of the indexes, only those whose definition this record changes, without their generations. */
    public Catalog withoutDefinitions() {
        return withIndexes(indexes.stream()
                        .filter(index -> index.changes().definitionSeqNo() == seqNo)
                        .map(index -> index.withGenerations(List.of(), Map.of(), null))
                        .toList())
                .withDeletedIndexes(List.of());
    }

    /** Returns the catalog at {@code newSeqNo}, in which {@code replacement} replaces the index with its id. */
    public Catalog replaceIndex(IndexMetadata replacement, long newSeqNo) {
        List<IndexMetadata> newIndexes = indexes.stream()
                .map(index -> index.id() == replacement.id() ? replacement : index)
                .toList();
        return withSeqNo(newSeqNo).withIndexes(newIndexes);
    }

    /** Returns the index that has {@code name} as its name or as an alias. */
    public Optional<IndexMetadata> findIndex(String name) {
        return indexes.stream()
                .filter(index -> index.name().equals(name) || index.aliases().contains(name))
                .findFirst();
    }

    public Optional<IndexMetadata> findIndex(long id) {
        return indexes.stream().filter(index -> index.id() == id).findFirst();
    }

    /** Returns {@link ChangePositions#definitionSeqNo} of an index, or 0 if this catalog lacks it. */
    public long getDefinitionSeqNo(long indexId) {
        return findIndex(indexId)
                .map(index -> index.changes().definitionSeqNo())
                .orElse(0L);
    }

    public Optional<DeletedIndex> findDeletedIndex(long id) {
        return deletedIndexes.stream()
                .filter(deleted -> deleted.index().id() == id)
                .findFirst();
    }

    /** Returns the deleted index, or throws status 404. */
    public DeletedIndex getDeletedIndex(String uuid) {
        return deletedIndexes.stream()
                .filter(deleted -> deleted.getQualifiedUuid().equals(uuid)
                        || (deleted.getUuid().equals(uuid)
                                && getUniqueUuid(deleted).equals(uuid)))
                .findFirst()
                .orElseThrow(() -> new ApiException(
                        404,
                        "resource_not_found_exception",
                        "no deleted index has the uuid [" + uuid + "]; see GET /_deleted_indices"));
    }

    /** Returns the uuid by which clients restore or purge {@code deleted}. The indexes that one recovery copies have the same start position. */
    public String getUniqueUuid(DeletedIndex deleted) {
        IndexMetadata index = deleted.index();
        boolean isAmbiguous = Stream.concat(
                        indexes.stream(), deletedIndexes.stream().map(DeletedIndex::index))
                .anyMatch(other -> other.id() != index.id() && other.getStartSeqNo() == index.getStartSeqNo());
        return isAmbiguous ? deleted.getQualifiedUuid() : deleted.getUuid();
    }

    /** Returns the ids of the indexes whose documents home stores, deleted or not. */
    public Set<Long> collectStoredIndexIds() {
        return Stream.concat(indexes.stream(), deletedIndexes.stream().map(DeletedIndex::index))
                .map(IndexMetadata::id)
                .collect(Collectors.toSet());
    }

    /** As {@link #getIndex}, but throws status 400 for an alias. */
    public IndexMetadata getConcreteIndex(String name) {
        IndexMetadata index = getIndex(name);
        if (!index.name().equals(name)) {
            throw ApiException.illegalArgument(
                    "[" + name + "] is an alias; name its index [" + index.name() + "] instead");
        }
        return index;
    }

    /** Returns the index, or throws the API's 404. */
    public IndexMetadata getIndex(String name) {
        return findIndex(name).orElseThrow(() -> ApiException.indexNotFound(name));
    }
}
