package dev.tidemark.index.lucene;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.mapping.Schema;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.lucene.index.ConcurrentMergeScheduler;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.MergePolicy;
import org.apache.lucene.index.TieredMergePolicy;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.junit.jupiter.api.Test;

class WriterConfigsTest {
    @Test
    void mergeThatItsRunnerAbortsReleasesItsSegmentsAndKeepsTheWriter() throws IOException {
        Schema schema = Schema.of(new Layout(1, 0, false, "{}", "{}"));
        AtomicInteger abortCount = new AtomicInteger();
        List<Throwable> failures = new CopyOnWriteArrayList<>();
        WriterConfigs.MergeRunner runner = (_, _) -> {
            abortCount.incrementAndGet();
            throw new MergePolicy.MergeAbortedException();
        };
        IndexWriterConfig config =
                WriterConfigs.createConfig(schema, () -> true, new TieredMergePolicy(), runner, _ -> {}, failures::add);

        try (IndexWriter writer = new IndexWriter(new ByteBuffersDirectory(), config)) {
            for (int seqNo = 1; seqNo <= 30; seqNo++) {
                writer.addDocument(
                        schema.createDocument(new DocumentRecord.Put(seqNo, 1, "id" + seqNo, 1, "{}".getBytes(UTF_8))));
                writer.flush();
            }
            ((ConcurrentMergeScheduler) config.getMergeScheduler()).sync();

            assertThat(abortCount).hasPositiveValue();
            assertThat(writer.getMergingSegments()).isEmpty();
            assertThat(failures).isEmpty();
        }
    }
}
