package dev.tidemark.home.store;

import com.github.luben.zstd.ZstdDecompressCtx;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.lucene.util.IOUtils;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads RocksDB's native library. By itself, RocksDB leaves a new copy in the temporary directory at every kill. */
public final class RocksLibrary {
    private static final Logger LOG = LoggerFactory.getLogger(RocksLibrary.class);

    static {
        // RocksDB's library exports another version of zstd. The zstd binding resolves its symbols once, in whichever
        // loaded library has them, so it must do that first: contexts of one version misread dictionaries of the other.
        new ZstdDecompressCtx().close();
    }

    private RocksLibrary() {}

    /** Loads the library from the temporary directory, unless it is loaded. Must precede any other use of RocksDB. */
    static void loadLibrary() {
        RocksDB.loadLibrary();
    }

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
