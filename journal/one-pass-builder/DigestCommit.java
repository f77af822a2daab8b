package dev.tidemark.index.lucene;

import static dev.tidemark.index.lucene.Fixture.*;
import static org.apache.lucene.search.DocIdSetIterator.NO_MORE_DOCS;

import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.index.search.cache.FieldLengthFile;
import dev.tidemark.index.updates.UpdateFiles;
import dev.tidemark.mapping.StoredDocuments;
import java.nio.file.Path;
import java.util.*;
import org.apache.lucene.index.*;
import org.apache.lucene.store.Directory;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;

/** Prints digests of the live documents of each commit directory in the arguments. They do not depend on the segments. */
public final class DigestCommit {
    private static final Map<String, Long> DIGESTS = new TreeMap<>();

    public static void main(String[] arguments) throws Exception {
        for (String argument : arguments) {
            DIGESTS.clear();
            Directory directory = openNode("digest").openDirectory(Path.of(argument));
            StandardDirectoryReader reader = (StandardDirectoryReader) DirectoryReader.open(directory);
            for (SegmentReader segment : DiskSegments.listReaders(reader)) {
                List<String> updateFileNames = CommitFiles.listUpdateFiles(reader.getSegmentInfos(), segment.getSegmentName());
                digestSegment(LuceneSnapshot.createFinalLeaf(segment, new UpdateFiles(directory, _ -> () -> {}).openFiles(updateFileNames)), segment);
            }
            System.out.println("RESULT " + reader.numDocs() + " documents: " + DIGESTS.hashCode() + " " + DIGESTS.keySet());
        }
        System.exit(0);
    }

    private static void digestSegment(LeafReader leaf, SegmentReader segment) throws Exception {
        // A deleted document has the key 0, and adds nothing.
        long[] keys = new long[leaf.maxDoc()];
        StoredDocuments documents = new StoredDocuments(leaf);
        for (int docId = 0; docId < keys.length; docId++) {
            if (leaf.getLiveDocs() == null || leaf.getLiveDocs().get(docId)) {
                DocumentRecord.Put put = documents.readPut(docId, 1);
                keys[docId] = hashBytes(new BytesRef(put.id())) | 1;
                addDigest("sources", mixValue(keys[docId], hashBytes(new BytesRef(put.source())) + 31 * put.seqNo() + put.version()));
            }
        }
        FieldLengthFile.readFields(segment.getSegmentInfo().info).forEach((name, lengths) -> {
            for (int docId = 0; docId < keys.length; docId++) addDigest("lengths", mixValue(keys[docId], name.hashCode()) * lengths.get(docId));
        });
        for (FieldInfo field : leaf.getFieldInfos()) {
            long[] sum = {0};
            Terms terms = Terms.getTerms(leaf, field.name);
            for (TermsEnum iterator = terms.iterator(); iterator.next() != null; ) {
                long termHash = hashBytes(iterator.term());
                PostingsEnum postings = iterator.postings(null, PostingsEnum.POSITIONS);
                while (postings.nextDoc() != NO_MORE_DOCS) {
                    for (int index = 0; index < postings.freq(); index++) sum[0] += mixValue(keys[postings.docID()], termHash + (terms.hasPositions() ? postings.nextPosition() : 0));
                }
            }
            for (NumericDocValues norms = leaf.getNormValues(field.name); norms != null && norms.nextDoc() != NO_MORE_DOCS; ) sum[0] += mixValue(keys[norms.docID()], norms.longValue());
            for (SortedNumericDocValues numbers = leaf.getSortedNumericDocValues(field.name); numbers != null && numbers.nextDoc() != NO_MORE_DOCS; ) {
                for (int index = 0; index < numbers.docValueCount(); index++) sum[0] += mixValue(keys[numbers.docID()], numbers.nextValue());
            }
            for (SortedSetDocValues words = leaf.getSortedSetDocValues(field.name); words != null && words.nextDoc() != NO_MORE_DOCS; ) {
                for (int index = 0; index < words.docValueCount(); index++) sum[0] += mixValue(keys[words.docID()], hashBytes(words.lookupOrd(words.nextOrd())));
            }
            BinaryDocValues bytes = field.name.equals(StoredDocuments.SOURCE_FIELD) ? null : leaf.getBinaryDocValues(field.name);
            while (bytes != null && bytes.nextDoc() != NO_MORE_DOCS) sum[0] += mixValue(keys[bytes.docID()], hashBytes(bytes.binaryValue()));
            if (field.getPointDimensionCount() > 0) {
                segment.getPointValues(field.name).getPointTree().visitDocValues(new PointValues.IntersectVisitor() {
                    public void visit(int docId) { throw new IllegalStateException(); }
                    public void visit(int docId, byte[] point) { sum[0] += mixValue(keys[docId], hashBytes(new BytesRef(point))); }
                    public PointValues.Relation compare(byte[] minimum, byte[] maximum) { return PointValues.Relation.CELL_CROSSES_QUERY; }
                });
            }
            addDigest(field.name, sum[0]);
        }
    }

    private static long hashBytes(BytesRef bytes) {
        return StringHelper.murmurhash3_x64_128(bytes.bytes, bytes.offset, bytes.length, 0)[0];
    }

    private static long mixValue(long key, long value) {
        long hash = (key + value) * 0x9E3779B97F4A7C15L;
        return key * (hash ^ hash >>> 29);
    }

    private static void addDigest(String name, long value) {
        DIGESTS.merge(name, value, Long::sum);
    }
}
