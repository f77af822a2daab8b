package dev.tidemark.index.lucene;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.index.postings.BitmapDocIds;
import dev.tidemark.index.postings.DocIdList;
import dev.tidemark.index.postings.MappedPostings;
import dev.tidemark.index.postings.MappedTerms;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.store.Directory;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IOSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each read is checked by itself, so that one which fails cannot hide another that returns a wrong result. */
class PostingsCorruptionTest {
    private static final int DOC_COUNT = 70_000;
    private static final int FLIPS_PER_FILE = 250;

    /** These give a long bitmap, a long and a short list of 16-bit doc ids, and one of 32-bit doc ids. */
    private static final List<Integer> DOCS_PER_POSTING = List.of(9, 17, 500, 35_000);

    private final AtomicInteger epoch = new AtomicInteger();
    private final SplittableRandom random = new SplittableRandom(1);

    @TempDir
    private Path path;

    @Test
    void readAfterABitFlipIsCorrectOrNamesTheFile() throws IOException {
        try (Directory directory = new VerifyingDirectory(new FileNamingDirectory(path), epoch);
                DirectoryReader reader = writeIndex(directory)) {
            List<IOSupplier<Long>> reads =
                    listReads((MappedTerms) reader.leaves().getFirst().reader().terms("text"));
            List<Long> expected = new ArrayList<>();
            for (IOSupplier<Long> read : reads) {
                expected.add(read.get());
            }
            List<String> names = Stream.of(directory.listAll())
                    .filter(name -> name.contains(".mp"))
                    .toList();
            assertThat(names).hasSize(3);
            for (String name : names) {
                long length = directory.fileLength(name);
                int failureCount = 0;
                for (long offset = 0; offset < length; offset += name.endsWith(".mpt") ? 1 : length / FLIPS_PER_FILE) {
                    int mask = 1 << random.nextInt(Byte.SIZE);
                    flipBits(name, offset, mask);
                    failureCount += countFailedReads(reads, expected, name);
                    flipBits(name, offset, mask);
                }
                assertThat(failureCount).as(name).isGreaterThan(FLIPS_PER_FILE / 2);
            }
        }
    }

    private int countFailedReads(List<IOSupplier<Long>> reads, List<Long> expected, String name) throws IOException {
        int failureCount = 0;
        for (int i = 0; i < reads.size(); i++) {
            epoch.incrementAndGet();
            try {
                assertThat(reads.get(i).get()).as("read %d of %s", i, name).isEqualTo(expected.get(i));
            } catch (CorruptIndexException e) {
                assertThat(e).hasMessageContaining(name);
                failureCount++;
            }
        }
        return failureCount;
    }

    private static List<IOSupplier<Long>> listReads(MappedTerms terms) {
        List<IOSupplier<Long>> reads = new ArrayList<>();
        for (int spacing : DOCS_PER_POSTING) {
            BytesRef term = new BytesRef("w" + spacing);
            IOSupplier<MappedPostings> list =
                    () -> MappedTerms.findPostings(new MappedTerms[] {terms}, new BytesRef[] {term})[0];
            int[] docIds = IntStream.range(0, DOC_COUNT / spacing)
                    .map(index -> index * spacing)
                    .toArray();
            reads.add(() -> hashCursor(list.get().openCursor()));
            reads.add(() -> hashProbes(list.get().getDocIds(), docIds));
            reads.add(() -> hashProbes(list.get().getDocIds(), new int[] {docIds[docIds.length - 1], 0}));
            int[] lastDocIds = Arrays.copyOfRange(docIds, docIds.length * 2 / 3, docIds.length);
            reads.add(() -> hashRanks(list.get().getDocIds(), lastDocIds));
            reads.add(() -> hashBlocks(list.get()));
            reads.add(() -> hashBatch(list.get(), docIds));
            reads.add(() -> {
                TermsEnum cursor = terms.iterator();
                return cursor.seekCeil(term) == TermsEnum.SeekStatus.FOUND ? cursor.totalTermFreq() : -1;
            });
            reads.add(() -> {
                List<String> similarTerms = new ArrayList<>();
                terms.visitSimilarTerms(
                        term,
                        new BytesRef(),
                        0,
                        new Bits.MatchNoBits(DOCS_PER_POSTING.size()),
                        (similar, _) -> similarTerms.add(similar.utf8ToString()));
                return (long) similarTerms.hashCode();
            });
        }
        return reads;
    }

    private static long hashCursor(PostingsEnum cursor) throws IOException {
        long hash = 0;
        while (cursor.nextDoc() != PostingsEnum.NO_MORE_DOCS) {
            for (int count = cursor.freq(); count > 0; count--) {
                hash = (hash * 31 + cursor.docID()) * 31 + cursor.nextPosition();
            }
        }
        return hash;
    }

    private static long hashProbes(DocIdList list, int[] docIds) throws IOException {
        int[] indexes = new int[docIds.length];
        list.findIndexes(docIds, docIds.length, 0, DOC_COUNT - 1, indexes);
        return Arrays.hashCode(indexes);
    }

    private static long hashRanks(DocIdList list, int[] docIds) throws IOException {
        long hash = 0;
        for (int docId : docIds) {
            hash = hash * 31 + list.countPostingsBefore(docId);
        }
        return hash;
    }

    private static long hashBatch(MappedPostings postings, int[] docIds) throws IOException {
        int[] values = IntStream.range(0, docIds.length).toArray();
        DocIdList list = postings.getDocIds();
        postings.readImpacts(values, values.length);
        if (list instanceof BitmapDocIds bitmap) {
            bitmap.countMatches(docIds, docIds.length, values);
        }
        return Arrays.hashCode(values);
    }

    private static long hashBlocks(MappedPostings postings) throws IOException {
        long[] words = new long[FixedBitSet.bits2words(DOC_COUNT)];
        if (postings.getDocIds() instanceof BitmapDocIds bitmap) {
            bitmap.markDocuments(0, DOC_COUNT, words);
        }
        long hash = Arrays.hashCode(words);
        for (int block = 0; block < Math.ceilDiv(postings.getDocFreq(), MappedPostings.BLOCK_SIZE); block++) {
            hash = hash * 31 + postings.readMaxImpact(block);
        }
        return hash;
    }

    private DirectoryReader writeIndex(Directory directory) throws IOException {
        IndexWriterConfig config =
                new IndexWriterConfig().setUseCompoundFile(false).setCodec(new MergeCodec(() -> true));
        try (IndexWriter writer = new IndexWriter(directory, config)) {
            for (int docId = 0; docId < DOC_COUNT; docId++) {
                StringBuilder text = new StringBuilder();
                for (int spacing : DOCS_PER_POSTING) {
                    text.repeat(" w" + spacing, docId % spacing == 0 ? random.nextInt(1, 9) : 0);
                }
                writer.addDocument(List.of(new TextField("text", text.toString(), Field.Store.NO)));
            }
        }
        return DirectoryReader.open(directory);
    }

    private void flipBits(String name, long offset, int mask) throws IOException {
        try (FileChannel file =
                FileChannel.open(path.resolve(name), StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            ByteBuffer buffer = ByteBuffer.allocate(1);
            file.read(buffer, offset);
            file.write(ByteBuffer.wrap(new byte[] {(byte) (buffer.get(0) ^ mask)}), offset);
        }
    }
}
