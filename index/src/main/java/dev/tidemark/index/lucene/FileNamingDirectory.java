package dev.tidemark.index.lucene;

import dev.tidemark.core.runtime.FileDisk;
import java.io.IOException;
import java.nio.file.Path;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.MMapDirectory;
import org.apache.lucene.store.NoLockFactory;
import org.apache.lucene.store.OutputStreamIndexOutput;

/** A memory-mapped directory whose write errors name the file. The JDK says only "No space left on device". */
final class FileNamingDirectory extends MMapDirectory {
    /** Postings are read from one mapping of their whole file. */
    private static final long MAX_MAPPING_BYTES = 1L << 42;

    private static final int BUFFER_BYTES = 64 << 10;

    FileNamingDirectory(Path path) throws IOException {
        super(path, NoLockFactory.INSTANCE, MAX_MAPPING_BYTES);
    }

    /** Lucene's implementation ignores a failure, after which a commit would count as durable. */
    @Override
    public void syncMetaData() throws IOException {
        ensureOpen();
        FileDisk.syncDirectory(directory);
    }

    @Override
    public IndexOutput createOutput(String name, IOContext context) throws IOException {
        ensureOpen();
        Path file = directory.resolve(name);
        return new OutputStreamIndexOutput(file.toString(), name, new HugePageOutputStream(file), BUFFER_BYTES);
    }
}
