package dev.tidemark.home.store;

import static dev.tidemark.home.TestTopology.TOPOLOGY;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tidemark.channel.backfill.BackfillRequest;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.ClusterVersion;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.record.AttributePatch;
import dev.tidemark.core.record.Batch;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.ExternalVersion;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.core.record.LogRecord;
import dev.tidemark.core.record.Tick;
import dev.tidemark.home.catalog.CatalogEditor;
import dev.tidemark.home.catalog.DeletedIndexEditor;
import dev.tidemark.home.consensus.LogPosition;
import dev.tidemark.home.write.IndexingCost;
import dev.tidemark.home.write.Resolution;
import dev.tidemark.protocol.home.WriteResult;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

class DocumentStoreTest {
    private static final long INDEX_ID = 1;
    private static final long NEXT_INDEX_ID = 2;

    private final List<String> corruptions = new CopyOnWriteArrayList<>();
    private final AtomicInteger flushCount = new AtomicInteger();
    private final Map<String, DocumentRecord> expected = new HashMap<>();
    private final Random random = new Random(1);

    @TempDir
    Path directory;

    private DocumentStore store;
    private Catalog catalog = Catalog.createEmpty(TOPOLOGY);
    private long seqNo = NEXT_INDEX_ID;
    private long entryCount;

    @BeforeEach
    void createStore() {
        store = openStore("store");
        for (long indexId : List.of(INDEX_ID, NEXT_INDEX_ID)) {
            catalog = new CatalogEditor(catalog, indexId, Map.of())
                    .createIndex("index" + indexId, new Layout(1, 0, false, "{}", "{}"));
        }
        store.writeUpdates(
                List.of(createUpdate(List.of(new DocumentRecord.Delete(++seqNo, NEXT_INDEX_ID, "other", 1)))));
    }

    @AfterEach
    void closeStore() {
        store.close();
    }

    @Test
    void scansEveryChangeExactlyOnceInChunks() {
        writeDocuments(2_000);
        flushStore();
        long sinceSeqNo = seqNo;
        writeDocuments(300);

        assertScanMatches(store, 0);
        assertScanMatches(store, sinceSeqNo);
        assertScanMatches(store, seqNo);
        assertThat(store.scanRange(new BackfillRequest(INDEX_ID, HashRange.ALL, 0, 0, 1), seqNo + 1))
                .isEmpty();
        expected.forEach((id, record) -> assertThat(store.readDocument(new DocumentKey(INDEX_ID, id), true))
                .usingRecursiveComparison()
                .isEqualTo(DocumentState.ABSENT.applyRecord(record)));
    }

    @Test
    void omitsTombstonesOnRequest() {
        writeDocuments(300);

        RangeScan scan = store.scanRange(new BackfillRequest(INDEX_ID, HashRange.ALL, 0, 0, 1 << 20, true), 0)
                .orElseThrow();

        assertThat(scan.records().stream().map(DocumentStoreTest::describeRecord))
                .hasSizeLessThan(expected.size())
                .containsExactlyInAnyOrderElementsOf(expected.values().stream()
                        .filter(record -> record instanceof DocumentRecord.Put)
                        .map(DocumentStoreTest::describeRecord)
                        .toList());
    }

    @Test
    void writesTheFormatOfThePreviousReleaseUntilTheClusterVersionRises() throws RocksDBException {
        assertThat(readCheckpointFormatVersion("before")).isEqualTo(3);

        catalog = catalog.withSeqNo(++seqNo).withClusterVersion(ClusterVersion.V0_4);
        writeDocuments(10);

        assertThat(readCheckpointFormatVersion("after")).isEqualTo(4);
    }

    private int readCheckpointFormatVersion(String name) throws RocksDBException {
        store.createCheckpoint(directory.resolve(name));
        try (RocksDB db = RocksDB.openReadOnly(directory.resolve(name).toString())) {
            return Json.BINARY_MAPPER
                    .readTree(db.get("progress".getBytes(UTF_8)))
                    .required("formatVersion")
                    .asInt();
        }
    }

    @Test
    void reportsAWriteThatWaitsForAHungFlush() {
        CompletableFuture<Void> flushResumed = new CompletableFuture<>();
        try (DocumentStore hung =
                new DocumentStore(directory.resolve("hung"), TOPOLOGY, 8 << 20, flushResumed::join, corruptions::add)) {
            CompletableFuture<Void> writes = CompletableFuture.runAsync(
                    () -> {
                        byte[] source = new byte[100_000];
                        while (!flushResumed.isDone()) {
                            random.nextBytes(source);
                            hung.writeUpdates(List.of(
                                    createUpdate(List.of(new DocumentRecord.Put(++seqNo, INDEX_ID, "id", 1, source)))));
                        }
                    },
                    task -> Thread.ofPlatform().start(task));
            try {
                await().atMost(Duration.ofMinutes(1))
                        .until(() -> hung.findOldestOperationNanos()
                                .filter(startNanos -> System.nanoTime() - startNanos
                                        > Duration.ofMillis(500).toNanos())
                                .isPresent());
            } finally {
                flushResumed.complete(null);
                writes.join();
            }
            assertThat(hung.findOldestOperationNanos()).isEmpty();
        }
    }

    @Test
    void keepsTheReceiptsFromTheirLowerBoundUntilAnUpdateHasNone() {
        long firstSeqNo = seqNo + 1;
        for (byte number = 0; number < 4; number++) {
            StoreUpdate update = createUpdate(List.of(new DocumentRecord.Delete(++seqNo, INDEX_ID, "id", 1)));
            // The last update lowers the bound again, which would reveal a row that was not deleted.
            var receipts = new StoredReceipts(
                    number == 2 ? firstSeqNo + 1 : 0, new TreeMap<>(Map.of(seqNo, new byte[] {number})));
            store.writeUpdates(List.of(new StoreUpdate(update.state(), update.batch(), Map.of(), null, receipts)));
        }
        store.reopenDatabase();

        assertThat(store.readReceipts().orElseThrow().rowsBySeqNo())
                .containsOnlyKeys(firstSeqNo + 1, firstSeqNo + 2, seqNo)
                .containsEntry(seqNo, new byte[] {3});
        writeDocuments(1);
        assertThat(store.readReceipts()).isEmpty();
    }

    /** The store truncates an obsolete file in steps, which must spare one that a checkpoint shares through a hard link. */
    @Test
    void deletesCompactedFilesWithoutTruncatingACheckpoint() throws IOException {
        writeLargeTableFile();
        Path original = findLargestTableFile();
        long byteCount = Files.size(original);
        store.createCheckpoint(directory.resolve("checkpoint"));
        for (int fileCount = 1; fileCount < 7; fileCount++) {
            writeLargeTableFile();
        }

        await().atMost(Duration.ofMinutes(1))
                .until(() -> !Files.exists(original) && listFiles(".*\\.trash").isEmpty());
        assertThat(byteCount).isGreaterThan(4 << 20);
        assertThat(directory.resolve("checkpoint").resolve(original.getFileName()))
                .hasSize(byteCount);
        assertThat(corruptions).isEmpty();
    }

    @Test
    void readsCompressedSourcesPatchesAndDeltasDuringWritesAndAfterRestart() throws Exception {
        Map<String, DocumentState> states = new HashMap<>();
        Map<String, DocumentRecord.Put> wholePuts = new HashMap<>();
        AtomicBoolean writing = new AtomicBoolean(true);
        FutureTask<Boolean> reader = new FutureTask<>(() -> {
            while (writing.get()) {
                DocumentState state = store.readDocument(new DocumentKey(INDEX_ID, "0"), true);
                if (state.source() != null) {
                    assertThat(new String(state.source(), UTF_8)).contains("\"version\":" + state.version() + ",");
                }
            }
            return true;
        });
        Thread.ofPlatform().daemon().start(reader);
        try (StoreWriter writer = new StoreWriter(store)) {
            for (int version = 1; version <= 12_000; version++) {
                writer.submitUpdate(createRandomChange(states, wholePuts, version));
                if (version % 500 == 0) {
                    writer.awaitWritten();
                }
            }
        } finally {
            writing.set(false);
        }
        reader.get();
        store.close();
        store = openStore("store");

        assertThat(states.keySet().stream().map(id -> store.readDocument(new DocumentKey(INDEX_ID, id), false)))
                .anyMatch(state ->
                        state.attributes() != null && state.attributes().contentIsDelta())
                .anyMatch(state ->
                        state.attributes() != null && state.attributes().contentSeqNo() < state.seqNo());
        assertScanMatches(store, 0);
        assertScanMatches(store, seqNo - 1_000);
        // The first pass reads every row from RocksDB, and the second from the row cache.
        for (int pass = 0; pass < 2; pass++) {
            states.forEach((id, state) -> {
                DocumentState read = store.readDocument(new DocumentKey(INDEX_ID, id), true);
                assertThat(read.seqNo()).isEqualTo(state.seqNo());
                assertThat(read.source()).isEqualTo(state.source());
            });
            store.warmRowCache();
        }
        long sourceBytes = states.values().stream()
                .mapToLong(DocumentState::getSourceLength)
                .sum();
        assertThat(findLargestTableFile().toFile().length()).isLessThan(sourceBytes * 4 / 5);
        assertThat(corruptions).isEmpty();
    }

    /** Deletes, replaces or slightly changes a document, often the one with id 0. */
    private StoreUpdate createRandomChange(
            Map<String, DocumentState> states, Map<String, DocumentRecord.Put> wholePuts, int version) {
        String id = Integer.toString(random.nextInt(5) == 0 ? 0 : random.nextInt(6_000));
        DocumentState previous = states.getOrDefault(id, DocumentState.ABSENT);
        String text = previous.source() != null && random.nextInt(3) > 0
                ? new String(previous.source(), UTF_8).replaceFirst("\\d+", Integer.toString(version))
                : "{\"version\":" + version + ",\"n\":"
                        + random.longs(100).boxed().toList() + "}";
        byte[] source = random.nextInt(10) == 0 ? null : text.getBytes(UTF_8);
        DocumentRecord.Put base = source == null || previous.source() == null ? null : wholePuts.get(id);
        SourceDelta delta = base != null && version % 2 == 0 ? LegacyDeltas.findDelta(base, source) : null;
        AttributePatch patch =
                base != null && version % 2 == 1 ? AttributePatch.derivePatch(base.source(), source) : null;
        Resolution.Changed change = new Resolution.Changed(
                new DocumentKey(INDEX_ID, id),
                WriteResult.Outcome.UPDATED,
                version,
                ExternalVersion.ofLastWrite(version),
                source,
                patch == null ? null : new AttributeState(base.seqNo(), patch),
                IndexingCost.ZERO,
                false);
        DocumentRecord record = change.createRecord(++seqNo);
        states.put(id, change.createState(seqNo));
        expected.merge(id, record, DocumentRecord::mergeRecord);
        if (delta == null && record instanceof DocumentRecord.Put put) {
            wholePuts.put(id, put);
        }
        StoreUpdate update = createUpdate(List.of(record));
        return new StoreUpdate(
                update.state(), update.batch(), delta == null ? Map.of() : Map.of(seqNo, delta), null, null);
    }

    @Test
    void restartsAtDurablePositionAfterCrash() throws IOException {
        writeDocuments(500);
        assertThat(store.getDurablePosition()).isEqualTo(LogPosition.NONE);
        flushStore();
        assertThat(flushCount).hasPositiveValue();
        AppliedState durable = store.getState();
        store.writeUpdates(
                List.of(createUpdate(List.of(new DocumentRecord.Delete(++seqNo, INDEX_ID, "unflushed", 1)))));
        store.refreshDurablePosition();
        assertThat(store.getDurablePosition()).isEqualTo(durable.position());

        try (DocumentStore restarted = openCrashImage()) {
            assertThat(restarted.getState()).isEqualTo(durable);
            assertScanMatches(restarted, 0);
        }
    }

    /** Large sources fill only the memtable of their own column family. */
    @Test
    void restartsWithTheDocumentsOfItsPositionAfterAFullMemtableAndACrash() throws IOException {
        DocumentKey key = new DocumentKey(INDEX_ID, "replaced");
        Map<Long, byte[]> sourcesBySeqNo = new HashMap<>();
        Runnable replaceDocument = () -> {
            byte[] source = new byte[100_000];
            random.nextBytes(source);
            sourcesBySeqNo.put(++seqNo, source);
            store.writeUpdates(List.of(createUpdate(
                    List.of(new DocumentRecord.Put(seqNo, INDEX_ID, key.id(), sourcesBySeqNo.size(), source)))));
        };
        replaceDocument.run();
        flushStore();
        List<String> flushedFiles = store.listTableFiles();
        // These exceed one memtable, but not two.
        for (int writeCount = 0; writeCount < 80; writeCount++) {
            replaceDocument.run();
        }
        await().until(() -> !store.listTableFiles().equals(flushedFiles));

        try (DocumentStore restarted = openCrashImage()) {
            DocumentState document = restarted.readDocument(key, true);
            assertThat(document.seqNo()).isEqualTo(restarted.getState().seqNo());
            assertThat(document.source()).isEqualTo(sourcesBySeqNo.get(document.seqNo()));
        }
    }

    /** Opens a copy of the running store's files, as after a crash. */
    private DocumentStore openCrashImage() throws IOException {
        Path copy = Files.createDirectories(directory.resolve("copy/1"));
        for (Path file : listFiles(".*")) {
            Files.copy(file, copy.resolve(file.getFileName()));
        }
        return openStore("copy");
    }

    @Test
    void freesTheSpaceOfAPurgedIndexWithoutFurtherWrites() {
        writeLargeTableFile();
        commitTransition(editor -> editor.deleteIndex("index" + INDEX_ID, 0));
        assertThat(store.getTableBytes()).isGreaterThan(4_000_000);
        commitTransition(editor -> editor.purgeIndex(Long.toString(INDEX_ID)));

        await().until(() -> store.getTableBytes() < 100_000);
    }

    private void commitTransition(Function<DeletedIndexEditor, Catalog> transition) {
        catalog = transition.apply(new DeletedIndexEditor(
                new CatalogEditor(catalog.withClusterVersion(ClusterVersion.LATEST), ++seqNo, Map.of())));
        store.writeUpdates(List.of(createUpdate(List.of(new Tick(++seqNo, 1, catalog.seqNo())))));
    }

    @Test
    void deletesOnlyTheDocumentsOfAPurgedIndex() {
        writeDocuments(100);
        commitTransition(editor -> editor.deleteIndex("index" + INDEX_ID, 0));
        store.createCheckpoint(directory.resolve("checkpoint"));
        store.replaceState(directory.resolve("checkpoint"));
        assertThat(store.getState().catalog()).isEqualTo(catalog);
        assertScanMatches(store, 0);
        commitTransition(editor -> editor.purgeIndex(Long.toString(INDEX_ID)));

        expected.clear();
        assertScanMatches(store, 0);
        assertThat(store.readDocument(new DocumentKey(NEXT_INDEX_ID, "other"), false)
                        .kind())
                .isEqualTo(DocumentState.Kind.DELETED);
    }

    @Test
    void namesCorruptFileAndServesAgainFromCheckpoint() throws IOException {
        writeDocuments(2_000);
        store.createCheckpoint(directory.resolve("checkpoint"));
        AppliedState checkpointed = store.getState();
        store.close();
        Path largestFile = findLargestTableFile();
        flipByte(largestFile);
        store = openStore("store");

        assertThatThrownBy(() -> assertScanMatches(store, 0)).isInstanceOf(ApiException.class);
        assertThat(corruptions)
                .singleElement()
                .asString()
                .contains(largestFile.getFileName().toString());
        assertThatThrownBy(() -> store.readDocument(new DocumentKey(NEXT_INDEX_ID, "other"), false))
                .isInstanceOf(ApiException.class);

        store.replaceState(directory.resolve("checkpoint"));
        assertThat(store.getState()).isEqualTo(checkpointed);
        assertThat(store.getDurablePosition()).isEqualTo(checkpointed.position());
        assertScanMatches(store, 0);
    }

    @Test
    void scrubberFindsCorruptionThatNothingReads() throws IOException {
        writeDocuments(2_000);
        store.close();
        Path largestFile = findLargestTableFile();
        flipByte(largestFile);
        store = openStore("store");
        assertThat(corruptions).isEmpty();

        try (StoreScrubber _ = new StoreScrubber(store, Duration.ofHours(1))) {
            await().until(() -> !corruptions.isEmpty());
        }
        assertThat(corruptions)
                .singleElement()
                .asString()
                .contains(largestFile.getFileName().toString());
    }

    @Test
    void reportsMissingFileAtStartAndCanBeCleared() throws IOException {
        store.close();
        Path missingFile = listFiles("\\d+\\.sst").getFirst();
        Files.delete(missingFile);
        store = openStore("store");
        assertThat(corruptions)
                .singleElement()
                .asString()
                .contains(missingFile.getFileName().toString());

        store.replaceState(null);
        store.close();
        store = openStore("store");
        assertThat(store.isUsable()).isTrue();
        assertThat(store.getState()).isEqualTo(AppliedState.createEmpty(TOPOLOGY));
    }

    @Test
    void keepsItsStateIfACheckpointCannotBeMoved() {
        writeDocuments(100);
        assertThatThrownBy(() -> store.replaceState(directory.resolve("missing")))
                .isInstanceOf(UncheckedIOException.class);
        store.reopenDatabase();
        assertThat(store.getState().seqNo()).isEqualTo(seqNo);
        assertScanMatches(store, 0);
    }

    @Test
    void keepsItsStateWhileItsDirectoryIsMissing() throws IOException {
        writeDocuments(100);
        flushStore();
        String tableFile = store.listTableFiles().getFirst();
        Files.move(directory.resolve("store"), directory.resolve("moved"));
        assertThatThrownBy(() -> store.verifyTableFile(tableFile)).isInstanceOf(ApiException.class);
        assertThat(corruptions).isEmpty();
        assertThatThrownBy(store::reopenDatabase).isInstanceOf(UncheckedIOException.class);
        Files.move(directory.resolve("moved"), directory.resolve("store"));
        store.reopenDatabase();
        assertScanMatches(store, 0);
    }

    /** A directory can be opened but not read, like a file with a bad sector. */
    @Test
    void reportsAnUnreadableFileAndCanBeCleared() throws IOException {
        Path file = listFiles("CURRENT").getFirst();
        Files.delete(file);
        Files.createSymbolicLink(file, directory);
        assertThatThrownBy(store::reopenDatabase)
                .hasMessageStartingWith("cannot read")
                .hasMessageContaining(file.toString());
        assertThat(corruptions).isEmpty();
        store.replaceState(null);
        assertThat(store.isUsable()).isTrue();
    }

    private DocumentStore openStore(String name) {
        return new DocumentStore(
                directory.resolve(name), TOPOLOGY, 64 << 20, flushCount::incrementAndGet, corruptions::add);
    }

    private void flushStore() {
        try (StoreWriter writer = new StoreWriter(store)) {
            writer.requestFlush();
            await().until(() ->
                    store.getDurablePosition().equals(store.getState().position()));
        }
    }

    private void writeLargeTableFile() {
        List<DocumentRecord> records = new ArrayList<>();
        for (int number = 0; number < 50; number++) {
            byte[] source = new byte[100_000];
            random.nextBytes(source);
            records.add(new DocumentRecord.Put(++seqNo, INDEX_ID, "large" + number, 1, source));
        }
        store.writeUpdates(List.of(createUpdate(records)));
        flushStore();
    }

    private void writeDocuments(int count) {
        try (StoreWriter writer = new StoreWriter(store)) {
            for (int number = 0; number < count; number++) {
                String id = "é" + random.nextInt(1_000);
                byte[] source =
                        ("{\"n\":\"" + random.longs(random.nextInt(40)).boxed().toList() + "\"}").getBytes(UTF_8);
                DocumentRecord record = random.nextInt(4) == 0
                        ? new DocumentRecord.Delete(++seqNo, INDEX_ID, id, number)
                        : new DocumentRecord.Put(++seqNo, INDEX_ID, id, number, source);
                expected.put(id, record);
                writer.submitUpdate(createUpdate(List.of(record)));
            }
        }
    }

    private StoreUpdate createUpdate(List<? extends LogRecord> records) {
        AppliedState state = new AppliedState(new LogPosition(1, entryCount++), seqNo, Tick.ZERO, catalog);
        return new StoreUpdate(state, Batch.encodeRecords(records));
    }

    private void assertScanMatches(DocumentStore scannedStore, long sinceSeqNo) {
        List<String> scanned = new ArrayList<>();
        for (int shardNumber = 0; shardNumber < 3; shardNumber++) {
            HashRange remaining = HashRange.ofShard(shardNumber, 3);
            while (remaining.getWidth() > 0) {
                RangeScan scan = scannedStore
                        .scanRange(new BackfillRequest(INDEX_ID, remaining, sinceSeqNo, 0, 5_000), 0)
                        .orElseThrow();
                assertThat(scan.range().start()).isEqualTo(remaining.start());
                assertThat(scan.records())
                        .hasSizeLessThan(100)
                        .allMatch(record -> scan.range().contains(HashRange.hashId(record.id())));
                scan.records().forEach(record -> scanned.add(describeRecord(record)));
                remaining = new HashRange(scan.range().end(), remaining.end());
            }
        }
        assertThat(scanned)
                .isEqualTo(expected.values().stream()
                        .filter(record -> record.seqNo() > sinceSeqNo)
                        .sorted(Comparator.comparingLong(record -> HashRange.hashId(record.id())))
                        .map(DocumentStoreTest::describeRecord)
                        .toList());
    }

    private static String describeRecord(DocumentRecord record) {
        String source = record instanceof DocumentRecord.Put put ? new String(put.source(), UTF_8) : "deleted";
        return record.id() + " " + record.seqNo() + " " + record.version() + " " + source;
    }

    private Path findLargestTableFile() throws IOException {
        return listFiles("\\d+\\.sst").stream()
                .max(Comparator.comparingLong(file -> file.toFile().length()))
                .orElseThrow();
    }

    private List<Path> listFiles(String namePattern) throws IOException {
        try (Stream<Path> files = Files.list(directory.resolve("store/1"))) {
            return files.filter(file -> file.getFileName().toString().matches(namePattern))
                    .toList();
        }
    }

    /** Replaces the file, because a checkpoint shares the original through a hard link. */
    private static void flipByte(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length / 2] ^= 1;
        Files.delete(file);
        Files.write(file, bytes);
    }
}
