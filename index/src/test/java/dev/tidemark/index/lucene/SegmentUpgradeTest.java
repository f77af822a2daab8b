package dev.tidemark.index.lucene;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.index.store.ShardWriter;
import dev.tidemark.index.store.Snapshot;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class SegmentUpgradeTest extends UpdatedShardFixture {
    @Test
    void rewritesOldSegmentsOnceTheClusterVersionRises() throws IOException {
        node.setWritesNewFormats(false);
        try (ShardWriter writer = storage.openWriter(null)) {
            for (int i = 0; i < 100; i++) {
                writer.applyRecord(model.createPut("id-" + i), ShardWriter.Mode.BACKFILL);
            }
            assertThat(hasOldSegments(writer)).isTrue();

            node.setWritesNewFormats(true);
            // Its flush runs the policy, which an idle shard does only twice a minute.
            writer.applyRecord(model.createPut("last"), ShardWriter.Mode.BACKFILL);

            waitUntil(() -> !hasOldSegments(writer));
            assertCurrentDocuments(writer);
        }
    }

    private static boolean hasOldSegments(ShardWriter writer) throws IOException {
        try (Snapshot snapshot = writer.openSnapshot()) {
            return ((LuceneSnapshot) snapshot)
                    .getLeaves().stream().anyMatch(leaf -> MergeCodec.hasOldPostings(leaf.getFieldInfos()));
        }
    }
}
