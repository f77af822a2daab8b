package dev.tidemark.home.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.lucene.util.IOUtils;
import org.rocksdb.NativeLibraryLoader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads RocksDB's native library. By itself, RocksDB leaves a new copy in the temporary directory at every kill. */
public final class RocksLibrary {
    private static final Logger LOG = LoggerFactory.getLogger(RocksLibrary.class);

    private RocksLibrary() {}

    /** Extracts the library to a fixed name in {@code directory}, loads it, and deletes {@code directory}. */
    public static void loadLibrary(Path directory) {
        try {
            Files.createDirectories(directory);
            try {
                NativeLibraryLoader.getInstance()
                        .loadLibrary(directory.toAbsolutePath().toString());
            } finally {
                IOUtils.rm(directory);
            }
        } catch (IOException | UnsatisfiedLinkError e) {
            // The disk may be full, or mounted noexec.
            LOG.warn("cannot load RocksDB from {}; using the temporary directory: {}", directory, e.toString());
        }
    }
}
