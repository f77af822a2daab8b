package dev.tidemark.simulator;

import dev.tidemark.core.runtime.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongPredicate;

/** A simulated disk that can be full: a write then stores half of its bytes and fails. */
public final class FaultyDisk implements Disk {
    private final SimulatedDisk delegate;
    private final Map<String, Long> unwrittenPositions = new HashMap<>();
    private boolean full;
    private long appendedBytes;
    private LongPredicate isReadFailing = _ -> false;

    public FaultyDisk(SimulatedDisk delegate) {
        this.delegate = delegate;
    }

    public SimulatedDisk getDelegate() {
        return delegate;
    }

    public long getAppendedBytes() {
        return appendedBytes;
    }

    public void setFull(boolean full) {
        this.full = full;
    }

    /** Makes each read of an {@link AppendFile} fail for whose position {@code predicate} holds. */
    public void setReadFailures(LongPredicate predicate) {
        isReadFailing = predicate;
    }

    /** Models a failed sync: the bytes of file {@code name} from {@code position} on are only in the page cache. */
    public void setUnwrittenTail(String name, long position) {
        unwrittenPositions.put(name, position);
    }

    public List<String> listSegments() {
        return listFiles().stream().filter(name -> name.endsWith(".segment")).toList();
    }

    @Override
    public AppendFile openFile(String name) {
        AppendFile file = delegate.openFile(name);
        return new AppendFile() {
            @Override
            public long getSize() {
                return file.getSize();
            }

            @Override
            public void append(byte[] bytes) {
                appendedBytes += bytes.length;
                file.append(full ? Arrays.copyOf(bytes, bytes.length / 2) : bytes);
                requireSpace();
            }

            @Override
            public byte[] read(long position, int length) {
                if (isReadFailing.test(position)) {
                    throw new UncheckedIOException(new IOException("Input/output error"));
                }
                return file.read(position, length);
            }

            @Override
            public void truncate(long size) {
                file.truncate(size);
            }

            @Override
            public void sync() {
                file.sync();
            }

            @Override
            public void syncAndDiscardCache() {
                sync();
                Optional.ofNullable(unwrittenPositions.remove(name)).ifPresent(file::truncate);
            }

            @Override
            public void close() {}
        };
    }

    @Override
    public List<String> listFiles() {
        return delegate.listFiles();
    }

    @Override
    public void deleteFile(String name) {
        delegate.deleteFile(name);
    }

    @Override
    public Optional<byte[]> readFile(String name) {
        return delegate.readFile(name);
    }

    @Override
    public void replaceFile(String name, byte[] contents) {
        requireSpace();
        delegate.replaceFile(name, contents);
    }

    @Override
    public String describeFile(String name) {
        return delegate.describeFile(name);
    }

    private void requireSpace() {
        if (full) {
            throw new UncheckedIOException(new IOException("No space left on device"));
        }
    }
}
