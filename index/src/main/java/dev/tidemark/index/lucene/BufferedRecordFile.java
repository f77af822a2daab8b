package dev.tidemark.index.lucene;

import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.ExternalVersion;
import dev.tidemark.core.record.ExternalVersionCodec;
import dev.tidemark.core.resources.CurrentTask;
import dev.tidemark.index.segment.SegmentState;
import dev.tidemark.mapping.StoredDocuments;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.IOConsumer;

/** The file of a commit that holds the documents which were only in memory. They are indexed again when it is opened. */
final class BufferedRecordFile {
    static final String NAME = "buffered.records";
    private static final String FORMAT_NAME = "TidemarkBufferedRecords";
    private static final int PLAIN_VERSION = 1;

    /** Adds each document's distance from its {@code contentSeqNo}. Only cluster version 0.4 has attribute updates. */
    private static final int UPDATES_VERSION = 2;

    private BufferedRecordFile() {}

    static void writeRecords(Directory directory, List<LeafReader> leaves) throws IOException {
        try (IndexOutput output = directory.createOutput(NAME, IOContext.DEFAULT)) {
            boolean hasUpdates = leaves.stream()
                    .anyMatch(leaf -> SegmentState.resolveState(leaf).getUpdates() != null);
            CodecUtil.writeHeader(output, FORMAT_NAME, hasUpdates ? UPDATES_VERSION : PLAIN_VERSION);
            output.writeVInt(leaves.stream().mapToInt(LeafReader::numDocs).sum());
            for (LeafReader leaf : leaves) {
                StoredDocuments documents = new StoredDocuments(leaf);
                Bits liveDocs = leaf.getLiveDocs();
                for (int docId = 0; docId < leaf.maxDoc(); docId++) {
                    if (liveDocs == null || liveDocs.get(docId)) {
                        CurrentTask.yieldCpu();
                        DocumentRecord.Put put = documents.readPut(docId, 0);
                        output.writeLong(put.seqNo());
                        if (hasUpdates) {
                            output.writeVLong(put.seqNo() - put.contentSeqNo());
                        }
                        output.writeString(put.id());
                        writeVersions(output, put);
                        output.writeVInt(put.source().length);
                        output.writeBytes(put.source(), put.source().length);
                    }
                }
            }
            CodecUtil.writeFooter(output);
        }
    }

    /** The sign bit of the version marks a following external version, so that a file without any is that of release 0.3.0. */
    private static void writeVersions(IndexOutput output, DocumentRecord.Put put) throws IOException {
        if (put.externalVersion().isImpliedBy(put.version())) {
            output.writeLong(put.version());
        } else {
            output.writeLong(put.version() | Long.MIN_VALUE);
            output.writeByte(ExternalVersionCodec.addCode((byte) 0, put.version(), put.externalVersion()));
            ExternalVersionCodec.writeDistance(output, put.version(), put.externalVersion());
        }
    }

    /** Verifies the checksum of the whole file before it passes any record to {@code consumer}. */
    static void readRecords(Directory directory, long indexId, IOConsumer<DocumentRecord.Put> consumer)
            throws IOException {
        // The records are read for seconds after that check, so they need the block checksums, which READONCE omits.
        try (IndexInput input = directory.openInput(NAME, IOContext.DEFAULT)) {
            CodecUtil.checksumEntireFile(input);
            int formatVersion = CodecUtil.checkHeader(input, FORMAT_NAME, PLAIN_VERSION, UPDATES_VERSION);
            for (int remainingCount = input.readVInt(); remainingCount > 0; remainingCount--) {
                CurrentTask.yieldCpu();
                long seqNo = input.readLong();
                long contentSeqNo = formatVersion == UPDATES_VERSION ? seqNo - input.readVLong() : seqNo;
                String id = input.readString();
                long markedVersion = input.readLong();
                long version = markedVersion & Long.MAX_VALUE;
                byte header = markedVersion < 0 ? input.readByte() : 0;
                ExternalVersion externalVersion = ExternalVersionCodec.readExternalVersion(input, header, version);
                byte[] source = new byte[input.readVInt()];
                input.readBytes(source, 0, source.length);
                consumer.accept(
                        new DocumentRecord.Put(seqNo, indexId, id, version, externalVersion, contentSeqNo, source));
            }
        }
    }
}
