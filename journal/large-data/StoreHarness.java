package dev.tidemark.home.leader;

import static dev.tidemark.home.leader.Harness.*;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.channel.backfill.BackfillRequest;
import dev.tidemark.core.Json;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.record.Batch;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.core.record.RecordCodec;
import dev.tidemark.core.runtime.ThreadEventLoop;
import dev.tidemark.home.api.CreateIndexRequest;
import dev.tidemark.home.api.WriteOperation;
import dev.tidemark.home.api.WriteRequest;
import dev.tidemark.home.consensus.LogPosition;
import dev.tidemark.home.consensus.ReplicatedLog;
import dev.tidemark.home.flow.CommitTimeline;
import dev.tidemark.home.sequencer.LeaderTerm;
import dev.tidemark.home.sequencer.LogEntry;
import dev.tidemark.home.sequencer.ProposedRecords;
import dev.tidemark.home.store.AppliedState;
import dev.tidemark.home.store.DocumentKey;
import dev.tidemark.home.store.DocumentReader;
import dev.tidemark.home.store.DocumentState;
import dev.tidemark.home.store.DocumentStore;
import dev.tidemark.home.store.PrefetchingReader;
import dev.tidemark.home.store.RangeScan;
import dev.tidemark.home.store.StoreUpdate;
import dev.tidemark.home.store.StoreWriter;
import dev.tidemark.rig.workload.ListingIndex;
import dev.tidemark.rig.workload.Write;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.rocksdb.RocksDB;

/**
 * A leader with its sequencer and store, whose log commits at once. Arguments: a directory, then steps such as {@code
 * load=6000000}. After the step {@code evict=1}, the store's files are dropped from the page cache every 100 ms.
 */
public final class StoreHarness implements ReplicatedLog {
    /** That of a log node with 8 cores. */
    static final int WORKER_COUNT = Integer.getInteger("workerCount", 6);

    static final long READ_DELAY_NANOS = Long.getLong("readDelayMicros", 0) * 1000;

    /** Adds a delay for each block that a lookup reads from the disk. Another lookup of that key waits for it too. */
    final class SlowDisk implements DocumentReader {
        /** A block of 4 KB lies in two pages. */
        static final int SECTORS_PER_BLOCK = 16;

        final Object[] locks = java.util.stream.Stream.generate(Object::new).limit(1 << 16).toArray();

        public long getReadableSeqNo() {
            return store.getReadableSeqNo();
        }

        public DocumentState readDocument(DocumentKey key, boolean withSource) {
            synchronized (locks[Math.floorMod(key.hashCode(), locks.length)]) {
                long sectorCount = countReadSectors();
                DocumentState state = store.readDocument(key, withSource);
                LockSupport.parkNanos(READ_DELAY_NANOS * Math.ceilDiv(countReadSectors() - sectorCount, SECTORS_PER_BLOCK));
                return state;
            }
        }
    }

    final ThreadEventLoop loop = new ThreadEventLoop("sequencer");
    final ExecutorService applier = Executors.newSingleThreadExecutor(Thread.ofPlatform().name("apply").factory());
    final ProposedRecords proposedRecords = new ProposedRecords();
    final Path directory;
    final WriteMix mix;
    final DocumentStore store;
    final StoreWriter writer;
    final Leader leader;
    volatile AppliedState applied;
    volatile boolean evicting;
    volatile double peakGigabytes;
    long entryIndex;

    StoreHarness(Path root) throws Exception {
        directory = root.resolve("store");
        mix = new WriteMix(root.resolve("mix"));
        List<NodeSpec> nodes = List.of("1", "2", "3").stream()
                .map(name -> new NodeSpec(name, "home", List.of(Role.values()), "127.0.0.1", 0, 0, 0, Map.of()))
                .toList();
        if (!Boolean.getBoolean("cached")) {
            evictFiles(directory);
        }
        long startNanos = System.nanoTime();
        store = new DocumentStore(directory, new Topology("home", nodes), Long.getLong("storeMemory", 2L << 30), () -> {},
                reason -> haltProcess(new IllegalStateException(reason)));
        printResult("restart: %,d listings, open %.1f s", mix.getLiveCount(), (System.nanoTime() - startNanos) / 1e9);
        writer = new StoreWriter(store);
        applied = store.getState();
        LeaderTerm term = new LeaderTerm(this, applied.position().term() + 1, new Random().nextLong(), Settings.DEFAULTS, loop,
                Executors.newFixedThreadPool(WORKER_COUNT, Thread.ofPlatform().name("worker").factory()), WORKER_COUNT,
                proposedRecords, new io.micrometer.core.instrument.simple.SimpleMeterRegistry());
        DocumentReader disk = READ_DELAY_NANOS > 0 ? new SlowDisk() : store;
        DocumentReader reader = Boolean.getBoolean("prefetch") ? new PrefetchingReader(disk) : disk;
        leader = CompletableFuture.supplyAsync(() -> new Leader(term, applied, reader, new CommitTimeline(loop.getNanoTime())), loop).join();
        if (mix.getLiveCount() == 0) {
            byte[] definition = new ListingIndex("listings").createIndexRequest(16, 0, Map.of()).body();
            CompletableFuture.supplyAsync(() -> leader.getCatalogService().createIndex(new CreateIndexRequest("listings", definition)), loop).join().join();
        }
        startLoop("harness-evict", () -> {
            if (evicting) {
                evictFiles(directory);
            }
            peakGigabytes = Math.max(peakGigabytes, measureDiskGigabytes(directory));
            if (peakGigabytes > MAX_DISK_GIGABYTES) {
                throw new IllegalStateException("the store takes " + peakGigabytes + " GB, over maxDiskGigabytes");
            }
            Thread.sleep(evicting ? 100 : 1000);
        });
    }

    public static void main(String[] arguments) throws Exception {
        StoreHarness harness = new StoreHarness(Path.of(arguments[0]));
        Thread.ofPlatform().name("harness-main").uncaughtExceptionHandler((_, failure) -> haltProcess(failure)).start(() -> {
            for (String step : List.of(arguments).subList(1, arguments.length)) {
                harness.runStep(step.split("=")[0], Arrays.stream(step.split("=")[1].split(",")).mapToInt(Integer::parseInt).toArray());
            }
            harness.applier.execute(() -> new Semaphore(0).acquireUninterruptibly());
            harness.writer.close();
            harness.store.close();
            Runtime.getRuntime().halt(0);
        });
    }

    /** {@code write=COUNT,RATE} is an open loop, or a closed one with a rate of 0. {@code scan=SECONDS,RECENT_WRITES}. */
    void runStep(String name, int[] values) {
        try {
            switch (name) {
                case "load" -> measureWrites(values[0] - mix.getLiveCount(), 0, true);
                case "write" -> measureWrites(values[0], values[1], false);
                case "scan" -> measureScan(values[0], values[1] == 0 ? 0 : applied.seqNo() - values[1]);
                case "evict" -> evicting = values[0] == 1;
                case "preload" -> preloadFiles();
                default -> throw new IllegalArgumentException(name);
            }
        } catch (Exception e) {
            haltProcess(e);
        }
    }

    void measureWrites(int count, int rate, boolean load) throws Exception {
        peakGigabytes = 0;
        Queue<Long> singleNanos = new ConcurrentLinkedQueue<>(), bulkNanos = new ConcurrentLinkedQueue<>();
        Semaphore requestPermits = new Semaphore(load ? 16 : 400);
        SplittableRandom random = new SplittableRandom();
        Usage start = Usage.readUsage();
        long scheduledNanos = start.nanos();
        for (int sentCount = 0; sentCount < count; ) {
            List<Write> writes = load
                    ? java.util.stream.Stream.generate(mix::createLoadWrite).limit(500).toList()
                    : mix.createWrites(random.nextInt(109) < 100 ? 1 : 100);
            WriteRequest request = new WriteRequest(writes.stream().map(StoreHarness::createOperation).toList());
            sentCount += writes.size();
            if (rate > 0) {
                scheduledNanos += (long) (random.nextExponential() * 1e9 / rate * 1000 / 109 * 1.02);
                LockSupport.parkNanos(scheduledNanos - System.nanoTime());
            }
            requestPermits.acquire();
            long startNanos = rate > 0 ? scheduledNanos : System.nanoTime();
            loop.execute(() -> leader.getSequencer().executeWrites(request).whenComplete((response, failure) -> {
                // A single write of a hot listing may overtake the bulk that creates it, or follow the one that deletes it.
                if (failure != null || response.results().stream().anyMatch(result -> result.error() != null
                        && !Set.of(404, 409, 410).contains(result.error().status()))) {
                    haltProcess(new IllegalStateException("a write has failed: " + response, failure));
                }
                (writes.size() > 2 ? bulkNanos : singleNanos).add(System.nanoTime() - startNanos);
                requestPermits.release();
            }));
        }
        requestPermits.acquire(load ? 16 : 400);
        Usage sequenced = Usage.readUsage();
        while (readProperty("num-running-compactions") + readProperty("num-running-flushes") > 0) {
            Thread.sleep(200);
        }
        Usage end = Usage.readUsage();
        printResult("%s %,d, evicting %s: %,.0f/s, + %.0f s; CPU %.0f us each (sequencer %.1f, workers %.0f, encoders %.0f, writer %.0f, "
                        + "rocksdb %.0f); lookups: %.2f read calls, %.0f B from disk; written %.0f B; single %s; bulk %s",
                load ? "load" : "write", count, evicting, count / sequenced.getSecondsSince(start), end.getSecondsSince(sequenced),
                end.sumProductSince(start, 0) / count, end.sumSince(start, 0, "sequencer") / count, sumLookupThreads(start, end, 0) / count,
                end.sumSince(start, 0, "home-store-enc") / count, end.sumSince(start, 0, "home-store-wri") / count,
                end.sumSince(start, 0, "rocksdb") / count, sumLookupThreads(start, end, 3) / count, sumLookupThreads(start, end, 1) / count,
                end.sumProductSince(start, 2) / count, formatPercentiles(singleNanos), formatPercentiles(bulkNanos));
        singleNanos.clear();
        bulkNanos.clear();
        printResult("  %,d listings, heap %d MB, indexes and filters %d MB, memtables %d MB, %s, disk %.2f GB, peak %.2f, %d files",
                mix.getLiveCount(), measureHeapMegabytes(), readProperty("estimate-table-readers-mem") / 1_000_000,
                readProperty("cur-size-all-mem-tables") / 1_000_000,
                Files.readAllLines(Path.of("/proc/self/status")).stream().filter(line -> line.startsWith("RssAnon")).findFirst().orElseThrow().replaceAll("\\s+", " "),
                measureDiskGigabytes(directory), peakGigabytes, listFiles(directory).size());
    }

    static double sumLookupThreads(Usage start, Usage end, int counter) {
        return end.sumSince(start, counter, "worker") + end.sumSince(start, counter, "home-prefetch");
    }

    /** Reads and compresses consecutive chunks on one thread, as the backfill service does. */
    void measureScan(int seconds, long sinceSeqNo) throws Exception {
        long indexId = applied.catalog().getIndex("listings").id(), recordCount = 0, byteCount = 0, coveredHashCount = 0;
        long hash = new Random().nextLong(HashRange.HASH_COUNT);
        Usage start = Usage.readUsage();
        while (System.nanoTime() - start.nanos() < seconds * 1_000_000_000L) {
            RangeScan scan = store.scanRange(
                    new BackfillRequest(indexId, new HashRange(hash, HashRange.HASH_COUNT), sinceSeqNo, 0, 512 << 10), 0).orElseThrow();
            recordCount += scan.records().size();
            byteCount += RecordCodec.encodeRecords(scan.records(), true).length;
            coveredHashCount += scan.range().getWidth();
            hash = scan.range().end() % HashRange.HASH_COUNT;
        }
        Usage end = Usage.readUsage();
        printResult("scan since %d, evicting %s: %,.0f records/s, %,.0f listings/s covered; per record: CPU %.1f us, %.0f B from disk, %.0f B sent",
                sinceSeqNo, evicting, recordCount / end.getSecondsSince(start),
                (double) coveredHashCount / HashRange.HASH_COUNT * mix.getLiveCount() / end.getSecondsSince(start),
                end.sumSince(start, 0, "harness-main") / recordCount, end.sumSince(start, 1, "harness-main") / recordCount,
                (double) byteCount / recordCount);
    }

    void preloadFiles() throws Exception {
        for (Path file : listFiles(directory)) {
            try (var input = Files.newInputStream(file)) {
                input.transferTo(java.io.OutputStream.nullOutputStream());
            } catch (java.nio.file.NoSuchFileException _) {
                // A compaction has deleted the file.
            }
        }
    }

    static WriteOperation createOperation(Write write) {
        String id = Integer.toString(write.slot());
        return switch (write.kind()) {
            case DELETE -> new WriteOperation(WriteOperation.Type.DELETE, "listings", id, new byte[0], null);
            case PRICE_CHANGE -> new WriteOperation(WriteOperation.Type.UPDATE, "listings", id,
                    ("{\"doc\":{\"price\":" + LISTINGS.createPrice(write.slot(), write.revision()) + "}}").getBytes(UTF_8), null);
            default -> new WriteOperation(write.kind() == Write.Kind.EDIT ? WriteOperation.Type.INDEX : WriteOperation.Type.CREATE,
                    "listings", id, Json.MAPPER.writeValueAsBytes(LISTINGS.createListing(write.slot(), write.revision())), null);
        };
    }

    long readProperty(String name) throws Exception {
        RocksDB db = (RocksDB) readField(readField(store, "database"), "db");
        return db.getAggregatedLongProperty("rocksdb." + name);
    }

    static Object readField(Object owner, String name) throws ReflectiveOperationException {
        var field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field.get(owner);
    }

    /** Applies the entry as {@code HomeStateMachine} does, without the channel. */
    public CompletableFuture<Long> append(long term, byte[] payload) {
        return CompletableFuture.supplyAsync(() -> {
            if (payload.length > 0) {
                LogEntry entry = LogEntry.decodeEntry(payload);
                Batch batch = entry.batch();
                applied = new AppliedState(new LogPosition(term, ++entryIndex), batch.lastSeqNo(),
                        Objects.requireNonNullElse(batch.tick(), applied.tick()), batch.findCatalog().orElse(applied.catalog()));
                writer.submitUpdate(new StoreUpdate(applied, batch, entry.deltasBySeqNo(), proposedRecords.takeRecords(entry)));
            }
            return entryIndex;
        }, applier);
    }

    public Optional<String> findLeader() {
        return Optional.empty();
    }

    public boolean isRecovered() {
        return true;
    }

    public void rejoinAsEmpty(String reason) {}

    public void close() {}
}
