package dev.tidemark.home.consensus;

import dev.tidemark.core.runtime.FileDisk;
import dev.tidemark.core.runtime.StateFile;
import dev.tidemark.core.runtime.StateFile.CorruptFileException;
import dev.tidemark.home.consensus.MemberIdentity.Group;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.function.ToLongFunction;
import org.apache.lucene.util.IOUtils;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;

/**
 * The files of a log node's consensus directory.
 *
 * <pre>
 * identity        the {@link MemberIdentity}
 * configuration   the last applied Raft configuration
 * incarnations    the {@link MemberIncarnations}
 * ratis/GROUP/    Ratis's log segments, term and vote
 * checkpoints/    checkpoints that are being sent or received
 * </pre>
 *
 * <p>Every method that detects a corruption throws {@link CorruptFileException}.
 */
final class LogStorage {
    /** A serialized configuration entry. Ratis keeps its copy without a checksum, and ignores errors on it. */
    record StoredConfiguration(byte[] entry) {}

    private static final int FORMAT_VERSION = 1;

    private final Path directory;
    private final StateFile<MemberIdentity> identityFile;
    private final StateFile<StoredConfiguration> configurationFile;

    LogStorage(Path directory) {
        this.directory = directory.toAbsolutePath().normalize();
        FileDisk disk = new FileDisk(directory);
        identityFile = new StateFile<>(disk, "identity", FORMAT_VERSION, MemberIdentity.class);
        configurationFile = new StateFile<>(disk, "configuration", FORMAT_VERSION, StoredConfiguration.class);
    }

    MemberIncarnations openIncarnations() {
        return new MemberIncarnations(identityFile.disk());
    }

    Path getRatisDirectory() {
        return directory.resolve("ratis");
    }

    Path getCheckpointDirectory() {
        return directory.resolve("checkpoints");
    }

    /** Returns the stored identity. A node without a group must have no log and no state. */
    Optional<MemberIdentity> readIdentity(LogPosition durablePosition) {
        Optional<MemberIdentity> identity = identityFile.readValue();
        boolean claimsEmpty = identity.map(stored -> stored.group() == null && stored.damage() == null)
                .orElse(true);
        if (claimsEmpty && (Files.exists(getRatisDirectory()) || !durablePosition.equals(LogPosition.NONE))) {
            throw new CorruptFileException(
                    identityFile.disk().describeFile(identityFile.name()),
                    "it is missing or names no group, but the node holds a log or state");
        }
        return identity;
    }

    void writeIdentity(MemberIdentity identity) {
        identityFile.writeValue(identity);
    }

    Optional<LogEntryProto> readConfiguration() throws IOException {
        Optional<StoredConfiguration> stored = configurationFile.readValue();
        return stored.isEmpty()
                ? Optional.empty()
                : Optional.of(LogEntryProto.parseFrom(stored.get().entry()));
    }

    /** Returns the id of {@code node} in the stored configuration. */
    Optional<MemberId> findConfiguredId(String node) throws IOException {
        return readConfiguration().stream()
                .flatMap(entry -> RatisMember.listMembers(entry).stream())
                .filter(id -> id.node().equals(node))
                .findFirst();
    }

    void writeConfiguration(LogEntryProto entry) {
        configurationFile.writeValue(new StoredConfiguration(entry.toByteArray()));
    }

    List<LogSegmentFile> listSegments(Group group) throws IOException {
        return LogSegmentFile.listSegments(getSegmentDirectory(group));
    }

    /** Deletes the segments through {@code lastIndex}, oldest first. No server may be running. */
    void purgeSegments(Group group, ToLongFunction<List<LogSegmentFile>> lastIndex) throws IOException {
        Files.createDirectories(getSegmentDirectory(group));
        List<LogSegmentFile> segments = listSegments(group);
        long purgeIndex = lastIndex.applyAsLong(segments);
        for (LogSegmentFile segment : segments) {
            if (segment.lastIndex() <= purgeIndex) {
                Files.delete(segment.path());
            }
        }
    }

    /** Verifies the log, and leaves the files in a state from which Ratis continues {@code durablePosition}. */
    void prepareLog(Group group, LogPosition durablePosition) throws IOException {
        Path segmentDirectory = Files.createDirectories(getSegmentDirectory(group));
        Path metadataFile = segmentDirectory.resolve("raft-meta");
        // On a full disk, Ratis replaces its term file with an empty one. That is no worse than an old term and vote.
        boolean metadataAbsent = Files.exists(metadataFile)
                ? Files.size(metadataFile) == 0
                : listSegments(group).isEmpty();
        if (!metadataAbsent) {
            verifyMetadata(metadataFile);
        } else {
            // Ratis formats only an empty directory, and would delete the configuration that is restored below.
            new FileDisk(segmentDirectory)
                    .replaceFile(
                            "raft-meta",
                            ("term=" + durablePosition.term() + "\nvotedFor=\n").getBytes(StandardCharsets.UTF_8));
        }
        LogSegmentFile.alignSegments(listSegments(group), durablePosition);
        // A killed process leaves entries that are readable but not durable. Ratis counts every entry that it reads as
        // synced, and closes the segment at the next term without a sync (I1).
        for (LogSegmentFile segment : listSegments(group)) {
            IOUtils.fsync(segment.path(), false);
        }

        Path ratisConfigurationFile = segmentDirectory.resolve("raft-meta.conf");
        Optional<LogEntryProto> configuration = readConfiguration();
        if (configuration.isPresent()) {
            Files.write(ratisConfigurationFile, configuration.get().toByteArray());
        } else if (durablePosition.equals(LogPosition.NONE)) {
            Files.deleteIfExists(ratisConfigurationFile);
        } else {
            throw new CorruptFileException(
                    configurationFile.disk().describeFile(configurationFile.name()), "the file is missing");
        }
        for (Path parent = segmentDirectory;
                parent.startsWith(directory);
                parent = parent.resolve("..").normalize()) {
            IOUtils.fsync(parent, true);
        }
    }

    /** Throws if Ratis has failed to store its term. It only logs that, and then remains a candidate without an election. */
    void checkTermFile(Group group) throws IOException {
        Path file = getSegmentDirectory(group).resolve("raft-meta");
        if (Files.size(file) == 0) {
            throw new IOException("cannot write " + file + "; the disk may be full");
        }
    }

    void deleteLog() throws IOException {
        IOUtils.rm(getRatisDirectory());
        configurationFile.disk().deleteFile(configurationFile.name());
    }

    private Path getSegmentDirectory(Group group) {
        return getRatisDirectory().resolve(group.id().toString()).resolve("current");
    }

    /** A wrong term or vote that still parses is harmless: recovery treats both as possibly old. */
    private static void verifyMetadata(Path file) throws IOException {
        Properties metadata = new Properties();
        if (Files.exists(file)) {
            try (InputStream input = Files.newInputStream(file)) {
                metadata.load(input);
            } catch (IllegalArgumentException e) {
                throw new CorruptFileException(file.toString(), e.toString());
            }
        }
        if (!metadata.getProperty("term", "").matches("\\d{1,18}") || !metadata.containsKey("votedFor")) {
            throw new CorruptFileException(file.toString(), "expected the properties term and votedFor");
        }
    }
}
