package dev.tidemark.index.search.aggregation;

import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.index.search.query.JsonQueries;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.lucene.search.Query;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;

/** A {@code filters} aggregation. A bucket's key is the index of its filter; the other bucket follows the last. */
final class FiltersAggregation extends BucketAggregation {
    private final List<JsonNode> filters;

    /** The name of each bucket; empty if the filters are an array. */
    private final List<String> bucketNames = new ArrayList<>();

    private final boolean hasOtherBucket;

    FiltersAggregation(String name, JsonObjectReader parameters, List<Aggregation> children) {
        super(name, children);
        String otherName = parameters.findString("other_bucket_key");
        hasOtherBucket = parameters.getBoolean("other_bucket", otherName != null);
        if (parameters.findNode("filters") instanceof ArrayNode) {
            filters = parameters.listNodes("filters");
        } else {
            Map<String, JsonNode> byName = new TreeMap<>();
            parameters.listProperties("filters").forEach(filter -> byName.put(filter.getKey(), filter.getValue()));
            filters = List.copyOf(byName.values());
            bucketNames.addAll(byName.keySet());
            bucketNames.add(otherName == null ? "_other_" : otherName);
            if (hasOtherBucket && byName.containsKey(bucketNames.getLast())) {
                throw new IllegalArgumentException("[other_bucket_key] of aggregation [" + name + "] is ["
                        + bucketNames.getLast() + "], which is also the name of a filter");
            }
        }
        if (filters.isEmpty()) {
            throw new IllegalArgumentException("[filters] of aggregation [" + name + "] cannot be empty");
        }
    }

    int getFilterCount() {
        return filters.size();
    }

    @Override
    String getTypeName() {
        return "filters";
    }

    @Override
    JsonNode createBucketFilter(ResultBucket bucket) {
        return bucket.index() < filters.size()
                ? filters.get(bucket.index())
                : JsonQueries.negateQuery(JsonQueries.createDisjunction(filters));
    }

    @Override
    KeySource createKeySource(KeySources sources) {
        return new FilterKeys(sources);
    }

    /** Applies one filter at a time to a block, and then lists the matches by row, as sub-aggregations need them. */
    private final class FilterKeys implements KeySource {
        private final AggregationContext context;
        private final List<Query> queries;
        private final int[] buffer = RowFilter.createBuffer();
        private final int[] rows = new int[RowBlock.CAPACITY];
        private final int wordsPerRow = Math.ceilDiv(filters.size(), Long.SIZE);

        /** For each row, a bit for each filter. */
        private final long[] matchBits = new long[RowBlock.CAPACITY * wordsPerRow];

        FilterKeys(KeySources sources) {
            context = sources.context;
            queries = filters.stream().map(sources::parseFilter).toList();
        }

        @Override
        public KeyReader openSegment(CachedSegment segment) throws IOException {
            List<RowFilter> rowFilters = new ArrayList<>();
            for (Query query : queries) {
                context.checkDeadline();
                rowFilters.add(new RowFilter(context.openFilter(query, segment), buffer));
            }
            if (children.isEmpty() && !hasOtherBucket) {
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
                    keys.addValue(row, filters.size());
                }
            }
        }
    }

    @Override
    void writeResult(PartialRows partials, AggregationReducer reducer) {
        int[] ordinals = new int[filters.size() + (hasOtherBucket ? 1 : 0)];
        MergedBuckets merged = new MergedBuckets(partials, ordinals.length, reducer);
        Arrays.setAll(ordinals, merged::assignOrdinal);
        writeBuckets(merged, ordinals, bucketNames.isEmpty() ? null : bucketNames::get, _ -> {}, reducer);
    }
}
