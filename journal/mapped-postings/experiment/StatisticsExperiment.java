package dev.tidemark.index.postings;

import dev.tidemark.index.postings.SearchExperiment.TermList;
import dev.tidemark.rig.workload.Listing;
import java.nio.file.Path;
import java.util.*;
import org.apache.lucene.analysis.*;
import org.apache.lucene.analysis.en.EnglishAnalyzer;
import org.apache.lucene.analysis.standard.StandardAnalyzer;
import org.apache.lucene.analysis.tokenattributes.TermToBytesRefAttribute;
import org.apache.lucene.util.*;

/**
 * Compares ways to get exact live document frequencies, and checks that they agree at every tick. Arguments: a corpus of
 * two fields, the deletions and the scored searches per tick, and a tick count. The second half of the ticks is timed.
 */
public final class StatisticsExperiment {
    /** A probe of a deleted doc id costs about as much as counting this many postings. */
    private static final int POSTINGS_PER_PROBE = 6;

    private static final int MAX_TERM_COUNT = 1 << 19;

    private final Corpus corpus;
    private final TermList[][] lists;
    private final int[] docIds = new int[1024];
    private final int[] indexes = new int[1024];
    private final IntsRefBuilder deletionLog = new IntsRefBuilder();
    private final BytesRefHash vocabulary = new BytesRefHash();
    private final Map<String, Long> nanos = new LinkedHashMap<>();

    // By twice the term's ordinal plus the field.
    private final int[] lastVisits = new int[2 * MAX_TERM_COUNT];
    private final int[] cachedLogLengths = new int[2 * MAX_TERM_COUNT];
    private final int[] cachedDeletedCounts = new int[2 * MAX_TERM_COUNT];

    /** The position of the term's last increment in {@code undoLog}, above its count of deleted documents. */
    private final long[] counters = new long[2 * MAX_TERM_COUNT];

    /** A ring that has, for each increment, the position of the same term's previous one. */
    private final int[] undoLog = new int[1 << 22];

    private int undoPosition;
    private int visitCount;

    private StatisticsExperiment(Path directory) throws Exception {
        corpus = Corpus.loadCorpus(directory);
        lists = SearchExperiment.openLists(corpus, directory, Set.of());
        corpus.wordNumbers.entrySet().stream().sorted(Map.Entry.comparingByValue()).forEach(entry -> vocabulary.add(new BytesRef(entry.getKey())));
    }

    public static void main(String[] arguments) throws Exception {
        new StatisticsExperiment(Path.of(arguments[0])).runTicks(Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2]), Integer.parseInt(arguments[3]));
    }

    private void runTicks(int deletionsPerTick, int searchesPerTick, int tickCount) throws Exception {
        SplittableRandom random = new SplittableRandom(1);
        Analyzer standard = new StandardAnalyzer();
        Analyzer english = new EnglishAnalyzer();
        for (int tick = 0; tick < tickCount; tick++) {
            if (tick == tickCount / 2) {
                nanos.clear();
            }
            // The counters run one tick ahead of the searches.
            int readerPosition = undoPosition;
            int[] deletions = random.ints(0, corpus.maxDoc).filter(docId -> (corpus.liveWords[docId >> 6] >>> docId & 1) != 0).distinct().limit(deletionsPerTick).sorted().toArray();
            for (int docId : deletions) {
                Listing listing = TextSearch.LISTINGS.createListing(corpus.listingIds[docId], corpus.listingIds[docId] % 8 == 0 ? 1 : 0);
                int[] keys = measureStep("delete:standard", () -> analyzeListing(standard, listing));
                measureStep("delete:english", () -> analyzeListing(english, listing));
                measureStep("delete:increment", () -> incrementCounters(keys));
            }
            for (int i = 0; i < searchesPerTick; i++) {
                for (String word : corpus.searches.get(random.nextInt(corpus.searches.size())).words) {
                    compareMethods(2 * corpus.wordNumbers.get(word), readerPosition);
                    compareMethods(2 * corpus.wordNumbers.get(word) + 1, readerPosition);
                }
            }
            for (int docId : deletions) {
                corpus.liveWords[docId >> 6] &= ~(1L << docId);
                deletionLog.append(docId);
            }
        }
        System.out.printf("statistics %d/%d us:", deletionsPerTick, searchesPerTick);
        nanos.forEach((step, sum) -> System.out.printf(" %s %.1f", step, sum / 1e3 / (tickCount / 2) / (step.startsWith("delete") ? deletionsPerTick : searchesPerTick)));
        System.out.println();
    }

    private void compareMethods(int key, int readerPosition) throws Exception {
        if (lists[key % 2][key / 2] == null) {
            return;
        }
        int fromCounter = measureStep("counter", () -> readCounter(key, readerPosition));
        int fromLog = measureStep("log", () -> replayDeletions(key));
        int expected = measureStep("count", () -> countDeletions(key));
        if (fromCounter != expected || fromLog != expected) {
            throw new AssertionError("key " + key + ": counter " + fromCounter + ", log " + fromLog + ", expected " + expected);
        }
    }

    private <T> T measureStep(String name, IOSupplier<T> step) throws Exception {
        long startNanos = System.nanoTime();
        T result = step.get();
        nanos.merge(name, System.nanoTime() - startNanos, Long::sum);
        return result;
    }

    /** Returns what a forward index would store. */
    private int[] analyzeListing(Analyzer analyzer, Listing listing) throws java.io.IOException {
        int count = 0;
        visitCount++;
        for (int field = 0; field < 2; field++) {
            try (TokenStream tokens = analyzer.tokenStream("text", field == 0 ? listing.title() : listing.description())) {
                TermToBytesRefAttribute term = tokens.getAttribute(TermToBytesRefAttribute.class);
                for (tokens.reset(); tokens.incrementToken(); ) {
                    int ordinal = vocabulary.add(term.getBytesRef());
                    int key = indexes[count] = 2 * (ordinal < 0 ? ~ordinal : ordinal) + field;
                    count += lastVisits[key] == visitCount ? 0 : 1;
                    lastVisits[key] = visitCount;
                }
                tokens.end();
            }
        }
        return Arrays.copyOf(indexes, count);
    }

    private Void incrementCounters(int[] keys) {
        for (int key : keys) {
            undoLog[++undoPosition & (undoLog.length - 1)] = (int) (counters[key] >> 32);
            counters[key] = (long) undoPosition << 32 | (int) counters[key] + 1;
        }
        return null;
    }

    private int readCounter(int key, int readerPosition) {
        int count = (int) counters[key];
        for (int position = (int) (counters[key] >> 32); position > readerPosition; position = undoLog[position & (undoLog.length - 1)]) {
            count--;
        }
        return count;
    }

    /** Probes the list for the documents deleted since its last use, unless counting is cheaper. */
    private int replayDeletions(int key) {
        TermList list = lists[key % 2][key / 2];
        int position = cachedLogLengths[key];
        cachedLogLengths[key] = deletionLog.length();
        if (position == 0 || (deletionLog.length() - position) * (long) POSTINGS_PER_PROBE > list.size()) {
            return cachedDeletedCounts[key] = countDeletions(key);
        }
        for (; position < deletionLog.length(); position += docIds.length) {
            int count = Math.min(docIds.length, deletionLog.length() - position);
            System.arraycopy(deletionLog.ints(), position, docIds, 0, count);
            list.docIds().findIndexes(docIds, count, indexes);
            int foundCount = 0;
            for (int i = 0; i < count; i++) {
                foundCount += ~indexes[i] >>> 31;
            }
            cachedDeletedCounts[key] += foundCount;
        }
        return cachedDeletedCounts[key];
    }

    /** Counts against the live bits, as 0.3.0 does. */
    private int countDeletions(int key) {
        TermList list = lists[key % 2][key / 2];
        long[] liveWords = corpus.liveWords;
        int liveCount = 0;
        for (int index = 0; index < list.size(); index += docIds.length) {
            int count = Math.min(docIds.length, list.size() - index);
            list.docIds().readDocIds(index, count, index == 0 ? 0 : docIds[docIds.length - 1], docIds);
            for (int i = 0; i < count; i++) {
                liveCount += (int) (liveWords[docIds[i] >> 6] >>> docIds[i]) & 1;
            }
        }
        return corpus.liveFrequencies[key % 2][key / 2] - liveCount;
    }
}
