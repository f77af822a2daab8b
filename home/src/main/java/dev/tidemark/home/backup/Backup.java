package dev.tidemark.home.backup;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.runtime.FileDisk;
import dev.tidemark.core.runtime.StateFile;
import dev.tidemark.home.consensus.CheckpointDownload;
import dev.tidemark.home.consensus.CheckpointReader;
import dev.tidemark.home.store.AppliedState;
import dev.tidemark.home.store.StoreCheckpoint;
import dev.tidemark.protocol.history.BackupContents;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.lucene.util.IOConsumer;
import org.apache.lucene.util.IOUtils;

/**
 * A backup of the home store: a directory with the files of a checkpoint in {@code store}, and a {@code manifest} that
 * lists them. The manifest is written last, and only then does the directory get its name.
 */
public record Backup(Path directory, Manifest manifest) implements BackupContents {
    private static final int FORMAT_VERSION = 1;
    private static final String MANIFEST_NAME = "manifest";
    private static final String STORE_NAME = "store";

    /** Describes a backup that holds exactly the records through {@code seqNo}. */
    public record Manifest(UUID id, long createdEpochSecond, long seqNo, List<String> indexNames, List<Entry> files) {}

    /** One file of the checkpoint. */
    public record Entry(String name, long byteCount, String sha256) {}

    /** Copies a checkpoint into {@code directory}, which must not exist, and verifies it. */
    public static Backup createBackup(CheckpointReader reader, Path directory) throws IOException {
        Path target = directory.toAbsolutePath().normalize();
        if (Files.exists(target, LinkOption.NOFOLLOW_LINKS)) {
            throw new IOException(target + " already exists; a backup needs a new directory");
        }
        UUID id = UUID.randomUUID();
        long createdEpochSecond = Instant.now().getEpochSecond();
        Path partial = target.resolveSibling(target.getFileName() + ".partial-" + id);
        try {
            Path store = partial.resolve(STORE_NAME);
            new CheckpointDownload(reader, () -> false).copyCheckpoint(store);
            List<Entry> files = describeFiles(store);
            AppliedState state = StoreCheckpoint.verifyCheckpoint(store);
            List<String> indexNames = state.catalog().indexes().stream()
                    .map(index -> index.name())
                    .toList();
            Manifest manifest = new Manifest(id, createdEpochSecond, state.seqNo(), indexNames, files);
            getManifestFile(partial).writeValue(manifest);
            Files.move(partial, target, StandardCopyOption.ATOMIC_MOVE);
            FileDisk.syncDirectory(target.resolve(".."));
            return new Backup(target, manifest);
        } finally {
            IOUtils.rm(partial);
        }
    }

    /** Reads the manifest in {@code directory}, and verifies no other file. */
    public static Backup openBackup(Path directory) throws IOException {
        if (!Files.isRegularFile(directory.resolve(MANIFEST_NAME))) {
            throw new IOException(directory + " is not a complete backup: it has no file [" + MANIFEST_NAME + "]");
        }
        return new Backup(directory, getManifestFile(directory).readValue().orElseThrow());
    }

    @Override
    public long getSeqNo() {
        return manifest.seqNo();
    }

    @Override
    public Catalog readCatalog() throws IOException {
        return StoreCheckpoint.readState(directory.resolve(STORE_NAME)).catalog();
    }

    @Override
    public void scanDocuments(long indexId, IOConsumer<List<DocumentRecord>> consumer) throws IOException {
        StoreCheckpoint.scanDocuments(directory.resolve(STORE_NAME), indexId, consumer);
    }

    @Override
    public List<DocumentRecord> readDocuments(long indexId, Set<String> ids) throws IOException {
        return StoreCheckpoint.readDocuments(directory.resolve(STORE_NAME), indexId, ids);
    }

    public long getByteCount() {
        return manifest.files().stream().mapToLong(Entry::byteCount).sum();
    }

    /** Throws, with the file's name, unless every file matches the manifest. */
    public void verifyFiles() throws IOException {
        for (Entry entry : manifest.files()) {
            readVerifiedFile(entry, OutputStream.nullOutputStream());
        }
    }

    /** Creates {@code targetDirectory} with verified and synced copies of the checkpoint's files. */
    void copyFiles(Path targetDirectory) throws IOException {
        Files.createDirectories(targetDirectory);
        for (Entry entry : manifest.files()) {
            Path target = targetDirectory.resolve(Path.of(entry.name()).getFileName());
            try (OutputStream output = Files.newOutputStream(target)) {
                readVerifiedFile(entry, output);
            }
            IOUtils.fsync(target, false);
        }
        FileDisk.syncDirectory(targetDirectory);
    }

    private void readVerifiedFile(Entry expected, OutputStream output) throws IOException {
        Path file = directory.resolve(STORE_NAME).resolve(expected.name());
        Entry actual = describeFile(file, output);
        if (!actual.equals(expected)) {
            throw new IOException("corrupt file " + file + ": it has " + actual.byteCount() + " bytes with SHA-256 "
                    + actual.sha256() + ", expected " + expected.byteCount() + " bytes with " + expected.sha256());
        }
    }

    private static List<Entry> describeFiles(Path store) throws IOException {
        List<Entry> entries = new ArrayList<>();
        try (Stream<Path> files = Files.list(store)) {
            for (Path file : files.sorted().toList()) {
                entries.add(describeFile(file, OutputStream.nullOutputStream()));
            }
        }
        return entries;
    }

    /** Also writes the contents of {@code file} to {@code output}. */
    private static Entry describeFile(Path file, OutputStream output) throws IOException {
        MessageDigest digest = createDigest();
        try (InputStream input = new DigestInputStream(Files.newInputStream(file), digest)) {
            long byteCount = input.transferTo(output);
            return new Entry(
                    String.valueOf(file.getFileName()),
                    byteCount,
                    HexFormat.of().formatHex(digest.digest()));
        }
    }

    private static MessageDigest createDigest() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    private static StateFile<Manifest> getManifestFile(Path directory) {
        return new StateFile<>(new FileDisk(directory), MANIFEST_NAME, FORMAT_VERSION, Manifest.class);
    }
}
