package dev.tidemark.index.combined;

import dev.tidemark.core.resources.CurrentTask;
import dev.tidemark.index.postings.MappedPostings;
import dev.tidemark.index.postings.MappedTerms;
import dev.tidemark.index.postings.MappedTermsEnum;
import java.io.IOException;
import java.lang.foreign.SegmentAllocator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.Terms;
import org.apache.lucene.internal.hppc.LongObjectHashMap;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * The {@link CombinedPostings} of one <em>band</em> of terms in a segment. A term's <em>spacing</em> is the number of documents per
 * posting in all the fields. Each band has four times the spacing of the previous one, so it is searched less, and costs about as
 * much memory. Thread-safe.
 */
public final class CombinedTerms {
    public static final int BAND_COUNT = 4;

    /** The band of a term that is so frequent that its files have a bitmap. */
    public static final int DENSE = -1;

    /** The band of a term that is so rare that a search combines its lists itself. */
    public static final int RARE = BAND_COUNT;

    private static final int MIN_SPACING = 16;

    /** A term of a later band is searched so seldom that refreshing its rows costs more than reading the table. */
    private static final int LAST_LONG_BAND = 2;

    /** A long term has more than this multiple of the postings of a rare one. */
    private static final int MIN_LONG_RATIO = 4;

    private static final int MIN_DOCUMENT_RATIO = 1000;

    /** By {@link #computeKey}. */
    private final LongObjectHashMap<CombinedPostings> postingsByKey = new LongObjectHashMap<>();

    private CombinedTerms() {}

    /** Returns a band, {@link #DENSE} or {@link #RARE}. {@code postingCount} is a term's sum over the fields, and up to {@code rarePostingCount} are always rare. */
    public static int computeBand(long postingCount, int maxDoc, int rarePostingCount) {
        if (postingCount <= rarePostingCount) {
            return RARE;
        }
        long spacingRatio = maxDoc / postingCount / MIN_SPACING;
        return spacingRatio == 0
                ? DENSE
                : Math.min(RARE, (Long.SIZE - 1 - Long.numberOfLeadingZeros(spacingRatio)) / 2);
    }

    /** Returns whether a term is <em>long</em>, and gets {@link PostingRows}. A query without a long term is as fast on the files. The arguments are those of {@link #computeBand}. */
    public static boolean isLong(long postingCount, int maxDoc, int rarePostingCount) {
        return postingCount > (long) MIN_LONG_RATIO * rarePostingCount
                && computeBand(postingCount, maxDoc, rarePostingCount) <= LAST_LONG_BAND;
    }

    /** In a smaller segment, few lists are long enough to gain much, and the rows stay in the processor's cache. */
    public static boolean paysInSegment(int maxDoc, int rarePostingCount) {
        return maxDoc >= (long) MIN_DOCUMENT_RATIO * rarePostingCount;
    }

    /** {@code lists} are those of one term, by field. Returns null if it is not in this band, or could not be combined. */
    public @Nullable CombinedPostings findPostings(@Nullable MappedPostings[] lists) {
        return postingsByKey.get(computeKey(lists));
    }

    private static long computeKey(@Nullable MappedPostings[] lists) {
        for (int field = 0; field < lists.length; field++) {
            MappedPostings list = lists[field];
            if (list != null) {
                return (long) list.getOrdinal() * lists.length + field;
            }
        }
        throw new IllegalArgumentException("lists must have an element that is not null");
    }

    /** The terms of one band, before their postings are read. Not thread-safe. */
    public static final class Builder {
        private final List<@Nullable MappedPostings[]> terms = new ArrayList<>();
        private final int maxDoc;
        private final int band;
        private final int rarePostingCount;
        private long listBytes;
        private long rowBytes;

        /** The band is empty if a field of {@code reader} has an older format. */
        public Builder(LeafReader reader, List<String> fieldNames, int band, int rarePostingCount) throws IOException {
            this.rarePostingCount = rarePostingCount;
            this.band = band;
            maxDoc = reader.maxDoc();
            @Nullable MappedTerms[] fields = new MappedTerms[fieldNames.size()];
            for (int field = 0; field < fields.length; field++) {
                Terms dictionary = reader.terms(fieldNames.get(field));
                if (dictionary instanceof MappedTerms mapped) {
                    fields[field] = mapped;
                } else if (dictionary != null) {
                    return;
                }
            }
            for (int field = 0; field < fields.length; field++) {
                MappedTerms dictionary = fields[field];
                if (dictionary != null) {
                    addTerms(fields, field, dictionary.iterator());
                }
            }
        }

        /** Adds the terms whose longest list is in {@code field}. */
        private void addTerms(@Nullable MappedTerms[] fields, int field, MappedTermsEnum cursor) throws IOException {
            BytesRef[] repeatedTerm = new BytesRef[fields.length];
            for (BytesRef term = cursor.next(); term != null; term = cursor.next()) {
                CurrentTask.yieldCpu();
                if (computeBand(cursor.docFreq(), maxDoc, rarePostingCount) < band
                        || computeBand((long) cursor.docFreq() * fields.length, maxDoc, rarePostingCount) > band) {
                    continue;
                }
                Arrays.fill(repeatedTerm, term);
                @Nullable MappedPostings[] lists = MappedTerms.findPostings(fields, repeatedTerm);
                long postingCount = PostingsCombiner.sumDocFreqs(lists);
                if (computeBand(postingCount, maxDoc, rarePostingCount) == band
                        && findLongestList(lists) == field
                        && PostingsCombiner.canCombine(lists)) {
                    terms.add(lists);
                    listBytes += PostingsCombiner.computeMaxBytes(lists, maxDoc);
                    rowBytes += isLong(postingCount, maxDoc, rarePostingCount)
                            ? PostingsCombiner.countMaxPostings(lists) * Long.BYTES
                            : 0;
                }
            }
        }

        private static int findLongestList(@Nullable MappedPostings[] lists) {
            int longestField = 0;
            for (int field = 0, maxDocFreq = 0; field < lists.length; field++) {
                MappedPostings list = lists[field];
                if (list != null && list.getDocFreq() > maxDocFreq) {
                    maxDocFreq = list.getDocFreq();
                    longestField = field;
                }
            }
            return longestField;
        }

        /** Returns the bytes that {@link #buildTerms} takes from its allocator. */
        public long getByteCount() {
            return listBytes + rowBytes;
        }

        /** {@code allocator} returns zeroed memory. */
        public CombinedTerms buildTerms(SegmentAllocator allocator) throws IOException {
            SegmentAllocator listMemory = SegmentAllocator.slicingAllocator(allocator.allocate(listBytes));
            SegmentAllocator rowMemory = SegmentAllocator.slicingAllocator(allocator.allocate(rowBytes));
            PostingsCombiner combiner = new PostingsCombiner();
            CombinedTerms result = new CombinedTerms();
            for (@Nullable MappedPostings[] lists : terms) {
                CurrentTask.yieldCpu();
                CombinedPostings postings = combiner.combineLists(lists, maxDoc, listMemory);
                if (isLong(PostingsCombiner.sumDocFreqs(lists), maxDoc, rarePostingCount)) {
                    postings.listArrays().forEach(list -> list.allocateRows(rowMemory));
                }
                result.postingsByKey.put(computeKey(lists), postings);
            }
            return result;
        }
    }
}
