package dev.tidemark.index.backfill;

import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.*;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.mapping.Layouts;
import dev.tidemark.core.record.*;
import dev.tidemark.index.lucene.*;
import dev.tidemark.index.runtime.IndexMetrics;
import dev.tidemark.index.store.*;
import dev.tidemark.rig.workload.*;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.*;
import java.lang.management.ManagementFactory;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.stream.*;
import org.apache.lucene.util.IOUtils;

/** Arguments: document count, thread count, and optionally "scan". Backfills one shard beside its live writes. */
public class BackfillCost {
    static final int CHUNK_DOCS = 400, TOTAL_DOCS = 2_200_000, LIVE_PER_CHUNK = 144, CHUNKS_PER_COMMIT = 700;
    static final Path ROOT = Path.of("/tmp/backfill-cost"), DATA = ROOT.resolve("data" + ProcessHandle.current().pid());

    public static void main(String[] args) throws Exception {
        int chunkCount = Integer.parseInt(args[0]) / CHUNK_DOCS, threadCount = Integer.parseInt(args[1]);
        long[] keys = LongStream.range(0, TOTAL_DOCS).map(id -> HashRange.hashId("" + id) << 24 | id).sorted().toArray();
        Path chunks = ROOT.resolve("chunks");
        if (!Files.exists(chunks)) generateChunks(chunks, keys);
        IOUtils.rm(DATA);
        var body = ListingIndex.createRebuildBody(1, null, "home");
        body.remove("source");
        Layout layout = Layouts.parseLayout(body, null, Settings.DEFAULTS);
        var node = new LuceneNodeStorage(DATA, IndexMetrics.registerMeters(new SimpleMeterRegistry()));
        node.listShards();
        ShardStorage storage = node.openShard(new ShardId(1, 2, 0), layout, Throwable::printStackTrace);
        storage.loadCommits();
        ShardWriter writer = storage.openWriter(null);
        var backfill = new BackfillWriter(writer, TOTAL_DOCS + 1, true);
        var random = new SplittableRandom(1);
        var pool = Executors.newFixedThreadPool(threadCount);
        var running = new ArrayDeque<Future<?>>();
        long seqNo = TOTAL_DOCS + 1, startNanos = System.nanoTime(), startCpu = getCpuNanos(), startWritten = getWrittenBytes(), maxStep = 0;
        for (int chunk = 0; chunk < chunkCount; chunk++) {
            byte[] payload = Files.readAllBytes(chunks.resolve("c" + chunk));
            running.add(pool.submit(() -> backfill.applyChunk(payload)));
            if (running.size() > 16) running.remove().get();
            var requested = new HashRange(keys[Math.max(0, chunk - 16) * CHUNK_DOCS] >> 24, keys[chunk * CHUNK_DOCS + CHUNK_DOCS - 1] >> 24);
            long stepStart = System.nanoTime();
            for (var record : RecordCodec.decodeRecords(Files.readAllBytes(chunks.resolve("l" + chunk % 1000))).subList(0, LIVE_PER_CHUNK)) {
                int kind = random.nextInt(100);
                String id = "" + (kind < 15 ? random.nextInt(TOTAL_DOCS) : kind < 30 ? seqNo : (long) Math.pow(1 + random.nextDouble() * (Math.pow(TOTAL_DOCS, 0.1) - 1), 10));
                seqNo++;
                if (kind < 15 && HashRange.hashId(id) >= requested.end()) id = "x" + id;
                backfill.applyLiveRecord(kind < 15 ? new DocumentRecord.Delete(seqNo, 1, id, 2)
                        : new DocumentRecord.Put(seqNo, 1, id, 2, ((DocumentRecord.Put) record).source()), requested);
            }
            backfill.pruneRecentIds(seqNo - 20 * LIVE_PER_CHUNK);
            if (chunk % CHUNKS_PER_COMMIT == CHUNKS_PER_COMMIT - 1) writer.openSnapshot().close();
            maxStep = Math.max(maxStep, System.nanoTime() - stepStart);
        }
        for (var task : running) task.get();
        var snapshot = (LuceneSnapshot) writer.openSnapshot();
        double docCount = chunkCount * CHUNK_DOCS, seconds = (System.nanoTime() - startNanos) / 1e9, cpu = getCpuNanos() - startCpu;
        int segmentCount = snapshot.getSearcher().getIndexReader().leaves().size(), liveCount = snapshot.getDocumentCount();
        snapshot.close();
        while (Thread.getAllStackTraces().keySet().stream().anyMatch(t -> t.getName().startsWith("Lucene Merge"))) Thread.sleep(100);
        System.out.printf("%.0f docs/s, %.1f us/doc, %.1f after merges, %d segments, %d docs, written %.0f B/doc, gc %d ms, max step %d ms%n",
                docCount / seconds, cpu / 1e3 / docCount, (getCpuNanos() - startCpu) / 1e3 / docCount, segmentCount, liveCount, (getWrittenBytes() - startWritten) / docCount,
                ManagementFactory.getGarbageCollectorMXBeans().stream().mapToLong(b -> b.getCollectionTime()).sum(), maxStep / 1000000);
        if (args.length > 2) {
            var scanned = writer.openSnapshot();
            long scanStart = getCpuNanos(), count = 0;
            for (long hash = 0; hash < HashRange.HASH_COUNT; ) {
                node.expireVerifiedBlocks();
                var scan = scanned.scanRange(new HashRange(hash, HashRange.HASH_COUNT), 360_000);
                count += RecordCodec.decodeRecords(RecordCodec.encodeRecords(scan.documents(), false)).size();
                hash = scan.range().end();
            }
            System.out.printf("scan %.1f us/doc%n", (getCpuNanos() - scanStart) / 1e3 / count);
        }
        IOUtils.rm(DATA);
        System.exit(0);
    }

    static long getWrittenBytes() throws IOException {
        return Long.parseLong(Files.readAllLines(Path.of("/proc/self/io")).get(1).split(" ")[1]);
    }

    /** The process's CPU time, less that of the JIT compiler. */
    static long getCpuNanos() throws IOException {
        long nanos = ProcessHandle.current().info().totalCpuDuration().get().toNanos();
        for (File task : new File("/proc/self/task").listFiles()) {
            try {
                if (Files.readString(task.toPath().resolve("comm")).contains("Compiler")) nanos -= Long.parseLong(Files.readString(task.toPath().resolve("schedstat")).split(" ")[0]);
            } catch (IOException threadEnded) {}
        }
        return nanos;
    }

    static void generateChunks(Path chunks, long[] keys) throws IOException {
        Files.createDirectories(chunks);
        var generator = new ListingGenerator(1, TOTAL_DOCS);
        IntStream.range(0, TOTAL_DOCS / CHUNK_DOCS).parallel().forEach(chunk -> {
            try {
                for (int revision = 0; revision < (chunk < 1000 ? 2 : 1); revision++) {
                    List<DocumentRecord> records = new ArrayList<>();
                    for (int index = 0; index < (revision == 0 ? CHUNK_DOCS : LIVE_PER_CHUNK); index++) {
                        long id = keys[chunk * CHUNK_DOCS + index] & 0xffffff;
                        records.add(new DocumentRecord.Put(id + 1, 1, "" + id, 1, Json.MAPPER.writeValueAsBytes(generator.createListing(id, revision))));
                    }
                    Files.write(chunks.resolve((revision == 0 ? "c" : "l") + chunk), RecordCodec.encodeRecords(records, revision == 0));
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }
}
