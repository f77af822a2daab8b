package dev.tidemark.index.lucene;

import dev.tidemark.core.resources.CurrentTask;
import dev.tidemark.index.updates.UpdateFiles;
import dev.tidemark.index.updates.UpdateTables;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.SegmentCommitInfo;
import org.apache.lucene.index.SegmentInfo;
import org.apache.lucene.index.SegmentInfos;
import org.apache.lucene.index.SegmentReader;
import org.apache.lucene.index.StandardDirectoryReader;
import org.apache.lucene.store.BufferedChecksumIndexInput;
import org.apache.lucene.store.ChecksumIndexInput;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.util.StringHelper;

/**
 * Turns a near-real-time reader into a standard Lucene commit in another directory, without involving its writer.
 *
 * <p>{@code IndexWriter.commit} stores whatever the writer holds at that moment, which is past the read point. A reader
 * is exactly one tick: its segment files are immutable and stay on disk while it is open, so they are hard-linked, and
 * its deletions, which exist only in memory, are written beside them, as are the documents and updates that it has in memory.
 */
final class CommitFiles {
    static final long NO_GENERATION = -1;

    private static final int VERIFICATION_BUFFER_BYTES = 64 << 10;

    /** Followed by a segment's name, the key of its update files in the commit's user data. */
    private static final String UPDATE_FILES_KEY_PREFIX = "updates.";

    private CommitFiles() {}

    /** Writes the documents of {@code snapshot} durably into the empty directory {@code target} at {@code path}. */
    static void writeSnapshot(LuceneSnapshot snapshot, Directory target, Path path) throws IOException {
        SegmentInfos source = ((StandardDirectoryReader) snapshot.getBase()).getSegmentInfos();
        SegmentInfos commit = new SegmentInfos(source.getIndexCreatedVersionMajor());
        // A writer that starts from the commit must not reuse a segment name.
        commit.counter = source.counter;
        Map<String, String> userData = new HashMap<>();
        OutdatedDocuments.markCommit(userData);
        List<String> segmentFiles = new ArrayList<>();
        List<LeafReader> bufferedLeaves = new ArrayList<>();
        for (LeafReader leaf : snapshot.getLeaves()) {
            if (FilterLeafReader.unwrap(leaf) instanceof SegmentReader segment) {
                SegmentInfo info = segment.getSegmentInfo().info;
                segmentFiles.addAll(info.files());
                commit.add(writeDeletions(info, leaf, target));
                UpdateTables updates = LuceneSnapshot.getUpdates(leaf);
                segmentFiles.addAll(updates.listFileNames());
                putUpdateFiles(userData, info.name, UpdateFiles.writeHeapTables(target, updates, leaf.getLiveDocs()));
            } else {
                bufferedLeaves.add(leaf);
            }
        }
        BufferedRecordFile.writeRecords(target, bufferedLeaves);
        target.sync(List.of(target.listAll()));
        snapshot.getWriter().syncFiles(segmentFiles);
        linkFiles(segmentFiles, snapshot.getWriter().getPath(), path);
        commit.setUserData(userData, false);
        commit.commit(target);
    }

    static void linkFiles(Iterable<String> names, Path source, Path target) throws IOException {
        for (String name : names) {
            Files.createLink(target.resolve(name), source.resolve(name));
        }
    }

    /** Returns the names of the files that a writer needs to start from {@code commit}. */
    static List<String> listSegmentFiles(SegmentInfos commit) throws IOException {
        List<String> names = new ArrayList<>(commit.files(true));
        commit.forEach(segment -> names.addAll(listUpdateFiles(commit, segment.info.name)));
        return names;
    }

    static void putUpdateFiles(Map<String, String> userData, String segmentName, List<String> fileNames) {
        if (!fileNames.isEmpty()) {
            userData.put(UPDATE_FILES_KEY_PREFIX + segmentName, String.join(",", fileNames));
        }
    }

    /** Returns the update files of one segment of {@code commit}, oldest first. */
    static List<String> listUpdateFiles(SegmentInfos commit, String segmentName) {
        String names = commit.getUserData().get(UPDATE_FILES_KEY_PREFIX + segmentName);
        return names == null ? List.of() : List.of(names.split(",", -1));
    }

    /** Returns the names of all files of the commit in {@code directory} but its state, in ascending order. */
    static List<String> listFiles(Directory directory) throws IOException {
        return Stream.concat(
                        listSegmentFiles(SegmentInfos.readLatestCommit(directory)).stream(),
                        Stream.of(BufferedRecordFile.NAME))
                .sorted()
                .toList();
    }

    /** Checks the checksums of the files {@code names}, and returns the bytes read. */
    static long verifyFiles(Directory directory, List<String> names) throws IOException {
        long byteCount = 0;
        for (String name : names) {
            try (IndexInput input = directory.openInput(name, IOContext.READONCE)) {
                verifyChecksum(input);
                byteCount += input.length();
            }
        }
        return byteCount;
    }

    static void verifyChecksum(IndexInput file) throws IOException {
        // This call rejects a file that is too short for a footer.
        CodecUtil.retrieveChecksum(file);
        file.seek(0);
        ChecksumIndexInput input = new BufferedChecksumIndexInput(file);
        long footerOffset = file.length() - CodecUtil.footerLength();
        byte[] buffer = new byte[(int) Math.min(footerOffset, VERIFICATION_BUFFER_BYTES)];
        while (input.getFilePointer() < footerOffset) {
            CurrentTask.yieldCpu();
            input.readBytes(buffer, 0, (int) Math.min(buffer.length, footerOffset - input.getFilePointer()));
        }
        CodecUtil.checkFooter(input);
    }

    static SegmentCommitInfo writeDeletions(SegmentInfo info, LeafReader segment, Directory target) throws IOException {
        SegmentCommitInfo withoutDeletions = describeSegment(info, 0, NO_GENERATION);
        int deletedCount = segment.numDeletedDocs();
        if (deletedCount == 0) {
            return withoutDeletions;
        }
        info.getCodec()
                .liveDocsFormat()
                .writeLiveDocs(segment.getLiveDocs(), target, withoutDeletions, deletedCount, IOContext.DEFAULT);
        return describeSegment(info, deletedCount, withoutDeletions.getNextDelGen());
    }

    /** The writer uses neither soft deletes nor doc-values updates, so a segment has no other generations. */
    static SegmentCommitInfo describeSegment(SegmentInfo info, int deletedCount, long deletionGeneration) {
        return new SegmentCommitInfo(
                info, deletedCount, 0, deletionGeneration, NO_GENERATION, NO_GENERATION, StringHelper.randomId());
    }
}
