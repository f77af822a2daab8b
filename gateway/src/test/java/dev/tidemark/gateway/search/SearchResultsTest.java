package dev.tidemark.gateway.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Json;
import dev.tidemark.core.record.DocumentRecord.Put;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.index.memory.MemoryReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.lucene.index.SegmentReader;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Compares pruned, distributed execution with a full sort of the documents. */
class SearchResultsTest {
    private static final int SHARD_COUNT = 3;
    private static final String DEFINITION = """
            {'settings': {'number_of_shards': 3, 'sort.field': 'created', 'sort.order': 'desc'},
             'mappings': {'properties': {'title': {'type': 'text'}, 'brand': {'type': 'keyword'}, 'seller': {'type': 'keyword'},
               'price': {'type': 'double'}, 'created': {'type': 'date'}, 'shard': {'type': 'integer'}}}}""";
    private static final Comparator<Item> INDEX_ORDER =
            Comparator.comparingLong(Item::created).reversed().thenComparingLong(Item::seqNo);
    private static final Map<String, Item> ITEMS = new HashMap<>();
    private static final List<SearchFixture> REPLICAS = new ArrayList<>();

    record Item(
            String id, long seqNo, String title, String brand, Double price, long created, int shard, String seller) {}

    private record Filter(String json, Predicate<Item> predicate) {}

    private record Order(String json, Comparator<Item> comparator) {}

    private static final List<Filter> FILTERS = List.of(
            new Filter("{'match_all': {}}", _ -> true),
            new Filter("{'term': {'brand': 'b1'}}", item -> item.brand().equals("b1")),
            new Filter(
                    "{'constant_score': {'filter': {'match': {'title': 'a'}}}}",
                    item -> item.title().contains("a")),
            new Filter(
                    "{'range': {'created': {'gt': 10100, 'lte': 10400}}}",
                    item -> item.created() > 10_100 && item.created() <= 10_400),
            new Filter("{'terms': {'shard': [0, 2]}}", item -> item.shard() != 1),
            new Filter("{'term': {'shard': 1}}", item -> item.shard() == 1));
    private static final List<Order> ORDERS = List.of(
            new Order("[]", (_, _) -> 0),
            new Order("[{'created': 'desc'}]", (_, _) -> 0),
            new Order("['created']", Comparator.comparingLong(Item::created)),
            new Order("['price']", Comparator.comparing(Item::price, Comparator.nullsLast(Comparator.naturalOrder()))),
            new Order(
                    "[{'price': {'order': 'desc', 'missing': '_first'}}]",
                    Comparator.comparing(Item::price, Comparator.nullsFirst(Comparator.reverseOrder()))),
            new Order(
                    "[{'brand': 'desc'}, 'shard']",
                    Comparator.comparing(Item::brand).reversed().thenComparingInt(Item::shard)));

    @BeforeAll
    static void buildReplicas() throws IOException {
        Random random = new Random(1);
        List<Put> puts = new ArrayList<>();
        for (int seqNo = 1; seqNo <= 80_000; seqNo++) {
            String id = "id" + (seqNo % 10 == 0 ? random.nextInt(seqNo) : seqNo);
            String title = random.ints(1 + random.nextInt(4), 0, 8)
                    .mapToObj(i -> Character.toString('a' + i))
                    .collect(Collectors.joining(" "));
            Item item = new Item(
                    id,
                    seqNo,
                    title,
                    "b" + random.nextInt(1 + random.nextInt(900)),
                    random.nextInt(50) == 0 ? null : random.nextInt(5000) / 4.0,
                    10_000 + random.nextInt(500),
                    HashRange.findShard(HashRange.hashId(id), SHARD_COUNT),
                    // A term this long gets no number, so segments count it by ordinal.
                    "s".repeat(64) + Math.floorMod(HashRange.hashId("seller" + seqNo), 30_000));
            ITEMS.put(id, item);
            puts.add(new Put(seqNo, 1, id, 1, Json.MAPPER.writeValueAsBytes(item)));
        }
        REPLICAS.add(new SearchFixture(DEFINITION, puts, 1, Map.of()));
        REPLICAS.add(new SearchFixture(DEFINITION, puts, 2, Map.of()));
        REPLICAS.getLast().nodeCount = SHARD_COUNT;
        assertThat(REPLICAS.getFirst().listSegments())
                .hasAtLeastOneElementOfType(MemoryReader.class)
                .hasAtLeastOneElementOfType(SegmentReader.class);
    }

    @AfterAll
    static void closeReplicas() {
        REPLICAS.forEach(SearchFixture::close);
    }

    private static List<String> listExpectedIds(Filter filter, Order order) {
        return ITEMS.values().stream()
                .filter(filter.predicate())
                .sorted(order.comparator().thenComparing(INDEX_ORDER))
                .map(Item::id)
                .toList();
    }

    private static List<String> listIds(JsonNode response) {
        return response.required("hits")
                .required("hits")
                .valueStream()
                .map(hit -> hit.get("_id").asString())
                .toList();
    }

    @Test
    void returnsTheSamePagesAndTotalsFromEveryReplica() {
        for (Filter filter : FILTERS) {
            for (Order order : ORDERS) {
                List<String> expected = listExpectedIds(filter, order);
                for (int from : List.of(0, 300)) {
                    for (int limit : List.of(0, 10_000, expected.size() - 1, expected.size())) {
                        String body = "{'query': %s, 'sort': %s, 'from': %d, 'size': 24, 'track_total_hits': %d}"
                                .formatted(filter.json(), order.json(), from, limit);
                        for (SearchFixture replica : REPLICAS) {
                            JsonNode response = replica.executeSearch(body);
                            assertThat(listIds(response)).as(body).isEqualTo(expected.subList(from, from + 24));
                            assertThat(response.at("/hits/total/value").asInt())
                                    .as(body)
                                    .isEqualTo(Math.min(limit, expected.size()));
                            assertThat(response.at("/hits/total/relation").asString())
                                    .as(body)
                                    .isEqualTo(expected.size() > limit ? "gte" : "eq");
                        }
                    }
                }
            }
        }
        // The hits of the filter on one shard exceed that node's expected share.
        assertThat(REPLICAS.getLast().exhaustiveRequestCount).hasPositiveValue();
    }

    @Test
    void continuesAfterAnyHitInEveryOrder() {
        for (Filter filter : FILTERS.subList(0, 4)) {
            for (Order order : ORDERS.subList(1, ORDERS.size())) {
                List<String> expected = listExpectedIds(filter, order);
                String sort = order.json().replaceFirst("]$", ", {'created': 'desc'}, '_doc']");
                String prefix = "{'query': %s, 'sort': %s, 'track_total_hits': 100, ".formatted(filter.json(), sort);
                for (int position : List.of(0, 300, Math.min(3000, expected.size() - 10))) {
                    JsonNode searchAfter = REPLICAS.getFirst()
                            .executeSearch(prefix + "'size': 1, 'from': " + position + "}")
                            .at("/hits/hits/0/sort");
                    String body = prefix + "'size': 24, 'search_after': " + searchAfter + "}";
                    for (SearchFixture replica : REPLICAS) {
                        assertThat(listIds(replica.executeSearch(body)))
                                .as(body)
                                .isEqualTo(expected.subList(position + 1, Math.min(position + 25, expected.size())));
                    }
                }
            }
        }
    }

    @Test
    void prunesByScoreWithoutChangingHits() {
        for (String match : List.of(
                "'a'",
                "'a b c'",
                "{'query': 'a h', 'operator': 'and'}",
                "{'query': 'a b c', 'minimum_should_match': 2}")) {
            for (String sort : List.of("[]", "['_score', 'price']")) {
                String prefix = "{'query': {'match': {'title': %s}}, 'sort': %s, 'size': 40, 'track_total_hits': "
                        .formatted(match, sort);
                for (SearchFixture replica : REPLICAS) {
                    assertThat(listIds(replica.executeSearch(prefix + "false}")))
                            .as(prefix)
                            .hasSize(40)
                            .isEqualTo(listIds(replica.executeSearch(prefix + "true}")));
                }
            }
        }
    }

    @Test
    void pagesThroughEveryHitOnceWhileAlternatingReplicas() {
        List<String> ids = new ArrayList<>();
        String searchAfter = "null";
        for (int page = 0; !searchAfter.isEmpty(); page++) {
            JsonNode response = REPLICAS.get(page % 2)
                    .executeSearch(
                            "{'query': {'term': {'brand': 'b1'}}, 'sort': [{'created': 'desc'}, '_doc'], 'size': 37, 'track_total_hits': false, 'search_after': "
                                    + searchAfter + "}");
            ids.addAll(listIds(response));
            searchAfter = response.at("/hits/hits/36/sort").toString();
        }

        assertThat(ids)
                .isEqualTo(ITEMS.values().stream()
                        .filter(FILTERS.get(1).predicate())
                        .sorted(INDEX_ORDER)
                        .map(Item::id)
                        .toList());
    }

    @Test
    void countsTermsExactlyWhenNodesDisagreeOnTheTopTerms() {
        // Both fields are uniform, so the nodes' top lists have little in common.
        assertTermCounts(FILTERS.getFirst(), "created", Item::created, 10);
        for (Filter filter : FILTERS) {
            assertTermCounts(filter, "seller", Item::seller, 10);
            assertTermCounts(filter, "seller", Item::seller, 3000);
        }
    }

    private static <K extends Comparable<K>> void assertTermCounts(
            Filter filter, String field, Function<Item, K> key, int size) {
        List<Item> matches = ITEMS.values().stream().filter(filter.predicate()).toList();
        List<String> expected =
                matches.stream().collect(Collectors.groupingBy(key, Collectors.counting())).entrySet().stream()
                        .sorted(Map.Entry.<K, Long>comparingByValue()
                                .reversed()
                                .thenComparing(Map.Entry.comparingByKey()))
                        .limit(size)
                        .map(Object::toString)
                        .toList();
        for (SearchFixture replica : REPLICAS) {
            JsonNode terms = replica.executeSearch(
                            "{'query': %s, 'size': 0, 'aggs': {'a': {'terms': {'field': '%s', 'size': %d}}}}"
                                    .formatted(filter.json(), field, size))
                    .at("/aggregations/a");

            assertThat(terms.get("buckets")
                            .valueStream()
                            .map(bucket -> bucket.get("key").asString() + "=" + bucket.get("doc_count")))
                    .isEqualTo(expected);
            assertThat(terms.get("sum_other_doc_count").asInt()
                            + terms.get("buckets")
                                    .valueStream()
                                    .mapToInt(bucket -> bucket.get("doc_count").asInt())
                                    .sum())
                    .isEqualTo(matches.size());
        }
    }
}
