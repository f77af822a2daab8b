package dev.tidemark.simulator;

import dev.tidemark.core.runtime.Disk;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** An in-memory {@link Disk} that can lose its unsynced bytes. Not thread-safe. */
public final class SimulatedDisk implements Disk {
    private final Map<String, MemoryFile> files = new TreeMap<>();

    /** Returns the disk after a power loss: each file keeps a random prefix of its unsynced bytes. */
    public SimulatedDisk copyAfterPowerLoss(RandomGenerator random) {
        SimulatedDisk copy = new SimulatedDisk();
        files.forEach((name, file) ->
                copy.replaceFile(name, file.read(0, random.nextInt(file.syncedSize, file.size + 1))));
        return copy;
    }

    /** Inverts the byte of file {@code name} at {@code position}. */
    public void corruptByte(String name, int position) {
        MemoryFile file = openFile(name);
        file.bytes[position] = (byte) ~file.bytes[position];
    }

    @Override
    public MemoryFile openFile(String name) {
        return files.computeIfAbsent(name, _ -> new MemoryFile());
    }

    @Override
    public List<String> listFiles() {
        return List.copyOf(files.keySet());
    }

    @Override
    public void deleteFile(String name) {
        files.remove(name);
    }

    @Override
    public Optional<byte[]> readFile(String name) {
        return Optional.ofNullable(files.get(name)).map(file -> file.read(0, file.size));
    }

    @Override
    public void replaceFile(String name, byte[] contents) {
        MemoryFile file = new MemoryFile();
        file.append(contents);
        file.sync();
        files.put(name, file);
    }

    @Override
    public String describeFile(String name) {
        return "simulated:" + name;
    }

    /** A file of a {@link SimulatedDisk}. */
    public static final class MemoryFile implements AppendFile {
        private byte[] bytes = new byte[0];
        private int size;
        private int syncedSize;

        @Override
        public long getSize() {
            return size;
        }

        @Override
        public void append(byte[] appended) {
            if (size + appended.length > bytes.length) {
                bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, size + appended.length));
            }
            System.arraycopy(appended, 0, bytes, size, appended.length);
            size += appended.length;
        }

        @Override
        public byte[] read(long position, int length) {
            return Arrays.copyOfRange(bytes, (int) Math.min(position, size), (int) Math.min(position + length, size));
        }

        @Override
        public void truncate(long newSize) {
            size = (int) Math.min(size, newSize);
            syncedSize = Math.min(syncedSize, size);
        }

        @Override
        public void sync() {
            syncedSize = size;
        }

        @Override
        public void close() {}
    }
}
