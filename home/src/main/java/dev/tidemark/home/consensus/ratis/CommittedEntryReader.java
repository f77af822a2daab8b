package dev.tidemark.home.consensus.ratis;

import dev.tidemark.core.ApiException;
import dev.tidemark.home.consensus.CommittedEntries;
import dev.tidemark.home.consensus.LogPosition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.RaftLog;

/** Reads a member's log for a node that copies it beside a checkpoint. */
public final class CommittedEntryReader {
    private static final int MAX_ENTRY_COUNT = 16_384;

    private CommittedEntryReader() {}

    /** Returns entries after {@code afterIndex}, at most through {@code appliedIndex}. Blocks. */
    public static CommittedEntries readEntries(RatisMember member, long afterIndex, long appliedIndex) {
        List<CommittedEntries.Entry> entries = new ArrayList<>();
        long index = afterIndex + 1;
        for (long byteCount = 0;
                index <= appliedIndex && byteCount < CommittedEntries.MAX_BYTES && entries.size() < MAX_ENTRY_COUNT;
                index++) {
            LogEntryProto entry = readEntry(member.getLog(), index);
            byte[] payload = entry.getStateMachineLogEntry().getLogData().toByteArray();
            entries.add(new CommittedEntries.Entry(new LogPosition(entry.getTerm(), index), payload));
            byteCount += payload.length;
        }
        return new CommittedEntries(afterIndex, entries, index > appliedIndex);
    }

    private static LogEntryProto readEntry(RaftLog log, long index) {
        try {
            return Optional.ofNullable(log.get(index)).orElseThrow(() -> new IOException("it is purged"));
        } catch (IOException | IllegalStateException | IllegalArgumentException e) {
            // The server may have closed its log.
            throw ApiException.unavailable("cannot read the entry at index " + index + ": " + e.getMessage());
        }
    }
}
