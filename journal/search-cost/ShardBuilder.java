package dev.tidemark.index.search;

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
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.*;

/**
 * Loads one shard, applies standard writes to it, and commits it. Arguments: a directory, the shard's number, and the
 * numbers of listings and of writes. The property descriptionLength shortens the descriptions.
 */
public final class ShardBuilder {
    static final int FIRST_CREATED_ID = 100_000_000;
    static final ListingGenerator LISTINGS = new ListingGenerator(7, FIRST_CREATED_ID);
    static final int DESCRIPTION_LENGTH = Integer.getInteger("descriptionLength", Integer.MAX_VALUE);
    static final int MAX_SHARD_COUNT = 32;
    static final List<LuceneNodeStorage> NODES = new ArrayList<>();
    static final int BATCH_SIZE = 250;

    static Layout createLayout(int shardCount) {
        return Layouts.parseLayout(
                Json.MAPPER.readTree(new ListingIndex("listings").createIndexRequest(shardCount, 0, Map.of()).body()), null, Settings.DEFAULTS);
    }

    static ShardStorage openStorage(Path directory, int shardNumber) throws Exception {
        LuceneNodeStorage node = new LuceneNodeStorage(directory.resolve("" + shardNumber), IndexMetrics.registerMeters(new SimpleMeterRegistry()));
        node.listShards();
        NODES.add(node);
        return node.openShard(new ShardId(1, 1, shardNumber), createLayout(1), Throwable::printStackTrace);
    }

    static DocumentRecord createPut(long seqNo, long id, int revision) {
        Listing full = LISTINGS.createListing(id, revision);
        String description = full.description().length() <= DESCRIPTION_LENGTH
                ? full.description() : full.description().substring(0, full.description().lastIndexOf(' ', DESCRIPTION_LENGTH));
        return new DocumentRecord.Put(seqNo, 1, Long.toString(id), revision + 1, Json.MAPPER.writeValueAsBytes(new Listing(
                full.title(), description, full.category(), full.brand(), full.condition(), full.seller(), full.price(), full.created(), full.location())));
    }

    /** Inverts the continuous approximation of Zipf(0.9). */
    static int sampleRank(SplittableRandom random, int count) {
        return Math.clamp((long) (Math.pow(random.nextDouble(Math.pow(0.5, 0.1), Math.pow(count + 0.5, 0.1)), 10) - 0.5), 0, count - 1);
    }

    public static void main(String[] arguments) throws Exception {
        int shardNumber = Integer.parseInt(arguments[1]), listingCount = Integer.parseInt(arguments[2]), writeCount = Integer.parseInt(arguments[3]);
        ShardStorage storage = openStorage(Path.of(arguments[0]), shardNumber);
        storage.loadCommits();
        ShardWriter writer = storage.openWriter(null);
        BlockingQueue<List<DocumentRecord>> batches = new ArrayBlockingQueue<>(64);
        Thread.ofPlatform().name("generator").daemon().start(new FutureTask<>(() -> generateRecords(shardNumber, listingCount, batches)));
        long seqNo = 0, startNanos = 0;
        for (int count = 0; count < listingCount + writeCount; count += BATCH_SIZE) {
            startNanos = count <= listingCount ? ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() : startNanos;
            for (DocumentRecord record : batches.take()) {
                writer.applyRecord(record, ShardWriter.Mode.LIVE);
                seqNo = record.seqNo();
            }
            writer.openSnapshot().close();
        }
        System.out.printf("apply thread: %.1f us per write%n", (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos) / 1e3 / writeCount);
        // A backfilled record makes the next snapshot flush the buffer.
        do {
            writer.applyRecord(new DocumentRecord.Delete(seqNo, 1, "absent", 1), ShardWriter.Mode.BACKFILL);
            writer.openSnapshot().close();
            Thread.sleep(500);
        } while (writer.hasReplacedSegments() || Thread.getAllStackTraces().keySet().stream().anyMatch(thread -> thread.getName().contains("Merge")));
        storage.writeCommit(writer.openSnapshot(), new ShardState(new Tick(seqNo, 1, 1), History.EMPTY, 0, null, null), null);
        System.exit(0);
    }

    /** A deletion and a creation come as a pair, and are 30% of the writes. No two shards share an id or a seq_no. */
    static Void generateRecords(int shardNumber, int listingCount, BlockingQueue<List<DocumentRecord>> batches) throws Exception {
        SplittableRandom random = new SplittableRandom(shardNumber);
        long[] ids = new long[listingCount];
        List<DocumentRecord> batch = new ArrayList<>();
        for (int index = 0, freeRank = -1; ; index++) {
            long seqNo = (index + 1L) * MAX_SHARD_COUNT + shardNumber;
            if (index < listingCount) {
                batch.add(createPut(seqNo, ids[index] = (long) shardNumber * listingCount + index, 0));
            } else if (freeRank >= 0) {
                batch.add(createPut(seqNo, ids[freeRank] = FIRST_CREATED_ID + seqNo, index));
                freeRank = -1;
            } else if (random.nextInt(17) < 14) {
                batch.add(createPut(seqNo, ids[sampleRank(random, listingCount)], index));
            } else {
                batch.add(new DocumentRecord.Delete(seqNo, 1, Long.toString(ids[freeRank = random.nextInt(listingCount)]), index + 1));
            }
            if (batch.size() == BATCH_SIZE) {
                batches.put(batch);
                batch = new ArrayList<>();
            }
        }
    }
}
