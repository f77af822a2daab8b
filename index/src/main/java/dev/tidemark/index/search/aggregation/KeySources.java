package dev.tidemark.index.search.aggregation;

import dev.tidemark.index.search.query.ShardDependentQuery;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The key source of each bucket aggregation of one pass. Its aggregator trees share them, so that their keys agree. Not thread-safe. */
final class KeySources {
    final AggregationContext context;
    private final IdentityHashMap<BucketAggregation, BucketAggregation.KeySource> sources = new IdentityHashMap<>(4);
    private final List<TermKeys> termKeys = new ArrayList<>();
    private final List<Query> filters = new ArrayList<>();

    KeySources(AggregationContext context) {
        this.context = context;
    }

    BucketAggregation.KeySource getKeySource(BucketAggregation aggregation) {
        return sources.computeIfAbsent(aggregation, _ -> aggregation.createKeySource(this));
    }

    Query parseFilter(JsonNode filter) {
        filters.add(context.parseQuery(filter));
        return filters.getLast();
    }

    TermKeys createTermKeys(String fieldName, @Nullable String missingTerm) {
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
