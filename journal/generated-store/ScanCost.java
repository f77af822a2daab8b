import dev.tidemark.channel.backfill.BackfillRequest;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.core.record.RecordCodec;
import dev.tidemark.core.record.Tick;
import dev.tidemark.home.catalog.CatalogEditor;
import dev.tidemark.home.consensus.LogPosition;
import dev.tidemark.home.store.AppliedState;
import dev.tidemark.home.store.DocumentStore;
import dev.tidemark.home.store.GeneratedRows;
import dev.tidemark.home.store.RangeScan;
import dev.tidemark.home.store.StoreUpdate;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;

/** Prints the time until the first chunk of a generated store, and the CPU time per listing. Arguments: DIRECTORY LISTING_COUNT. */
void main(String[] arguments) {
    long indexId = 1_000_000_001;
    Topology topology = new Topology("home", List.of());
    GeneratedRows rows = GeneratedRows.loadRows(new Settings(
            Map.of("store.generated_rows", "listings:" + arguments[1], "log.first_seq_no", Long.toString(indexId))));
    Catalog catalog = new CatalogEditor(Catalog.createEmpty(topology), indexId, Map.of())
            .createIndex("listings", new Layout(1, 0, false, "{}", "{}"));
    try (DocumentStore store = new DocumentStore(Path.of(arguments[0]), topology, 64 << 20, () -> {}, _ -> {}, rows)) {
        store.writeUpdates(List.of(new StoreUpdate(new AppliedState(new LogPosition(1, 1), indexId, Tick.ZERO, catalog), null)));
        long startNanos = System.nanoTime();
        while (true) {
            try {
                scanChunk(store, indexId, 0);
                break;
            } catch (ApiException _) {
                // The ids are still being sorted.
            }
        }
        System.out.printf("first chunk after %.1f s%n", (System.nanoTime() - startNanos) / 1e9);
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        long hash = 0;
        for (int round = 0; round < 4; round++) {
            long[] nanos = new long[3];
            long[] byteCounts = new long[2];
            long count = 0;
            while (count < 250_000) {
                long beforeScan = threads.getCurrentThreadCpuTime();
                RangeScan scan = scanChunk(store, indexId, hash);
                long afterScan = threads.getCurrentThreadCpuTime();
                byteCounts[0] += RecordCodec.encodeRecords(scan.records(), true).length;
                long afterDefault = threads.getCurrentThreadCpuTime();
                byteCounts[1] += RecordCodec.compressRecordsFast(scan.records()).length;
                nanos[2] += threads.getCurrentThreadCpuTime() - afterDefault;
                nanos[1] += afterDefault - afterScan;
                nanos[0] += afterScan - beforeScan;
                count += scan.records().size();
                hash = scan.range().end();
            }
            System.out.printf(
                    "per listing: scan %.1f us; compression %.1f us to %d bytes; fast compression %.1f us to %d bytes%n",
                    nanos[0] / 1e3 / count, nanos[1] / 1e3 / count, byteCounts[0] / count, nanos[2] / 1e3 / count, byteCounts[1] / count);
        }
    }
}

RangeScan scanChunk(DocumentStore store, long indexId, long hash) {
    return store.scanRange(new BackfillRequest(indexId, new HashRange(hash, HashRange.HASH_COUNT), 0, 0, 512 << 10), 0)
            .orElseThrow();
}
