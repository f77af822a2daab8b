package dev.tidemark.rig.workload;

import dev.tidemark.index.runtime.KernelStatistics;
import dev.tidemark.index.lucene.PageLoader;
import dev.tidemark.index.paths.AccessPathManager;
import dev.tidemark.index.paths.PathKey;
import java.util.concurrent.ScheduledExecutorService;
import java.util.stream.Stream;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import dev.tidemark.core.record.AttributePatch;
import dev.tidemark.core.record.AttributeValue;
import java.util.concurrent.BlockingQueue;
import java.util.Collections;
import dev.tidemark.index.store.Commit;
import java.util.Comparator;
import dev.tidemark.core.record.DocumentRecord;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import dev.tidemark.core.record.ExternalVersion;
import java.util.concurrent.FutureTask;
import dev.tidemark.core.catalog.History;
import java.io.IOException;
import dev.tidemark.index.runtime.IndexMetrics;
import org.apache.lucene.index.IndexReader;
import dev.tidemark.core.Json;
import dev.tidemark.mapping.Layouts;
import java.util.LinkedHashMap;
import java.util.List;
import dev.tidemark.rig.workload.ListingGenerator;
import dev.tidemark.rig.workload.ListingIndex;
import dev.tidemark.core.record.LogRecord;
import java.util.stream.LongStream;
import java.util.function.LongSupplier;
import dev.tidemark.index.lucene.LuceneNodeStorage;
import dev.tidemark.index.lucene.LuceneSnapshot;
import java.util.Map;
import tools.jackson.databind.node.ObjectNode;
import java.nio.file.Path;
import dev.tidemark.core.record.RecordCodec;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.index.store.ShardState;
import dev.tidemark.index.store.ShardStorage;
import dev.tidemark.index.store.ShardWriter;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import dev.tidemark.index.store.Snapshot;
import java.util.SplittableRandom;
import java.lang.management.ThreadMXBean;
import dev.tidemark.core.record.Tick;
import java.util.concurrent.TimeUnit;
import java.io.UncheckedIOException;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * Measures the process's CPU time per write on one shard, without that of the generator's thread. It includes decoding,
 * flushes, merges, a commit every 5 s, and garbage collection. See ../update-tables.md.
 *
 * <p>Arguments: directory, {@code load|standard|increments}, listing count, writes per second, seconds. A run starts from the
 * commit of {@code load}, and leaves only that.
 */
public final class WriteCost {
    private static final int TICKS_PER_SECOND = 20;
    private static final int HELD_TICK_COUNT = 40;
    private static final ShardState STATE = new ShardState(new Tick(1, 1, 0), History.EMPTY, 0, null, null);

    private final SplittableRandom random = new SplittableRandom();
    private final ListingGenerator listings;
    private final ZipfSampler ranks;

    // By rank.
    private final long[] ids;
    private final long[] contentSeqNos;
    private final int[] viewCounts;

    private long seqNo;
    private long nextId;

    private WriteCost(int listingCount) {
        listings = new ListingGenerator(1, listingCount);
        ranks = new ZipfSampler(listingCount, 0.9);
        ids = LongStream.range(0, listingCount).map(rank -> rank * 982_451_653L % listingCount).toArray();
        contentSeqNos = Arrays.stream(ids).map(id -> id + 1).toArray();
        viewCounts = new int[listingCount];
        seqNo = listingCount;
        nextId = listingCount;
    }

    public static void main(String[] arguments) throws Exception {
        WriteCost benchmark = new WriteCost(Integer.parseInt(arguments[2]));
        ObjectNode body = new ListingIndex("listings").createRebuildBody(1, null, "home");
        body.remove("source");
        body.withObject("/mappings/properties/description").remove("analyzer");
        body.withObject("/mappings/properties/views").put("type", "integer");
        LuceneNodeStorage node = new LuceneNodeStorage(Path.of(arguments[0]), IndexMetrics.registerMeters(new SimpleMeterRegistry()));
        addAccessPaths(node);
        Runnable printTaskCosts = measureTasks(node);
        try (ShardStorage storage = node.openShard(new ShardId(1, 1, 0), Layouts.parseLayout(body, null, Settings.DEFAULTS), Throwable::printStackTrace)) {
            List<Commit> commits = storage.loadCommits();
            if (arguments[1].equals("load")) {
                benchmark.loadListings(storage);
            } else {
                Commit base = Collections.min(commits, Comparator.comparingLong(Commit::id));
                benchmark.measureWrites(storage, storage.openWriter(base), arguments[1].equals("standard"), Integer.parseInt(arguments[3]) / TICKS_PER_SECOND, Integer.parseInt(arguments[4]) * TICKS_PER_SECOND);
            }
            printTaskCosts.run();
        }
    }

    /** Forces the paths of the marketplace mix, and those of searches by {@code views}. Starts the timers of an index node. */
    private static void addAccessPaths(LuceneNodeStorage node) {
        ScheduledExecutorService executor = Executors.newScheduledThreadPool(2, Thread.ofPlatform().name("paths").daemon().factory());
        AccessPathManager manager = new AccessPathManager(new AccessPathManager.Limits(4L << 30, 300 << 20), executor, System::nanoTime, (_, failure) -> failure.printStackTrace());
        List<PathKey> paths = new ArrayList<>();
        Stream.of("category", "brand", "condition", "seller", "price", "created", "location", "views").forEach(name -> paths.add(new PathKey(PathKey.Kind.FIELD, name)));
        Stream.of("category", "brand", "location").forEach(name -> paths.add(new PathKey(PathKey.Kind.GROUPED, name)));
        Stream.of("price", "views").forEach(name -> paths.add(new PathKey(PathKey.Kind.ORDERED, name)));
        manager.addCredits(paths.stream().map(path -> new AccessPathManager.PathCredit(1, path, 1e18)).toList());
        executor.scheduleWithFixedDelay(manager::runMaintenance, 250, 250, TimeUnit.MILLISECONDS);
executor.scheduleWithFixedDelay(() -> PageLoader.observeDiskReads(KernelStatistics.readDiskReadBytes()), 0, PageLoader.SAMPLING_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
        node.addDerivedIndex(manager);
    }

    /** The result prints the CPU time per document that the finished flushes and merges have written. */
    private static Runnable measureTasks(LuceneNodeStorage node) {
        ThreadLocal<Integer> docCount = ThreadLocal.withInitial(() -> 0);
        Map<String, Long> docCounts = new ConcurrentHashMap<>();
        Map<String, Long> cpuNanos = new ConcurrentHashMap<>();
        node.setSegmentWarmer((_, segments) -> docCount.set(segments.getFirst().maxDoc()));
        node.setTaskRunner((_, _, action) -> {
            long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            action.run();
            if (docCount.get() > 0) {
                String kind = Thread.currentThread().getName().equals("index-flush") ? "flushed" : "merged";
                cpuNanos.merge(kind, ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos, Long::sum);
                docCounts.merge(kind, (long) docCount.get(), Long::sum);
            }
        });
        return () -> docCounts.forEach((kind, count) ->
                System.out.printf("%d documents %s, %.2f us each%n", count, kind, cpuNanos.get(kind) / 1000.0 / count));
    }

    private void loadListings(ShardStorage storage) throws Exception {
        ShardWriter writer = storage.openWriter(null);
        for (int start = 0; start < ids.length; start += 10_000) {
            for (DocumentRecord put : LongStream.range(start, start + 10_000).parallel().mapToObj(id -> createPut(id + 1, id, 0)).toList()) {
                writer.applyRecord(put, ShardWriter.Mode.BACKFILL_ABSENT);
            }
        }
        try (Snapshot snapshot = writer.openSnapshot()) {
            storage.finishBackfill(snapshot);
        }
        for (int idleSeconds = 0; idleSeconds < 35; idleSeconds = isMerging() ? 0 : idleSeconds + 1) {
            writer.openSnapshot().close();
            Thread.sleep(1000);
        }
        storage.writeCommit(writer.openSnapshot(), STATE, null);
    }

    private static boolean isMerging() {
        return Thread.getAllStackTraces().keySet().stream().anyMatch(thread -> thread.getName().startsWith("Lucene Merge"));
    }

    private void measureWrites(ShardStorage storage, ShardWriter writer, boolean standard, int writesPerTick, int tickCount) throws Exception {
        BlockingQueue<byte[]> batches = new ArrayBlockingQueue<>(4);
        Thread generator = Thread.ofPlatform().name("generator").daemon().start(new FutureTask<>(() -> {
            while (true) {
                batches.put(createBatch(standard, writesPerTick));
            }
        }));
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        OperatingSystemMXBean process = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        LongSupplier cpuNanos = () -> process.getProcessCpuTime() - threads.getThreadCpuTime(generator.threadId());
        ArrayDeque<Snapshot> heldSnapshots = new ArrayDeque<>();
        long[] tickNanos = new long[tickCount / 6];
        long startNanos = System.nanoTime();
        try (ExecutorService committer = Executors.newSingleThreadExecutor()) {
            for (int tick = 0; tick < tickCount; ) {
                long startCpuNanos = cpuNanos.getAsLong();
                long startApplyNanos = threads.getCurrentThreadCpuTime();
                for (int i = 0; i < tickNanos.length; i++, tick++) {
                    TimeUnit.NANOSECONDS.sleep(startNanos + tick * 1_000_000_000L / TICKS_PER_SECOND - System.nanoTime());
                    byte[] batch = batches.take();
                    long tickStartNanos = System.nanoTime();
                    heldSnapshots.add(applyBatch(writer, batch));
                    tickNanos[i] = System.nanoTime() - tickStartNanos;
                    if (heldSnapshots.size() > HELD_TICK_COUNT) {
                        Snapshot oldest = heldSnapshots.remove();
                        boolean commits = tick % (5 * TICKS_PER_SECOND) == 0;
                        committer.execute(() -> releaseSnapshot(storage, oldest, commits));
                    }
                }
                Arrays.sort(tickNanos);
                double divisor = 1000.0 * tickNanos.length * writesPerTick;
                IndexReader reader = ((LuceneSnapshot) heldSnapshots.getLast()).getSearcher().getIndexReader();
                System.out.printf("%4d s: %6.2f us per write, %5.2f on the apply thread; tick p50 %.1f, p99 %.1f, max %.1f ms; %d segments, %.1f%% deleted%n",
                        (System.nanoTime() - startNanos) / 1_000_000_000,
                        (cpuNanos.getAsLong() - startCpuNanos) / divisor,
                        (threads.getCurrentThreadCpuTime() - startApplyNanos) / divisor,
                        tickNanos[tickNanos.length / 2] / 1e6, tickNanos[tickNanos.length * 99 / 100] / 1e6, tickNanos[tickNanos.length - 1] / 1e6,
                        reader.leaves().size(), 100.0 * reader.numDeletedDocs() / reader.maxDoc());
            }
        }
    }

    /** As {@code ApplyStep} does. */
    private static Snapshot applyBatch(ShardWriter writer, byte[] batch) throws IOException {
        Map<String, DocumentRecord> lastRecords = new LinkedHashMap<>();
        for (LogRecord record : RecordCodec.decodeRecords(batch)) {
            lastRecords.merge(((DocumentRecord) record).id(), (DocumentRecord) record, DocumentRecord::mergeRecord);
        }
        for (DocumentRecord record : lastRecords.values()) {
            writer.applyRecord(record, ShardWriter.Mode.LIVE);
        }
        return writer.openSnapshot();
    }

    private static void releaseSnapshot(ShardStorage storage, Snapshot snapshot, boolean commits) {
        try (snapshot) {
            if (commits) {
                storage.deleteCommit(storage.writeCommit(snapshot, STATE, null).id());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Of 85 standard draws, 50 change a price, 20 edit a listing, and 15 delete one and create another at its rank. */
    private byte[] createBatch(boolean standard, int writeCount) {
        List<DocumentRecord> records = new ArrayList<>();
        while (records.size() < writeCount) {
            int rank = ranks.sampleRank(random);
            int choice = random.nextInt(85);
            if (!standard) {
                records.add(createUpdate(rank, "views", 0, ++viewCounts[rank]));
            } else if (choice < 50) {
                records.add(createUpdate(rank, "price", 7, listings.createPrice(ids[rank], random.nextInt(1000))));
            } else {
                if (choice >= 70) {
                    rank = random.nextInt(ids.length);
                    records.add(new DocumentRecord.Delete(++seqNo, 1, Long.toString(ids[rank]), 2));
                    ids[rank] = nextId++;
                }
                contentSeqNos[rank] = ++seqNo;
                records.add(createPut(seqNo, ids[rank], random.nextInt(1000)));
            }
        }
        return RecordCodec.encodeRecords(records, false);
    }

    private DocumentRecord createUpdate(int rank, String fieldName, int valueIndex, int value) {
        AttributePatch patch = new AttributePatch(List.of(new AttributeValue(fieldName, valueIndex, Integer.toString(value).getBytes(UTF_8))));
        return new DocumentRecord.Update(++seqNo, 1, Long.toString(ids[rank]), 2, ExternalVersion.NONE, contentSeqNos[rank], patch);
    }

    private DocumentRecord createPut(long position, long id, int revision) {
        ObjectNode source = Json.MAPPER.createObjectNode().put("views", 0);
        source.setAll((ObjectNode) Json.MAPPER.valueToTree(listings.createListing(id, revision)));
        return new DocumentRecord.Put(position, 1, Long.toString(id), 1, Json.MAPPER.writeValueAsBytes(source));
    }
}
