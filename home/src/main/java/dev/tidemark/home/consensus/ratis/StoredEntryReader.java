package dev.tidemark.home.consensus.ratis;

import dev.tidemark.core.runtime.FileDisk;
import dev.tidemark.home.consensus.LogPosition;
import dev.tidemark.home.consensus.MemberIdentity;
import dev.tidemark.home.consensus.MemberIdentity.Group;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/** Reads the log of a stopped member, without changing its files. */
public final class StoredEntryReader {
    private StoredEntryReader() {}

    /**
     * Passes the position and the payload of each entry after {@code durable} to {@code consumer}. The last ones may be uncommitted.
     *
     * @param directory that of {@link LogStorage}
     * @return the defect at which the open segment ends. A power loss can tear an unacknowledged entry there, but no reader can tell that
     *     from the corruption of a saved one.
     * @throws IOException if any other entry is missing or invalid
     */
    public static Optional<String> readEntries(
            Path directory, LogPosition durable, BiConsumer<LogPosition, byte[]> consumer) throws IOException {
        LogStorage storage = new LogStorage(directory);
        Group group = storage.readIdentity(durable).map(MemberIdentity::group).orElse(null);
        if (group == null) {
            return Optional.empty();
        }
        long nextIndex = durable.index() + 1;
        for (LogSegmentFile segment : storage.listSegments(group)) {
            if (segment.lastIndex() < nextIndex) {
                continue;
            }
            if (segment.firstIndex() > nextIndex) {
                throw new IOException("the entries from index " + nextIndex + " are missing before " + segment.path());
            }
            long firstIndex = nextIndex;
            byte[] bytes = FileDisk.readAllBytes(segment.path());
            SegmentScan scan = SegmentScan.scanEntries(segment, bytes, durable, entry -> {
                if (entry.getIndex() >= firstIndex) {
                    consumer.accept(
                            new LogPosition(entry.getTerm(), entry.getIndex()),
                            entry.getStateMachineLogEntry().getLogData().toByteArray());
                }
            });
            if (scan.error() != null && !segment.isOpen()) {
                throw new IOException("corrupt file " + segment.path() + ": " + scan.error());
            }
            // A crash can leave a new segment without its header.
            if (scan.error() != null && IntStream.range(0, bytes.length).anyMatch(offset -> bytes[offset] != 0)) {
                return Optional.of("corrupt file " + segment.path() + ": " + scan.error());
            }
            nextIndex = Math.max(nextIndex, scan.nextIndex());
        }
        return Optional.empty();
    }
}
