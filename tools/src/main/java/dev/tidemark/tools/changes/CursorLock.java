package dev.tidemark.tools.changes;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Gives one process the cursor file. A second one would apply an outdated page after the first had passed it. */
public final class CursorLock implements Closeable {
    private final FileChannel channel;

    /** Fails if another process has the lock, which ends with that process. */
    public CursorLock(Path cursorFile) throws IOException {
        channel = FileChannel.open(Path.of(cursorFile + ".owner"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        if (channel.tryLock() == null) {
            channel.close();
            throw new IOException("another process uses the cursor file " + cursorFile + "; stop it first");
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
