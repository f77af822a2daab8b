package dev.tidemark.index.search;

import dev.tidemark.index.rows.ColumnVersion;
import dev.tidemark.index.search.aggregation.AggregationPass;
import dev.tidemark.index.search.execution.DocRange;
import dev.tidemark.index.search.execution.Matcher;
import dev.tidemark.index.search.execution.Plan;
import dev.tidemark.index.search.execution.UnorderedScan;
import dev.tidemark.index.search.execution.WordFilter;
import dev.tidemark.index.search.sort.TopHitsCollector;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Aggregates and counts the matches of one segment in any order, so that the ranking reads only the competitive ones. Not thread-safe. */
final class CountingPass {
    private final TopHitsCollector hits;
    private final AggregationPass.SegmentCollector aggregations;
    private final @Nullable Plan postFilter;
    private final boolean counted;

    /** {@code counted} says whether {@code hits} already has the count of the segment. */
    CountingPass(
            TopHitsCollector hits,
            AggregationPass.SegmentCollector aggregations,
            @Nullable Plan postFilter,
            boolean counted) {
        this.hits = hits;
        this.aggregations = aggregations;
        this.postFilter = postFilter;
        this.counted = counted;
    }

    /** {@code matcher} has planned its lead through {@code range}, and its matches are ranked by score if {@code scored}. Returns false, and has no effect, unless a pass of its own pays. */
    boolean tryCollectMatches(Matcher matcher, DocRange range, boolean scored) throws IOException {
        UnorderedScan scan =
                scored ? UnorderedScan.openUnscoredScan(matcher, range) : UnorderedScan.openScan(matcher, range);
        if (scan == null) {
            return false;
        }
        ColumnVersion column = aggregations.findWordColumn((long) matcher.estimateMatchCount(range));
        Matcher filter = openPostFilter(range);
        WordFilter wordFilter = filter == null || column == null ? null : filter.findWordFilter(column);
        if (column != null && (filter == null || wordFilter != null)) {
            scan.visitWords(column, (words, count) -> {
                aggregations.collectWords(words, count);
                if (count > 0 && needsCount() && (postFilter == null || wordFilter != null)) {
                    hits.addHitCount(wordFilter == null ? count : wordFilter.retainWords(words, count));
                }
            });
        } else {
            for (int partition = 0; partition < scan.getPartitionCount(); partition++) {
                collectPartition(scan, partition, partition == 0 ? filter : openPostFilter(range));
            }
        }
        aggregations.finish();
        return true;
    }

    private boolean needsCount() {
        return !counted && !hits.isCountComplete();
    }

    private @Nullable Matcher openPostFilter(DocRange range) throws IOException {
        return postFilter == null || !needsCount() ? null : postFilter.openMatcher(range, 0, 0);
    }

    private void collectPartition(UnorderedScan scan, int partition, @Nullable Matcher filter) throws IOException {
        aggregations.restartSegment();
        scan.visitDocuments(partition, (docIds, count) -> {
            aggregations.collectDocuments(docIds, count);
            if (needsCount() && (postFilter == null || filter != null)) {
                hits.addHitCount(filter == null ? count : filter.retainMatches(docIds, count));
            }
            return true;
        });
    }
}
