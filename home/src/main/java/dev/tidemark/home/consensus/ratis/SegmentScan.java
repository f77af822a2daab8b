package dev.tidemark.home.consensus.ratis;

import dev.tidemark.core.runtime.StateFile.CorruptFileException;
import dev.tidemark.home.consensus.LogPosition;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.jspecify.annotations.Nullable;

/**
 * The valid prefix of a segment of Ratis's log. A segment is a header, entries and zero padding. An entry is a varint
 * length, a protocol buffer, and a CRC-32C of both. Ratis's own reader throws the same exception for a failed read as for
 * a defect, so this class parses bytes that are already in memory.
 *
 * @param nextIndex the index after the last valid entry
 * @param error the defect that follows the valid prefix, if any
 */
record SegmentScan(
        int validByteCount,
        long nextIndex,
        boolean containsDurablePosition,
        @Nullable String error) {
    /** Verifies {@code bytes}, the contents of {@code segment}. */
    static SegmentScan scanEntries(LogSegmentFile segment, byte[] bytes, LogPosition durable) {
        return scanEntries(segment, bytes, durable, _ -> {});
    }

    /** Also passes each valid entry to {@code consumer}. */
    static SegmentScan scanEntries(
            LogSegmentFile segment, byte[] bytes, LogPosition durable, Consumer<LogEntryProto> consumer) {
        int headerLength = SegmentedRaftLogFormat.getHeaderLength();
        long nextIndex = segment.firstIndex();
        if (bytes.length < headerLength || SegmentedRaftLogFormat.matchHeader(bytes, 0, headerLength) < headerLength) {
            return new SegmentScan(0, nextIndex, false, "invalid header");
        }
        int offset = headerLength;
        boolean containsDurable = false;
        while (nextIndex <= segment.lastIndex()
                && !SegmentedRaftLogFormat.isTerminator(bytes, offset, bytes.length - offset)) {
            ByteBuffer buffer = ByteBuffer.wrap(bytes).position(offset);
            LogEntryProto entry;
            try {
                entry = decodeEntry(bytes, buffer);
            } catch (IOException e) {
                return new SegmentScan(
                        offset,
                        nextIndex,
                        containsDurable,
                        "invalid entry at offset " + offset + ": " + e.getMessage());
            }
            if (entry.getIndex() != nextIndex) {
                throw new CorruptFileException(
                        segment.path().toString(), "expected index " + nextIndex + ", got " + entry.getIndex());
            }
            containsDurable |= entry.getIndex() == durable.index() && entry.getTerm() == durable.term();
            consumer.accept(entry);
            offset = buffer.position();
            nextIndex++;
        }
        boolean complete = segment.isOpen() || nextIndex > segment.lastIndex();
        return new SegmentScan(
                offset, nextIndex, containsDurable, complete ? null : "the file ends before index " + nextIndex);
    }

    /** Decodes the entry at the position of {@code buffer}, which wraps {@code bytes}, and advances that position. */
    private static LogEntryProto decodeEntry(byte[] bytes, ByteBuffer buffer) throws IOException {
        int offset = buffer.position();
        CodedInputStream input = CodedInputStream.newInstance(bytes, offset, buffer.remaining());
        int bodyLength = input.readRawVarint32();
        input.skipRawBytes(bodyLength);
        int checksumOffset = offset + input.getTotalBytesRead();
        input.skipRawBytes(Integer.BYTES);
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, offset, checksumOffset - offset);
        if (buffer.position(checksumOffset).getInt() != (int) checksum.getValue()) {
            throw new IOException("checksum mismatch");
        }
        return LogEntryProto.parser().parseFrom(bytes, checksumOffset - bodyLength, bodyLength);
    }
}
