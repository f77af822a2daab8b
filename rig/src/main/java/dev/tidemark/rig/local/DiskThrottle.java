package dev.tidemark.rig.local;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.Objects;

/**
 * Limits the disk bandwidth of a node without privileges. Each node preloads {@code disk-throttle.c}, which also intercepts the calls
 * of native libraries such as RocksDB. Its control file holds two longs: the rate, or 0, and the id of the process that has mapped it.
 */
record DiskThrottle(ClusterDirectory directory) {
    /** Leaves no library if the compiler is missing or fails. Only {@link #setRate} needs it, and reports that. */
    void compileLibrary() {
        Path sourceFile = directory.getThrottleFile("disk-throttle.c");
        try (InputStream source = Objects.requireNonNull(DiskThrottle.class.getResourceAsStream("disk-throttle.c"))) {
            Files.createDirectories(sourceFile.getParent());
            Files.copy(source, sourceFile, StandardCopyOption.REPLACE_EXISTING);
            Files.deleteIfExists(getLibraryFile());
            new ProcessBuilder("/bin/sh", "-c", "cc -O1 -shared -fPIC -o disk-throttle.so disk-throttle.c -ldl")
                    .directory(sourceFile.toFile().getParentFile())
                    .redirectErrorStream(true)
                    .redirectOutput(getCompilerLogFile().toFile())
                    .start()
                    .onExit()
                    .join();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot compile " + sourceFile + ": " + e, e);
        }
    }

    /** Resets the control file of {@code node}, which is not running, and returns the variables for its next process. */
    Map<String, String> prepareEnvironment(String node) {
        if (Files.notExists(getLibraryFile())) {
            return Map.of();
        }
        try {
            Files.write(getControlFile(node), new byte[2 * Long.BYTES]);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write " + getControlFile(node) + ": " + e, e);
        }
        // LD_PRELOAD cannot quote a space in a path, so this one is relative to the node's working directory.
        Path library =
                Objects.requireNonNull(directory.getLogFile(node).getParent()).relativize(getLibraryFile());
        return Map.of(
                "LD_PRELOAD",
                library + " " + System.getenv().getOrDefault("LD_PRELOAD", ""),
                "TIDEMARK_DISK_THROTTLE",
                getControlFile(node).toString());
    }

    /** A {@code bytesPerSecond} of 0 removes the limit. */
    void setRate(ClusterProcess node, long bytesPerSecond) {
        Path file = getControlFile(node.name());
        try {
            if (Files.exists(file) && wrapBytes(Files.readAllBytes(file)).getLong(Long.BYTES) == node.pid()) {
                Files.write(
                        file,
                        wrapBytes(new byte[Long.BYTES]).putLong(bytesPerSecond).array(),
                        StandardOpenOption.WRITE);
            } else if (bytesPerSecond > 0) {
                throw new IllegalStateException("node [" + node.name() + "] has not loaded " + getLibraryFile()
                        + ", for which 'local up' needs Linux and the C compiler cc. "
                        + ClusterProcess.describeLog(getCompilerLogFile()));
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot update " + file + ": " + e, e);
        }
    }

    private static ByteBuffer wrapBytes(byte[] bytes) {
        return ByteBuffer.wrap(bytes).order(ByteOrder.nativeOrder());
    }

    private Path getLibraryFile() {
        return directory.getThrottleFile("disk-throttle.so");
    }

    private Path getCompilerLogFile() {
        return directory.getThrottleFile("cc.log");
    }

    private Path getControlFile(String node) {
        return directory.getThrottleFile(node + ".disk");
    }
}
