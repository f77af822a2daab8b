package dev.tidemark.core.runtime;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.lucene.util.IORunnable;
import org.apache.lucene.util.IOSupplier;
import org.apache.lucene.util.IOUtils;

/** A {@link Disk} on a directory of the file system. */
public final class FileDisk implements Disk {
    private static final String TEMPORARY_SUFFIX = ".tmp";

    private final Path directory;

    /** Creates {@code directory} if it does not exist. */
    public FileDisk(Path directory) {
        this.directory = directory.toAbsolutePath();
        runIo(this.directory, () -> {
            Files.createDirectories(this.directory);
            syncDirectory(this.directory.resolve(".."));
        });
    }

    @Override
    public AppendFile openFile(String name) {
        Path path = directory.resolve(name);
        return callIo(path, () -> {
            boolean created = !Files.exists(path);
            FileChannel channel = FileChannel.open(
                    path, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
            if (created) {
                syncDirectory(directory);
            }
            return new ChannelFile(path, channel, channel.size());
        });
    }

    @Override
    public List<String> listFiles() {
        return callIo(directory, () -> {
            try (Stream<Path> paths = Files.list(directory)) {
                return paths.map(path -> path.getFileName().toString())
                        .filter(name -> !name.endsWith(TEMPORARY_SUFFIX))
                        .sorted()
                        .toList();
            }
        });
    }

    @Override
    public void deleteFile(String name) {
        Path path = directory.resolve(name);
        runIo(path, () -> {
            Files.deleteIfExists(path);
            syncDirectory(directory);
        });
    }

    @Override
    public Optional<byte[]> readFile(String name) {
        Path path = directory.resolve(name);
        return callIo(path, () -> {
            try {
                return Optional.of(readAllBytes(path));
            } catch (NoSuchFileException _) {
                return Optional.empty();
            }
        });
    }

    /** Returns the contents of {@code path}. Throws {@link UnreadableFileException} if it opens, but a read fails. */
    public static byte[] readAllBytes(Path path) throws IOException {
        try {
            return Files.readAllBytes(path);
        } catch (FileSystemException e) {
            throw e;
        } catch (IOException e) {
            throw new UnreadableFileException(path.toString(), e);
        }
    }

    @Override
    public void replaceFile(String name, byte[] contents) {
        Path temporaryPath = directory.resolve(name + TEMPORARY_SUFFIX);
        runIo(temporaryPath, () -> {
            Files.write(temporaryPath, contents);
            IOUtils.fsync(temporaryPath, false);
            Files.move(temporaryPath, directory.resolve(name), StandardCopyOption.ATOMIC_MOVE);
            syncDirectory(directory);
        });
    }

    @Override
    public String describeFile(String name) {
        return directory.resolve(name).toString();
    }

    /** Makes the entries of {@code directory} durable. Lucene's {@code IOUtils.fsync} ignores a failure on a directory. */
    public static void syncDirectory(Path directory) throws IOException {
        try (FileChannel channel = FileChannel.open(directory, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }

    private static <T> T callIo(Path path, IOSupplier<T> operation) {
        try {
            return operation.get();
        } catch (IOException e) {
            throw new UncheckedIOException("I/O error on " + path + ": " + e, e);
        }
    }

    private static void runIo(Path path, IORunnable operation) {
        callIo(path, () -> {
            operation.run();
            return path;
        });
    }

    private static final class ChannelFile implements AppendFile {
        private final Path path;
        private final FileChannel channel;
        private volatile long size;

        ChannelFile(Path path, FileChannel channel, long size) {
            this.path = path;
            this.channel = channel;
            this.size = size;
        }

        @Override
        public long getSize() {
            return size;
        }

        @Override
        public synchronized void append(byte[] bytes) {
            ByteBuffer buffer = ByteBuffer.wrap(bytes);
            while (buffer.hasRemaining()) {
                runIo(path, () -> channel.write(buffer, size + buffer.position()));
            }
            size += bytes.length;
        }

        @Override
        public byte[] read(long position, int length) {
            ByteBuffer buffer = ByteBuffer.allocate(length);
            while (buffer.hasRemaining()) {
                if (callIo(path, () -> channel.read(buffer, position + buffer.position())) < 0) {
                    return Arrays.copyOf(buffer.array(), buffer.position());
                }
            }
            return buffer.array();
        }

        @Override
        public synchronized void truncate(long newSize) {
            runIo(path, () -> channel.truncate(newSize));
            size = Math.min(size, newSize);
        }

        @Override
        public void sync() {
            runIo(path, () -> channel.force(false));
        }

        @Override
        public void syncAndDiscardCache() {
            sync();
            runIo(path, () -> PageCache.evictFile(path));
        }

        @Override
        public void close() {
            runIo(path, channel::close);
        }
    }
}
