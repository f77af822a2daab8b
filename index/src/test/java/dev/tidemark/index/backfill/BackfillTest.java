package dev.tidemark.index.backfill;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.backfill.BackfillChunk;
import dev.tidemark.channel.backfill.BackfillRequest;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.core.record.RecordCodec;
import dev.tidemark.index.runtime.IndexMetrics;
import dev.tidemark.index.runtime.TaskScope;
import dev.tidemark.index.store.BackfillProgress;
import dev.tidemark.index.store.RecordSink;
import dev.tidemark.index.store.ShardWriter;
import dev.tidemark.index.store.Snapshot;
import dev.tidemark.simulator.Simulation;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The source answers one request per step, in order, also one that the backfill has abandoned. */
class BackfillTest implements ShardWriter {
    private static final int DOCUMENT_COUNT = 240_000;
    private static final int DOCUMENTS_PER_CHUNK = 8_000;
    private static final int WRITES_PER_STEP = 15_000;

    private final NavigableMap<Long, DocumentRecord> sourceDocuments = new TreeMap<>();
    private final Map<String, Long> writtenSeqNos = new HashMap<>();
    private final Queue<Runnable> pendingResponses = new ArrayDeque<>();
    private long seqNo;

    @Test
    void finishesExactlyAlthoughMoreIdsChangeThanItCanTrack() throws IOException {
        writeDocuments(DOCUMENT_COUNT, _ -> {});
        Simulation simulation = new Simulation(1);
        int chunkBytes = RecordCodec.encodeRecords(
                        sourceDocuments.values().stream()
                                .limit(DOCUMENTS_PER_CHUNK)
                                .toList(),
                        false)
                .length;
        Backfill backfill = new Backfill(
                new Backfill.Environment(
                        Runnable::run, chunkBytes, IndexMetrics.registerMeters(new SimpleMeterRegistry())),
                new TaskScope(simulation.createLoop(), failure -> {
                    throw new AssertionError(failure);
                }),
                new ShardId(1, 2, 0),
                this::fetchChunk,
                this,
                BackfillProgress.createForEmptyShard(HashRange.ALL, seqNo),
                true);
        backfill.start(seqNo, History.EMPTY, () -> {});

        for (int step = 0;
                step < 4 * DOCUMENT_COUNT / DOCUMENTS_PER_CHUNK
                        && !backfill.getProgress().isComplete();
                step++) {
            backfill.setWindowSize(96);
            pendingResponses.remove().run();
            writeDocuments(WRITES_PER_STEP, backfill.beginLiveStep(seqNo + WRITES_PER_STEP));
            backfill.finishLiveStep(seqNo, History.EMPTY);
            simulation.runFor(Duration.ofSeconds(1));
        }

        assertThat(backfill.getProgress().isComplete()).isTrue();
        assertThat(sourceDocuments.values().stream()
                        .filter(document -> writtenSeqNos.getOrDefault(document.id(), 0L) != document.seqNo()))
                .isEmpty();
    }

    private void writeDocuments(int count, RecordSink sink) throws IOException {
        for (int i = 0; i < count; i++) {
            seqNo++;
            DocumentRecord put = new DocumentRecord.Put(seqNo, 1, "id" + seqNo % DOCUMENT_COUNT, seqNo, new byte[0]);
            sourceDocuments.put(HashRange.hashId(put.id()), put);
            sink.applyRecord(put);
        }
    }

    private CompletableFuture<BackfillChunk> fetchChunk(BackfillRequest request) {
        return CompletableFuture.supplyAsync(() -> readChunk(request.range()), pendingResponses::add);
    }

    private BackfillChunk readChunk(HashRange range) {
        long end = sourceDocuments.subMap(range.start(), range.end()).keySet().stream()
                .skip(DOCUMENTS_PER_CHUNK)
                .findFirst()
                .orElse(range.end());
        byte[] payload = RecordCodec.encodeRecords(
                List.copyOf(sourceDocuments.subMap(range.start(), end).values()), false);
        return new BackfillChunk(new HashRange(range.start(), end), seqNo, History.EMPTY, payload);
    }

    @Override
    public void applyRecord(DocumentRecord record, Mode mode) {
        writtenSeqNos.put(record.id(), record.seqNo());
    }

    @Override
    public String getUnindexedDocumentError() {
        return null;
    }

    @Override
    public Snapshot openSnapshot() {
        throw new UnsupportedOperationException();
    }

    @Override
    public void close() {}
}
