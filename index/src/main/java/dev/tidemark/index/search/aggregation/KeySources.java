package dev.tidemark.index.search.aggregation;

import dev.tidemark.index.rows.ColumnVersion;
import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.index.search.execution.WordFilter;
import dev.tidemark.query.aggregation.BucketAggregation;
import dev.tidemark.query.aggregation.DateHistogramAggregation;
import dev.tidemark.query.aggregation.FiltersAggregation;
import dev.tidemark.query.aggregation.HistogramAggregation;
import dev.tidemark.query.aggregation.NumericValues;
import dev.tidemark.query.aggregation.RangeAggregation;
import dev.tidemark.query.aggregation.SingleBucketAggregation;
import dev.tidemark.query.aggregation.TermsAggregation;
import dev.tidemark.query.dsl.MatchFields;
import dev.tidemark.query.dsl.ShardDependentQuery;
import java.io.IOException;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The key source of each bucket aggregation of one pass. Its aggregator trees share them, so that their keys agree. Not thread-safe. */
final class KeySources {
    final AggregationContext context;

    /** The numeric fields that the pass reads, in its query, filters, keys and metrics. */
    final MatchFields readFields = new MatchFields();

    private final IdentityHashMap<BucketAggregation, KeySource> sources = new IdentityHashMap<>(4);
    private final List<TermKeys> termKeys = new ArrayList<>();
    private final List<Query> filters = new ArrayList<>();

    KeySources(AggregationContext context) {
        this.context = context;
    }

    KeySource getKeySource(BucketAggregation aggregation) {
        return sources.computeIfAbsent(aggregation, this::createKeySource);
    }

    private KeySource createKeySource(BucketAggregation aggregation) {
        return switch (aggregation) {
            case TermsAggregation terms ->
                terms.getNumericInput() != null
                        ? new NumericKeys(registerInput(terms.getNumericInput()))
                        : createTermKeys(terms.getFieldName(), terms.getMissingTerm());
            case RangeAggregation range -> new RangeKeys(registerInput(range.getInput()), range.getRanges());
            case HistogramAggregation histogram -> {
                registerInput(histogram.getInput());
                yield new HistogramKeySource(histogram, context.allowsLargeHistogramKeys());
            }
            case DateHistogramAggregation histogram -> {
                registerInput(histogram.getInput());
                yield new DateHistogramKeySource(histogram, new RoundingCache(histogram.getRounding()));
            }
            case FiltersAggregation multiple -> new FilterKeys(multiple, this);
            case SingleBucketAggregation single -> createSingleKey(Objects.requireNonNull(single.getFilter()));
        };
    }

    private KeySource createSingleKey(JsonNode filter) {
        Query query = parseFilter(filter);
        int[] buffer = RowFilter.createBuffer();
        return new KeySource() {
            @Override
            public KeyReader openSegment(CachedSegment segment) throws IOException {
                RowFilter rowFilter = new RowFilter(context.openFilter(query, segment), buffer);
                // No one else writes the keys' values, so they stay 0.
                return (docIds, count, keys) -> keys.count = rowFilter.selectRows(docIds, count, keys.rows);
            }

            @Override
            public @Nullable WordFilter findWordFilter(CachedSegment segment, ColumnVersion column) throws IOException {
                return context.findWordFilter(query, segment, column);
            }
        };
    }

    /** Adds the field of {@code input} to {@link #readFields}, and returns {@code input}. */
    NumericValues registerInput(NumericValues input) {
        readFields.addField(input.fieldName());
        return input;
    }

    Query parseFilter(JsonNode filter) {
        filters.add(context.parseQuery(filter));
        return filters.getLast();
    }

    private TermKeys createTermKeys(String fieldName, @Nullable String missingTerm) {
        termKeys.add(new TermKeys(TermNumbering.ofField(fieldName), fieldName, missingTerm, context::addBytes));
        return termKeys.getLast();
    }

    List<Query> listFilters() {
        return filters;
    }

    List<Long> listNumberingIds() {
        return termKeys.stream().map(keys -> keys.numbering.id).toList();
    }

    /** Returns whether another search with these numberings would give each document the same keys, at any tick. */
    boolean hasReusableKeys() {
        return termKeys.stream().noneMatch(TermKeys::hasPrivateKeys)
                && filters.stream().noneMatch(ShardDependentQuery::hasShardDependentMatches);
    }
}
