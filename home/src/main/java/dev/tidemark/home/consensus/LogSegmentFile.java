package dev.tidemark.home.consensus;

import dev.tidemark.core.runtime.StateFile.CorruptFileException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.jspecify.annotations.Nullable;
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

    /** The valid prefix of a segment. */
    private static final class Scan {
        long nextIndex;
        boolean containsDurablePosition;

        @Nullable
        String error;
    }

    /** Returns the non-empty segments in {@code directory}, oldest first. */
    static List<LogSegmentFile> listSegments(Path directory) throws IOException {
        List<LogSegmentFile> segments = new ArrayList<>();
        try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory)) {
            for (Path path : paths) {
                Matcher name = NAME.matcher(String.valueOf(path.getFileName()));
                // The length is 0 for a file that a running server has just renamed or purged.
                long byteCount = path.toFile().length();
                if (name.matches() && byteCount > 0) {
                    long lastIndex = name.group(2) == null ? OPEN : Long.parseLong(name.group(2));
                    segments.add(new LogSegmentFile(path, Long.parseLong(name.group(1)), lastIndex, byteCount));
                }
            }
        }
        segments.sort(Comparator.comparingLong(LogSegmentFile::firstIndex));
        return segments;
    }

    /**
     * Verifies every entry, and deletes segments until the rest is a gapless log that continues {@code durable}.
     *
     * <p>A defect in the last, open segment is left for Ratis to truncate. A power loss can tear that segment on every
     * node at once, so it must not make a node empty, and recovery tolerates a shortened log like any old disk.
     *
     * @throws CorruptFileException if any other entry after {@code durable} is unreadable
     */
    static void alignSegments(List<LogSegmentFile> segments, LogPosition durable) throws IOException {
        List<Scan> scans = scanSegments(segments, durable);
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
            Scan scan = scans.get(i);
            nextIndex = scan.nextIndex;
            continuesDurable |= scan.containsDurablePosition;
            if (scan.error == null) {
                continue;
            }
            if (segment.lastIndex <= durable.index()) {
                LOG.warn("corrupt file {}: {}; the state includes it, so it is deleted", segment.path, scan.error);
                obsoleteCount = i + 1;
            } else if (segment.lastIndex == OPEN && i == segments.size() - 1) {
                LOG.warn("torn or corrupt file {}: {}; truncated at index {}", segment.path, scan.error, nextIndex);
            } else {
                throw new CorruptFileException(segment.path.toString(), scan.error);
            }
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
    private static List<Scan> scanSegments(List<LogSegmentFile> segments, LogPosition durable) throws IOException {
        List<Callable<Scan>> tasks = segments.stream()
                .<Callable<Scan>>map(segment -> () -> segment.scanEntries(durable))
                .toList();
        try (ExecutorService threads = Executors.newFixedThreadPool(
                Math.min(Runtime.getRuntime().availableProcessors(), MAX_SCAN_THREAD_COUNT))) {
            List<Scan> scans = new ArrayList<>();
            for (Future<Scan> scan : tasks.stream().map(threads::submit).toList()) {
                scans.add(BlockingFutures.awaitResult(scan));
            }
            return scans;
        }
    }

    private Scan scanEntries(LogPosition durable) throws IOException {
        Scan scan = new Scan();
        scan.nextIndex = firstIndex;
        try {
            LogSegment.readSegmentFile(
                    path.toFile(),
                    LogSegmentPath.matchLogSegment(path).getStartEnd(),
                    RatisConfiguration.MAX_ENTRY_SIZE,
                    CorruptionPolicy.EXCEPTION,
                    null,
                    entry -> {
                        scan.nextIndex++;
                        scan.containsDurablePosition |=
                                entry.getIndex() == durable.index() && entry.getTerm() == durable.term();
                    });
            if (lastIndex != OPEN && scan.nextIndex != lastIndex + 1) {
                scan.error = "the file ends before index " + scan.nextIndex;
            }
        } catch (FileNotFoundException | FileSystemException e) {
            throw e;
        } catch (IOException e) {
            scan.error = e.toString();
        } catch (IllegalStateException e) {
            throw new CorruptFileException(path.toString(), "its indexes are not consecutive after " + scan.nextIndex);
        }
        return scan;
    }

    private static void deleteSegments(List<LogSegmentFile> segments) throws IOException {
        for (LogSegmentFile segment : segments) {
            Files.delete(segment.path);
        }
    }
}
