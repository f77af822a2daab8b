package dev.tidemark.tools.export;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.protocol.history.BackupContents;
import dev.tidemark.protocol.history.RegionHistory;
import dev.tidemark.protocol.history.ServedIndex;
import dev.tidemark.tools.client.RestTarget;
import java.io.IOException;
import java.io.Writer;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Writes the changes of one index that the store of a fenced log node holds beyond the history that it shares with home. Not thread-safe. */
public final class LogNodeExport {
    private final BackupContents store;
    private final ExportHeader header;

    /** Fails if home has every record of {@code store}, whose last record has the Raft term {@code term}. {@code log} receives what no export has. */
    public LogNodeExport(RestTarget gateway, BackupContents store, long term, String indexName, Consumer<String> log)
            throws IOException {
        this.store = store;
        Catalog catalog = store.readCatalog();
        RegionHistory home = IndexExport.fetchHomeHistory(gateway);
        long sharedSeqNo = catalog.history().findCommonSeqNo(store.getSeqNo(), new History(home.epochs()));
        if (sharedSeqNo == store.getSeqNo()) {
            throw new IOException("home has every record of the log node, through seq_no " + sharedSeqNo);
        }
        List<ServedIndex> indexes =
                ServedIndex.describeIndexes(catalog, catalog.topology().homeRegion());
        var recovery = new EarlierRecovery(
                home.catalog() == null ? null : home.catalog().decodeCatalog().lastRecovery(), sharedSeqNo);
        List<String> deletedNames = home.indexes().stream()
                .filter(index -> index.id() <= sharedSeqNo
                        || (index.isRestoredAfter(sharedSeqNo) && recovery.hasLoadedIndex(index)))
                .filter(index -> catalog.findIndex(index.id()).isEmpty())
                .map(ServedIndex::name)
                .toList();
        if (!deletedNames.isEmpty()) {
            log.accept("the log node has deleted the indexes " + deletedNames
                    + ", which home has; no file has their last writes."
                    + " Delete them again, unless the export of a new index replaces them");
        }
        ServedIndex exported = IndexExport.selectIndex(indexes, indexName, "the log node");
        header = new ExportHeader(
                ExportHeader.FORMAT_VERSION,
                sharedSeqNo,
                store.getSeqNo(),
                catalog.history().epochs(),
                exported,
                0,
                null,
                indexes.stream().flatMap(index -> index.aliases().stream()).toList(),
                Map.of(),
                indexes.stream().map(ServedIndex::name).toList(),
                true,
                term,
                catalog.topology().homeRegion(),
                ExportHeader.encodeWithOneIndex(catalog, exported.id()),
                null,
                List.of(),
                0,
                0,
                null);
    }

    /** Returns a summary of the rows. */
    public String writeRows(Writer output) throws IOException {
        ExportWriter writer = new ExportWriter(output, header);
        store.scanDocuments(header.index().id(), records -> {
            for (DocumentRecord record : records) {
                if (record.seqNo() > header.afterSeqNo()) {
                    writer.writeRecord(record);
                }
            }
        });
        return writer.writeTrailer();
    }
}
