package dev.tidemark.home;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.DeletedIndex;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.config.Topology;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DiskSpaceMonitorTest {
    @Test
    void namesTheDeletedIndexesOnlyOnANearlyFullDisk() {
        var deleted = new DeletedIndex(new IndexMetadata(7, "items", List.of(), Map.of(), null), 1, 0, 1, 0);
        Catalog catalog = Catalog.createEmpty(new Topology("us", List.of())).withDeletedIndexes(List.of(deleted));

        assertThat(DiskSpaceMonitor.findWarning(4L << 30, 50L << 30, catalog).orElseThrow())
                .contains("items (uuid 7)", "DELETE /_deleted_indices");
        assertThat(DiskSpaceMonitor.findWarning(5L << 30, 50L << 30, catalog)).isEmpty();
        assertThat(DiskSpaceMonitor.findWarning(10L << 30, 500L << 30, catalog)).isEmpty();
    }
}
