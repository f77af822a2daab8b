package dev.tidemark.cli;

import dev.tidemark.core.FormatVersion;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.runtime.FileDisk;
import dev.tidemark.core.runtime.StateFile;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's data directory, locked against other processes for as long as it is open. */
final class DataDirectory implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DataDirectory.class);

    /** Covers the components of every CBOR record in the directory, including those appended to an older log file. */
    private static final FormatVersion FORMAT_VERSION = new FormatVersion(1, Catalog.FORMAT_VERSION.current());

    /** The node that owns a data directory. */
    record Owner(String clusterId, String nodeName) {
        @Override
        public String toString() {
            return "node [" + nodeName + "] of cluster [" + clusterId + "]";
        }
    }

    private final FileChannel lockFile;

    private DataDirectory(FileChannel lockFile) {
        this.lockFile = lockFile;
    }

    /** Creates the directory if necessary. Refuses one that is in use, or that another node has used. */
    static DataDirectory open(Path path, Owner owner) throws IOException {
        if (Files.exists(path) && !Files.isDirectory(path)) {
            throw new IllegalArgumentException("data directory " + path + " is not a directory");
        }
        FileDisk disk = new FileDisk(path);
        DataDirectory directory = lockDirectory(path);
        try {
            StateFile<Owner> ownerFile = new StateFile<>(disk, "node.owner", FORMAT_VERSION, Owner.class);
            Optional<Owner> recordedOwner = readOwner(ownerFile);
            if (recordedOwner.isPresent() && !recordedOwner.get().equals(owner)) {
                throw new IllegalStateException(
                        "data directory " + path + " belongs to " + recordedOwner.get() + ", not to " + owner);
            }
            // The current version makes an older build refuse the directory, whose new components it would ignore.
            if (recordedOwner.isEmpty() || !ownerFile.hasCurrentVersion()) {
                ownerFile.writeValue(owner);
            }
            return directory;
        } catch (RuntimeException e) {
            directory.close();
            throw e;
        }
    }

    /** Refuses a directory that is in use, whichever node owns it. */
    static DataDirectory lockDirectory(Path path) throws IOException {
        FileChannel lockFile =
                FileChannel.open(path.resolve("node.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        try {
            if (lockFile.tryLock() == null) {
                throw new IllegalStateException("data directory " + path + " is in use by another process");
            }
            return new DataDirectory(lockFile);
        } catch (IOException | RuntimeException e) {
            lockFile.close();
            throw e;
        }
    }

    /** A corrupt file counts as a missing one. Each role still compares the history of its data with the cluster's. */
    private static Optional<Owner> readOwner(StateFile<Owner> ownerFile) {
        try {
            return ownerFile.readValue();
        } catch (StateFile.CorruptFileException e) {
            LOG.error("{}; writing it again for this node", e.getMessage());
            return Optional.empty();
        }
    }

    @Override
    public void close() throws IOException {
        lockFile.close();
    }
}
