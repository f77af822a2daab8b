package dev.tidemark.index.lucene;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.index.memory.RandomDocuments;
import dev.tidemark.mapping.Schema;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class BufferedIndexTest {
    private final Schema schema = Schema.of(RandomDocuments.LAYOUT);
    private final CompletableFuture<Boolean> flushesAllowed = new CompletableFuture<>();
    private final List<AutoCloseable> resources = new ArrayList<>();

    @AfterEach
    void closeResources() throws Exception {
        flushesAllowed.complete(true);
        for (AutoCloseable resource : resources) {
            resource.close();
        }
    }

    @Test
    void defersAFifthConcurrentFlushOnlyIfItsBufferIsSmall() throws IOException {
        for (int i = 0; i < 4; i++) {
            waitUntilFlushStarts(createIndex(1));
        }
        BufferedIndex small = createIndex(1);
        BufferedIndex large = createIndex(50_000);
        small.tryStartFlush();
        large.tryStartFlush();
        assertThat(small.isFlushing()).isFalse();
        assertThat(large.isFlushing()).isTrue();

        flushesAllowed.complete(true);
        waitUntilFlushStarts(small);
    }

    private static void waitUntilFlushStarts(BufferedIndex index) {
        await().pollInSameThread().atMost(Duration.ofMinutes(1)).until(() -> {
            index.tryStartFlush();
            return index.isFlushing();
        });
    }

    private BufferedIndex createIndex(int documentCount) throws IOException {
        IndexWriter writer = new IndexWriter(
                new ByteBuffersDirectory(),
                new IndexWriterConfig(schema.getAnalyzer()).setIndexSort(schema.getIndexSort()));
        BufferedIndex index = new BufferedIndex(
                writer,
                schema,
                () -> DirectoryReader.open(writer),
                flush -> {
                    flushesAllowed.join();
                    flush.run();
                },
                _ -> {},
                (_, failure) -> {
                    throw failure;
                });
        resources.add(index::close);
        resources.add(writer);
        for (int seqNo = 1; seqNo <= documentCount; seqNo++) {
            index.applyRecord(
                    new DocumentRecord.Put(seqNo, 1, "id" + seqNo, 1, "{}".getBytes(UTF_8)),
                    true,
                    false,
                    Long.MAX_VALUE);
        }
        return index;
    }
}
