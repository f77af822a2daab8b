package dev.tidemark.index.search;

import static dev.tidemark.index.search.RandomSearches.joinTexts;

import java.util.List;
import java.util.Random;

/** Generates searches of {@link RandomListings} that are mostly conjunctions of filters, so that they use the access paths. */
final class RandomFilteredSearches {
    static final List<Long> EXTREME_VIEWS =
            List.of(Long.MIN_VALUE, -(1L << 40), -100_000L, 100_000L, 1L << 40, Long.MAX_VALUE);

    private final Random random;
    private final RandomSearches searches;

    RandomFilteredSearches(Random random) {
        this.random = random;
        searches = new RandomSearches(random);
    }

    /** No search reads the position of an attribute update, which a plain Lucene index lacks. */
    String createSearch() {
        String body = random.nextInt(4) == 0
                ? searches.createSearch()
                : "{'query': %s, %s%s, 'size': %s, 'track_total_hits': %s, 'version': true, 'aggs': {%s}}"
                        .formatted(
                                createQuery(),
                                random.nextInt(5) == 0 ? "'post_filter': " + createFilter() + ", " : "",
                                createPage(),
                                pickText("0", "1", "5", "24", "24", "200"),
                                pickText("true", "false", "100", "1000"),
                                random.nextInt(4) == 0 ? createFacets() : "");
        return body.replace("'field': '_seq_no'", "'field': 'created'");
    }

    private String createQuery() {
        String query = "{'bool': {'must': [%s], 'filter': [%s], 'must_not': [%s]}}"
                .formatted(
                        random.nextInt(3) == 0 ? searches.createTextQuery() : "",
                        joinTexts(searches.pickSkewed(3) + random.nextInt(2), this::createFilter),
                        joinTexts(random.nextInt(7) / 5, this::createFilter));
        return random.nextInt(6) > 0
                ? query
                : "{'function_score': {'query': %s, 'functions': [%s]}}"
                        .formatted(query, joinTexts(1 + random.nextInt(3), searches::createFunction));
    }

    String createFilter() {
        return switch (random.nextInt(14)) {
            case 0, 1 ->
                "{'terms': {'brand': [%s]}}"
                        .formatted(joinTexts(1 + searches.pickSkewed(20), () -> "'b" + random.nextInt(42) + "'"));
            case 2 -> "{'term': {'brand': '%s'}}".formatted(pickText("b0", "b1", "b40"));
            case 3 -> "{'term': {'sold': %s}}".formatted(random.nextBoolean());
            case 4 -> "{'range': {'views': {'%s': %d}}}".formatted(pickText("gte", "lte"), pickViews());
            case 5 ->
                "{'terms': {'views': [%s]}}".formatted(joinTexts(1 + searches.pickSkewed(30), () -> "" + pickViews()));
            case 6 ->
                "{'geo_distance': {'location': '%s', 'distance': '%dkm'}}"
                        .formatted(searches.createPoint(), random.nextInt(300, 3000));
            case 7 -> "{'bool': {'should': [%s]}}".formatted(joinTexts(2, this::createFilter));
            default -> searches.createFilter();
        };
    }

    private long pickViews() {
        return random.nextInt(4) == 0 ? searches.pickElement(EXTREME_VIEWS) : searches.pickSkewed(4000);
    }

    String createPage() {
        String sort = "'sort': [{'%s': {'order': '%s', 'missing': %s}}%s]"
                .formatted(
                        pickText("price", "price", "views", "created"),
                        pickText("asc", "desc"),
                        pickText("'_last'", "'_last'", "'_first'", "3"),
                        "%s");
        return switch (random.nextInt(8)) {
            case 0, 1, 2 -> sort.formatted(pickText("", "", ", 'seller'")) + ", 'from': " + searches.pickSkewed(200);
            case 3 -> sort.formatted("") + ", 'search_after': [%d]".formatted(random.nextInt(100));
            default -> searches.createPage();
        };
    }

    String createFacets() {
        String facets = """
                'brands': {'terms': {'field': 'brand'}}, 'lowest': {'min': {'field': 'views'}},
                'prices': {'range': {'field': 'price', 'ranges': [{'to': 10}, {'from': 10, 'to': 60}, {'from': 60}]}}""";
        return pickText(
                facets,
                "'sellers': {'terms': {'field': 'seller'}}, 'selected': {'filter': %s, 'aggs': {%s}}"
                        .formatted(createFilter(), facets),
                "'tags': {'terms': {'field': 'tags'}, 'aggs': {%s}}".formatted(facets));
    }

    String pickText(String... texts) {
        return searches.pickElement(List.of(texts));
    }
}
