package dev.tidemark.index.lucene;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.ExternalVersion;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.core.record.Tick;
import dev.tidemark.index.memory.RandomDocuments;
import dev.tidemark.index.runtime.IndexMetrics;
import dev.tidemark.index.segment.SegmentContent;
import dev.tidemark.index.store.Commit;
import dev.tidemark.index.store.ShardState;
import dev.tidemark.index.store.ShardStorage;
import dev.tidemark.index.store.ShardWriter;
import dev.tidemark.index.store.Snapshot;
import dev.tidemark.mapping.AnalysisBudget;
import dev.tidemark.mapping.StoredDocuments;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.index.CheckIndex;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.store.AlreadyClosedException;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FSDirectory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class LuceneWriterTest {
    private static final ShardId SHARD = new ShardId(RandomDocuments.INDEX_ID, 1, 0);
    private static final int ID_COUNT = 1500;

    /** A flush every hundred documents or so, so that flushes and merges overlap most ticks. */
    private static final long BUFFER_BYTES = 400 << 10;

    private record ExpectedSnapshot(Snapshot snapshot, Map<String, Long> seqNos) {}

    private final Random random = new Random(1);
    private final RandomDocuments generator = new RandomDocuments(random);
    private final List<Throwable> failures = new CopyOnWriteArrayList<>();
    private Map<String, Long> seqNos = new HashMap<>();
    private long seqNo;

    @TempDir
    private Path path;

    private LuceneNodeStorage node;
    private ShardStorage storage;

    @BeforeEach
    void openStorage() throws IOException {
        node = new LuceneNodeStorage(path, IndexMetrics.registerMeters(new SimpleMeterRegistry()));
        storage = node.openShard(SHARD, RandomDocuments.LAYOUT, failures::add);
        storage.loadCommits();
    }

    @AfterEach
    void closeStorage() {
        storage.close();
        assertThat(failures).isEmpty();
    }

    @Test
    void snapshotsAndCommitsAreExactThroughFlushesMergesAndRestarts() throws IOException {
        Commit commit = null;
        for (int restartCount = 0; restartCount < 3; restartCount++) {
            ArrayDeque<ExpectedSnapshot> held = new ArrayDeque<>();
            try (LuceneWriter writer = (LuceneWriter) storage.openWriter(commit)) {
                writer.setBufferBytes(BUFFER_BYTES);
                for (int tick = 0; tick < 100; tick++) {
                    applyRandomRecords(writer, tick % 40 != 20);
                    held.add(new ExpectedSnapshot(writer.openSnapshot(), Map.copyOf(seqNos)));
                    if (held.size() > 5) {
                        assertAndClose(held.remove());
                    }
                }
            }
            ExpectedSnapshot oldest = held.getFirst();
            commit = writeCommit(oldest.snapshot());
            for (ExpectedSnapshot expected : held) {
                assertAndClose(expected);
            }
            assertAndClose(new ExpectedSnapshot(storage.openSnapshot(commit), oldest.seqNos()));
            try (Directory directory = FSDirectory.open(getCommitPath(commit));
                    CheckIndex checker = new CheckIndex(directory)) {
                checker.setLevel(CheckIndex.Level.MIN_LEVEL_FOR_SLOW_CHECKS);
                assertThat(checker.checkIndex().clean).isTrue();
            }
            seqNos = new HashMap<>(oldest.seqNos());
        }
        try (var children = Files.list(path.resolve(SHARD.toString()))) {
            assertThat(children.map(child -> child.getFileName().toString()))
                    .allMatch(name -> name.startsWith("commit-"));
        }
    }

    @Test
    void compilesNoSearchAnalyzerWhileItAppliesARecord() throws IOException {
        String mappings = "{\"properties\": {\"text\": {\"type\": \"text\"}}}";
        String settings = "{\"analysis\": {\"filter\": {\"f\": {\"type\": \"synonym\", \"synonyms\": [\""
                + "coat, jacket\", \"".repeat(2_000) + "hat, cap\"]}}}}";
        storage.updateLayout(new Layout(1, 0, false, "{}", mappings), 1);
        var put = new DocumentRecord.Put(1, SHARD.indexId(), "id", 1, "{}".getBytes(StandardCharsets.UTF_8));

        try (ShardWriter writer = storage.openWriter(null)) {
            storage.updateLayout(new Layout(1, 0, false, settings, mappings), 2);
            long stepCount = AnalysisBudget.countSteps(
                    () -> assertThatNoException().isThrownBy(() -> writer.applyRecord(put, ShardWriter.Mode.LIVE)));

            assertThat(stepCount).isLessThan(1_000);
        }
    }

    /** The terms of this record would take 4 GB, twice the heap of the tests. Version 0.1.0 saved such records. */
    @Test
    void replaysARecordWithTooManyTokensUnindexed() throws IOException {
        String settings = """
                {"analysis": {"filter": {"prefixes": {"type": "edge_ngram", "max_gram": 255}},
                              "analyzer": {"default": {"tokenizer": "standard", "filter": "prefixes"}}}}""";
        String mappings = IntStream.range(0, 32)
                .mapToObj(index -> "\"f" + index + "\": {\"type\": \"text\"}")
                .collect(Collectors.joining(
                        ",", "{\"properties\": {\"text\": {\"type\": \"text\", \"fields\": {", "}}}}"));
        StringBuilder text = new StringBuilder();
        while (text.length() < 1_000_000) {
            text.append(text.length() % 256 == 0 ? ' ' : (char) ('a' + random.nextInt(26)));
        }
        byte[] source = ("{\"text\": \"" + text + "\"}").getBytes(StandardCharsets.UTF_8);
        storage.close();
        storage = node.openShard(SHARD, new Layout(1, 0, false, settings, mappings, 1), failures::add);
        storage.loadCommits();

        try (ShardWriter writer = storage.openWriter(null)) {
            writer.applyRecord(new DocumentRecord.Put(1, SHARD.indexId(), "id", 1, source), ShardWriter.Mode.LIVE);

            assertThat(writer.getUnindexedDocumentError()).contains("more than 16000000 tokens");
            try (Snapshot snapshot = writer.openSnapshot()) {
                assertThat(snapshot.getDocumentCount()).isOne();
            }
        }
    }

    @ParameterizedTest
    @EnumSource(ShardWriter.Mode.class)
    void keepsExternalVersionsInACommit(ShardWriter.Mode mode) throws IOException {
        List<DocumentRecord.Put> puts = Stream.of(
                        "500:last_write", "0:earlier_delete", "10:earlier_put", "499:last_write")
                .map(text -> new DocumentRecord.Put(
                        ++seqNo, SHARD.indexId(), text, 500, ExternalVersion.parseText(text), new byte[] {'{', '}'}))
                .toList();
        Commit commit;
        try (ShardWriter writer = storage.openWriter(null)) {
            for (DocumentRecord.Put put : puts) {
                writer.applyRecord(put, mode);
            }
            try (Snapshot snapshot = writer.openSnapshot()) {
                commit = writeCommit(snapshot);
            }
        }

        List<DocumentRecord.Put> storedPuts = new ArrayList<>();
        try (Snapshot snapshot = storage.openSnapshot(commit)) {
            for (LeafReader leaf : ((LuceneSnapshot) snapshot).getLeaves()) {
                for (int docId = 0; docId < leaf.maxDoc(); docId++) {
                    storedPuts.add(new StoredDocuments(leaf).readPut(docId, SHARD.indexId()));
                }
            }
        }
        assertThat(storedPuts).usingRecursiveFieldByFieldElementComparator().containsExactlyInAnyOrderElementsOf(puts);
    }

    @Test
    void replacesDocumentsWhoseIdsAreTooLongForATerm() throws IOException {
        String prefix = "x".repeat(40_000);
        try (LuceneWriter writer = (LuceneWriter) storage.openWriter(null)) {
            writer.applyRecord(generator.createPut(1, prefix + "a"), ShardWriter.Mode.LIVE);
            writer.applyRecord(generator.createPut(2, prefix + "b"), ShardWriter.Mode.LIVE);
            writer.applyRecord(generator.createPut(3, prefix + "a"), ShardWriter.Mode.LIVE);

            assertThat(writer.getUnindexedDocumentError()).isNull();
            assertAndClose(new ExpectedSnapshot(writer.openSnapshot(), Map.of(prefix + "a", 3L, prefix + "b", 2L)));
        }
    }

    @Test
    void snapshotsAdoptMergesWithoutFurtherRecords() throws IOException {
        try (LuceneWriter writer = (LuceneWriter) storage.openWriter(null)) {
            // Each snapshot of a backfill flushes one segment.
            while (!writer.hasReplacedSegments()) {
                writer.applyRecord(generator.createPut(++seqNo, "id-" + seqNo), ShardWriter.Mode.BACKFILL);
                writer.openSnapshot().close();
                await().atMost(Duration.ofMinutes(1))
                        .pollDelay(Duration.ZERO)
                        .until(() -> Thread.getAllStackTraces().keySet().stream()
                                .noneMatch(thread -> thread.getName().matches("Lucene Merge.*|blocking")));
            }
            await().atMost(Duration.ofMinutes(1)).until(() -> {
                writer.openSnapshot().close();
                return !writer.hasReplacedSegments();
            });
            try (LuceneSnapshot snapshot = (LuceneSnapshot) writer.openSnapshot();
                    var files = Files.list(writer.getPath())) {
                assertThat(snapshot.getDocumentCount()).isEqualTo(seqNo);
                assertThat(snapshot.getLeaves()).hasSizeLessThan((int) seqNo);
                assertThat(files.filter(file -> file.toString().endsWith(".si")))
                        .hasSameSizeAs(snapshot.getLeaves());
            }
        }
    }

    /** While the read point stalls, a replica holds ticks of every age, each with the buffer of its time. */
    @Test
    void heldSnapshotsShrinkTheBuffer() throws IOException {
        List<LuceneSnapshot> held = new ArrayList<>();
        try (LuceneWriter writer = (LuceneWriter) storage.openWriter(null)) {
            writer.setBufferBytes(BUFFER_BYTES);
            while (held.size() < 26) {
                for (int count = 0; count < 170; count++) {
                    writer.applyRecord(generator.createPut(++seqNo, "id-" + seqNo), ShardWriter.Mode.LIVE);
                }
                held.add((LuceneSnapshot) writer.openSnapshot());
            }
            assertThat(countLargestBuffer(held.subList(20, 26))).isLessThan(countLargestBuffer(held.subList(0, 6)) / 3);
        } finally {
            held.forEach(LuceneSnapshot::close);
        }
    }

    @Test
    void segmentsAreWarmedBeforeAnySnapshotHasThem() throws IOException {
        Set<IndexReader.CacheKey> warmedKeys = ConcurrentHashMap.newKeySet();
        node.setSegmentWarmer((_, segments) -> warmedKeys.addAll(listCoreKeys(segments)));
        Commit commit = null;
        for (int restartCount = 0; restartCount < 2; restartCount++) {
            try (LuceneWriter writer = (LuceneWriter) storage.openWriter(commit)) {
                writer.setBufferBytes(BUFFER_BYTES);
                for (int tick = 0; tick < 100; tick++) {
                    applyRandomRecords(writer, true);
                    try (LuceneSnapshot snapshot = (LuceneSnapshot) writer.openSnapshot()) {
                        assertThat(listCoreKeys(snapshot.getLeaves())).allMatch(warmedKeys::contains);
                        commit = tick == 99 ? writeCommit(snapshot) : commit;
                    }
                }
            }
            try (LuceneSnapshot snapshot = (LuceneSnapshot) storage.openSnapshot(Objects.requireNonNull(commit))) {
                assertThat(listCoreKeys(snapshot.getLeaves())).isNotEmpty().allMatch(warmedKeys::contains);
            }
        }
    }

    @Test
    void flushesAndMergesYieldTheirCoreAsTheyWrite() throws IOException {
        Set<Boolean> yieldsInMerge = ConcurrentHashMap.newKeySet();
        node.getResources().getScheduler().addQuantumListener(() -> {
            if (StackWalker.getInstance()
                    .walk(frames -> frames.anyMatch(
                            frame -> frame.getClassName().startsWith(YieldingDirectory.class.getName() + "$")))) {
                yieldsInMerge.add(Thread.currentThread().getName().startsWith("Lucene Merge Thread"));
            }
        });
        try (LuceneWriter writer = (LuceneWriter) storage.openWriter(null)) {
            writer.setBufferBytes(BUFFER_BYTES);
            for (int tick = 0; tick < 2_000 && yieldsInMerge.size() < 2; tick++) {
                applyRandomRecords(writer, true);
                writer.openSnapshot().close();
            }
        }

        assertThat(yieldsInMerge).containsExactlyInAnyOrder(false, true);
    }

    @Test
    void closedWriterRejectsRecordsOfARunningChunk() throws IOException {
        LuceneWriter writer = (LuceneWriter) storage.openWriter(null);
        applyRandomRecords(writer, false);
        Snapshot snapshot = writer.openSnapshot();
        writer.close();
        assertThatThrownBy(
                        () -> writer.applyRecord(generator.createPut(seqNo + 1, "a"), ShardWriter.Mode.BACKFILL_ABSENT))
                .isInstanceOf(AlreadyClosedException.class);
        assertAndClose(new ExpectedSnapshot(snapshot, seqNos));
        assertThat(writer.isDestroyed()).isTrue();
    }

    @Test
    void commitWithDamagedBufferedRecordsIsDiscarded() throws IOException {
        try (LuceneWriter writer = (LuceneWriter) storage.openWriter(null)) {
            applyRandomRecords(writer, true);
            try (Snapshot snapshot = writer.openSnapshot()) {
                Commit intact = writeCommit(snapshot);
                Files.delete(getCommitPath(writeCommit(snapshot)).resolve(BufferedRecordFile.NAME));
                Path file = getCommitPath(writeCommit(snapshot)).resolve(BufferedRecordFile.NAME);
                byte[] bytes = Files.readAllBytes(file);
                bytes[bytes.length / 2] ^= 1;
                Files.write(file, bytes);
                assertThat(storage.loadCommits()).containsExactly(intact);
            }
        }
    }

    @Test
    void liveDocumentThatCannotBeIndexedReplacesItsOldVersionUnindexed() throws IOException {
        try (LuceneWriter writer = (LuceneWriter) storage.openWriter(null)) {
            writer.applyRecord(generator.createPut(1, "a"), ShardWriter.Mode.LIVE);
            byte[] source = "{\"number\": \"many\"}".getBytes(StandardCharsets.UTF_8);
            writer.applyRecord(new DocumentRecord.Put(2, SHARD.indexId(), "a", 2, source), ShardWriter.Mode.LIVE);
            assertThat(writer.getUnindexedDocumentError()).contains("document [a]");
            assertAndClose(new ExpectedSnapshot(writer.openSnapshot(), Map.of("a", 2L)));
        }
    }

    private static List<IndexReader.CacheKey> listCoreKeys(List<LeafReader> segments) {
        return segments.stream()
                .map(segment -> FilterLeafReader.unwrap(segment).getCoreCacheHelper())
                .filter(Objects::nonNull)
                .map(IndexReader.CacheHelper::getKey)
                .toList();
    }

    private static int countLargestBuffer(List<LuceneSnapshot> snapshots) {
        return snapshots.stream()
                .flatMap(snapshot -> snapshot.getLeaves().stream())
                .filter(leaf -> new SegmentContent(leaf).isInMemory())
                .mapToInt(LeafReader::maxDoc)
                .max()
                .orElse(0);
    }

    private void applyRandomRecords(LuceneWriter writer, boolean live) throws IOException {
        for (int remainingCount = 1 + random.nextInt(60); remainingCount > 0; remainingCount--) {
            String id = "id-" + random.nextInt(1 + random.nextInt(ID_COUNT));
            DocumentRecord record;
            if (random.nextInt(5) == 0) {
                record = new DocumentRecord.Delete(++seqNo, SHARD.indexId(), id, seqNo);
                seqNos.remove(id);
            } else {
                record = generator.createPut(++seqNo, id);
                seqNos.put(id, seqNo);
            }
            if (live) {
                writer.applyRecord(record, ShardWriter.Mode.LIVE);
            } else {
                writer.applyRecord(record, ShardWriter.Mode.BACKFILL);
            }
        }
    }

    private Commit writeCommit(Snapshot snapshot) throws IOException {
        return storage.writeCommit(snapshot, new ShardState(new Tick(seqNo, 1, 0), History.EMPTY, 0, null, null), null);
    }

    private Path getCommitPath(Commit commit) {
        return path.resolve(SHARD.toString()).resolve("commit-" + commit.id());
    }

    private void assertAndClose(ExpectedSnapshot expected) throws IOException {
        try (LuceneSnapshot snapshot = (LuceneSnapshot) expected.snapshot()) {
            // A second live document of an id makes the collector throw.
            assertThat(snapshot.scanRange(HashRange.ofShard(0, 1), Integer.MAX_VALUE).documents().stream()
                            .collect(Collectors.toMap(DocumentRecord::id, DocumentRecord::seqNo)))
                    .isEqualTo(expected.seqNos());
            assertThat(snapshot.getDocumentCount()).isEqualTo(expected.seqNos().size());
            String id = "id-" + random.nextInt(ID_COUNT);
            DocumentRecord.Put found =
                    StoredDocuments.findDocument(snapshot.getSearcher().getIndexReader(), SHARD.indexId(), id);
            assertThat(found == null ? null : found.seqNo())
                    .isEqualTo(expected.seqNos().get(id));
        }
    }
}
