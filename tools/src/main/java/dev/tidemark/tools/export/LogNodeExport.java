package dev.tidemark.tools.export;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.IndexMetadata;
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
        var deletions = new FencedDeletions(catalog, home, sharedSeqNo);
        deletions.listSteps().forEach(log);
        IndexMetadata retained = catalog.findIndex(indexName).isPresent()
                ? null
                : deletions.findRetainedIndex(indexName).orElse(null);
        Catalog exportedCatalog = retained == null ? catalog : catalog.withIndexes(List.of(retained));
        ServedIndex exported = IndexExport.selectIndex(
                ServedIndex.describeIndexes(exportedCatalog, catalog.topology().homeRegion()),
                retained == null ? indexName : retained.name(),
                "the log node");
        if (retained != null) {
            log.accept("load the file of this deleted index with --index " + retained.name());
        }
        header = new ExportHeader(
                ExportHeader.FORMAT_VERSION,
                sharedSeqNo,
                store.getSeqNo(),
                catalog.history().epochs(),
                ExportHeader.describeIndex(
                        exportedCatalog, exported.name(), catalog.topology().homeRegion()),
                0,
                null,
                indexes.stream().flatMap(index -> index.aliases().stream()).toList(),
                Map.of(),
                indexes.stream().map(ServedIndex::name).toList(),
                true,
                term,
                catalog.topology().homeRegion(),
                ExportHeader.encodeWithOneIndex(exportedCatalog, exported.id()),
                null,
                List.of(),
                0,
                0,
                null,
                retained != null);
    }

    /** Returns a summary of the rows. */
    public String writeRows(Writer output) throws IOException {
        ExportWriter writer = new ExportWriter(output, header, store.readCatalog());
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
