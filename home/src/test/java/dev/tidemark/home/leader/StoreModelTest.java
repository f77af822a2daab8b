package dev.tidemark.home.leader;

import static dev.tidemark.home.TestTopology.TOPOLOGY;
import static dev.tidemark.home.leader.SimulatedHome.encodeJson;
import static dev.tidemark.home.leader.Writes.INDEX_NAME;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.backfill.BackfillRequest;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.core.record.LogRecord;
import dev.tidemark.home.store.DocumentKey;
import dev.tidemark.home.store.DocumentState;
import dev.tidemark.home.store.DocumentStore;
import dev.tidemark.home.store.RangeScan;
import dev.tidemark.protocol.home.WriteCondition;
import dev.tidemark.protocol.home.WriteCondition.VersionType;
import dev.tidemark.protocol.home.WriteOperation;
import dev.tidemark.protocol.home.WriteRequest;
import dev.tidemark.protocol.home.WriteResponse;
import dev.tidemark.protocol.home.WriteResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs random writes through the sequencer and two real stores, and compares the log, the responses and the stores with
 * a map, byte for byte. The stores take turns as the leader's, so each replays patches that were computed on the other.
 * {@code -Dtidemark.store.seeds=N} runs more seeds.
 */
class StoreModelTest {
    private static final int STEP_COUNT = 400;
    private static final int FIELD_COUNT = 6;
    private static final Pattern WRITE_NUMBER = Pattern.compile("#(\\d+)#");

    /** Every value of {@code fields} contains the write's position in {@link #writes}. */
    private record Write(
            WriteOperation.Type type,
            String id,
            Map<String, String> fields,
            @Nullable WriteCondition condition) {}

    private record Sent(int firstNumber, int count, CompletableFuture<WriteResponse> response) {}

    /** A tombstone has null {@code fields}. */
    private record Document(
            long seqNo,
            long version,
            long externalVersion,
            @Nullable Map<String, String> fields) {}

    private final List<Write> writes = new ArrayList<>();
    private final List<Sent> requests = new ArrayList<>();
    private final Map<String, Document> model = new HashMap<>();
    private final Map<Long, DocumentRecord> recordsBySeqNo = new HashMap<>();
    private final Map<Integer, Long> putSeqNosByNumber = new HashMap<>();
    private final Deque<Path> checkpoints = new ArrayDeque<>();
    private int createdIdCount;

    @TempDir
    Path directory;

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("tidemark.store.seeds", 1));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void matchesMapThroughLeaderChangesRestartsAndCheckpoints(long seed) throws IOException {
        SimulatedHome home = new SimulatedHome(seed, Map.of("write.min_rate", "1000000"));
        RandomGenerator random = home.simulation.getRandom();
        try (DocumentStore first = openStore("first");
                DocumentStore second = openStore("second")) {
            List<DocumentStore> stores = List.of(first, second);
            home.changeLeader(first);
            long indexId = home.createIndex(INDEX_NAME, "{'settings':{'allow_recreate':true}}")
                    .catalog()
                    .seqNo();
            for (int step = 1; step <= STEP_COUNT; step++) {
                sendRequest(home, random);
                home.simulation.runFor(Duration.ofNanos(random.nextLong(4_000_000)));
                if (step % 40 == 0) {
                    DocumentStore next = stores.get(step / 40 % 2);
                    changeStoreState(
                            next, random, directory.resolve("checkpoint" + step), stores.get(1 - step / 40 % 2));
                    home.maxStoreDelayMs = random.nextBoolean() ? 2 : 100;
                    home.changeLeader(next);
                }
            }
            home.simulation.runFor(Duration.ofSeconds(5));

            home.listFullStateRecords().forEach(this::checkAndApplyRecord);
            requests.forEach(this::checkResponse);
            for (DocumentStore store : stores) {
                home.changeLeader(store);
                checkLookups(store, indexId);
                checkScan(store, indexId, 0);
                checkScan(store, indexId, random.nextLong(store.getReadableSeqNo()));
            }
        }
    }

    private DocumentStore openStore(String name) throws IOException {
        return new DocumentStore(
                Files.createDirectory(directory.resolve(name)), TOPOLOGY, 32 << 20, () -> {}, reason -> {
                    throw new AssertionError(reason);
                });
    }

    /** Restarts or empties {@code follower}, or installs a current or earlier checkpoint in it. */
    private void changeStoreState(
            DocumentStore follower, RandomGenerator random, Path checkpoint, DocumentStore leader) {
        leader.createCheckpoint(checkpoint);
        checkpoints.addLast(checkpoint);
        switch (random.nextInt(6)) {
            case 0 -> follower.reopenDatabase();
            case 1 -> follower.replaceState(checkpoints.removeFirst());
            case 2 -> follower.replaceState(checkpoints.removeLast());
            case 3 -> follower.replaceState(null);
            default -> follower.startFlush();
        }
    }

    private void sendRequest(SimulatedHome home, RandomGenerator random) {
        List<WriteOperation> operations = new ArrayList<>();
        int firstNumber = writes.size();
        for (int count = 1 + random.nextInt(random.nextInt(3) == 0 ? 200 : 5); count > 0; count--) {
            Write write = createWrite(random);
            writes.add(write);
            String json = formatSource(write.fields());
            String body = write.type() == WriteOperation.Type.UPDATE
                    ? "{'doc':" + json + "}"
                    : write.type() == WriteOperation.Type.DELETE ? "" : json;
            operations.add(
                    new WriteOperation(write.type(), INDEX_NAME, write.id(), encodeJson(body), write.condition()));
        }
        requests.add(new Sent(firstNumber, operations.size(), home.send(new WriteRequest(operations))));
    }

    /** The new ids exceed the size at which a store trains its dictionary. Half of the other writes go to 10 ids. */
    private Write createWrite(RandomGenerator random) {
        int choice = random.nextInt(100);
        int idCount = random.nextBoolean() ? 10 : 1 + createdIdCount;
        String id = "id" + (choice < 20 ? createdIdCount++ : random.nextInt(idCount));
        WriteOperation.Type type = choice < 30
                ? WriteOperation.Type.CREATE
                : choice < 36
                        ? WriteOperation.Type.INDEX
                        : choice < 40 ? WriteOperation.Type.DELETE : WriteOperation.Type.UPDATE;
        Map<String, String> fields = new LinkedHashMap<>();
        if (type == WriteOperation.Type.UPDATE) {
            // Usually the same field of a document, so that patches follow each other. Field FIELD_COUNT is a new one.
            int field = Math.floorMod(random.nextInt(5) == 0 ? random.nextInt() : id.hashCode(), FIELD_COUNT + 1);
            fields.put("f" + field, createValue(random, random.nextInt(random.nextInt(10) == 0 ? 40 : 8)));
        } else if (type != WriteOperation.Type.DELETE) {
            int largeField = random.nextInt(FIELD_COUNT);
            // A document over 16 KiB makes the sequencer withdraw the later items of its request.
            int wordCount = random.nextInt(200) == 0 ? 8_000 : random.nextInt(1_200);
            for (int field = 0; field < FIELD_COUNT; field++) {
                fields.put("f" + field, createValue(random, field == largeField ? wordCount : random.nextInt(8)));
            }
        }
        // The external versions rise more slowly than the _version of a frequently written id.
        boolean versioned = type == WriteOperation.Type.INDEX && writes.size() % 2 == 0;
        return new Write(
                type,
                id,
                fields,
                versioned ? new WriteCondition(VersionType.EXTERNAL, 1L + writes.size() / 100, null, null) : null);
    }

    /** Few distinct words make equal prefixes and suffixes frequent. */
    private String createValue(RandomGenerator random, int wordCount) {
        StringBuilder value = new StringBuilder("#" + writes.size() + "#");
        for (int count = 0; count < wordCount; count++) {
            value.append(List.of("a ", "aa ", "é", "bcd ").get(random.nextInt(4)));
        }
        return value.toString();
    }

    private void checkAndApplyRecord(LogRecord logRecord) {
        if (!(logRecord instanceof DocumentRecord record)) {
            return;
        }
        Document previous = model.getOrDefault(record.id(), new Document(0, 0, 0, null));
        Map<String, String> fields = null;
        long externalVersion = previous.externalVersion();
        if (record instanceof DocumentRecord.Put put) {
            int number = WRITE_NUMBER
                    .matcher(new String(put.source(), UTF_8))
                    .results()
                    .map(match -> Integer.valueOf(match.group(1)))
                    .filter(candidate -> !putSeqNosByNumber.containsKey(candidate))
                    .findFirst()
                    .orElseThrow(() -> new AssertionError("seqNo " + put.seqNo() + " repeats a write"));
            putSeqNosByNumber.put(number, put.seqNo());
            Write write = writes.get(number);
            assertThat(write.id()).isEqualTo(put.id());
            assertThat(write.type() == WriteOperation.Type.CREATE && previous.fields() != null)
                    .isFalse();
            fields = new LinkedHashMap<>(
                    write.type() == WriteOperation.Type.UPDATE ? Objects.requireNonNull(previous.fields()) : Map.of());
            fields.putAll(write.fields());
            if (write.condition() != null) {
                assertThat(write.condition().version()).isGreaterThan(externalVersion);
                externalVersion = write.condition().version();
            }
        }
        model.put(
                record.id(),
                new Document(
                        record.seqNo(), Math.max(externalVersion, previous.version() + 1), externalVersion, fields));
        recordsBySeqNo.put(record.seqNo(), record);
        checkRecord(record);
    }

    private void checkResponse(Sent request) {
        assertThat(request.response()).isDone();
        for (int index = 0; index < request.count(); index++) {
            Write write = writes.get(request.firstNumber() + index);
            Long putSeqNo = putSeqNosByNumber.get(request.firstNumber() + index);
            if (request.response().isCompletedExceptionally()) {
                assertThat(putSeqNo == null
                                || ((ApiException) request.response().exceptionNow()).getStatus() == 503)
                        .isTrue();
                continue;
            }
            WriteResult result = request.response().resultNow().results().get(index);
            if (result.error() != null) {
                assertThat(result.getHttpStatus()).isIn(404, 409, 410);
                assertThat(putSeqNo).isNull();
                continue;
            }
            DocumentRecord record = Objects.requireNonNull(recordsBySeqNo.get(result.seqNo()));
            assertThat(record.id()).isEqualTo(write.id());
            assertThat(record.version()).isEqualTo(result.version());
            assertThat(putSeqNo).isEqualTo(write.type() == WriteOperation.Type.DELETE ? null : result.seqNo());
        }
    }

    private void checkLookups(DocumentStore store, long indexId) {
        int patchCount = 0;
        for (String id : model.keySet()) {
            DocumentState state = store.readDocument(new DocumentKey(indexId, id), true);
            byte[] source = state.source();
            checkRecord(
                    source == null
                            ? new DocumentRecord.Delete(
                                    state.seqNo(), indexId, id, state.version(), state.externalVersion())
                            : new DocumentRecord.Put(
                                    state.seqNo(),
                                    indexId,
                                    id,
                                    state.version(),
                                    state.externalVersion(),
                                    state.attributes().contentSeqNo(),
                                    source));
            patchCount += source != null && state.attributes().contentSeqNo() < state.seqNo() ? 1 : 0;
        }
        assertThat(patchCount).isGreaterThan(100);
    }

    private void checkScan(DocumentStore store, long indexId, long sinceSeqNo) {
        List<String> scannedIds = new ArrayList<>();
        for (long start = 0; start < HashRange.HASH_COUNT; ) {
            HashRange range = new HashRange(start, HashRange.HASH_COUNT);
            RangeScan scan = store.scanRange(new BackfillRequest(indexId, range, sinceSeqNo, 0, 100_000), 0)
                    .orElseThrow();
            scan.records().forEach(this::checkRecord);
            scan.records().forEach(record -> scannedIds.add(record.id()));
            start = scan.range().end();
        }
        assertThat(scannedIds.stream().sorted().toList())
                .isEqualTo(model.keySet().stream()
                        .filter(id -> model.get(id).seqNo() > sinceSeqNo)
                        .sorted()
                        .toList());
    }

    private void checkRecord(DocumentRecord record) {
        Document expected = Objects.requireNonNull(model.get(record.id()));
        assertThat(record.seqNo()).isEqualTo(expected.seqNo());
        if (record instanceof DocumentRecord.Put put) {
            assertThat(put.contentSeqNo())
                    .isEqualTo(((DocumentRecord.Put) recordsBySeqNo.get(put.seqNo())).contentSeqNo());
        }
        assertThat(record.version()).isEqualTo(expected.version());
        assertThat(record.externalVersion().value()).isEqualTo(expected.externalVersion());
        assertThat(record instanceof DocumentRecord.Put put ? new String(put.source(), UTF_8) : null)
                .isEqualTo(expected.fields() == null ? null : formatSource(expected.fields()));
    }

    private static String formatSource(Map<String, String> fields) {
        return fields.entrySet().stream()
                .map(field -> "\"" + field.getKey() + "\":\"" + field.getValue() + "\"")
                .collect(Collectors.joining(",", "{", "}"));
    }
}
