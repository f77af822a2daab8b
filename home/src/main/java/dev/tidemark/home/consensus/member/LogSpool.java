package dev.tidemark.home.consensus.member;

import dev.tidemark.core.Futures;
import dev.tidemark.core.runtime.FileDisk;
import dev.tidemark.core.runtime.StateFile;
import dev.tidemark.home.consensus.CommittedEntries;
import dev.tidemark.home.consensus.CommittedEntries.ReadCommittedEntries;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Lane;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the entries that another log node commits to this node's disk, on a thread of its own. A checkpoint that takes hours to cross a
 * WAN then needs no log that its source may have purged. One other thread may read the entries.
 */
final class LogSpool implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LogSpool.class);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
    private static final int MAX_ATTEMPT_COUNT = 10;

    private final Endpoint endpoint;
    private final Address source;
    private final UUID groupId;
    private final Path directory;
    private final FileDisk disk;
    private final Thread thread;
    private final AtomicLong writtenFileCount = new AtomicLong();
    private final AtomicLong receivedBytes = new AtomicLong();
    private final AtomicLong storedBytes = new AtomicLong();
    private volatile boolean current;
    private volatile boolean closed;
    private @Nullable Long lastIndex;
    private long readFileCount;

    /** Replaces {@code directory}. Once this returns, the spool continues any checkpoint that {@code source} creates. */
    LogSpool(Endpoint endpoint, Address source, UUID groupId, Path directory) throws IOException {
        this.endpoint = endpoint;
        this.source = source;
        this.groupId = groupId;
        this.directory = directory;
        IOUtils.rm(directory);
        disk = new FileDisk(Files.createDirectories(directory));
        storeEntries(fetchEntries());
        thread = Thread.ofVirtual().name("raft-log-spool").start(this::copyEntries);
    }

    long getReceivedBytes() {
        return receivedBytes.get();
    }

    /** Removes and returns the next entries, or nothing once the spool has no more and is current, or has failed. Blocks. */
    Optional<CommittedEntries> takeEntries() throws IOException {
        while (readFileCount == writtenFileCount.get()) {
            if (current || !thread.isAlive()) {
                return Optional.empty();
            }
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
        try {
            StateFile<CommittedEntries> file = getFile(readFileCount++);
            Optional<CommittedEntries> entries = file.readValue();
            Files.deleteIfExists(directory.resolve(file.name()));
            entries.ifPresent(taken -> storedBytes.addAndGet(-taken.countBytes()));
            return entries;
        } catch (UncheckedIOException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    /** Thread-safe. */
    @Override
    public synchronized void close() throws IOException {
        closed = true;
        IOUtils.rm(directory);
    }

    private void copyEntries() {
        for (int failureCount = 0; !closed && failureCount < MAX_ATTEMPT_COUNT; ) {
            try {
                storeEntries(fetchEntries());
                failureCount = 0;
                LockSupport.parkNanos(current ? POLL_INTERVAL.toNanos() : 0);
            } catch (IOException e) {
                failureCount++;
                LOG.warn("cannot copy the log from [{}] after index {}: {}", source.node(), lastIndex, e.getMessage());
                LockSupport.parkNanos(RETRY_DELAY.toNanos());
            }
        }
    }

    private CommittedEntries fetchEntries() throws IOException {
        try {
            return endpoint.call(source, Lane.LIVE, new ReadCommittedEntries(groupId, lastIndex), CALL_TIMEOUT)
                    .join();
        } catch (CompletionException e) {
            throw new IOException(Futures.unwrapFailure(e).getMessage(), e);
        }
    }

    private synchronized void storeEntries(CommittedEntries fetched) throws IOException {
        if (closed) {
            return;
        }
        long usableBytes = Files.getFileStore(directory).getUsableSpace();
        if (usableBytes < storedBytes.get()) {
            throw new IOException(
                    directory + " has " + storedBytes + " bytes, and its disk only " + usableBytes + " free");
        }
        if (!fetched.entries().isEmpty()) {
            try {
                getFile(writtenFileCount.get()).writeValue(fetched);
            } catch (UncheckedIOException e) {
                throw new IOException(e.getMessage(), e);
            }
            writtenFileCount.incrementAndGet();
        }
        receivedBytes.addAndGet(fetched.countBytes());
        storedBytes.addAndGet(fetched.countBytes());
        lastIndex = fetched.afterIndex() + fetched.entries().size();
        current = fetched.complete();
    }

    private StateFile<CommittedEntries> getFile(long fileIndex) {
        return new StateFile<>(disk, fileIndex + ".entries", 1, CommittedEntries.class);
    }
}
