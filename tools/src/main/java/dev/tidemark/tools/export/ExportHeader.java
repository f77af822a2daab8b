package dev.tidemark.tools.export;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.ChangePositions;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.protocol.history.CatalogTransition;
import dev.tidemark.protocol.history.EncodedCatalog;
import dev.tidemark.protocol.history.ServedIndex;
import dev.tidemark.protocol.home.ExportCoverage;
import dev.tidemark.tools.load.ExportChecksum;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The first line of an export, whose rows are the changes of {@code index} after {@code afterSeqNo} through {@code
 * watermark}, in the history of {@code epochs}.
 *
 * @param index with the layout of {@link #selectGeneration}
 * @param baseSeqNo the position at which the index had {@code baseIndex}, and the aliases were {@code baseIndexNamesByAlias}
 * @param baseIndex null if the index was created later
 * @param regionAliases those of every index. One that has moved is left to the export of its new index.
 * @param regionIndexNames those of every index; null in a file of release 0.3.0
 * @param fromLogNode whether the rows are those of a fenced log node, which may be newer than a region's
 * @param term the Raft term of that log node's last record
 * @param catalog that at {@code watermark}, without the other indexes; null from release 0.4.0
 * @param formerHome the backup's home, or the log node's; null if home has moved since the backup, and from release 0.4.0
 * @param baseCatalog the same at {@code baseSeqNo}, if it is known
 * @param coveredRelays see {@link ExportCoverage#coveredRelays}
 * @param gapSeqNo the region's read point, if the rows lack some writes after it; otherwise 0
 * @param lastMissingSeqNo the position through which the deletes were derived from the ids of the backup, or 0
 * @param unexportedChanges null unless {@code export} has written the file from a region
 * @param indexDeleted whether the log node has deleted the index. It then has no aliases, and the name under which it is to be loaded.
 */
public record ExportHeader(
        int formatVersion,
        long afterSeqNo,
        long watermark,
        List<History.Epoch> epochs,
        ServedIndex index,
        long baseSeqNo,
        @Nullable ServedIndex baseIndex,
        List<String> regionAliases,
        Map<String, String> baseIndexNamesByAlias,
        @Nullable List<String> regionIndexNames,

        @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
        boolean fromLogNode,

        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long term,
        @Nullable String formerHome,
        @Nullable EncodedCatalog catalog,
        @Nullable EncodedCatalog baseCatalog,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> coveredRelays,
        @JsonSetter(nulls = Nulls.AS_EMPTY) long gapSeqNo,
        @JsonSetter(nulls = Nulls.AS_EMPTY) long lastMissingSeqNo,
        @Nullable UnexportedChanges unexportedChanges,

        @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
        boolean indexDeleted) {
    static final int FORMAT_VERSION = ExportChecksum.FORMAT_VERSION;

    ExportCoverage createCoverage(boolean allowsMissingWrites) {
        Map<String, List<String>> relaysByRegion =
                catalog == null ? null : catalog.decodeCatalog().topology().collectVotingRelays();
        return new ExportCoverage(epochs, watermark, relaysByRegion, formerHome, null, allowsMissingWrites)
                .withGapSeqNo(gapSeqNo)
                .withCoveredRelays(coveredRelays);
    }

    /** Returns the position of the last change of the index's {@code setting}, or 0 if the file records none. */
    long getSettingSeqNo(String setting) {
        return decodeChanges().getSettingSeqNo(setting);
    }

    /** Also holds for an alias that the index has gained and lost again. */
    boolean hasChangedAlias(String alias, long afterSeqNo) {
        return decodeChanges().seqNosByAlias().getOrDefault(alias, 0L) > afterSeqNo;
    }

    private ChangePositions decodeChanges() {
        return catalog == null
                ? ChangePositions.NONE
                : catalog.decodeCatalog()
                        .findIndex(index.id())
                        .map(IndexMetadata::changes)
                        .orElse(ChangePositions.NONE);
    }

    /** Fails if home, which has this history through {@code sharedSeqNo}, may have documents whose deletes the backup could not show. */
    void checkDerivedDeletes(long sharedSeqNo) throws IOException {
        if (afterSeqNo < sharedSeqNo && sharedSeqNo < lastMissingSeqNo && index.id() <= sharedSeqNo) {
            throw new IOException(
                    "the export's backup ends at seq_no " + afterSeqNo + ", but home has documents through seq_no "
                            + sharedSeqNo
                            + ", whose deletes have left the relays' logs; pass the backup from which home was restored,"
                            + " or a new backup of home, as the --backup of 'recover' or 'export'");
        }
    }

    ExportHeader withOmissions(
            long newGapSeqNo, long newLastMissingSeqNo, @Nullable UnexportedChanges newUnexportedChanges) {
        return new ExportHeader(
                formatVersion,
                afterSeqNo,
                watermark,
                epochs,
                index,
                baseSeqNo,
                baseIndex,
                regionAliases,
                baseIndexNamesByAlias,
                regionIndexNames,
                fromLogNode,
                term,
                formerHome,
                catalog,
                baseCatalog,
                coveredRelays,
                newGapSeqNo,
                newLastMissingSeqNo,
                newUnexportedChanges,
                indexDeleted);
    }

    /** Returns the lost changes of the index's layouts, or null if the file lacks them. {@link ExportTarget} moves the aliases after the rows. */
    @Nullable
    CatalogTransition createTransition(long sharedSeqNo) {
        if (catalog == null) {
            return null;
        }
        Catalog survivor = removeAliases(catalog.decodeCatalog());
        Catalog base = baseCatalog == null || baseSeqNo != sharedSeqNo
                ? survivor.withIndexes(List.of())
                : removeAliases(baseCatalog.decodeCatalog()).withSettings(survivor.settings());
        return CatalogTransition.create(base, survivor, sharedSeqNo);
    }

    private static Catalog removeAliases(Catalog catalog) {
        return catalog.withIndexes(catalog.indexes().stream()
                .map(index -> index.withAliases(List.of(), Map.of(), 0)
                        .withChanges(index.changes()
                                .recordAliases(index.changes().seqNosByAlias().keySet(), 0)))
                .toList());
    }

    /** Returns the generation whose {@code _source} filter applies in {@code region}, even if that has yet to switch to it. */
    static Generation selectGeneration(IndexMetadata index, String region) {
        return index.findPendingGeneration(region).orElseGet(() -> index.getActiveGeneration(region));
    }

    /** Returns the {@link #index} of an export from {@code region}. */
    static ServedIndex describeIndex(Catalog catalog, String indexName, String region) {
        IndexMetadata index = catalog.getIndex(indexName);
        return ServedIndex.describeIndex(index, selectGeneration(index, region));
    }

    static EncodedCatalog encodeWithOneIndex(Catalog catalog, long indexId) {
        return EncodedCatalog.encodeCatalog(
                catalog.withIndexes(catalog.findIndex(indexId).stream().toList())
                        .withDeletedIndexes(List.of()));
    }
}
