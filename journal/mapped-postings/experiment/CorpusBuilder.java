package dev.tidemark.index.postings;

import dev.tidemark.rig.workload.Listing;
import java.io.*;
import java.lang.foreign.Arena;
import java.nio.file.*;
import java.time.Instant;
import java.util.*;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.*;
import java.util.stream.*;
import org.apache.lucene.index.*;
import org.apache.lucene.store.*;
import org.apache.lucene.util.*;

/**
 * Writes a {@link Corpus}, with reference results from scoring every match of the unencoded postings. Arguments: a
 * directory, the listing count, and the field count. With 4 fields, words 1-4 and 5-16 of a description are fields too.
 */
public final class CorpusBuilder {
    private static final int CHUNK_SIZE = 1 << 16;
    private static final int BRAND_COUNT = 5000;

    private final Corpus corpus = new Corpus();
    private final Map<Long, Integer> tupleNumbers = new ConcurrentHashMap<>();
    private final AtomicInteger tupleCount = new AtomicInteger();
    private final AtomicLongArray tokenCounts = new AtomicLongArray(4);
    private byte[][] norms;

    /** By chunk, family and term: the low 16 bits of each doc id, above an impact or a tuple number. */
    private int[][][][] postings;

    public static void main(String[] arguments) throws Exception {
        new CorpusBuilder().buildCorpus(Path.of(arguments[0]), Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2]));
    }

    private void buildCorpus(Path directory, int listingCount, int fieldCount) throws Exception {
        corpus.searches = TextSearch.sampleSearches();
        corpus.searches.forEach(search -> Arrays.stream(search.words).forEach(word -> corpus.wordNumbers.putIfAbsent(word, corpus.wordNumbers.size())));
        corpus.liveCount = listingCount;
        corpus.fieldCount = fieldCount;
        int maxDoc = corpus.maxDoc = listingCount + listingCount / 8;
        long[] sortKeys = IntStream.range(0, maxDoc).parallel()
                .mapToLong(version -> (Corpus.ORIGIN_MILLIS - Instant.parse(createVersion(version).created()).toEpochMilli()) << 27 | version).sorted().toArray();
        corpus.listingIds = new int[maxDoc];
        corpus.createdMillis = Arrays.stream(sortKeys).map(key -> Corpus.ORIGIN_MILLIS - (key >> 27)).toArray();
        corpus.rows = new long[maxDoc];
        corpus.liveWords = new long[Math.ceilDiv(maxDoc, 64)];
        norms = new byte[fieldCount + 2][maxDoc];
        postings = IntStream.range(0, Math.ceilDiv(maxDoc, CHUNK_SIZE)).parallel().mapToObj(chunk -> invertChunk(chunk, sortKeys)).toArray(int[][][][]::new);
        corpus.impactTuples = new long[tupleCount.get() + 1];
        Objects.checkIndex(tupleCount.get(), 1 << 16);
        tupleNumbers.forEach((tuple, number) -> corpus.impactTuples[number] = tuple);
        corpus.inverseNorms = new float[fieldCount][256];
        for (int field = 0; field < fieldCount; field++) {
            float averageLength = (float) (tokenCounts.get(field) / (double) listingCount);
            for (int norm = 0; norm < 256; norm++) {
                corpus.inverseNorms[field][norm] = 1 / (1.2f * (1 - 0.75f + 0.75f * SmallFloat.byte4ToInt((byte) norm) / averageLength));
            }
        }
        corpus.liveFrequencies = new int[fieldCount + 2][];
        corpus.headers = IntStream.range(0, fieldCount + 2).parallel().mapToObj(family -> writeFamily(directory, family)).toArray(byte[][][]::new);
        corpus.expectedPages = corpus.searches.parallelStream().map(search -> computeReference(search, 0)).toList();
        corpus.expectedSingleFieldPages = corpus.searches.parallelStream().map(search -> computeReference(search, fieldCount - 1)).toList();
        try (ObjectOutputStream output = new ObjectOutputStream(new BufferedOutputStream(Files.newOutputStream(directory.resolve("corpus")), 1 << 20))) {
            output.writeObject(corpus);
        }
    }

    private int getListingId(int version) {
        return version < corpus.liveCount ? version : (version - corpus.liveCount) * 8;
    }

    private Listing createVersion(int version) {
        return TextSearch.LISTINGS.createListing(getListingId(version), version / corpus.liveCount);
    }

    private int[][][] invertChunk(int chunk, long[] sortKeys) {
        int fieldCount = corpus.fieldCount;
        IntsRefBuilder[][] lists = new IntsRefBuilder[fieldCount + 2][];
        Arrays.setAll(lists, family -> Stream.generate(IntsRefBuilder::new).limit(family > fieldCount ? BRAND_COUNT : corpus.wordNumbers.size()).toArray(IntsRefBuilder[]::new));
        long[] tuples = new long[corpus.wordNumbers.size()];
        long[] chunkTokenCounts = new long[fieldCount];
        int[] documentWords = new int[128];
        for (int docId = chunk * CHUNK_SIZE; docId < Math.min(corpus.maxDoc, (chunk + 1) * CHUNK_SIZE); docId++) {
            int version = (int) sortKeys[docId] & ((1 << 27) - 1);
            boolean live = version >= corpus.liveCount || version % 8 != 0;
            Listing listing = createVersion(version);
            int brand = TextSearch.parseNumber(listing.brand());
            corpus.listingIds[docId] = getListingId(version);
            corpus.rows[docId] = Corpus.encodeRow(listing.price(), brand, live ? TextSearch.CONDITIONS.indexOf(listing.condition()) : Corpus.DELETED_CONDITION,
                    TextSearch.parseNumber(listing.seller()));
            corpus.liveWords[docId >> 6] |= (live ? 1L : 0) << docId;
            lists[fieldCount + 1][brand].append(docId << 16 | 1);
            List<String> title = List.of(listing.title().split(" "));
            List<String> description = List.of(listing.description().split(" "));
            List<List<String>> fields = fieldCount == 2 ? List.of(title, description)
                    : List.of(title, description.subList(0, 4), description.subList(4, 16), description.subList(16, description.size()));
            int wordCount = 0;
            for (int field = 0; field < fieldCount; field++) {
                norms[field][docId] = SmallFloat.intToByte4(fields.get(field).size());
                chunkTokenCounts[field] += live ? fields.get(field).size() : 0;
                for (String token : fields.get(field)) {
                    Integer word = corpus.wordNumbers.get(token);
                    if (word != null) {
                        documentWords[wordCount] = word;
                        wordCount += tuples[word] == 0 ? 1 : 0;
                        tuples[word] = tuples[word] + (256L << 16 * field) | (norms[field][docId] & 0xFFL) << 16 * field;
                    }
                }
            }
            for (int word : Arrays.copyOf(documentWords, wordCount)) {
                for (int field = 0; field < fieldCount; field++) {
                    if ((char) (tuples[word] >> 16 * field) != 0) {
                        lists[field][word].append(docId << 16 | (char) (tuples[word] >> 16 * field));
                    }
                }
                Integer number = tupleNumbers.get(tuples[word]);
                lists[fieldCount][word].append(docId << 16 | (number != null ? number : tupleNumbers.computeIfAbsent(tuples[word], _ -> tupleCount.incrementAndGet())));
                tuples[word] = 0;
            }
        }
        IntStream.range(0, fieldCount).forEach(field -> tokenCounts.addAndGet(field, chunkTokenCounts[field]));
        return Arrays.stream(lists).map(family -> Arrays.stream(family).map(list -> Arrays.copyOf(list.ints(), list.length())).toArray(int[][]::new)).toArray(int[][][]::new);
    }

    private byte[][] writeFamily(Path path, int family) {
        byte[][] headers = new byte[postings[0][family].length][];
        corpus.liveFrequencies[family] = new int[headers.length];
        try (Directory directory = new MMapDirectory(path); IndexOutput file = directory.createOutput("lists" + family, IOContext.DEFAULT); Arena arena = Arena.ofConfined()) {
            BitWriter output = new BitWriter(file);
            PostingListWriter writer = new PostingListWriter(output, output, IndexOptions.DOCS_AND_FREQS, norms[family], arena);
            for (int term = 0; term < headers.length; term++) {
                TermHeader header = writer.writeList(openCursor(family, term));
                if (header != null) {
                    header.writeHeader(new ByteArrayDataOutput(headers[term] = new byte[32]));
                }
            }
            output.finishOutput();
            return headers;
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    /** The cursor also counts the term's live documents. */
    private PostingsEnum openCursor(int family, int term) {
        return new PostingsEnum() {
            private int chunk;
            private int index;
            private int posting;

            public int nextDoc() {
                for (; chunk < postings.length; chunk++, index = 0) {
                    if (index < postings[chunk][family][term].length) {
                        posting = postings[chunk][family][term][index++];
                        corpus.liveFrequencies[family][term] += (int) (corpus.liveWords[docID() >> 6] >>> docID()) & 1;
                        return docID();
                    }
                }
                return NO_MORE_DOCS;
            }

            public int docID() { return chunk << 16 | posting >>> 16; }
            public int freq() { return (char) posting >> (family < corpus.fieldCount ? 8 : 0); }
            public int advance(int target) throws IOException { return slowAdvance(target); }
            public long cost() { return corpus.maxDoc; }
            public int nextPosition() { return -1; }
            public int startOffset() { return -1; }
            public int endOffset() { return -1; }
            public BytesRef getPayload() { return null; }
        };
    }

    private String computeReference(TextSearch search, int firstField) {
        int[] words = Arrays.stream(search.words).mapToInt(corpus.wordNumbers::get).toArray();
        float[][] weights = Arrays.stream(words).mapToObj(word -> corpus.computeWeights(search, word, firstField)).toArray(float[][]::new);
        char[][][] impacts = new char[words.length][corpus.fieldCount][CHUNK_SIZE];
        LongStream.Builder hits = LongStream.builder();
        for (int chunk = 0; chunk < postings.length; chunk++) {
            java.util.BitSet candidates = new java.util.BitSet(CHUNK_SIZE);
            for (int term = 0; term < words.length; term++) {
                for (int field = firstField; field < corpus.fieldCount; field++) {
                    for (int posting : postings[chunk][field][words[term]]) {
                        candidates.set(posting >>> 16);
                        impacts[term][field][posting >>> 16] = (char) posting;
                    }
                }
            }
            for (int offset = candidates.nextSetBit(0); offset >= 0; offset = candidates.nextSetBit(offset + 1)) {
                // Element 4 is that of cross_fields.
                double[] sums = new double[5];
                int[] counts = new int[5];
                for (int term = 0; term < words.length; term++) {
                    float bestScore = 0;
                    for (int field = firstField; field < corpus.fieldCount; field++) {
                        float score = Corpus.computeScore(weights[term][field], corpus.computeFactor(field, impacts[term][field][offset]));
                        impacts[term][field][offset] = 0;
                        sums[field] += score;
                        counts[field] += score > 0 ? 1 : 0;
                        bestScore = Math.max(bestScore, score);
                    }
                    sums[4] += bestScore;
                    counts[4] += bestScore > 0 ? 1 : 0;
                }
                float score = 0;
                for (int clause = search.crossFields ? 4 : 0; clause < (search.crossFields ? 5 : 4); clause++) {
                    score = counts[clause] >= search.requiredCount ? Math.max(score, (float) sums[clause]) : score;
                }
                int docId = chunk << 16 | offset;
                if (score > 0 && matchesFilters(search, docId)) {
                    hits.add(Corpus.encodeHit(search.sortsByDate ? 0 : search.hasFunctions ? corpus.applyFunctions(docId, score) : score, docId));
                }
            }
        }
        long[] matches = hits.build().toArray();
        return corpus.formatPage(matches.length, matches);
    }

    private boolean matchesFilters(TextSearch search, int docId) {
        long row = corpus.rows[docId];
        return (search.conditionMask >> Corpus.decodeCondition(row) & 1) != 0
                && Corpus.decodePrice(row) >= search.minPrice && Corpus.decodePrice(row) <= search.maxPrice
                && (search.brands == null || Arrays.binarySearch(search.brands, Corpus.decodeBrand(row)) >= 0)
                && (search.excludedSellers == null || Arrays.binarySearch(search.excludedSellers, Corpus.decodeSeller(row)) < 0)
                && corpus.createdMillis[docId] >= search.minCreatedMillis;
    }
}
