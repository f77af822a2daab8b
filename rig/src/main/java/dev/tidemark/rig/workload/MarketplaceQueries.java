package dev.tidemark.rig.workload;

import dev.tidemark.rig.workload.SearchQuery.Kind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Draws one search of the marketplace mix, whose text and filters are taken from the listing {@code target}.
 *
 * @param words of the title of {@code target}
 */
record MarketplaceQueries(
        ListingGenerator listings, Listing target, List<String> words, boolean repeated, SplittableRandom random) {
    static final String BRAND_FACET = "\"brands\":{\"terms\":{\"field\":\"brand\"}}";
    private static final String CONDITION_FACET = "\"conditions\":{\"terms\":{\"field\":\"condition\"}}";
    private static final String PRICE_FACET = """
            "prices":{"range":{"field":"price","ranges":[{"to":1000},{"from":1000,"to":5000},\
            {"from":5000,"to":25000},{"from":25000}]}}""";
    private static final String SCORE_FUNCTIONS = """
            "functions":[{"gauss":{"created":{"origin":"2026-01-01T00:00:00Z","scale":"90d"}}},\
            {"filter":{"term":{"condition":"new"}},"weight":1.5},\
            {"field_value_factor":{"field":"price","modifier":"log1p"}}]""";

    private enum Filter {
        CONDITION,
        BRAND,
        PRICE,
        DATE,
        SELLERS
    }

    /** Returns 1, 2, 3 or 4, with probabilities of 30, 40, 20 and 10%. */
    static int sampleWordCount(SplittableRandom random) {
        int decile = random.nextInt(10);
        return decile < 3 ? 1 : decile < 7 ? 2 : decile < 9 ? 3 : 4;
    }

    SearchQuery createQuery(Kind kind) {
        List<Clause> must = new ArrayList<>();
        List<Clause> filter = new ArrayList<>();
        switch (kind) {
            case TEXT_OR -> must.add(createDisjunction());
            case BROWSE ->
                filter.add(
                        random.nextBoolean()
                                ? Clause.createCategory(target.category())
                                : createBrands(random.nextInt(2, 6)));
            default -> {
                if ((kind == Kind.GEO || kind == Kind.FACETS) && random.nextBoolean()) {
                    filter.add(Clause.createCategory(target.category()));
                } else {
                    must.add(
                            kind == Kind.TEXT_AND || random.nextBoolean()
                                    ? createText(",\"operator\":\"and\"", words.size())
                                    : createDisjunction());
                }
            }
        }
        if (kind == Kind.GEO) {
            filter.add(Clause.createDistance(target.location(), random.nextInt(10, 201)));
        }
        Clause query = addRandomFilters(must, filter);
        return switch (kind) {
            case FUNCTION_SCORE ->
                createSearch(
                        kind,
                        new Clause(
                                "{\"function_score\":{\"query\":" + query.json() + "," + SCORE_FUNCTIONS + "}}",
                                query.predicate()),
                        HitSort.SCORE,
                        0);
            case TEXT_SORTED -> createSearch(kind, query, sampleFieldSort(), 0);
            case GEO ->
                createSearch(
                        kind,
                        query,
                        random.nextBoolean() ? HitSort.DATE : HitSort.createForDistance(target.location()),
                        0);
            case BROWSE -> createSearch(kind, query, sampleFieldSort(), random.nextInt(5));
            case FACETS -> createFacetSearch(query);
            default -> createSearch(kind, query, HitSort.SCORE, 0);
        };
    }

    private SearchQuery createSearch(Kind kind, Clause query, HitSort sort, int pageIndex) {
        return new SearchQuery(
                kind, repeated, query.json(), query.predicate(), sort, pageIndex * SearchQuery.HIT_COUNT, "", false);
    }

    /** With a selected condition, the other facets count only its listings, and its own facet counts all. */
    private SearchQuery createFacetSearch(Clause query) {
        if (random.nextBoolean()) {
            String members = ",\"aggs\":{" + BRAND_FACET + "," + CONDITION_FACET + "," + PRICE_FACET + "}";
            return new SearchQuery(
                    Kind.FACETS, repeated, query.json(), query.predicate(), HitSort.SCORE, 0, members, true);
        }
        Clause selection = createConditions();
        String members =
                ",\"post_filter\":" + selection.json() + ",\"aggs\":{" + CONDITION_FACET + ",\"selected\":{\"filter\":"
                        + selection.json() + ",\"aggs\":{" + BRAND_FACET + "," + PRICE_FACET + "}}}";
        return new SearchQuery(
                Kind.FACETS,
                repeated,
                query.json(),
                query.predicate().and(selection.predicate()),
                HitSort.SCORE,
                0,
                members,
                false);
    }

    /** A query that never repeats has a random price or date range as one of its filters. */
    private Clause addRandomFilters(List<Clause> must, List<Clause> filter) {
        List<Filter> types = new ArrayList<>(List.of(Filter.values()));
        Collections.shuffle(types, random);
        if (!repeated) {
            Collections.swap(types, 0, types.indexOf(random.nextBoolean() ? Filter.PRICE : Filter.DATE));
        }
        List<Clause> mustNot = new ArrayList<>();
        for (Filter type : types.subList(0, random.nextInt(repeated ? 0 : 1, 4))) {
            Clause clause = switch (type) {
                case CONDITION -> createConditions();
                case BRAND -> createBrands(random.nextInt(1, 4));
                case PRICE ->
                    Clause.createPriceRange(SearchGenerator.createPriceRange(target.price(), repeated, random));
                case DATE ->
                    Clause.createDateRange(
                            repeated
                                    ? SearchGenerator.createRecentDateRange(random)
                                    : SearchGenerator.createDateRange(random));
                case SELLERS ->
                    Clause.createTerms(
                            "seller",
                            Stream.generate(() -> ListingGenerator.sampleSeller(random))
                                    .limit(random.nextInt(1, 21))
                                    .toList(),
                            Listing::seller);
            };
            (type == Filter.SELLERS ? mustNot : filter).add(clause);
        }
        return Clause.createBool(must, filter, mustNot);
    }

    private Clause createDisjunction() {
        return random.nextBoolean()
                ? createText("", 1)
                : createText(",\"minimum_should_match\":\"75%\"", Math.max(1, words.size() * 3 / 4));
    }

    private Clause createText(String options, int requiredCount) {
        return Clause.createText(words, random.nextBoolean(), options, requiredCount);
    }

    private Clause createBrands(int count) {
        return Clause.createTerms(
                "brand", sampleValues(target.brand(), () -> listings.sampleBrand(random), count), Listing::brand);
    }

    private Clause createConditions() {
        return Clause.createTerms(
                "condition",
                sampleValues(target.condition(), () -> ListingGenerator.sampleCondition(random), random.nextInt(1, 4)),
                Listing::condition);
    }

    private static List<String> sampleValues(String first, Supplier<String> sampler, int count) {
        return Stream.concat(Stream.of(first), Stream.generate(sampler))
                .distinct()
                .limit(count)
                .toList();
    }

    private HitSort sampleFieldSort() {
        return random.nextBoolean() ? HitSort.DATE : random.nextInt(4) > 0 ? HitSort.PRICE : HitSort.PRICE_DESCENDING;
    }
}
