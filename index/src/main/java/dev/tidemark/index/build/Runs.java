package dev.tidemark.index.build;

import dev.tidemark.index.memory.MemorySegment;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.MMapDirectory;
import org.apache.lucene.store.NoLockFactory;
import org.apache.lucene.util.IOUtils;

/** The runs of one pass over a selection, in a temporary directory that is never synced. Thread-safe. */
final class Runs implements Closeable {
    private final Path path;
    private final Directory directory;
    private final NavigableMap<Integer, Run> runsByDocBase = new ConcurrentSkipListMap<>();

    Runs(Path parentPath) throws IOException {
        path = Files.createTempDirectory(parentPath, "runs-");
        directory = new MMapDirectory(path, NoLockFactory.INSTANCE);
    }

    /** Writes the documents {@code docIds} of {@code buffer}, which are those of the selection from {@code docBase} on. */
    void addRun(int docBase, MemorySegment buffer, int[] docIds) throws IOException {
        runsByDocBase.put(docBase, Run.writeRun(buffer, docIds, directory, "_" + docBase));
    }

    List<Run> listRuns() {
        return List.copyOf(runsByDocBase.values());
    }

    Selection selectDocuments() throws IOException {
        return Selection.selectAll(List.<LeafReader>copyOf(runsByDocBase.values()));
    }

    @Override
    public void close() throws IOException {
        IOUtils.close(() -> IOUtils.close(runsByDocBase.values()), directory, () -> IOUtils.rm(path));
    }
}
