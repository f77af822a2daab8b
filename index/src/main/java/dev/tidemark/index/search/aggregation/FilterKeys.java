package dev.tidemark.index.search.aggregation;

import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.query.aggregation.FiltersAggregation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.search.Query;

/** Applies one filter at a time to a block, and then lists the matches by row, as sub-aggregations need them. */
final class FilterKeys implements KeySource {
    private final AggregationContext context;
    private final List<Query> queries;
    private final int[] buffer = RowFilter.createBuffer();
    private final int[] rows = new int[RowBlock.CAPACITY];
    private final int wordsPerRow;
    private final boolean hasChildren;
    private final boolean hasOtherBucket;

    /** For each row, a bit for each filter. */
    private final long[] matchBits;

    FilterKeys(FiltersAggregation aggregation, KeySources sources) {
        context = sources.context;
        queries = aggregation.getFilters().stream().map(sources::parseFilter).toList();
        hasChildren = !aggregation.getChildren().isEmpty();
        hasOtherBucket = aggregation.hasOtherBucket();
        wordsPerRow = Math.ceilDiv(queries.size(), Long.SIZE);
        matchBits = new long[RowBlock.CAPACITY * wordsPerRow];
    }

    @Override
    public KeyReader openSegment(CachedSegment segment) throws IOException {
        List<RowFilter> rowFilters = new ArrayList<>();
        for (Query query : queries) {
            context.checkDeadline();
            rowFilters.add(new RowFilter(context.openFilter(query, segment), buffer));
        }
        if (!hasChildren && !hasOtherBucket) {
            return (docIds, count, keys) -> {
                for (int key = 0; key < rowFilters.size(); key++) {
                    context.checkDeadline();
                    keys.count = rowFilters.get(key).selectRows(docIds, count, keys.rows);
                    Arrays.fill(keys.values, 0, keys.count, key);
                    keys.flushValues();
                }
            };
        }
        return (docIds, count, keys) -> {
            Arrays.fill(matchBits, 0, count * wordsPerRow, 0);
            for (int key = 0; key < rowFilters.size(); key++) {
                context.checkDeadline();
                int rowCount = rowFilters.get(key).selectRows(docIds, count, rows);
                for (int i = 0; i < rowCount; i++) {
                    matchBits[rows[i] * wordsPerRow + key / Long.SIZE] |= 1L << key;
                }
            }
            listKeys(count, keys);
        };
    }

    private void listKeys(int rowCount, RowBlock keys) throws IOException {
        for (int row = 0; row < rowCount; row++) {
            boolean matched = false;
            for (int word = 0; word < wordsPerRow; word++) {
                for (long bits = matchBits[row * wordsPerRow + word]; bits != 0; bits &= bits - 1) {
                    keys.addValue(row, (long) word * Long.SIZE + Long.numberOfTrailingZeros(bits));
                    matched = true;
                }
            }
            if (hasOtherBucket && !matched) {
                keys.addValue(row, queries.size());
            }
        }
    }
}
