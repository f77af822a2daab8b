package dev.tidemark.index.lucene;

import dev.tidemark.core.runtime.FileDisk;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.MMapDirectory;
import org.apache.lucene.store.NoLockFactory;
import org.apache.lucene.store.OutputStreamIndexOutput;

/** A memory-mapped directory whose write errors name the file. The JDK says only "No space left on device". */
final class FileNamingDirectory extends MMapDirectory {
    /**
     * A large file is synced as it grows. One sync of 400 MB stalled the other syncs of its disk, such as the relay's,
     * for up to 190 ms; see journal/rebuild-speed.md.
     */
    static final long SYNC_INTERVAL_BYTES = 16 << 20;

    /** Postings are read from one mapping of their whole file. */
    private static final long MAX_MAPPING_BYTES = 1L << 42;

    private static final int BUFFER_BYTES = 64 << 10;

    FileNamingDirectory(Path path) throws IOException {
        super(path, NoLockFactory.INSTANCE, MAX_MAPPING_BYTES);
    }

    /** Unlike Lucene's implementation, it works after closing, which a snapshot of a commit outlives. */
    @Override
    public Path getDirectory() {
        return directory;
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
        FileChannel channel = FileChannel.open(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
        OutputStream stream = new FilterOutputStream(Channels.newOutputStream(channel)) {
            private long unsyncedBytes;

            @Override
            public void write(byte[] bytes, int offset, int length) throws IOException {
                try {
                    out.write(bytes, offset, length);
                    unsyncedBytes += length;
                    if (unsyncedBytes >= SYNC_INTERVAL_BYTES) {
                        unsyncedBytes = 0;
                        channel.force(false);
                    }
                } catch (IOException e) {
                    throw new IOException("cannot write " + file + ": " + e.getMessage(), e);
                }
            }
        };
        return new OutputStreamIndexOutput(file.toString(), name, stream, BUFFER_BYTES);
    }
}
