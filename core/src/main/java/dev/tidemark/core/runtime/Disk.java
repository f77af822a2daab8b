package dev.tidemark.core.runtime;

import java.util.List;
import java.util.Optional;

/**
 * One directory of files. Calls block, are thread-safe, and throw {@link java.io.UncheckedIOException} on an I/O
 * error. A power loss drops appended bytes that were not synced; creation and deletion are durable on return.
 */
public interface Disk {
    /** An append-only file with positional reads. */
    interface AppendFile extends AutoCloseable {
        long getSize();

        void append(byte[] bytes);

        /** Reads {@code length} bytes at {@code position}, or fewer at the end of the file. */
        byte[] read(long position, int length);

        void truncate(long size);

        void sync();

        /**
         * Syncs, and makes later reads return what the device holds. After a failed sync, also by an earlier process, Linux
         * keeps the unwritten bytes readable, and another sync succeeds without writing them.
         */
        default void syncAndDiscardCache() {
            sync();
        }

        @Override
        void close();
    }

    /** Opens the file, and creates it if it does not exist. */
    AppendFile openFile(String name);

    /** Returns the file names in ascending order. */
    List<String> listFiles();

    void deleteFile(String name);

    /** Returns empty only if the file does not exist, never because of an I/O error. */
    Optional<byte[]> readFile(String name);

    /** Replaces the contents of the file atomically and durably. */
    void replaceFile(String name, byte[] contents);

    /** Returns the path of the file, for error messages. */
    String describeFile(String name);
}
