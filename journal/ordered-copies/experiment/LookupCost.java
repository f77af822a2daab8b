import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.NumericDocValuesField;
import org.apache.lucene.document.StringField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LogDocMergePolicy;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.internal.hppc.BitMixer;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.MMapDirectory;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IORunnable;
import org.apache.lucene.util.IOUtils;

/**
 * The costs of an attribute update outside the rows, in one Lucene segment: finding its document, and keeping it in
 * {@link UpdateFile}s. It also measures the memory's limits. Argument: millions of documents.
 */
final class LookupCost {
    private static final int LOOKUP_COUNT = 500_000;

    /** Ten seconds at the highest rate. */
    private static final int UPDATES_PER_FLUSH = 1_150_000;

    private static final int FLUSH_COUNT = 30;

    private int docCount;

    void main(String[] arguments) throws IOException {
        docCount = Integer.parseInt(arguments[0]) * 1_000_000;
        Path path = Files.createTempDirectory("lookup-cost");
        System.out.print("ns:");
        try (Directory directory = new MMapDirectory(path)) {
            measureMemory();
            writeSegment(directory);
            try (DirectoryReader reader = DirectoryReader.open(directory)) {
                measureLookups(reader.leaves().getFirst().reader());
            }
            measureUpdateFiles(directory);
        } finally {
            IOUtils.rm(path);
        }
        System.out.println();
    }

    private static long measureNanos(IORunnable action) throws IOException {
        long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        action.run();
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
    }

    private static void printCost(String name, long operationCount, IORunnable action) throws IOException {
        System.out.printf(" %s=%.1f", name, (double) measureNanos(action) / operationCount);
    }

    private static void checkEqual(long actual, long expected) {
        if (actual != expected) {
            throw new AssertionError("expected " + expected + ", got " + actual);
        }
    }

    private static void measureMemory() throws IOException {
        MemorySegment memory = AnonymousMemory.allocateMemory(1L << 31, 1).fill((byte) 0);
        printCost("randomWrite", 1 << 25, () -> {
            for (int i = 0; i < 1 << 25; i++) {
                long index = (i * 0x9E3779B97F4A7C15L) >>> 35;
                memory.setAtIndex(JAVA_INT, index, memory.getAtIndex(JAVA_INT, index) + 1);
            }
        });
        printCost("copyKilobyte", 1 << 20, () -> MemorySegment.copy(memory, 0, memory, 1L << 30, 1L << 30));
    }

    private static long computeContentSeqNo(int docId) {
        return 1_000_000_000L + 16L * docId + ((docId * 0x85EBCA6B) >>> 28);
    }

    /** As in a shard, a hash precedes the id. */
    private static BytesRef createIdTerm(int docId) {
        byte[] id = ("listing-" + docId).getBytes(StandardCharsets.UTF_8);
        return new BytesRef(ByteBuffer.allocate(Integer.BYTES + id.length)
                .putInt(docId * 0x9E3779B9)
                .put(id)
                .array());
    }

    private void writeSegment(Directory directory) throws IOException {
        IndexWriterConfig config =
                new IndexWriterConfig().setRAMBufferSizeMB(128).setMergePolicy(new LogDocMergePolicy());
        try (IndexWriter writer = new IndexWriter(directory, config)) {
            for (int docId = 0; docId < docCount; docId++) {
                writer.addDocument(List.of(
                        new StringField("_id", createIdTerm(docId), Field.Store.NO),
                        new NumericDocValuesField("_seq_no", computeContentSeqNo(docId))));
            }
            writer.forceMerge(1);
        }
    }

    private void measureLookups(LeafReader segment) throws IOException {
        int[] docIds = new SplittableRandom(1).ints(LOOKUP_COUNT, 0, docCount).toArray();
        TermsEnum terms = segment.terms("_id").iterator();
        printCost("idTerm", LOOKUP_COUNT, () -> {
            PostingsEnum postings = null;
            for (int docId : docIds) {
                terms.seekExact(createIdTerm(docId));
                postings = terms.postings(postings, PostingsEnum.NONE);
                checkEqual(postings.nextDoc(), docId);
            }
        });
        Locator locator = new Locator(segment);
        printCost("locatorBuild", docCount, locator::addDocuments);
        printCost("locator", LOOKUP_COUNT, () -> {
            for (int docId : docIds) {
                checkEqual(locator.findDocId(computeContentSeqNo(docId)), docId);
            }
        });
    }

    /** A hash table from content position to doc id. A slot has the doc id plus 1, and hash bits above that. */
    private static final class Locator {
        private final LeafReader segment;
        private final int slotCount;
        private final int docIdMask;
        private final MemorySegment slots;

        Locator(LeafReader segment) {
            this.segment = segment;
            slotCount = segment.maxDoc() + segment.maxDoc() / 2;
            docIdMask = -1 >>> Integer.numberOfLeadingZeros(segment.maxDoc());
            slots = AnonymousMemory.allocateMemory((long) slotCount * Integer.BYTES, 1);
        }

        void addDocuments() throws IOException {
            NumericDocValues seqNos = segment.getNumericDocValues("_seq_no");
            while (seqNos.nextDoc() < segment.maxDoc()) {
                long hash = BitMixer.mix64(seqNos.longValue());
                long slot = Math.unsignedMultiplyHigh(hash, slotCount);
                while (slots.getAtIndex(JAVA_INT, slot) != 0) {
                    slot = slot + 1 == slotCount ? 0 : slot + 1;
                }
                slots.setAtIndex(JAVA_INT, slot, ((int) hash & ~docIdMask) | (seqNos.docID() + 1));
            }
        }

        int findDocId(long contentSeqNo) throws IOException {
            long hash = BitMixer.mix64(contentSeqNo);
            for (long slot = Math.unsignedMultiplyHigh(hash, slotCount);
                    ;
                    slot = slot + 1 == slotCount ? 0 : slot + 1) {
                int entry = slots.getAtIndex(JAVA_INT, slot);
                int docId = (entry & docIdMask) - 1;
                if (entry == 0 || (((entry ^ (int) hash) & ~docIdMask) == 0 && readSeqNo(docId) == contentSeqNo)) {
                    return docId;
                }
            }
        }

        private long readSeqNo(int docId) throws IOException {
            NumericDocValues seqNos = segment.getNumericDocValues("_seq_no");
            seqNos.advanceExact(docId);
            return seqNos.longValue();
        }
    }

    /** Uniform updates, which are the worst case. A file is merged with the next once it is under four times as large. */
    private void measureUpdateFiles(Directory directory) throws IOException {
        SplittableRandom random = new SplittableRandom(2);
        List<UpdateFile> files = new ArrayList<>();
        int[] expectedValues = new int[docCount];
        long nanos = 0;
        for (int flush = 0; flush < FLUSH_COUNT; flush++) {
            int[] docIds = random.ints(UPDATES_PER_FLUSH, 0, docCount).toArray();
            int[] values = random.ints(UPDATES_PER_FLUSH, 1, 200_000).toArray();
            for (int i = 0; i < docIds.length; i++) {
                expectedValues[docIds[i]] = values[i];
            }
            nanos += measureNanos(() -> {
                files.add(UpdateFile.writeUpdates(directory, docCount, docIds, values));
                while (files.size() > 1
                        && files.get(files.size() - 2).entryCount()
                                < 4 * files.getLast().entryCount()) {
                    UpdateFile newer = files.removeLast();
                    files.add(files.removeLast().mergeWithNewer(directory, newer));
                }
            });
        }
        double updateCount = (double) FLUSH_COUNT * UPDATES_PER_FLUSH;
        System.out.printf(
                " files=%.0f(%.0fB,%d)", nanos / updateCount, UpdateFile.writtenBytes / updateCount, files.size());
        int[] docIds = random.ints(LOOKUP_COUNT, 0, docCount).toArray();
        printCost("fileScan", docCount, () -> {
            for (int docId = 0; docId < docCount; docId++) {
                checkEqual(UpdateFile.findValue(files, docId), expectedValues[docId]);
            }
        });
        printCost("fileRead", LOOKUP_COUNT, () -> {
            for (int docId : docIds) {
                checkEqual(UpdateFile.findValue(files, docId), expectedValues[docId]);
            }
        });
    }
}
