package dev.tidemark.index.search.aggregation;

import dev.tidemark.index.rows.ColumnVersion;
import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.index.search.execution.DocRange;
import dev.tidemark.index.search.execution.WordFilter;
import java.io.IOException;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** What the aggregations of one search need from the index node that executes it. */
public interface AggregationContext {
    Query parseQuery(JsonNode query);

    /** Returns whether the search's query, or a filter that has been parsed, compares a field with {@code now}. */
    boolean hasRelativeDates();

    /** Returns whether the search's aggregations, apart from their filters, depend on {@code now}. */
    boolean hasRelativeBounds();

    /** Returns whether the gateway can read the key of a bucket that is 2^62 or more intervals from the offset. */
    boolean allowsLargeHistogramKeys();

    /** Returns the matches of {@code query}, deleted ones included, if they are known to be consecutive. */
    @Nullable
    DocRange findInterval(Query query, CachedSegment segment) throws IOException;

    /** The filter also retains deleted documents that match. */
    CachedSegment.BatchFilter openFilter(Query query, CachedSegment segment) throws IOException;

    /** As {@link #openFilter}, for the words in {@code column} of the segment's table. Returns null unless those decide the query. */
    @Nullable
    WordFilter findWordFilter(Query query, CachedSegment segment, ColumnVersion column) throws IOException;

    /** Reports the memory of new buckets. May block. */
    void reserveBuckets(long bucketCount);

    /** Counts the bytes of terms that are about to be copied against the search's limit. May block or throw. */
    void addBytes(long byteCount);

    /** Throws if the search has timed out or is cancelled. */
    void checkDeadline();
}
