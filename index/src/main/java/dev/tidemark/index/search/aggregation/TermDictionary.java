package dev.tidemark.index.search.aggregation;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.io.IOException;
import java.time.Duration;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.SortedSetDocValues;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the ordinals of one keyword field in one segment. Decoding a term decompresses a block, so the terms of
 * small dictionaries are cached across searches. An instance is not thread-safe.
 */
final class TermDictionary {
    private static final int MAX_CACHED_DICTIONARY_SIZE = 1 << 16;
    private static final int MAX_CACHED_TERM_LENGTH = 64;

    /** A cached term takes up to about 128 bytes. */
    private static final long MAX_CACHED_TERM_COUNT =
            Math.min(2_000_000, Runtime.getRuntime().maxMemory() / 16 / 128);

    /** Entries of merged segments are no longer read, so they are the first to be evicted. */
    private static final Cache<CacheKey, @Nullable String[]> CACHE = Caffeine.newBuilder()
            .maximumWeight(MAX_CACHED_TERM_COUNT)
            .weigher((CacheKey _, String[] terms) -> terms.length + 16)
            .expireAfterAccess(Duration.ofMinutes(1))
            .executor(Runnable::run)
            .build();

    private record CacheKey(IndexReader.CacheKey segment, String fieldName) {}

    private final SortedSetDocValues docValues;

    /** Filled on demand by racing threads, which is safe because strings are immutable and the writes are equal. */
    private final @Nullable String[] cachedTerms;

    TermDictionary(LeafReader segment, String fieldName, SortedSetDocValues docValues) {
        this.docValues = docValues;
        IndexReader.CacheHelper helper = segment.getCoreCacheHelper();
        long termCount = docValues.getValueCount();
        cachedTerms = helper == null || termCount > MAX_CACHED_DICTIONARY_SIZE
                ? new String[0]
                : CACHE.get(new CacheKey(helper.getKey(), fieldName), _ -> new String[(int) termCount]);
    }

    String getTerm(long ordinal) throws IOException {
        boolean cacheable = ordinal < cachedTerms.length;
        String term = cacheable ? cachedTerms[(int) ordinal] : null;
        if (term == null) {
            term = docValues.lookupOrd(ordinal).utf8ToString();
            if (cacheable && term.length() <= MAX_CACHED_TERM_LENGTH) {
                // With one instance for all segments, a bucket is found without comparing characters.
                term = term.intern();
                cachedTerms[(int) ordinal] = term;
            }
        }
        return term;
    }
}
