package dev.tidemark.index.search.cache;

import dev.tidemark.core.resources.CurrentTask;
import java.io.Closeable;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.index.IndexFileNames;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.SegmentInfo;
import org.apache.lucene.index.SegmentWriteState;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.packed.PackedInts;

/**
 * The file of a segment that stores {@link FieldLengths}, so that no search has to count them. Between Lucene's header
 * and footer, it has each field's name and one vint per document, and then an empty name.
 */
public final class FieldLengthFile implements Closeable {
    private static final String FORMAT_NAME = "TidemarkFieldLengths";
    private static final int VERSION = 1;

    private final IndexOutput output;

    private FieldLengthFile(IndexOutput output) {
        this.output = output;
    }

    /** Lucene adds a file in {@code state.directory} to the segment. */
    public static FieldLengthFile createFile(SegmentWriteState state) throws IOException {
        IndexOutput output = state.directory.createOutput(getFileName(state.segmentInfo), state.context);
        // The header only fills the output's buffer, so it cannot fail.
        CodecUtil.writeIndexHeader(output, FORMAT_NAME, VERSION, state.segmentInfo.getId(), "");
        return new FieldLengthFile(output);
    }

    public static boolean hasFile(SegmentWriteState state) throws IOException {
        return List.of(state.directory.listAll()).contains(getFileName(state.segmentInfo));
    }

    public synchronized void writeField(String fieldName, int[] lengths) throws IOException {
        output.writeString(fieldName);
        for (int length : lengths) {
            output.writeVInt(length);
        }
    }

    public void finishFile() throws IOException {
        output.writeString("");
        CodecUtil.writeFooter(output);
    }

    @Override
    public void close() throws IOException {
        output.close();
    }

    /** Returns the lengths by field; none for a segment of version 0.1.0. The segment's directory must be open. */
    public static Map<String, PackedInts.Reader> readFields(SegmentInfo info) throws IOException {
        Map<String, PackedInts.Reader> fields = new HashMap<>();
        if (!info.files().contains(getFileName(info))) {
            return fields;
        }
        try (IndexInput input = info.dir.openInput(getFileName(info), IOContext.DEFAULT)) {
            CodecUtil.checksumEntireFile(input);
            CodecUtil.checkIndexHeader(input, FORMAT_NAME, VERSION, VERSION, info.getId(), "");
            int[] lengths = new int[info.maxDoc()];
            for (String fieldName = input.readString(); !fieldName.isEmpty(); fieldName = input.readString()) {
                for (int docId = 0; docId < lengths.length; docId++) {
                    lengths[docId] = input.readVInt();
                }
                fields.put(fieldName, FieldLengths.packLengths(lengths));
            }
        }
        return fields;
    }

    /** Returns the lengths of a field that {@link #readFields} lacks, from the postings of {@code segment}. */
    public static PackedInts.Reader countLengths(LeafReader segment, String fieldName) throws IOException {
        return new FieldLengths(fieldName, null).getLengths(segment, CurrentTask::yieldCpu);
    }

    private static String getFileName(SegmentInfo info) {
        return IndexFileNames.segmentFileName(info.name, "", "len");
    }
}
