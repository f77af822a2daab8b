package dev.tidemark.home.consensus.ratis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.runtime.StateFile.CorruptFileException;
import dev.tidemark.home.consensus.LogPosition;
import dev.tidemark.home.consensus.MemberId;
import dev.tidemark.home.consensus.MemberIdentity;
import dev.tidemark.home.consensus.MemberIdentity.Group;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.UUID;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogStorageTest {
    private static final MemberId ID = new MemberId("log0", "a");
    private static final Group GROUP = new Group(new UUID(1, 1), List.of(ID));

    @TempDir
    Path directory;

    private LogStorage storage;
    private Path openSegment;

    @BeforeEach
    void createLog() throws IOException {
        storage = new LogStorage(directory.resolve("raft"));
        storage.writeIdentity(MemberIdentity.ofMember(ID, GROUP));
        storage.writeConfiguration(LogEntryProto.getDefaultInstance());
        storage.prepareLog(GROUP, LogPosition.NONE);
        openSegment = storage.getRatisDirectory().resolve(GROUP.id() + "/current/log_inprogress_0");
        writeSegment(openSegment, 10);
    }

    /** A directory can be opened but not read, like a file on a failing device. */
    @Test
    void deletesNoSegmentAfterAFailedRead() throws IOException {
        Files.delete(openSegment);
        Files.createSymbolicLink(openSegment, directory);
        assertThatThrownBy(() -> storage.prepareLog(GROUP, new LogPosition(1, 3)))
                .isNotInstanceOf(CorruptFileException.class)
                .hasMessageContaining("cannot read " + openSegment);
        assertThat(openSegment).isSymbolicLink();
    }

    @Test
    void purgesAnUnreadableSegmentThatTheStateIncludes() throws IOException {
        Files.delete(openSegment);
        Files.createSymbolicLink(openSegment.resolveSibling("log_0-9"), directory);
        storage.prepareLog(GROUP, new LogPosition(1, 9));
        assertThat(storage.listSegments(GROUP)).isEmpty();
    }

    /** After a failed sync, another sync of the same file succeeds without writing its pages. */
    @Test
    void copiesTheOpenSegmentToANewFile() throws IOException {
        Path original = Files.createLink(directory.resolve("original"), openSegment);
        storage.prepareLog(GROUP, LogPosition.NONE);
        assertThat(Files.isSameFile(original, openSegment)).isFalse();
        assertThat(openSegment).hasSameBinaryContentAs(original);
    }

    @Test
    void truncatesTheOpenSegmentBeforeAnyCorruptByte() throws IOException {
        byte[] intactBytes = Files.readAllBytes(openSegment);
        for (int offset = intactBytes.length - 20; offset < intactBytes.length; offset++) {
            byte[] bytes = intactBytes.clone();
            bytes[offset] ^= (byte) 0x81;
            Files.write(openSegment, bytes);
            Files.write(openSegment, new byte[100], StandardOpenOption.APPEND);
            storage.prepareLog(GROUP, LogPosition.NONE);
            assertThat(Files.size(openSegment)).isBetween(offset - 8L, (long) offset);
            assertThat(intactBytes).startsWith(Files.readAllBytes(openSegment));
        }
    }

    @Test
    void deletesTheEmptySegmentThatFollowsAFailedTruncation() throws IOException {
        writeSegment(openSegment.resolveSibling("log_inprogress_7"), 0);
        storage.prepareLog(GROUP, new LogPosition(1, 3));
        assertThat(storage.listSegments(GROUP)).map(LogSegmentFile::path).containsExactly(openSegment);
    }

    @Test
    void restoresAnOpenSegmentThatRatisHasDeleted() throws IOException {
        byte[] expectedBytes = Files.readAllBytes(openSegment);
        assertThatThrownBy(() -> storage.runWithLinkedSegments(GROUP, () -> Files.delete(openSegment)))
                .hasMessageContaining("did not load");
        assertThat(openSegment).hasBinaryContent(expectedBytes);
    }

    @Test
    void reportsNoCorruptionWhileItsDirectoryIsMissingOrInaccessible() throws IOException {
        Files.move(directory.resolve("raft"), directory.resolve("moved"));
        assertThatThrownBy(() -> storage.readIdentity(new LogPosition(1, 3)))
                .isNotInstanceOf(CorruptFileException.class);
        Files.createSymbolicLink(directory.resolve("raft"), directory.resolve("raft"));
        assertThatThrownBy(() -> storage.readIdentity(new LogPosition(1, 3)))
                .isNotInstanceOf(CorruptFileException.class);
        assertThatThrownBy(storage::readConfiguration).hasMessageContaining("I/O error");
    }

    private static void writeSegment(Path path, int entryCount) throws IOException {
        try (SegmentedRaftLogOutputStream output =
                new SegmentedRaftLogOutputStream(path.toFile(), false, 4096, 4096, ByteBuffer.allocate(4096))) {
            for (int index = 0; index < entryCount; index++) {
                output.write(
                        LogEntryProto.newBuilder().setTerm(1).setIndex(index).build());
            }
        }
    }
}
