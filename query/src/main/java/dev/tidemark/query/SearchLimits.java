package dev.tidemark.query;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.config.CoreSettings;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.settings.SearchSettings;
import java.time.Duration;

/** The values of the settings that bound one read. */
public record SearchLimits(
        int maxResultWindow,
        int maxClauseCount,
        int maxNestingDepth,
        int maxBuckets,
        int maxCollectedBuckets,
        long maxFetchBytes,
        Duration timeout) {
    public static SearchLimits readLimits(Settings settings) {
        return new SearchLimits(
                settings.get(CoreSettings.MAX_RESULT_WINDOW),
                settings.get(CoreSettings.MAX_CLAUSE_COUNT),
                settings.get(CoreSettings.MAX_NESTING_DEPTH),
                settings.get(SearchSettings.MAX_BUCKETS),
                settings.get(SearchSettings.MAX_COLLECTED_BUCKETS),
                settings.get(SearchSettings.MAX_FETCH_BYTES),
                settings.get(SearchSettings.TIMEOUT));
    }

    public void checkFetchBytes(long byteCount) {
        if (byteCount > maxFetchBytes) {
            throw ApiException.illegalArgument(
                    "the documents and aggregations of this read exceed [search.max_fetch_bytes] of " + maxFetchBytes
                            + " bytes; request fewer documents or buckets, or filter _source");
        }
    }
}
