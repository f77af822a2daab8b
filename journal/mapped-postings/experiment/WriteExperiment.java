package dev.tidemark.index.lucene;

import dev.tidemark.index.postings.*;
import dev.tidemark.rig.workload.*;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.*;
import java.time.Instant;
import java.util.*;
import java.util.stream.*;
import org.apache.lucene.analysis.core.WhitespaceAnalyzer;
import org.apache.lucene.codecs.*;
import org.apache.lucene.codecs.lucene104.Lucene104Codec;
import org.apache.lucene.document.*;
import org.apache.lucene.index.*;
import org.apache.lucene.search.*;
import org.apache.lucene.store.*;
import org.apache.lucene.util.*;

/**
 * Flushes and merges all words of the titles and descriptions, with positions, in one postings format, and then times
 * Lucene's own cursors and queries on it. Arguments: a scratch directory, the format's name, and a document count.
 */
public final class WriteExperiment {
    private static final int FLUSH_DOC_COUNT = 25_000;
    private static long flushNanos;
    private static long mergeNanos;
    private static long checksum;

    public static void main(String[] arguments) throws Exception {
        Path path = Path.of(arguments[0]);
        int docCount = Integer.parseInt(arguments[2]);
        ListingGenerator listings = new ListingGenerator(7, 100_000_000);
        PostingsFormat format = createTimedFormat(PostingsFormat.forName(arguments[1]));
        LogDocMergePolicy policy = new LogDocMergePolicy();
        policy.setNoCFSRatio(0);
        policy.setMaxMergeDocs(FLUSH_DOC_COUNT * 10);
        IndexWriterConfig config = new IndexWriterConfig(new WhitespaceAnalyzer()).setMaxBufferedDocs(FLUSH_DOC_COUNT).setRAMBufferSizeMB(-1).setUseCompoundFile(false)
                .setIndexSort(new Sort(new SortField("created", SortField.Type.LONG))).setMergePolicy(policy).setMergeScheduler(new SerialMergeScheduler())
                .setCodec(new Lucene104Codec() {
                    public PostingsFormat getPostingsFormatForField(String field) {
                        return format;
                    }
                });
        try (Directory directory = new MMapDirectory(path); IndexWriter writer = new IndexWriter(directory, config)) {
            for (int firstId = 0; firstId < docCount; firstId += FLUSH_DOC_COUNT) {
                // Sorted here, so that the flush does not sort postings.
                for (Listing listing : IntStream.range(firstId, firstId + FLUSH_DOC_COUNT).mapToObj(id -> listings.createListing(id, 0))
                        .sorted(Comparator.comparing(listing -> listing.created().substring(0, 19))).toList()) {
                    writer.addDocument(List.of(new TextField("title", listing.title(), Field.Store.NO), new TextField("description", listing.description(), Field.Store.NO),
                            new NumericDocValuesField("created", Instant.parse(listing.created()).getEpochSecond())));
                }
            }
            writer.commit();
            long firstMergeNanos = mergeNanos;
            policy.setMergeFactor(100);
            policy.setMaxMergeDocs(Integer.MAX_VALUE);
            writer.forceMerge(1);
            writer.commit();
            Map<String, Long> sizes = new TreeMap<>();
            for (String file : directory.listAll()) {
                if (file.contains(arguments[1])) {
                    sizes.put(IndexFileNames.getExtension(file), directory.fileLength(file) / docCount);
                }
            }
            System.out.printf("%s us: flush %.1f merges %.1f %.1f, bytes %s;", arguments[1], flushNanos / 1e3 / docCount, firstMergeNanos / 1e3 / docCount,
                    (mergeNanos - firstMergeNanos) / 1e3 / docCount, sizes);
            try (DirectoryReader reader = DirectoryReader.open(directory)) {
                measureReads(reader, listings);
            }
        }
        IOUtils.rm(path);
    }

    private static void measureReads(DirectoryReader reader, ListingGenerator listings) throws IOException {
        IndexSearcher searcher = new IndexSearcher(reader);
        searcher.setQueryCache(null);
        Terms terms = reader.leaves().getFirst().reader().terms("description");
        List<String> words = IntStream.range(0, 5000).boxed().flatMap(id -> Stream.of(listings.createListing(id, 0).description().split(" "))).toList();
        List<BytesRef> distinctWords = words.stream().distinct().map(BytesRef::new).toList();
        measureOperation("seekExact", 50_000, i -> checksum += terms.iterator().seekExact(distinctWords.get(i)) ? 1 : 0);
        measureOperation("seekCeil", 50_000, i -> checksum += terms.iterator().seekCeil(distinctWords.get(i)).ordinal());
        measureOperation("phrase", 100, i -> executeQuery(searcher, new PhraseQuery("description", words.get(7 * i), words.get(7 * i + 1))));
        for (BooleanClause.Occur occur : List.of(BooleanClause.Occur.MUST, BooleanClause.Occur.SHOULD)) {
            measureOperation(occur.name(), 100, i -> executeQuery(searcher, new BooleanQuery.Builder()
                    .add(new TermQuery(new Term("description", words.get(7 * i))), occur).add(new TermQuery(new Term("description", words.get(7 * i + 1))), occur).build()));
        }
        measureOperation("fuzzy", 50, i -> checksum += searcher.rewrite(new FuzzyQuery(new Term("description", distinctWords.get(1000 + i)))).toString().length());
        System.out.printf("; checksum %x%n", (int) checksum);
    }

    private static void executeQuery(IndexSearcher searcher, Query query) throws IOException {
        for (ScoreDoc hit : searcher.search(query, new TopScoreDocCollectorManager(24, 10_000)).scoreDocs) {
            checksum = checksum * 31 + hit.doc + Float.floatToIntBits(hit.score);
        }
    }

    /** Prints the microseconds per operation in the last of eight passes. */
    private static void measureOperation(String name, int count, IOConsumer<Integer> operation) throws IOException {
        long startNanos = 0;
        for (int pass = 0; pass < 8; pass++) {
            startNanos = readCpuNanos();
            for (int i = 0; i < count; i++) {
                operation.accept(i);
            }
        }
        double micros = (readCpuNanos() - startNanos) / 1e3 / count;
        System.out.printf(micros < 10 ? " %s %.2f" : " %s %.0f", name, micros);
    }

    private static long readCpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    /** Merges as {@link MergeCodec} does. */
    private static PostingsFormat createTimedFormat(PostingsFormat format) {
        return new PostingsFormat(format.getName()) {
            public FieldsProducer fieldsProducer(SegmentReadState state) throws IOException {
                return format.fieldsProducer(state);
            }

            public FieldsConsumer fieldsConsumer(SegmentWriteState state) throws IOException {
                FieldsConsumer consumer = format.fieldsConsumer(state);
                return new FieldsConsumer() {
                    public void write(Fields fields, NormsProducer norms) throws IOException {
                        flushNanos -= readCpuNanos();
                        consumer.write(fields, new HeapNorms(norms, state.segmentInfo.maxDoc()));
                        flushNanos += readCpuNanos();
                    }

                    public void merge(MergeState merge, NormsProducer norms) throws IOException {
                        mergeNanos -= readCpuNanos();
                        for (FieldsProducer input : merge.fieldsProducers) {
                            input.checkIntegrity();
                        }
                        consumer.write(new MergedFields(merge), new HeapNorms(norms, state.segmentInfo.maxDoc()));
                        mergeNanos += readCpuNanos();
                    }

                    public void close() throws IOException {
                        consumer.close();
                    }
                };
            }
        };
    }
}
