package dev.tidemark.index.lucene;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.MMapDirectory;
import org.apache.lucene.store.NoLockFactory;
import org.apache.lucene.store.OutputStreamIndexOutput;

/** A memory-mapped directory whose write errors name the file. The JDK says only "No space left on device". */
final class FileNamingDirectory extends MMapDirectory {
    private static final int BUFFER_BYTES = 64 << 10;

    FileNamingDirectory(Path path) throws IOException {
        super(path, NoLockFactory.INSTANCE);
    }

    @Override
    public IndexOutput createOutput(String name, IOContext context) throws IOException {
        ensureOpen();
        Path file = directory.resolve(name);
        OutputStream stream = new FilterOutputStream(Files.newOutputStream(file, StandardOpenOption.CREATE_NEW)) {
            @Override
            public void write(byte[] bytes, int offset, int length) throws IOException {
                try {
                    out.write(bytes, offset, length);
                } catch (IOException e) {
                    throw new IOException("cannot write " + file + ": " + e.getMessage(), e);
                }
            }
        };
        return new OutputStreamIndexOutput(file.toString(), name, stream, BUFFER_BYTES);
    }
}
