package dev.tidemark.index.search;

import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.core.record.Tick;
import dev.tidemark.index.lucene.LuceneNodeStorage;
import dev.tidemark.index.lucene.LuceneSnapshot;
import dev.tidemark.index.store.Commit;
import dev.tidemark.index.store.ShardState;
import dev.tidemark.index.store.ShardStorage;
import dev.tidemark.index.store.ShardWriter;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.lucene.util.IOConsumer;

/** The storage and the writer of one shard of some generation, which starts empty or from a built commit. */
final class BuiltShardFixture implements Closeable {
    private static final ShardState STATE = new ShardState(new Tick(1, 1, 1), History.EMPTY, 0, null, null);

    final ShardId id;
    final Layout layout;
    final HashRange range;

    private final List<Throwable> failures = new CopyOnWriteArrayList<>();
    private final LuceneNodeStorage node;
    private final ShardStorage storage;
    private ShardWriter writer;
    private Commit commit;

    BuiltShardFixture(LuceneNodeStorage node, ShardId id, Layout layout) throws IOException {
        this.node = node;
        this.id = id;
        this.layout = layout;
        range = HashRange.ofShard(id.shardNumber(), layout.shardCount());
        storage = node.openShard(id, layout, failures::add);
        storage.loadCommits();
    }

    /** Starts from the commit that {@code builder} writes into an empty directory. */
    void importCommit(IOConsumer<Path> builder) throws IOException {
        long commitId = storage.beginImport();
        builder.accept(node.getShardPath(id).resolve("commit-" + commitId));
        commit = storage.finishImport(commitId, STATE);
    }

    ShardWriter getWriter() throws IOException {
        if (writer == null) {
            writer = storage.openWriter(commit);
        }
        return writer;
    }

    /** Applies those of {@code records} that are in the shard's range. With {@code BACKFILL}, they are then flushed. */
    void applyRecords(List<? extends DocumentRecord> records, ShardWriter.Mode mode) throws IOException {
        for (DocumentRecord record : records) {
            if (range.contains(HashRange.hashId(record.id()))) {
                getWriter().applyRecord(record, mode);
            }
        }
        openSnapshot().close();
    }

    LuceneSnapshot openSnapshot() throws IOException {
        return (LuceneSnapshot) getWriter().openSnapshot();
    }

    /** Returns the current documents as a restarted node would read them. */
    LuceneSnapshot openCommittedSnapshot() throws IOException {
        try (LuceneSnapshot snapshot = openSnapshot()) {
            return (LuceneSnapshot) storage.openSnapshot(storage.writeCommit(snapshot, STATE, null));
        }
    }

    @Override
    public void close() throws IOException {
        if (writer != null) {
            writer.close();
        }
        storage.close();
        node.deleteShard(id);
        if (!failures.isEmpty()) {
            throw new IOException("the background work of shard " + id + " has failed", failures.getFirst());
        }
    }
}
