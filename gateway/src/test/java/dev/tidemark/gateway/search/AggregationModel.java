package dev.tidemark.gateway.search;

import java.util.ArrayList;
import java.util.Collection;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** Random documents and aggregation trees, with the results that a scan of the documents gives. */
final class AggregationModel {
    static final String DEFINITION = """
            {'settings': {'number_of_shards': 2},
             'mappings': {'properties': {'brand': {'type': 'keyword'}, 'tags': {'type': 'keyword'},
                                         'price': {'type': 'double'}, 'sizes': {'type': 'long'},
                                         'created': {'type': 'date'}}}}""";

    /** Each field has a list of values. A keyword's values have equally many digits, so they sort as numbers. */
    record Document(Map<String, List<Integer>> fields) {
        boolean hasValue(String field, Predicate<Integer> predicate) {
            return fields.get(field).stream().anyMatch(predicate);
        }
    }

    record Filter(String json, Predicate<Document> predicate) {
        List<Document> selectDocuments(Collection<Document> documents) {
            return documents.stream().filter(predicate).toList();
        }
    }

    /** {@code evaluator} returns the properties of the result that {@link #projectResult} keeps, in order. */
    record Tree(String json, Function<List<Document>, List<String>> evaluator) {}

    private final Random random;

    AggregationModel(long seed) {
        random = new Random(seed);
    }

    Document createDocument() {
        return new Document(Map.of(
                "brand",
                random.nextInt(20) == 0 ? List.of() : List.of(1000 + (int) Math.pow(800, random.nextDouble())),
                "tags",
                random.ints(random.nextInt(4), 1000, 1012).boxed().toList(),
                "price",
                random.nextInt(20) == 0 ? List.of() : List.of(random.nextInt(-100, 900)),
                "sizes",
                random.ints(random.nextInt(4), -100, 900).boxed().toList()));
    }

    private String pickField(boolean keyword) {
        return (keyword ? List.of("brand", "tags") : List.of("price", "sizes")).get(random.nextInt(2));
    }

    Filter createFilter() {
        String keywordField = pickField(true);
        String numericField = pickField(false);
        int term = 1001 + random.nextInt(3);
        int bound = random.nextInt(-100, 900);
        return switch (random.nextInt(4)) {
            case 0 -> new Filter("{'match_all': {}}", _ -> true);
            case 1 ->
                new Filter(
                        "{'term': {'%s': '%d'}}".formatted(keywordField, term),
                        document -> document.hasValue(keywordField, value -> value == term));
            case 2 ->
                new Filter(
                        "{'range': {'%s': {'lt': %d}}}".formatted(numericField, bound),
                        document -> document.hasValue(numericField, value -> value < bound));
            default -> {
                Filter excluded = createFilter();
                yield new Filter(
                        "{'bool': {'must_not': " + excluded.json() + "}}",
                        excluded.predicate().negate());
            }
        };
    }

    Tree createTree(int depth) {
        if (depth == 0) {
            return createStats(pickField(false));
        }
        Tree child = random.nextInt(4) == 0 ? null : createTree(depth - 1);
        String field = pickField(false);
        int bound = random.nextInt(500);
        int start = bound - 100 * random.nextInt(-1, 2);
        Filter first = createFilter();
        Filter second = createFilter();
        return switch (random.nextInt(6)) {
            case 0 -> createBuckets("'filter': " + first.json(), child, _ -> List.of(first.predicate()));
            case 1 ->
                createBuckets(
                        "'filters': {'filters': [%s, %s], 'other_bucket': true}".formatted(first.json(), second.json()),
                        child,
                        _ -> List.of(
                                first.predicate(),
                                second.predicate(),
                                first.predicate().or(second.predicate()).negate()));
            case 2 ->
                createBuckets(
                        "'range': {'field': '%s', 'ranges': [{'to': %d}, {'from': %d, 'to': 700}, {'from': 700}]}"
                                .formatted(field, bound, start),
                        child,
                        _ -> List.of(
                                createRange(field, -1000, bound),
                                createRange(field, start, 700),
                                createRange(field, 700, 1000)));
            case 3 ->
                createBuckets(
                        "'histogram': {'field': '%s', 'interval': 250, 'extended_bounds': {'min': -100, 'max': 899}}"
                                .formatted(field),
                        child,
                        _ -> IntStream.range(-1, 4)
                                .mapToObj(key -> createRange(field, key * 250, key * 250 + 250))
                                .toList());
            default -> createTerms(pickField(random.nextInt(4) > 0), child);
        };
    }

    private static Predicate<Document> createRange(String field, int from, int to) {
        return document -> document.hasValue(field, value -> value >= from && value < to);
    }

    private static Tree createTerms(String field, Tree child) {
        return createBuckets(
                "'terms': {'field': '%s', 'size': 3}".formatted(field),
                child,
                documents -> documents.stream()
                        .flatMap(document ->
                                document.fields().get(field).stream().distinct())
                        .collect(Collectors.groupingBy(value -> value, Collectors.counting()))
                        .entrySet()
                        .stream()
                        .sorted(Map.Entry.<Integer, Long>comparingByValue()
                                .reversed()
                                .thenComparing(Map.Entry.comparingByKey()))
                        .limit(3)
                        .map(entry -> createRange(field, entry.getKey(), entry.getKey() + 1))
                        .toList());
    }

    private static Tree createBuckets(
            String json, Tree child, Function<List<Document>, List<Predicate<Document>>> bucketFactory) {
        return new Tree("{" + json + (child == null ? "}" : ", 'aggs': {'a': " + child.json() + "}}"), documents -> {
            List<String> properties = new ArrayList<>();
            for (Predicate<Document> bucket : bucketFactory.apply(documents)) {
                List<Document> members = documents.stream().filter(bucket).toList();
                properties.add("doc_count=" + members.size());
                properties.addAll(child == null ? List.of() : child.evaluator().apply(members));
            }
            return properties;
        });
    }

    private static Tree createStats(String field) {
        return new Tree("{'stats': {'field': '%s'}}".formatted(field), documents -> {
            DoubleSummaryStatistics values = documents.stream()
                    .flatMap(document -> document.fields().get(field).stream())
                    .mapToDouble(value -> value)
                    .summaryStatistics();
            boolean empty = values.getCount() == 0;
            return List.of(
                    "count=" + values.getCount(),
                    empty ? "min=null" : "min=" + values.getMin(),
                    empty ? "max=null" : "max=" + values.getMax(),
                    "sum=" + values.getSum());
        });
    }

    /** Returns the counts and statistics of {@code result}, in order. */
    static List<String> projectResult(JsonNode result) {
        return Pattern.compile("\"(doc_count|count|min|max|sum)\":([^,}]+)")
                .matcher(result.toString())
                .results()
                .map(match -> match.group(1) + "=" + match.group(2))
                .toList();
    }
}
