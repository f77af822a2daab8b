package dev.tidemark.index.search;

import static dev.tidemark.index.search.ShardBenchmark.*;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.core.record.*;
import dev.tidemark.core.record.DocumentRecord.*;
import dev.tidemark.index.lucene.PageLoader;
import dev.tidemark.index.store.ShardWriter;
import dev.tidemark.index.view.ShardView;
import dev.tidemark.protocol.shard.*;
import dev.tidemark.rig.workload.*;
import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.locks.LockSupport;

/** Alternates ticks of writes and increments with searches, one tick behind, and reports the CPU time of each. Arguments: output prefix, directory. */
public final class WriteBenchmark {
    static final int WRITES_PER_TICK = WrittenShard.WRITES_PER_TICK, INCREMENTS_PER_TICK = WRITES_PER_TICK * 10 / 3;

    public static void main(String[] arguments) throws Exception {
        Thread.setDefaultUncaughtExceptionHandler((_, failure) -> { failure.printStackTrace(); Runtime.getRuntime().halt(1); });
        for (int i = 0; i < 20; i++) PageLoader.observeDiskReads(OptionalLong.of(0));
        ShardBenchmark benchmark = new ShardBenchmark(Path.of(arguments[1]));
        Executors.newSingleThreadScheduledExecutor().scheduleAtFixedRate(benchmark.storage::expireVerifiedBlocks, 0, 10, TimeUnit.MILLISECONDS);
        WrittenShard shard = benchmark.shards.getFirst();
        SearchGenerator generator = new SearchGenerator(LISTINGS);
        int warmUpTickCount = Integer.getInteger("warmUpTickCount", 1000), tickCount = Integer.getInteger("tickCount", 3000);
        long applyNanos = 0, otherNanos = 0, nextNanos = System.nanoTime();
        try (PrintWriter output = new PrintWriter(arguments[0] + ".csv")) {
            for (int tick = -warmUpTickCount, searchNumber = 0; tick < tickCount; tick++) {
                LockSupport.parkNanos((nextNanos += 50_000_000) - System.nanoTime());
                if (tick % 50 == 0 && tick < -warmUpTickCount / 2) benchmark.node.accelerateWarmUp();
                if (tick == 0) {
                    applyNanos = 0;
                    otherNanos = -readBackgroundNanos();
                }
                List<DocumentRecord> records = createRecords(shard);
                long startNanos = THREADS.getCurrentThreadCpuTime();
                for (DocumentRecord record : records) shard.writer.applyRecord(record, ShardWriter.Mode.LIVE);
                shard.publishTick();
                applyNanos += THREADS.getCurrentThreadCpuTime() - startNanos;
                for (Request request : createRequests(System.getProperty("source", "marketplace/mix"), generator, tick, Integer.getInteger("searchesPerTick", 50))) {
                    try (ShardView view = shard.acquireView(); FetchBudget budget = new FetchBudget(LIMITS, new LargeReadPermits(1))) {
                        startNanos = THREADS.getCurrentThreadCpuTime();
                        ShardSearchResponse response = benchmark.node.executeSearch(new ShardSearchRequest(0, 0, "listings", List.of(), request.body(), 0, false), List.of(view), new SearchDeadline(benchmark.loop, LIMITS.timeout()), budget);
                        long micros = (THREADS.getCurrentThreadCpuTime() - startNanos) / 1000;
                        if (tick >= 0) output.println(searchNumber++ + "\t" + request.className() + "\t" + micros + "\t" + (response.hitCountExact() ? response.hitCount() : -1) + "\t"
                                + Arrays.deepHashCode(response.hitKeys().toArray()) + "/" + ReducedBenchmark.formatBuckets(response.aggregates()).hashCode() + "\t" + new String(request.body(), UTF_8).replaceAll(".*(\"multi_match\":\\{[^}]*).*|.*", "$1"));
                    }
                }
            }
        }
        otherNanos += readBackgroundNanos();
        long count = (long) tickCount * WRITES_PER_TICK;
        System.out.printf("%s: per write with its increments, %.1f µs applying and %.1f µs in the background; paths %d B per listing; %s%n", arguments[0], applyNanos / 1e3 / count, otherNanos / 1e3 / count, benchmark.node.getPathBytes() / LISTING_COUNT, shard.listSegmentSizes());
        Runtime.getRuntime().halt(0);
    }

    /** All CPU time of the process but that of this thread and of the compilers. */
    static long readBackgroundNanos() throws Exception {
        long nanos = ((com.sun.management.OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getProcessCpuTime() - THREADS.getCurrentThreadCpuTime();
        for (java.io.File task : new java.io.File("/proc/self/task").listFiles()) {
            try {
                if (Files.readString(task.toPath().resolve("comm")).contains("CompilerThre")) nanos -= Long.parseLong(Files.readString(task.toPath().resolve("schedstat")).split(" ")[0]);
            } catch (java.io.IOException _) {
                // The thread has ended.
            }
        }
        return nanos;
    }

    static List<DocumentRecord> createRecords(WrittenShard shard) throws Exception {
        List<DocumentRecord> records = new ArrayList<>();
        Set<Long> writtenIds = new HashSet<>();
        for (int count = 0; count < WRITES_PER_TICK + INCREMENTS_PER_TICK; count++) {
            int percent = count < WRITES_PER_TICK ? shard.random.nextInt(85) : -1;
            long id = percent < 70 ? shard.sampleRank() : shard.random.nextInt(LISTING_COUNT);
            Put current = writtenIds.add(id) ? SearchNode.findDocument(shard.newestSnapshot, Long.toString(id)) : null;
            if (current == null) {
                count--;
            } else if (percent < 50) {
                String source = new String(current.source(), UTF_8);
                String changed = percent < 0 ? source.replaceFirst("\"views\":\\d+", "\"views\":" + shard.seqNo % 1000) : source.replaceFirst("\"price\":\\d+", "\"price\":" + LISTINGS.createPrice(id, shard.random.nextInt(1, 1 << 30)));
                // A patch must have every field that any earlier one has changed.
                AttributePatch patch = AttributePatch.derivePatch(source.replaceAll("\"(views|price)\":\\d+", "\"$1\":-1").getBytes(UTF_8), changed.getBytes(UTF_8));
                records.add(new Update(++shard.seqNo, 1, current.id(), current.version() + 1, current.externalVersion(), current.contentSeqNo(), patch));
            } else if (percent < 70) {
                records.add(shard.createPut(id, shard.random.nextInt(1, 1 << 30)));
            } else {
                records.add(new Delete(++shard.seqNo, 1, current.id(), current.version() + 1));
                records.add(shard.createPut(shard.seqNo, 0));
                count++;
            }
        }
        return records;
    }
}
