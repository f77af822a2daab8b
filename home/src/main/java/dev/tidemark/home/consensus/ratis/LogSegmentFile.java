package dev.tidemark.home.consensus.ratis;

import dev.tidemark.core.runtime.FileDisk;
import dev.tidemark.core.runtime.StateFile.CorruptFileException;
import dev.tidemark.core.runtime.Threads;
import dev.tidemark.core.runtime.UnreadableFileException;
import dev.tidemark.home.consensus.BlockingFutures;
import dev.tidemark.home.consensus.LogPosition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A segment file of Ratis's log.
 *
 * @param lastIndex {@link #OPEN} for the segment that is being written
 */
record LogSegmentFile(Path path, long firstIndex, long lastIndex, long byteCount) {
    static final long OPEN = Long.MAX_VALUE;

    private static final Logger LOG = LoggerFactory.getLogger(LogSegmentFile.class);
    private static final int MAX_SCAN_THREAD_COUNT = 6;
    private static final Pattern NAME = Pattern.compile("log_(?:inprogress_)?(\\d{1,18})(?:-(\\d{1,18}))?");

    /** Ratis takes any name that begins like that of an open segment for one. */
    private static final String TEMPORARY_NAME = "segment.tmp";

    boolean isOpen() {
        return lastIndex == OPEN;
    }

    /** Returns the non-empty segments in {@code directory}, oldest first. */
    static List<LogSegmentFile> listSegments(Path directory) throws IOException {
        List<LogSegmentFile> segments = new ArrayList<>();
        try (Stream<Path> paths = Files.list(directory)) {
            for (Path path : paths.toList()) {
                Matcher name = NAME.matcher(String.valueOf(path.getFileName()));
                long byteCount = name.matches() ? readSize(path) : 0;
                if (byteCount > 0) {
                    long lastIndex = name.group(2) == null ? OPEN : Long.parseLong(name.group(2));
                    segments.add(new LogSegmentFile(path, Long.parseLong(name.group(1)), lastIndex, byteCount));
                }
            }
        }
        segments.sort(Comparator.comparingLong(LogSegmentFile::firstIndex));
        return segments;
    }

    /**
     * Verifies every entry in {@code directory}, and deletes segments until the rest is a gapless log that continues {@code
     * durable}. The caller syncs the directory.
     *
     * <p>The last, open segment is truncated at a defect. A power loss can tear that segment on every node at once, so it
     * must not make a node empty, and recovery tolerates a shortened log like any old disk.
     *
     * @throws CorruptFileException if any other entry after {@code durable} is missing or invalid
     */
    static void alignSegments(Path directory, LogPosition durable) throws IOException {
        // Ratis ignores a failed truncation and starts the next segment, so an empty one may follow another open one.
        for (LogSegmentFile segment : listSegments(directory).reversed()) {
            if (!segment.isOpen() || segment.rewriteValidPrefix()) {
                break;
            }
        }
        List<LogSegmentFile> segments = listSegments(directory);
        List<SegmentScan> scans = scanSegments(segments, durable);
        int obsoleteCount = 0;
        long nextIndex = durable.index() + 1;
        boolean continuesDurable = false;
        for (int i = 0; i < segments.size(); i++) {
            LogSegmentFile segment = segments.get(i);
            if (i == obsoleteCount || segment.firstIndex != nextIndex) {
                if (segment.firstIndex > durable.index() + 1) {
                    throw new CorruptFileException(
                            segment.path.toString(),
                            "the entries before it are missing, and the state ends at index " + durable.index());
                }
                obsoleteCount = i;
                continuesDurable = segment.firstIndex == durable.index() + 1;
            }
            SegmentScan scan = scans.get(i);
            nextIndex = scan.nextIndex();
            continuesDurable |= scan.containsDurablePosition();
            String error = scan.error();
            if (error == null) {
                continue;
            }
            if (segment.lastIndex > durable.index()) {
                throw new CorruptFileException(segment.path.toString(), error);
            }
            LOG.warn("unreadable or corrupt file {}: {}; the state includes it, so it is deleted", segment.path, error);
            obsoleteCount = i + 1;
        }
        if (continuesDurable) {
            deleteSegments(segments.subList(0, obsoleteCount));
        } else {
            // The log ends before the state or conflicts with it, as after a checkpoint was installed. Newest first,
            // so that a crash cannot leave a conflicting suffix that seems to continue the state.
            deleteSegments(segments.reversed());
        }
    }

    /**
     * Returns the last index of the newest segment that can be purged, or -1. The segments after it exceed {@code
     * retainedBytes} or {@code retainedEntries}, and include every entry after {@code maxIndex}.
     */
    static long findPurgeIndex(List<LogSegmentFile> segments, long maxIndex, long retainedBytes, long retainedEntries) {
        long byteCount = 0;
        long entryCount = 0;
        for (LogSegmentFile segment : segments.reversed()) {
            if (segment.lastIndex <= maxIndex && (byteCount >= retainedBytes || entryCount >= retainedEntries)) {
                return segment.lastIndex;
            }
            if (segment.lastIndex != OPEN) {
                byteCount += segment.byteCount;
                entryCount += segment.lastIndex - segment.firstIndex + 1;
            }
        }
        return -1;
    }

    /** In parallel, because a node that starts has idle cores, and falls further behind meanwhile. */
    private static List<SegmentScan> scanSegments(List<LogSegmentFile> segments, LogPosition durable)
            throws IOException {
        List<Callable<SegmentScan>> tasks = segments.stream()
                .<Callable<SegmentScan>>map(segment -> () -> segment.scanEntries(durable))
                .toList();
        try (ExecutorService threads = Threads.createPool(
                "raft-log-scan", Math.min(Runtime.getRuntime().availableProcessors(), MAX_SCAN_THREAD_COUNT))) {
            List<SegmentScan> scans = new ArrayList<>();
            for (Future<SegmentScan> scan : tasks.stream().map(threads::submit).toList()) {
                scans.add(BlockingFutures.awaitResult(scan));
            }
            return scans;
        }
    }

    private SegmentScan scanEntries(LogPosition durable) throws IOException {
        try {
            return SegmentScan.scanEntries(this, FileDisk.readAllBytes(path), durable);
        } catch (UnreadableFileException e) {
            if (lastIndex > durable.index()) {
                throw e;
            }
            // The state includes these entries, so deleting them is only an early purge.
            return new SegmentScan(0, firstIndex, false, e.getMessage());
        }
    }

    /**
     * Replaces this open segment with a synced copy of its valid entries, or deletes it and returns false if it has none.
     * After a failed sync, Linux keeps the unwritten pages readable and marks them clean. Another sync of the same file
     * would succeed without writing them, and every later entry would follow a hole.
     */
    private boolean rewriteValidPrefix() throws IOException {
        byte[] bytes = FileDisk.readAllBytes(path);
        SegmentScan scan = SegmentScan.scanEntries(this, bytes, LogPosition.NONE);
        if (scan.error() != null) {
            LOG.warn("torn or corrupt file {}: {}; truncated at index {}", path, scan.error(), scan.nextIndex());
        }
        if (scan.nextIndex() == firstIndex) {
            Files.delete(path);
            return false;
        }
        Path copy = path.resolveSibling(TEMPORARY_NAME);
        try {
            // Files.copy may share the extents of the original, and so its holes.
            Files.write(copy, Arrays.copyOf(bytes, scan.validByteCount()));
            IOUtils.fsync(copy, false);
            Files.move(copy, path, StandardCopyOption.ATOMIC_MOVE);
            return true;
        } catch (IOException e) {
            IOUtils.deleteFilesIgnoringExceptions(copy);
            throw new IOException("cannot rewrite " + path + ": " + e, e);
        }
    }

    /** Returns 0 for a file that a running server has just renamed or purged. */
    private static long readSize(Path path) throws IOException {
        try {
            return Files.size(path);
        } catch (NoSuchFileException _) {
            return 0;
        }
    }

    private static void deleteSegments(List<LogSegmentFile> segments) throws IOException {
        for (LogSegmentFile segment : segments) {
            Files.delete(segment.path);
        }
    }
}
