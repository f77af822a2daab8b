package dev.tidemark.index.search.aggregation;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the ordinals of one keyword field in one segment. Decoding a term decompresses a block, so the {@linkplain
 * TermNumbering numbers} of the terms of small dictionaries are cached across searches. An instance is not thread-safe.
 */
final class TermDictionary {
    private static final int MAX_CACHED_DICTIONARY_SIZE = 1 << 16;

    /** Bounds the strings of a dictionary that one search decodes as a whole to about 60 MB. */
    private static final int MAX_DECODED_DICTIONARY_SIZE = 1 << 19;

    private static final int MAX_DECODED_TERM_BYTES = 64;

    /** A lookup decompresses a block of 64 terms, which costs about as much as decoding this many in order. */
    private static final int TERMS_PER_LOOKUP = 16;

    private static final int MIN_LOOKUPS_FOR_RUN = 1024;

    /** Allocating and scanning a counter for this many terms costs less than a lookup. */
    private static final int COUNTERS_PER_LOOKUP = 256;

    private static final long MAX_CACHED_BYTES = Runtime.getRuntime().maxMemory() / 64;

    private static final int ENTRY_OVERHEAD_BYTES = 256;

    /** Entries of merged segments are no longer read, so they are the first to be evicted. */
    private static final Cache<CacheKey, char[]> CACHE = Caffeine.newBuilder()
            .maximumWeight(MAX_CACHED_BYTES)
            .weigher((CacheKey _, char[] numbers) -> numbers.length * Character.BYTES + ENTRY_OVERHEAD_BYTES)
            .expireAfterAccess(Duration.ofMinutes(1))
            .executor(Runnable::run)
            .build();

    private record CacheKey(IndexReader.CacheKey segment, String fieldName, long numberingId) {}

    private final LeafReader segment;
    private final String fieldName;
    final TermNumbering numbering;

    /** One more than each ordinal's number, or 0. Racing threads fill it on demand, with equal values. */
    private final char[] cachedNumbers;

    private @Nullable SortedSetDocValues docValues;
    private @Nullable String[] decodedTerms = new String[0];
    private long lookupCount;
    private long uncachedLookupCount;

    TermDictionary(LeafReader segment, String fieldName, TermNumbering numbering) throws IOException {
        this.segment = segment;
        this.fieldName = fieldName;
        this.numbering = numbering;
        IndexReader.CacheHelper helper = segment.getCoreCacheHelper();
        CacheKey key = helper == null ? null : new CacheKey(helper.getKey(), fieldName, numbering.id);
        char[] numbers = key == null ? new char[0] : CACHE.getIfPresent(key);
        if (numbers == null) {
            long termCount = getDocValues().getValueCount();
            numbers = new char[termCount > MAX_CACHED_DICTIONARY_SIZE ? 0 : (int) termCount];
            CACHE.put(Objects.requireNonNull(key), numbers);
        }
        cachedNumbers = numbers;
    }

    /**
     * Returns {@link TermNumbering#NO_NUMBER} unless {@link #getTerm} has cached the term, here or in another search.
     */
    int findNumber(long ordinal) {
        return ordinal >= 0 && ordinal < cachedNumbers.length
                ? cachedNumbers[(int) ordinal] - 1
                : TermNumbering.NO_NUMBER;
    }

    String getTerm(long ordinal) throws IOException {
        int number = findNumber(ordinal);
        if (number != TermNumbering.NO_NUMBER) {
            return numbering.getTerm(number);
        }
        String decoded = ordinal < decodedTerms.length ? decodedTerms[(int) ordinal] : null;
        String term = decoded == null ? lookUpTerm(ordinal) : decoded;
        if (ordinal < cachedNumbers.length) {
            cachedNumbers[(int) ordinal] = (char) (numbering.assignNumber(term) + 1);
        }
        uncachedLookupCount += findNumber(ordinal) == TermNumbering.NO_NUMBER ? 1 : 0;
        return term;
    }

    /** Returns whether counting by ordinal, and decoding each term once, has become cheaper than {@link #getTerm}. */
    boolean hasManyUncachedLookups() throws IOException {
        return uncachedLookupCount >= MIN_LOOKUPS_FOR_RUN
                && uncachedLookupCount >= getTermCount() / COUNTERS_PER_LOOKUP;
    }

    int getTermCount() throws IOException {
        return Math.toIntExact(getDocValues().getValueCount());
    }

    /** Returns the terms with a positive count. In ascending order, each block is decompressed once. */
    TermRun createRun(int[] countsByOrdinal) throws IOException {
        TermRun.Builder builder = new TermRun.Builder();
        SortedSetDocValues values = getDocValues();
        for (int ordinal = 0; ordinal < countsByOrdinal.length; ordinal++) {
            if (countsByOrdinal[ordinal] > 0) {
                builder.addTerm(values.lookupOrd(ordinal), countsByOrdinal[ordinal]);
            }
        }
        return builder.buildRun();
    }

    private String lookUpTerm(long ordinal) throws IOException {
        SortedSetDocValues values = getDocValues();
        long termCount = values.getValueCount();
        if (++lookupCount == termCount / TERMS_PER_LOOKUP && termCount <= MAX_DECODED_DICTIONARY_SIZE) {
            decodedTerms = new String[(int) termCount];
            TermsEnum terms = DocValues.getSortedSet(segment, fieldName).termsEnum();
            for (int i = 0; i < termCount; i++) {
                BytesRef term = terms.next();
                decodedTerms[i] = term.length <= MAX_DECODED_TERM_BYTES ? term.utf8ToString() : null;
            }
        }
        return values.lookupOrd(ordinal).utf8ToString();
    }

    private SortedSetDocValues getDocValues() throws IOException {
        if (docValues == null) {
            docValues = DocValues.getSortedSet(segment, fieldName);
        }
        return docValues;
    }
}
