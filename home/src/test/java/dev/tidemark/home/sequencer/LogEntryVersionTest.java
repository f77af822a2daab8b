package dev.tidemark.home.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.ClusterVersion;
import dev.tidemark.core.record.Batch;
import dev.tidemark.core.record.CatalogRecord;
import dev.tidemark.core.record.Tick;
import dev.tidemark.home.TestTopology;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LogEntryVersionTest {
    /** Release 0.3.0 reads the versions 2 and 3. */
    @ParameterizedTest
    @CsvSource({"V0_3, 3", "V0_4, 4", "V0_5, 5", "V0_6, 6"})
    void followsTheClusterVersionOfItsCatalog(ClusterVersion clusterVersion, byte expectedFormatVersion) {
        Catalog catalog =
                Catalog.createEmpty(TestTopology.TOPOLOGY).withSeqNo(1).withClusterVersion(clusterVersion);
        Batch batch = Batch.encodeRecords(List.of(new CatalogRecord(catalog), new Tick(2, 1, 1)));

        byte[] encoded = new LogEntry(1, 0, batch, Map.of(), List.of()).encodeEntry();

        assertThat(encoded[0]).isEqualTo(expectedFormatVersion);
        assertThat(LogEntry.decodeEntry(encoded).batch().findCatalog()).contains(catalog);
    }
}
