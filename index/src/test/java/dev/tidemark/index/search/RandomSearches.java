package dev.tidemark.index.search;

import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Generates searches of {@link RandomShards}, as JSON with single quotes. */
final class RandomSearches {
    static final List<String> TEXT_FIELD_NAMES = List.of("description", "title");

    private static final List<String> SORTS = List.of(
            "[{'created': 'desc'}]",
            "['created']",
            "['price']",
            "['_score', 'price']",
            "['price', '_score']",
            "['_doc']",
            "[{'_doc': 'desc'}]",
            "['seller']",
            "[{'brand': 'desc'}]",
            "[{'price': {'order': 'desc', 'missing': '_first'}}]",
            "[{'sizes': {'mode': 'avg'}}]",
            "[{'sizes': 'desc'}, 'brand']");
    private static final List<String> AGGREGATIONS = List.of(
            "{'a': {'terms': {'field': 'brand'}}}",
            "{'a': {'terms': {'field': 'tags'}}}",
            "{'a': {'terms': {'field': 'brand', 'missing': 'b1', 'min_doc_count': 2, 'exclude': ['b0']}}}",
            "{'a': {'terms': {'field': 'brand', 'size': 3}, 'aggs': {'m': {'max': {'field': 'price'}}}}}");

    private final Random random;

    RandomSearches(Random random) {
        this.random = random;
    }

    String createSearch() {
        return "{'query': %s, %s, 'size': %d, 'track_total_hits': %s, 'track_scores': %s, 'aggs': %s}"
                .formatted(
                        createQuery(random.nextInt(4)),
                        createPage(),
                        pickElement(List.of(0, 1, 3, 24, 24)),
                        pickText("true", "false", "false", "100", "10000"),
                        random.nextInt(10) == 0,
                        random.nextInt(6) == 0 ? pickElement(AGGREGATIONS) : "{}");
    }

    String createPage() {
        String order = pickText("asc", "desc");
        int from = random.nextInt(8) == 0 ? 300 : 0;
        String distanceSort = "'sort': [{'_geo_distance': {'location': '%s', 'unit': 'km', 'order': '%s'}}]"
                .formatted(createPoint(), pickText("asc", order));
        return switch (random.nextInt(20)) {
            case 0 ->
                "'sort': [{'created': '%s'}, '_doc'], 'search_after': [%d, %d]"
                        .formatted(order, 10_000 + random.nextInt(2000), random.nextInt(20_000));
            case 1 -> "'sort': [{'price': '%s'}], 'search_after': [%d]".formatted(order, random.nextInt(100));
            case 2 ->
                "'sort': ['_score', '_doc'], 'search_after': [%d, %d]"
                        .formatted(random.nextInt(4), random.nextInt(20_000));
            case 3 -> "'sort': [{'seller': '%s'}], 'search_after': ['s%d']".formatted(order, random.nextInt(300));
            case 4 -> distanceSort + (random.nextBoolean() ? "" : ", 'search_after': [%d]".formatted(pickSkewed(9000)));
            case 5, 6, 7, 8, 9, 10 -> "'sort': %s, 'from': %d".formatted(pickElement(SORTS), from);
            default -> "'from': " + from;
        };
    }

    private String createQuery(int depth) {
        if (depth == 0) {
            return random.nextBoolean() ? createTextQuery() : createFilter();
        }
        Supplier<String> clause = () -> createQuery(random.nextInt(depth));
        String boost = pickText("1", "1", "1", "0", "0.3", "7");
        return switch (random.nextInt(9)) {
            case 0 ->
                "{'dis_max': {'queries': [%s], 'tie_breaker': %s, 'boost': %s}}"
                        .formatted(joinTexts(1 + random.nextInt(3), clause), pickText("0", "0.3", "0.8", "1"), boost);
            case 1 -> "{'constant_score': {'filter': %s, 'boost': %s}}".formatted(clause.get(), boost);
            case 2, 3 ->
                "{'function_score': {'query': %s, 'functions': [%s], 'score_mode': '%s', 'boost_mode': '%s', 'boost': %s%s}}"
                        .formatted(
                                clause.get(),
                                joinTexts(1 + random.nextInt(3), this::createFunction),
                                pickText("multiply", "sum", "avg", "first", "max", "min"),
                                pickText("multiply", "multiply", "replace", "sum", "avg", "max", "min"),
                                boost,
                                pickText("", "", "", ", 'min_score': 1.5", ", 'max_boost': 2"));
            case 4 ->
                "{'bool': {'should': [%s], 'minimum_should_match': %d}}"
                        .formatted(joinTexts(2 + random.nextInt(4), clause), 1 + random.nextInt(3));
            default ->
                "{'bool': {'must': [%s], 'filter': [%s], 'should': [%s], 'must_not': [%s], 'minimum_should_match': %d, 'boost': %s}}"
                        .formatted(
                                joinTexts(random.nextInt(3), clause),
                                joinTexts(pickSkewed(3), clause),
                                joinTexts(random.nextInt(3), clause),
                                joinTexts(pickSkewed(3), clause),
                                random.nextInt(5) / 4,
                                boost);
        };
    }

    String createFunction() {
        String function = pickText(
                "",
                "'%s': {'created': {'origin': %d, 'scale': '300ms'}}, "
                        .formatted(pickText("gauss", "exp", "linear"), random.nextInt(10_000, 12_500)),
                "'field_value_factor': {'field': '%s', 'modifier': 'square', 'missing': 120}, "
                        .formatted(pickText("price", "sizes")),
                "'field_value_factor': {'field': 'created', 'modifier': 'log1p'}, ",
                "'gauss': {'location': {'origin': '%s', 'scale': '3000km'}}, ".formatted(createPoint()),
                "'random_score': {'seed': 1, 'field': '_seq_no'}, ");
        return "{%s%s'weight': %s}"
                .formatted(
                        function,
                        random.nextBoolean() ? "" : "'filter': " + createFilter() + ", ",
                        pickText("1", "0.5", "3", "0"));
    }

    String createTextQuery() {
        String field = pickText("title", "description");
        String words = createWords(1 + random.nextInt(4));
        String option = pickText(
                "'operator': 'or'", "'operator': 'and'", "'minimum_should_match': 2", "'analyzer': 'synonyms'");
        return switch (random.nextInt(7)) {
            case 6 ->
                "{'%s': {'%s': '%s'}}"
                        .formatted(pickText("match_phrase_prefix", "match_bool_prefix"), field, createWords(2));
            case 0 ->
                "{'match_phrase': {'%s': {'query': '%s', %s}}}"
                        .formatted(field, createWords(2), pickText("'slop': 0", "'slop': 3", "'analyzer': 'synonyms'"));
            case 1, 2 ->
                "{'multi_match': {'query': '%s', 'fields': ['title^3', 'description'], 'type': '%s', %s}}"
                        .formatted(words, pickText("best_fields", "cross_fields", "most_fields"), option);
            default -> "{'match': {'%s': {'query': '%s', %s}}}".formatted(field, words, option);
        };
    }

    String createFilter() {
        int price = random.nextInt(105) - 5;
        int created = 9900 + random.nextInt(2100);
        return switch (random.nextInt(14)) {
            case 13 ->
                "{'range': {'seller': {'%s': 's%d', '%s': 's%d'}}}"
                        .formatted(
                                pickText("gt", "gte"), random.nextInt(300), pickText("lt", "lte"), random.nextInt(300));
            case 0 -> "{'term': {'brand': 'b%d'}}".formatted(pickSkewed(45));
            case 1 -> "{'term': {'seller': 's%d'}}".formatted(random.nextInt(300));
            case 2 -> "{'range': {'price': {'gt': %d, 'lte': %d}}}".formatted(price, price + pickSkewed(200));
            case 3 ->
                "{'range': {'created': {'gte': %d, 'lte': %d, 'format': 'epoch_millis'}}}"
                        .formatted(created - pickSkewed(3000), created + pickSkewed(3000));
            case 4 -> "{'range': {'sizes': {'gte': %d}}}".formatted(random.nextInt(24) - 12);
            case 5 ->
                "{'terms': {'seller': [%s]}}"
                        .formatted(joinTexts(pickSkewed(60), () -> "'s" + random.nextInt(300) + "'"));
            case 6 ->
                "{'terms': {'tags': [%s]}}".formatted(joinTexts(1 + pickSkewed(4), () -> "'t" + pickSkewed(9) + "'"));
            case 7 ->
                "{'terms': {'price': [%s]}}".formatted(joinTexts(pickSkewed(9), () -> "" + random.nextInt(-1, 100)));
            case 8 ->
                "{'geo_distance': {'location': '%s', 'distance': '%dkm'}}"
                        .formatted(createPoint(), 300 + 10 * pickSkewed(2500));
            case 9 ->
                "{'geo_bounding_box': {'location': {'top': %d, 'bottom': %d, 'left': %d.5, 'right': %d}}}"
                        .formatted(
                                1 + pickSkewed(90),
                                -pickSkewed(90),
                                random.nextInt(-179, 180),
                                random.nextInt(-180, 181));
            case 10 -> "{'prefix': {'%s'}}".formatted(pickText("title': 'www", "description': 'w1", "seller': 's2"));
            case 11 -> "{'exists': {'field': '%s'}}".formatted(pickText("price", "description", "created"));
            default -> "{'match_all': {}}";
        };
    }

    String createPoint() {
        return random.nextInt(-900, 901) / 10.0 + "," + random.nextInt(-1800, 1801) / 10.0;
    }

    String createWords(int wordCount) {
        return Stream.generate(() -> pickSkewed(400))
                .limit(wordCount)
                .map(RandomSearches::formatWord)
                .collect(Collectors.joining(" "));
    }

    static String formatWord(int rank) {
        return "w".repeat(1 + rank % 7) + rank;
    }

    int pickSkewed(int bound) {
        return (int) Math.pow(bound + 1, random.nextDouble()) - 1;
    }

    <T> T pickElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    private String pickText(String... texts) {
        return pickElement(List.of(texts));
    }

    static String joinTexts(int count, Supplier<String> generator) {
        return Stream.generate(generator).limit(count).collect(Collectors.joining(", "));
    }
}
