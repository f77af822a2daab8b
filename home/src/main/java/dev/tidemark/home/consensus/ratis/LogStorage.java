package dev.tidemark.home.consensus.ratis;

import dev.tidemark.core.runtime.FileDisk;
import dev.tidemark.core.runtime.StateFile;
import dev.tidemark.core.runtime.StateFile.CorruptFileException;
import dev.tidemark.home.consensus.LogPosition;
import dev.tidemark.home.consensus.MemberId;
import dev.tidemark.home.consensus.MemberIdentity;
import dev.tidemark.home.consensus.MemberIdentity.Group;
import dev.tidemark.home.consensus.MemberIncarnations;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.function.ToLongFunction;
import org.apache.lucene.util.IORunnable;
import org.apache.lucene.util.IOUtils;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;

/**
 * The files of a log node's consensus directory.
 *
 * <pre>
 * identity        the {@link MemberIdentity}
 * configuration   the last applied Raft configuration
 * fence           why the node must stay out of its group, if it must
 * incarnations    the {@link MemberIncarnations}
 * ratis/GROUP/    Ratis's log segments, term and vote
 * checkpoints/    checkpoints that are being sent or received
 * </pre>
 *
 * <p>Every method that detects a corruption throws {@link CorruptFileException}.
 */
public final class LogStorage {
    /** A serialized configuration entry. Ratis keeps its copy without a checksum, and ignores errors on it. */
    record StoredConfiguration(byte[] entry) {}

    record StoredFence(String reason) {}

    private static final int FORMAT_VERSION = 1;
    private static final String RATIS_DIRECTORY = "ratis";
    private static final String LINK_PREFIX = "link_to_";

    private final Path directory;
    private final StateFile<MemberIdentity> identityFile;
    private final StateFile<StoredConfiguration> configurationFile;
    private final StateFile<StoredFence> fenceFile;

    public LogStorage(Path directory) {
        this.directory = directory.toAbsolutePath().normalize();
        FileDisk disk = new FileDisk(directory);
        identityFile = new StateFile<>(disk, "identity", FORMAT_VERSION, MemberIdentity.class);
        configurationFile = new StateFile<>(disk, "configuration", FORMAT_VERSION, StoredConfiguration.class);
        fenceFile = new StateFile<>(disk, "fence", FORMAT_VERSION, StoredFence.class);
    }

    public MemberIncarnations openIncarnations() {
        return new MemberIncarnations(identityFile.disk());
    }

    public Path getRatisDirectory() {
        return directory.resolve(RATIS_DIRECTORY);
    }

    public Path getCheckpointDirectory() {
        return directory.resolve("checkpoints");
    }

    /** Returns whether the stored identity marks the log and the state as unusable. */
    public boolean isMarkedDamaged() {
        return identityFile.readValue().map(MemberIdentity::damage).isPresent();
    }

    /** Returns the stored identity. A node without a group must have no log and no state. */
    public Optional<MemberIdentity> readIdentity(LogPosition durablePosition) {
        Optional<MemberIdentity> identity = identityFile.readValue();
        boolean claimsEmpty = identity.map(stored -> stored.group() == null && stored.damage() == null)
                .orElse(true);
        // The listing throws if the whole directory is missing or inaccessible, which proves no corruption.
        if (claimsEmpty
                && (identityFile.disk().listFiles().contains(RATIS_DIRECTORY)
                        || !durablePosition.equals(LogPosition.NONE))) {
            throw new CorruptFileException(
                    identityFile.disk().describeFile(identityFile.name()),
                    "it is missing or names no group, but the node holds a log or state");
        }
        return identity;
    }

    public void writeIdentity(MemberIdentity identity) {
        identityFile.writeValue(identity);
    }

    public Optional<String> readFence() {
        return fenceFile.readValue().map(StoredFence::reason);
    }

    /** The fence lasts until the log is deleted. */
    public void writeFence(String reason) {
        fenceFile.writeValue(new StoredFence(reason));
    }

    Optional<LogEntryProto> readConfiguration() throws IOException {
        Optional<StoredConfiguration> stored = configurationFile.readValue();
        return stored.isEmpty()
                ? Optional.empty()
                : Optional.of(LogEntryProto.parseFrom(stored.get().entry()));
    }

    /** Returns the id of {@code node} in the stored configuration. */
    public Optional<MemberId> findConfiguredId(String node) throws IOException {
        return readConfiguration().stream()
                .flatMap(entry -> RaftPeers.listMembers(entry).stream())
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
        FileDisk disk = new FileDisk(segmentDirectory);
        var _ = restoreLinkedSegments(group);
        // On a full disk, Ratis replaces its term file with an empty one. That is no worse than an old term and vote.
        Optional<byte[]> metadata = disk.readFile("raft-meta");
        boolean metadataAbsent = metadata.isPresent()
                ? metadata.get().length == 0
                : listSegments(group).isEmpty();
        if (!metadataAbsent) {
            var _ = parseTerm(disk.describeFile("raft-meta"), metadata.orElse(new byte[0]));
        } else {
            // Ratis formats only an empty directory, and would delete the configuration that is restored below.
            writeTerm(disk, durablePosition.term());
        }
        LogSegmentFile.alignSegments(segmentDirectory, durablePosition);
        // Ratis counts every entry that it reads as synced, but the files may have just been copied here (I1).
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
            FileDisk.syncDirectory(parent);
        }
    }

    /**
     * Runs {@code start}, in which Ratis loads the log, with a second link to the open segment. Ratis takes that file for
     * empty and deletes it if it cannot read its size.
     */
    void runWithLinkedSegments(Group group, IORunnable start) throws IOException {
        for (LogSegmentFile segment : listSegments(group)) {
            if (segment.isOpen()) {
                Files.createLink(
                        segment.path()
                                .resolveSibling(LINK_PREFIX + segment.path().getFileName()),
                        segment.path());
            }
        }
        start.run();
        if (restoreLinkedSegments(group)) {
            throw new IOException("Ratis did not load the open segment in " + getSegmentDirectory(group));
        }
    }

    /** Durably deletes the links of {@link #runWithLinkedSegments}, and returns whether a segment had to be restored. */
    private boolean restoreLinkedSegments(Group group) throws IOException {
        Path segmentDirectory = getSegmentDirectory(group);
        FileDisk disk = new FileDisk(segmentDirectory);
        List<String> names = disk.listFiles();
        boolean restored = false;
        for (String name : names) {
            if (name.startsWith(LINK_PREFIX)) {
                String segmentName = name.substring(LINK_PREFIX.length());
                if (!names.contains(segmentName)) {
                    Files.createLink(segmentDirectory.resolve(segmentName), segmentDirectory.resolve(name));
                    restored = true;
                }
                disk.deleteFile(name);
            }
        }
        return restored;
    }

    /**
     * Skips the terms of a history that the operator abandons. Raft takes two entries with one term and index for equal, so
     * it would otherwise join a disk of that history to the new one. Nothing here knows those terms, but they rise more
     * slowly than the wall clock's milliseconds. No server may be running.
     */
    public void skipAbandonedTerms(Group group) throws IOException {
        FileDisk disk = new FileDisk(getSegmentDirectory(group));
        byte[] metadata = disk.readFile("raft-meta").orElse(new byte[0]);
        long term = System.currentTimeMillis();
        if (metadata.length == 0 || parseTerm(disk.describeFile("raft-meta"), metadata) < term) {
            writeTerm(disk, term);
        }
    }

    public boolean isTermFileMissing(Group group) {
        return Files.notExists(getSegmentDirectory(group).resolve("raft-meta"));
    }

    /** Throws if Ratis has failed to store its term. It only logs that, and then remains a candidate without an election. */
    public void checkTermFile(Group group) throws IOException {
        Path file = getSegmentDirectory(group).resolve("raft-meta");
        if (Files.size(file) == 0) {
            throw new IOException("cannot write " + file + "; the disk may be full");
        }
    }

    void syncSegmentDirectory(Group group) throws IOException {
        FileDisk.syncDirectory(getSegmentDirectory(group));
    }

    /** Deletes the entries, newest first, and keeps the term, the vote and the configuration. No server may be running. */
    public void deleteSegments(Group group) throws IOException {
        for (LogSegmentFile segment : listSegments(group).reversed()) {
            Files.delete(segment.path());
        }
        syncSegmentDirectory(group);
    }

    public void deleteLog() throws IOException {
        IOUtils.rm(getRatisDirectory());
        configurationFile.disk().deleteFile(configurationFile.name());
        fenceFile.disk().deleteFile(fenceFile.name());
    }

    private Path getSegmentDirectory(Group group) {
        return getRatisDirectory().resolve(group.id().toString()).resolve("current");
    }

    /** A wrong term or vote that still parses is harmless: recovery treats both as possibly old. */
    private static long parseTerm(String path, byte[] contents) throws IOException {
        Properties metadata = new Properties();
        try {
            metadata.load(new ByteArrayInputStream(contents));
        } catch (IllegalArgumentException e) {
            throw new CorruptFileException(path, e.toString());
        }
        if (!metadata.getProperty("term", "").matches("\\d{1,18}") || !metadata.containsKey("votedFor")) {
            throw new CorruptFileException(path, "expected the properties term and votedFor");
        }
        return Long.parseLong(metadata.getProperty("term"));
    }

    private static void writeTerm(FileDisk disk, long term) {
        disk.replaceFile("raft-meta", ("term=" + term + "\nvotedFor=\n").getBytes(StandardCharsets.UTF_8));
    }
}
