package dev.tidemark.index.simulation;

import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.index.lucene.LuceneNodeStorage;
import dev.tidemark.index.runtime.IndexMetrics;
import dev.tidemark.index.store.DiskPressure;
import dev.tidemark.index.store.NodeStorage;
import dev.tidemark.index.store.ShardStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FilterDirectory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.MMapDirectory;
import org.apache.lucene.store.NoLockFactory;

/** The real Lucene storage on a disk that can be full, and that loses the unsynced files in a power loss. */
final class VolatileStorage implements NodeStorage {
    final Path path;
    volatile boolean full;
    volatile boolean outOfInodes;
    DiskPressure pressure = DiskPressure.NONE;

    /** The free space while there is no pressure. */
    long freeBytes = 1000;

    /** The space for a partition that the node fetches. */
    long spareBytes = Long.MAX_VALUE;

    boolean hadPressure;

    /** Whether a write has failed or a file has been damaged, either of which may fail a replica. */
    volatile boolean faulty;

    private final LuceneNodeStorage storage;
    private final List<ShardStorage> openedShards = new ArrayList<>();
    private final Set<Object> syncedInodes = ConcurrentHashMap.newKeySet();

    VolatileStorage(Path path, IndexMetrics metrics) throws IOException {
        this.path = Files.createDirectories(path);
        storage = new LuceneNodeStorage(path, metrics, this::openDirectory);
        for (Path file : listCommitFiles()) {
            syncedInodes.add(getInode(file));
        }
    }

    /** Copies the commits to {@code target} as a power loss leaves them: a file that was not synced is empty. */
    void copyAfterPowerLoss(Path target) throws IOException {
        for (Path file : listCommitFiles()) {
            Path copy = target.resolve(path.relativize(file));
            Files.createDirectories(copy.getParent());
            boolean durable = file.endsWith("commit.state") || syncedInodes.contains(getInode(file));
            Files.write(copy, durable ? Files.readAllBytes(file) : new byte[0]);
        }
    }

    List<Path> listCommitFiles() throws IOException {
        List<Path> files = new ArrayList<>();
        for (Path shard : listChildren(path)) {
            for (Path directory : listChildren(shard)) {
                if (directory.getFileName().toString().startsWith("commit-")) {
                    files.addAll(listChildren(directory));
                }
            }
        }
        return files;
    }

    void stopBackgroundWork() {
        openedShards.forEach(ShardStorage::close);
    }

    @Override
    public List<ShardId> listShards() throws IOException {
        return storage.listShards();
    }

    @Override
    public ShardStorage openShard(ShardId shard, Layout layout, Consumer<Throwable> onFailure) {
        // The simulation is single-threaded, so a merge thread must not call into it. The next write fails instead.
        openedShards.add(storage.openShard(shard, layout, _ -> {}));
        return openedShards.getLast();
    }

    @Override
    public List<ShardId> listPartitionedShards() throws IOException {
        return storage.listPartitionedShards();
    }

    @Override
    public ShardStorage openPartitions(ShardId shard, Layout layout) {
        return storage.openPartitions(shard, layout);
    }

    @Override
    public void deletePartitions(ShardId shard) throws IOException {
        storage.deletePartitions(shard);
    }

    List<Path> listPartitionFiles() throws IOException {
        return listCommitFiles().stream()
                .filter(file -> path.relativize(file).toString().startsWith("partitions-"))
                .toList();
    }

    @Override
    public DiskPressure measureDiskPressure(DiskPressure previous) {
        hadPressure |= pressure != DiskPressure.NONE;
        return pressure;
    }

    @Override
    public long computeLackingBytes(long byteCount) {
        hadPressure |= byteCount > spareBytes;
        return Math.max(0, byteCount - spareBytes);
    }

    @Override
    public long measureFreeBytes() {
        return pressure == DiskPressure.NONE ? freeBytes : 0;
    }

    @Override
    public String describeShard(ShardId shard) {
        return storage.describeShard(shard);
    }

    @Override
    public void deleteShard(ShardId shard) throws IOException {
        storage.deleteShard(shard);
    }

    static List<Path> listChildren(Path directory) throws IOException {
        try (Stream<Path> children = Files.list(directory)) {
            return children.sorted().toList();
        }
    }

    private static Object getInode(Path file) throws IOException {
        return Files.readAttributes(file, BasicFileAttributes.class).fileKey();
    }

    private Directory openDirectory(Path directory) throws IOException {
        if (outOfInodes) {
            faulty = true;
            throw new IOException("No space left on device");
        }
        return new FilterDirectory(new MMapDirectory(directory, NoLockFactory.INSTANCE)) {
            @Override
            public IndexOutput createOutput(String name, IOContext context) throws IOException {
                if (full) {
                    faulty = true;
                    throw new IOException("No space left on device");
                }
                IndexOutput output = in.createOutput(name, context);
                syncedInodes.remove(getInode(directory.resolve(name)));
                return output;
            }

            @Override
            public void sync(Collection<String> names) throws IOException {
                for (String name : names) {
                    syncedInodes.add(getInode(directory.resolve(name)));
                }
            }

            @Override
            public void syncMetaData() {}
        };
    }
}
