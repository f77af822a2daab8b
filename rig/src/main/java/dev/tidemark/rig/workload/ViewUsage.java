package dev.tidemark.rig.workload;

import java.util.List;

/** How a search depends on {@code views}. */
enum ViewUsage {
    SORT,
    FILTER,
    SCORE;

    private static final int MIN_VIEWS = 2;

    /** Returns {@code search} with this dependency. Its class and its other clauses stay. */
    SearchQuery rewriteSearch(SearchQuery search) {
        Clause query = new Clause(search.queryJson(), search.hitPredicate());
        return switch (this) {
            case SORT -> search.withQuery(query, HitSort.VIEWS);
            case FILTER ->
                search.withQuery(
                        Clause.createBool(List.of(query), List.of(Clause.createMinViews(MIN_VIEWS)), List.of()),
                        search.sort());
            case SCORE ->
                search.withQuery(
                        new Clause(
                                "{\"function_score\":{\"query\":" + query.json()
                                        + ",\"field_value_factor\":{\"field\":\"views\",\"modifier\":\"log1p\"},\"boost_mode\":\"sum\"}}",
                                query.predicate()),
                        HitSort.SCORE);
        };
    }
}
