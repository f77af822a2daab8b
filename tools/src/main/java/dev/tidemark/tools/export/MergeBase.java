package dev.tidemark.tools.export;

import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.protocol.history.BackupContents;
import dev.tidemark.tools.load.DocumentReader;
import dev.tidemark.tools.load.DocumentReader.Document;
import dev.tidemark.tools.load.DocumentUpload;
import dev.tidemark.tools.load.ExportChecksum;
import dev.tidemark.tools.load.InputFile;
import dev.tidemark.tools.load.InputOptions;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The documents of one index from which home's log leads to the state that both homes last had: those of a backup, overlaid with the export
 * that the new home has loaded. Without a backup, it is the empty index.
 */
final class MergeBase {
    private static final byte[] HEADER_PREFIX =
            ("{\"" + ExportChecksum.HEADER_PROPERTY_NAME + "\"").getBytes(StandardCharsets.UTF_8);

    private final @Nullable BackupContents backup;
    private final long indexId;
    private final @Nullable Path exportFile;
    private final long exportWatermark;
    private final long laterWatermark;
    private final long seqNo;
    private final long forkSeqNo;

    /**
     * Fails unless the files precede {@code later} in its history.
     *
     * @param exportDirectory null if home has loaded no export
     */
    MergeBase(
            @Nullable BackupContents backup,
            @Nullable Path exportDirectory,
            ExportHeader later,
            EarlierRecovery earlier)
            throws IOException {
        this.backup = backup;
        indexId = later.index().id();
        forkSeqNo = earlier.getForkSeqNo();
        long sharedSeqNo = earlier.sharedSeqNo();
        long backupSeqNo = backup == null ? 0 : backup.getSeqNo();
        if (backup != null
                && ((exportDirectory == null ? backupSeqNo > sharedSeqNo : backupSeqNo != sharedSeqNo)
                        || new History(later.epochs())
                                        .findCommonSeqNo(
                                                backupSeqNo,
                                                backup.readCatalog().history())
                                < backupSeqNo)) {
            throw new IOException("the backup at seq_no " + backupSeqNo + " is not "
                    + (exportDirectory == null
                            ? "from before home lost the writes after"
                            : "the one from which home was restored, at")
                    + " seq_no " + sharedSeqNo);
        }
        exportFile = exportDirectory == null
                ? null
                : findExportFile(exportDirectory, later, sharedSeqNo, earlier.getExportSeqNo());
        exportWatermark =
                exportFile == null ? 0 : readHeader(exportFile).orElseThrow().watermark();
        laterWatermark = later.watermark();
        seqNo = exportDirectory == null ? Math.min(Math.max(backupSeqNo, indexId), forkSeqNo) : forkSeqNo;
    }

    /** Returns the position of home's history at which the documents had the states of {@link #readDocuments}. */
    long getSeqNo() {
        return seqNo;
    }

    /** Returns the position of home's history after which it has writes of its own. */
    long getForkSeqNo() {
        return forkSeqNo;
    }

    /** Returns the state in {@code row} of the later export. Its position, as those of {@link #readDocuments}, is in the lost history. */
    DocumentRecord convertRow(DocumentUpload.Item row) {
        return row.toRecord(laterWatermark);
    }

    /** {@code exportSeqNo} is the position through which home has loaded exports, or 0 if it does not know. */
    private static @Nullable Path findExportFile(
            Path exportDirectory, ExportHeader later, long sharedSeqNo, long exportSeqNo) throws IOException {
        History history = new History(later.epochs());
        Path exportFile = null;
        long seqNo = sharedSeqNo;
        try (Stream<Path> files = Files.list(exportDirectory)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                ExportHeader header = readHeader(file).orElse(null);
                if (header != null
                        && !header.fromLogNode()
                        && header.index().id() == later.index().id()
                        && header.afterSeqNo() <= sharedSeqNo
                        && header.watermark() > seqNo
                        && (exportSeqNo > 0
                                ? header.watermark() == exportSeqNo
                                : header.watermark() < later.watermark())
                        && !history.conflictsWith(
                                later.watermark(), new History(header.epochs()), header.watermark())) {
                    exportFile = file;
                    seqNo = header.watermark();
                }
            }
        }
        if (seqNo < exportSeqNo && later.index().id() <= exportSeqNo) {
            throw new IOException(exportDirectory + " lacks the export of index ["
                    + later.index().name() + "] through seq_no " + exportSeqNo
                    + " that home has loaded, or the file does not continue it");
        }
        return exportFile;
    }

    private static Optional<ExportHeader> readHeader(Path file) throws IOException {
        try (var input = Files.newInputStream(file)) {
            if (!Arrays.equals(input.readNBytes(HEADER_PREFIX.length), HEADER_PREFIX)) {
                return Optional.empty();
            }
        }
        try (BufferedReader lines = Files.newBufferedReader(file)) {
            return Optional.of(Json.MAPPER.treeToValue(
                    Json.MAPPER.readTree(lines.readLine()).get(ExportChecksum.HEADER_PROPERTY_NAME),
                    ExportHeader.class));
        }
    }

    /** Returns the state of each of {@code ids} that had one. It reads the whole export. */
    Map<String, DocumentRecord> readDocuments(Set<String> ids) throws IOException {
        Map<String, DocumentRecord> recordsById = new HashMap<>();
        if (backup != null) {
            backup.readDocuments(indexId, ids).forEach(record -> recordsById.put(record.id(), record));
        }
        if (exportFile == null) {
            return recordsById;
        }
        try (InputFile file = new InputFile(exportFile, new InputOptions(), _ -> {})) {
            DocumentReader reader = new DocumentReader(file, List.of(), _ -> {});
            for (Document row = readRow(reader); row != null; row = readRow(reader)) {
                if (ids.contains(row.id())) {
                    recordsById.put(
                            row.id(), DocumentUpload.Item.fromDocument(row).toRecord(exportWatermark));
                }
            }
        }
        return recordsById;
    }

    private @Nullable Document readRow(DocumentReader reader) throws IOException {
        return reader.readDocument(row -> {
            throw new IllegalStateException(exportFile + ": line " + row.lineNumber() + ": " + row.reason());
        });
    }
}
