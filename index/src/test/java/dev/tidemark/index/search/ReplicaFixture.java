package dev.tidemark.index.search;

import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.Tick;
import dev.tidemark.index.lucene.LuceneNodeStorage;
import dev.tidemark.index.lucene.LuceneSnapshot;
import dev.tidemark.index.paths.AccessPathManager;
import dev.tidemark.index.runtime.IndexMetrics;
import dev.tidemark.index.search.aggregation.AggregationCache;
import dev.tidemark.index.search.cache.CachedShard;
import dev.tidemark.index.search.cache.SegmentCache;
import dev.tidemark.index.store.Commit;
import dev.tidemark.index.store.ShardState;
import dev.tidemark.index.store.ShardStorage;
import dev.tidemark.index.store.ShardWriter;
import dev.tidemark.index.store.Snapshot;
import dev.tidemark.index.view.ShardView;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.apache.lucene.search.IndexSearcher;

/** One replica of a shard on disk, with its own access paths and caches. */
final class ReplicaFixture implements Closeable {
    static final ShardId SHARD = new ShardId(1, 1, 0);

    final AccessPathManager paths;
    final SegmentCache cache;
    final AggregationCache aggregationCache = new AggregationCache(16 << 20);

    /** The failures of merges and builds, on any thread. */
    final List<Throwable> failures = new CopyOnWriteArrayList<>();

    private final Layout layout;
    private final LuceneNodeStorage node;
    private ShardStorage storage;
    private ShardWriter writer;

    private record View(ShardId getShard, Layout getLayout, LuceneSnapshot snapshot) implements ShardView {
        @Override
        public IndexSearcher getSearcher() {
            return snapshot.getSearcher();
        }

        @Override
        public CachedShard getCachedShard(Supplier<CachedShard> factory) {
            return snapshot.getCachedShard(factory);
        }

        @Override
        public void close() {
            snapshot.close();
        }
    }

    ReplicaFixture(Path directory, Layout layout, AccessPathManager.Limits limits) throws IOException {
        this.layout = layout;
        paths = new AccessPathManager(limits, Runnable::run, System::nanoTime, (_, failure) -> failures.add(failure));
        cache = new SegmentCache(paths);
        node = new LuceneNodeStorage(directory, IndexMetrics.registerMeters(new SimpleMeterRegistry()));
        node.addDerivedIndex(paths);
        node.listShards();
        storage = node.openShard(SHARD, layout, failures::add);
        storage.loadCommits();
        writer = storage.openWriter(null);
    }

    /** With {@link ShardWriter.Mode#BACKFILL}, the next view follows a flush. */
    void applyRecords(List<DocumentRecord> records, ShardWriter.Mode mode) throws IOException {
        for (DocumentRecord record : records) {
            writer.applyRecord(record, mode);
        }
    }

    ShardView openView() throws IOException {
        return new View(SHARD, layout, (LuceneSnapshot) writer.openSnapshot());
    }

    /** Commits the records up to {@code seqNo}, and opens that commit again. */
    void restartReplica(long seqNo) throws IOException {
        try (Snapshot snapshot = writer.openSnapshot()) {
            storage.writeCommit(snapshot, new ShardState(new Tick(seqNo, 1, 1), History.EMPTY, 0, null, null), null);
        }
        close();
        storage = node.openShard(SHARD, layout, failures::add);
        writer = storage.openWriter(Collections.max(storage.loadCommits(), Comparator.comparingLong(Commit::id)));
    }

    @Override
    public void close() throws IOException {
        writer.close();
        storage.close();
    }
}
