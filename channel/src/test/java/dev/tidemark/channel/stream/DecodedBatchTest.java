package dev.tidemark.channel.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.record.Batch;
import dev.tidemark.core.record.CatalogRecord;
import dev.tidemark.core.record.LogRecord;
import dev.tidemark.core.record.RecordCodec;
import dev.tidemark.core.record.Tick;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DecodedBatchTest {
    @Test
    void passesShardsTheHistoryOfACatalogWithoutItsDefinitions() {
        Layout layout = new Layout(1, 0, false, "x".repeat(1 << 20), "{}");
        IndexMetadata index = new IndexMetadata(
                1, "items", List.of(new Generation(1, 1, layout, Generation.Source.HOME, Map.of())), Map.of(), null);
        Catalog catalog = Catalog.create(
                1, History.EMPTY.appendEpoch(7, 1), new Topology("us", List.of()), List.of(index), Settings.DEFAULTS);

        List<LogRecord> records = DecodedBatch.decodeBatch(
                        Batch.encodeRecords(List.of(new CatalogRecord(catalog), new Tick(2, 1, 1))))
                .records();

        assertThat(RecordCodec.encodeRecords(records, false).length).isLessThan(1024);
        assertThat(((CatalogRecord) records.getFirst()).catalog().history()).isEqualTo(catalog.history());
    }
}
