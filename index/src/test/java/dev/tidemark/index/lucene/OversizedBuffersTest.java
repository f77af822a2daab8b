package dev.tidemark.index.lucene;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.record.DocumentRecord.Put;
import dev.tidemark.core.record.Tick;
import dev.tidemark.core.resources.HeapPressure;
import dev.tidemark.core.resources.MemoryAccount;
import dev.tidemark.core.resources.MemoryPool;
import dev.tidemark.index.memory.MemoryReader;
import dev.tidemark.index.memory.Vocabularies;
import dev.tidemark.index.runtime.IndexMetrics;
import dev.tidemark.index.store.ShardState;
import dev.tidemark.index.store.ShardStorage;
import dev.tidemark.index.store.ShardWriter;
import dev.tidemark.index.store.ShardWriter.Mode;
import dev.tidemark.index.store.Snapshot;
import dev.tidemark.mapping.Schema;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.Term;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each node here has the smallest buffers, of 1 MB, and one permit. */
class OversizedBuffersTest {
    private static final long SMALL_HEAP_BYTES = 1 << 20;
    private static final Layout LAYOUT = new Layout(2, 0, false, "{}", """
            {"properties": {"text": {"type": "text"}, "numbers": {"type": "long", "index": false},
              "reviews": {"type": "nested", "properties": {"text": {"type": "text"}}}}}""");
    private static final String DISTINCT_TERMS = "{\"text\": \"" + joinWords(80_000) + "\"}";

    private final List<ShardStorage> storages = new ArrayList<>();

    @TempDir
    private Path path;

    @AfterEach
    void closeStorages() {
        storages.forEach(ShardStorage::close);
    }

    @Test
    void noSnapshotRetainsAnOversizedBuffer() throws IOException {
        ShardWriter writer = openStorage(createNode(SMALL_HEAP_BYTES), 0).openWriter(null);

        writer.applyRecord(createPut(DISTINCT_TERMS), Mode.LIVE);

        try (Snapshot snapshot = writer.openSnapshot()) {
            assertDocumentIsOnDisk(snapshot);
        }
    }

    /** In the second case the records fit the heap of one shard, and no shard has opened its writer yet. */
    @ParameterizedTest
    @CsvSource({"1, 1", "1024, 128"})
    void copiesTheOversizedRecordsOfACommitToDisk(long heapMegabytes, int shardCount) throws IOException {
        ShardStorage largeStorage = openStorage(createNode(1L << 30), 0);
        ShardWriter writer = largeStorage.openWriter(null);
        writer.applyRecord(createPut(DISTINCT_TERMS), Mode.LIVE);
        try (Snapshot snapshot = writer.openSnapshot()) {
            assertThat(hasMemorySegment(snapshot)).isTrue();
            largeStorage.writeCommit(snapshot, new ShardState(Tick.ZERO, History.EMPTY, 0, null, null), null);
        }
        largeStorage.close();

        LuceneNodeStorage node = createNode(heapMegabytes << 20);
        for (int shardNumber = 1; shardNumber < shardCount; shardNumber++) {
            openStorage(node, shardNumber);
        }
        ShardStorage storage = openStorage(node, 0);
        try (Snapshot snapshot = storage.openSnapshot(storage.loadCommits().getFirst())) {
            assertDocumentIsOnDisk(snapshot);
        }
    }

    /** The repeated values take under 2 MB in the buffer, but more as Lucene fields. */
    @ParameterizedTest
    @CsvSource({
        "LIVE, LIVE, 1, terms",
        "LIVE, LIVE, 1, nested",
        "LIVE, LIVE, 1, numbers",
        "BACKFILL, BACKFILL, 1, terms",
        "BACKFILL_ABSENT, BACKFILL_ABSENT, 4, terms",
        "LIVE, BACKFILL, 1, nested",
        "BACKFILL, LIVE, 1, nested"
    })
    void documentWaitsUntilTheOversizedBufferOfAnotherShardIsOnDisk(
            Mode firstMode, Mode secondMode, int threadCount, String kind) throws Exception {
        String source = switch (kind) {
            case "nested" -> "{\"reviews\": [" + repeatElement("{\"text\": \"" + joinWords(100) + "\"}", 200) + "]}";
            case "numbers" -> "{\"numbers\": [" + repeatElement("1", 40_000) + "]}";
            default -> DISTINCT_TERMS;
        };
        LuceneNodeStorage node = createNode(SMALL_HEAP_BYTES);
        node.setBackfillLimits(new BackfillLimits(SMALL_HEAP_BYTES, threadCount, 1));
        ShardWriter firstWriter = openStorage(node, 0).openWriter(null);
        ShardWriter secondWriter = openStorage(node, 1).openWriter(null);
        OversizedBuffers buffers = node.getOversizedBuffers();
        CompletableFuture<Void> flushStarted = new CompletableFuture<>();
        CompletableFuture<Void> flushAllowed = new CompletableFuture<>();
        node.setSegmentWarmer((shard, _) -> {
            if (shard.shardNumber() == 0) {
                flushStarted.complete(null);
                flushAllowed.join();
            }
        });

        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            Future<Integer> firstCount = executor.submit(() -> indexDocument(firstWriter, DISTINCT_TERMS, firstMode));
            Future<Integer> secondCount;
            try {
                UpdatedShardFixture.waitUntil(flushStarted::isDone);
                secondCount = executor.submit(() -> indexDocument(secondWriter, source, secondMode));
                UpdatedShardFixture.waitUntil(() -> secondCount.isDone() || buffers.getWaitingThreadCount() > 0);
                assertThat(secondCount).isNotDone();
                assertThat(listBlockingShards(node))
                        .isEqualTo(
                                firstMode != Mode.LIVE && secondMode == Mode.LIVE
                                        ? Set.of(new ShardId(1, 1, 0))
                                        : Set.of());
            } finally {
                flushAllowed.complete(null);
            }
            assertThat(List.of(firstCount.get(), secondCount.get())).containsOnly(1);
            assertThat(listBlockingShards(node)).isEmpty();
        }
    }

    @Test
    void liveRecordGetsThePermitBeforeAnEarlierBackfill() {
        OversizedBuffers buffers = new OversizedBuffers(
                MemoryAccount.createStandalone(MemoryPool.OVERSIZED_BUFFERS, SMALL_HEAP_BYTES),
                new HeapPressure(1L << 30, () -> 0),
                _ -> {});
        BufferSegment buffer = new BufferSegment(Schema.of(LAYOUT), new Vocabularies(), null);
        ShardId shard = new ShardId(1, 1, 0);
        List<Boolean> yieldingByGrant = new CopyOnWriteArrayList<>();

        try (ExecutorService executor = Executors.newCachedThreadPool();
                OversizedBuffers.Meter holder = buffers.openMeter(shard, true, buffer, 0)) {
            holder.accept(1L << 30);
            for (boolean yielding : List.of(true, false)) {
                int waitingCount = buffers.getWaitingThreadCount();
                executor.execute(() -> {
                    try (OversizedBuffers.Meter meter = buffers.openMeter(shard, yielding, buffer, 0)) {
                        meter.accept(1L << 30);
                        yieldingByGrant.add(yielding);
                    }
                });
                UpdatedShardFixture.waitUntil(() -> buffers.getWaitingThreadCount() > waitingCount);
            }
        }

        assertThat(yieldingByGrant).containsExactly(false, true);
    }

    @Test
    void largeRequestsAreRefusedWhileADocumentTakesMuchOfTheHeap() {
        HeapPressure pressure = new HeapPressure(512 << 20, () -> 0);
        BufferSegment buffer = new BufferSegment(Schema.of(LAYOUT), new Vocabularies(), null);

        try (OversizedBuffers.Meter meter = new OversizedBuffers(
                        MemoryAccount.createStandalone(MemoryPool.OVERSIZED_BUFFERS, SMALL_HEAP_BYTES),
                        pressure,
                        _ -> {})
                .openMeter(new ShardId(1, 1, 0), false, buffer, SMALL_HEAP_BYTES)) {
            meter.accept(50 << 20);
            assertThatCode(pressure::checkFreeHeap).doesNotThrowAnyException();
            meter.accept(50 << 20);
            assertThatThrownBy(pressure::checkFreeHeap).hasMessageContaining("large documents");
        }

        assertThatCode(pressure::checkFreeHeap).doesNotThrowAnyException();
    }

    private static Set<ShardId> listBlockingShards(LuceneNodeStorage node) {
        return Stream.of(new ShardId(1, 1, 0), new ShardId(1, 1, 1))
                .filter(node.getResources().getScheduler()::isBlocking)
                .collect(Collectors.toSet());
    }

    private static int indexDocument(ShardWriter writer, String source, Mode mode) throws IOException {
        writer.applyRecord(createPut(source), mode);
        try (Snapshot snapshot = writer.openSnapshot()) {
            assertThat(writer.getUnindexedDocumentError()).isNull();
            return snapshot.getDocumentCount();
        }
    }

    private static void assertDocumentIsOnDisk(Snapshot snapshot) throws IOException {
        assertThat(hasMemorySegment(snapshot)).isFalse();
        assertThat(((LuceneSnapshot) snapshot).getSearcher().getIndexReader().docFreq(new Term("text", "w79999")))
                .isOne();
    }

    private static boolean hasMemorySegment(Snapshot snapshot) {
        return ((LuceneSnapshot) snapshot)
                .getLeaves().stream().anyMatch(leaf -> FilterLeafReader.unwrap(leaf) instanceof MemoryReader);
    }

    private LuceneNodeStorage createNode(long heapBytes) {
        return new LuceneNodeStorage(
                path,
                IndexMetrics.registerMeters(new SimpleMeterRegistry()),
                TestResources.createResources(heapBytes),
                LuceneNodeStorage.ReadOptions.NONE);
    }

    private ShardStorage openStorage(LuceneNodeStorage node, int shardNumber) throws IOException {
        ShardStorage storage = node.openShard(new ShardId(1, 1, shardNumber), LAYOUT, _ -> {});
        storages.add(storage);
        storage.loadCommits();
        return storage;
    }

    private static Put createPut(String source) {
        return new Put(1, 1, "id", 1, source.getBytes(UTF_8));
    }

    private static String joinWords(int wordCount) {
        return IntStream.range(0, wordCount).mapToObj(number -> "w" + number).collect(Collectors.joining(" "));
    }

    private static String repeatElement(String element, int count) {
        return String.join(",", Collections.nCopies(count, element));
    }
}
