package dev.tidemark.index.search;

import static dev.tidemark.index.search.ShardBenchmark.*;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.*;
import dev.tidemark.core.record.*;
import dev.tidemark.core.record.DocumentRecord.*;
import dev.tidemark.index.lucene.*;
import dev.tidemark.index.search.cache.CachedShard;
import dev.tidemark.index.store.*;
import dev.tidemark.index.view.ShardView;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.apache.lucene.search.IndexSearcher;

/** One shard of ShardBenchmark.java, with its share of 30,000 standard writes per second and 20 million listings. */
final class WrittenShard {
    static final int SHARD_LISTING_COUNT = LISTING_COUNT / SHARD_COUNT;
    static final int WRITES_PER_TICK = Integer.getInteger("writesPerTick", (int) (1500L * SHARD_LISTING_COUNT / 20_000_000));
    static final Executor CLOSER = Executors.newSingleThreadExecutor();

    record View(ShardId getShard, Layout getLayout, IndexSearcher getSearcher, LuceneSnapshot snapshot) implements ShardView {
        public CachedShard getCachedShard(Supplier<CachedShard> factory) {
            return snapshot.getCachedShard(factory);
        }

        public void close() {
            snapshot.releaseReference(CLOSER);
        }
    }

    final int number;
    final ShardId shardId;
    final ShardStorage storage;
    final ShardWriter writer;
    final SplittableRandom random;
    long seqNo;
    LuceneSnapshot newestSnapshot;

    /** One tick behind the newest. */
    volatile LuceneSnapshot searchedSnapshot;

    WrittenShard(LuceneNodeStorage node, int number) throws Exception {
        this.number = number;
        shardId = new ShardId(1, 1, number);
        storage = node.openShard(shardId, LAYOUT, Throwable::printStackTrace);
        Commit commit = storage.loadCommits().stream().max(Comparator.comparingLong(Commit::id)).orElse(null);
        writer = storage.openWriter(commit);
        seqNo = commit == null ? number : commit.getSeqNo();
        random = new SplittableRandom(seqNo);
        newestSnapshot = (LuceneSnapshot) writer.openSnapshot();
        searchedSnapshot = (LuceneSnapshot) writer.openSnapshot();
    }

    ShardView acquireView() {
        LuceneSnapshot snapshot = searchedSnapshot;
        return snapshot.tryAcquire() ? new View(shardId, LAYOUT, snapshot.getSearcher(), snapshot) : acquireView();
    }

    List<String> listSegmentSizes() {
        try (ShardView view = acquireView()) {
            return view.getSearcher().getLeafContexts().stream().map(leaf -> leaf.reader().numDocs() / 1000 + "/" + leaf.reader().maxDoc() / 1000 + "k").toList();
        }
    }

    void runWrites(boolean loads) {
        try {
            if (loads) {
                loadListings();
            }
            for (long nextNanos = System.nanoTime(); !loads; nextNanos += 50_000_000) {
                LockSupport.parkNanos(nextNanos - System.nanoTime());
                applyWrites(WRITES_PER_TICK);
            }
        } catch (Exception e) {
            throw new IllegalStateException(e);
        }
    }

    /** Ends with one write for each three listings, and a commit. */
    void loadListings() throws Exception {
        for (int index = 0; index < SHARD_LISTING_COUNT; index++) {
            writer.applyRecord(createPut((long) index * SHARD_COUNT + number, 0), ShardWriter.Mode.LIVE);
            if (index % 1000 == 0) {
                publishTick();
            }
        }
        for (int count = 0; count < SHARD_LISTING_COUNT / 3; count += 500) {
            applyWrites(500);
        }
        do {
            Thread.sleep(1000);
            publishTick();
        } while (writer.hasReplacedSegments() || Thread.getAllStackTraces().keySet().stream().anyMatch(thread -> thread.getName().contains("Merge")));
        storage.writeCommit(writer.openSnapshot(), new ShardState(new Tick(seqNo, 1, 1), History.EMPTY, 0, null, null), null);
    }

    /** A tick has at most one write for each listing. A deletion and a creation come as a pair. */
    void applyWrites(int writeCount) throws Exception {
        Set<Long> writtenIds = new HashSet<>();
        for (int count = 0; count < writeCount; ) {
            int percent = random.nextInt(85);
            long id = (long) (percent < 70 ? sampleRank() : random.nextInt(SHARD_LISTING_COUNT)) * SHARD_COUNT + number;
            Put current = writtenIds.add(id) ? SearchNode.findDocument(newestSnapshot, Long.toString(id)) : null;
            if (current == null) {
                continue;
            }
            int revision = random.nextInt(1, Integer.MAX_VALUE);
            if (percent < 50) {
                String source = new String(current.source(), UTF_8).replaceFirst("\"price\":\\d+", "\"price\":" + LISTINGS.createPrice(id, revision));
                writer.applyRecord(SearchNode.createPriceChange(seqNo += SHARD_COUNT, current, source.getBytes(UTF_8)), ShardWriter.Mode.LIVE);
            } else if (percent < 70) {
                writer.applyRecord(createPut(id, revision), ShardWriter.Mode.LIVE);
            } else {
                writer.applyRecord(new Delete(seqNo += SHARD_COUNT, 1, current.id(), current.version() + 1), ShardWriter.Mode.LIVE);
                writer.applyRecord(createPut(seqNo, 0), ShardWriter.Mode.LIVE);
            }
            count += percent < 70 ? 1 : 2;
        }
        publishTick();
    }

    void publishTick() throws Exception {
        LuceneSnapshot released = searchedSnapshot;
        searchedSnapshot = newestSnapshot;
        newestSnapshot = (LuceneSnapshot) writer.openSnapshot();
        released.close();
    }

    Put createPut(long id, int revision) {
        return new Put(seqNo += SHARD_COUNT, 1, Long.toString(id), 1, Json.MAPPER.writeValueAsBytes(LISTINGS.createListing(id, revision)));
    }

    /** Inverts the continuous approximation of Zipf(0.9). */
    int sampleRank() {
        double root = random.nextDouble(Math.pow(0.5, 0.1), Math.pow(SHARD_LISTING_COUNT + 0.5, 0.1));
        return Math.clamp((long) (Math.pow(root, 10) - 0.5), 0, SHARD_LISTING_COUNT - 1);
    }
}
