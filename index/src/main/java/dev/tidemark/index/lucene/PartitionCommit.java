package dev.tidemark.index.lucene;

import dev.tidemark.index.build.BuildResult;
import dev.tidemark.index.build.BuiltSegment;
import dev.tidemark.index.build.SegmentTarget;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.index.IndexFileNames;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.SegmentCommitInfo;
import org.apache.lucene.index.SegmentInfo;
import org.apache.lucene.index.SegmentInfos;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.util.Version;
import org.jspecify.annotations.Nullable;

/** Collects built segments in an empty directory, and makes them an ordinary commit without buffered documents. Not thread-safe. */
final class PartitionCommit {
    /** In the commit's user data, so that it reaches the nodes that copy a partition. */
    private static final String UNINDEXED_ERROR_KEY = "unindexed_document_error";

    private final Directory directory;
    private final Path path;
    private final SegmentInfos segments = new SegmentInfos(Version.LATEST.major);
    private final Map<String, String> userData = new HashMap<>();

    PartitionCommit(Directory directory, Path path) {
        this.directory = directory;
        this.path = path;
        OutdatedDocuments.markCommit(userData);
    }

    SegmentTarget createTarget() {
        return new SegmentTarget(directory, path, generateSegmentName());
    }

    private String generateSegmentName() {
        return "_" + Long.toString(segments.counter++, Character.MAX_RADIX);
    }

    /** If {@code segment} keeps the doc ids of {@code input}, it gets its deletions. */
    void addBuiltSegment(@Nullable BuiltSegment segment, @Nullable LeafReader input) throws IOException {
        if (segment != null) {
            addSegment(
                    input != null && segment.keepsDocIds()
                            ? CommitFiles.writeDeletions(segment.info(), input, directory)
                            : CommitFiles.describeSegment(segment.info(), 0, CommitFiles.NO_GENERATION),
                    segment.updateFileNames());
        }
    }

    private void addSegment(SegmentCommitInfo segment, List<String> updateFileNames) {
        segments.add(segment);
        CommitFiles.putUpdateFiles(userData, segment.info.name, updateFileNames);
    }

    void recordError(@Nullable String unindexedDocumentError) {
        if (unindexedDocumentError != null) {
            userData.putIfAbsent(UNINDEXED_ERROR_KEY, unindexedDocumentError);
        }
    }

    /** Adds the segments of another such commit under new names. No file of a segment depends on that name. */
    void linkPartition(Directory source, Path sourcePath) throws IOException {
        SegmentInfos partition = SegmentInfos.readLatestCommit(source);
        BufferedRecordFile.readRecords(source, 0, put -> {
            throw new IOException(sourcePath + " is not a partition: it has the buffered document [" + put.id() + "]");
        });
        recordError(partition.getUserData().get(UNINDEXED_ERROR_KEY));
        for (SegmentCommitInfo segment : partition) {
            String name = generateSegmentName();
            for (String fileName : segment.files()) {
                Files.createLink(
                        path.resolve(name + IndexFileNames.stripSegmentName(fileName)), sourcePath.resolve(fileName));
            }
            List<String> updateFileNames = CommitFiles.listUpdateFiles(partition, segment.info.name);
            CommitFiles.linkFiles(updateFileNames, sourcePath, path);
            SegmentInfo info = segment.info
                    .getCodec()
                    .segmentInfoFormat()
                    .read(directory, name, segment.info.getId(), IOContext.READONCE);
            info.setCodec(segment.info.getCodec());
            addSegment(CommitFiles.describeSegment(info, segment.getDelCount(), segment.getDelGen()), updateFileNames);
        }
    }

    /** Makes every file of the directory durable. */
    BuildResult writeCommit() throws IOException {
        BufferedRecordFile.writeRecords(directory, List.of());
        directory.sync(List.of(directory.listAll()));
        segments.setUserData(userData, false);
        segments.commit(directory);
        long documentCount = segments.asList().stream()
                .mapToLong(segment -> segment.info.maxDoc() - segment.getDelCount())
                .sum();
        return new BuildResult(documentCount, userData.get(UNINDEXED_ERROR_KEY));
    }
}
