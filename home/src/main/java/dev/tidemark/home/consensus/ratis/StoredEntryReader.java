package dev.tidemark.home.consensus.ratis;

import dev.tidemark.core.runtime.FileDisk;
import dev.tidemark.home.consensus.LogPosition;
import dev.tidemark.home.consensus.MemberIdentity;
import dev.tidemark.home.consensus.MemberIdentity.Group;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.BiConsumer;

/** Reads the log of a stopped member, without changing its files. */
public final class StoredEntryReader {
    private StoredEntryReader() {}

    /**
     * Passes the position and the payload of each entry after {@code durable} to {@code consumer}. The last ones may be uncommitted.
     *
     * @param directory that of {@link LogStorage}
     * @throws IOException if an entry is missing or invalid, other than at the end of the open segment, which a power loss can tear
     */
    public static void readEntries(Path directory, LogPosition durable, BiConsumer<LogPosition, byte[]> consumer)
            throws IOException {
        LogStorage storage = new LogStorage(directory);
        Group group = storage.readIdentity(durable).map(MemberIdentity::group).orElse(null);
        if (group == null) {
            return;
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
            SegmentScan scan =
                    SegmentScan.scanEntries(segment, FileDisk.readAllBytes(segment.path()), durable, entry -> {
                        if (entry.getIndex() >= firstIndex) {
                            consumer.accept(
                                    new LogPosition(entry.getTerm(), entry.getIndex()),
                                    entry.getStateMachineLogEntry().getLogData().toByteArray());
                        }
                    });
            if (scan.error() != null && !segment.isOpen()) {
                throw new IOException("corrupt file " + segment.path() + ": " + scan.error());
            }
            nextIndex = Math.max(nextIndex, scan.nextIndex());
        }
    }
}
