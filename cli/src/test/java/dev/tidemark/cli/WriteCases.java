package dev.tidemark.cli;

import static dev.tidemark.cli.TestIndex.createIndex;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.tools.client.RestResponse;
import dev.tidemark.tools.client.RestTarget;
import java.io.IOException;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** The writes and mapping changes of {@link ApiRegressionIT}. */
abstract class WriteCases {
    private static final String COPYING_TEMPLATE =
            "{'%s': {'match': '%s', 'mapping': {'type': 'text', 'copy_to': 'all_text'}}}";
    private static final String TEMPLATE_MAPPINGS =
            "{'dynamic_templates': [%s], 'properties': {'all_text': {'type': 'text'}}}";

    private final RestTarget target;

    WriteCases(RestTarget target) {
        this.target = target;
    }

    /** Bug 8. The request's own deletes change the expansions and statistics of these queries. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            prefix    | {'match_phrase_prefix': {'title': 'clearance lot'}}
            fuzzy     | {'fuzzy': {'lot': {'value': 'lot0000'}}}
            min-score | {'function_score': {'query': {'match': {'description': 'replica'}}, 'min_score': 0.2}}""")
    void deletesByQueryOnlyWhatMatchedAtItsStart(String name, String query) throws IOException {
        int documentCount = 40_000;
        TestIndex index = createIndex(
                target,
                "delete-" + name,
                "{'properties': {'title': {'type': 'text'}, 'lot': {'type': 'keyword'}, 'description': {'type': 'text'}}}");
        Random random = new Random(1);
        index.writeDocuments(
                "",
                documentCount,
                number -> String.format(
                        Locale.ROOT,
                        "{'title': 'clearance lot%1$04d', 'lot': 'lot%1$04d', 'description': '%2$s%3$s'}",
                        number / 200,
                        random.nextDouble() < 0.6 ? "replica" : "original",
                        " word".repeat(random.nextInt(10))));
        String page = "'size': 5000, 'sort': ['_doc'], '_source': false";
        Set<String> matchedIds = new HashSet<>(index.listIdsBySearchAfter(page + ", 'query': " + query));
        assertThat(matchedIds.size()).isStrictlyBetween(0, documentCount);

        JsonNode response = index.send("POST", "/_delete_by_query?refresh=true", "{'query': " + query + "}")
                .requireJson();

        List<String> remainingIds = index.listIdsBySearchAfter(page);
        assertThat(response.required("deleted").asInt()).isEqualTo(matchedIds.size());
        assertThat(remainingIds.size()).isEqualTo(documentCount - matchedIds.size());
        assertThat(remainingIds.stream().filter(matchedIds::contains)).isEmpty();
    }

    /** Bug 8. Two groups have the same dates, 20 ms apart, and 20,000 matches lie between them. */
    @ParameterizedTest
    @CsvSource({"lt, 1", "gt, 4000000000000"})
    void evaluatesNowOnceForAllPagesOfADeleteByQuery(String operator, long matchingMillis) throws IOException {
        int groupSize = 9_000;
        TestIndex index = createIndex(
                target,
                "delete-now-" + operator,
                "{'properties': {'group': {'type': 'keyword'}, 'expires_at': {'type': 'date'}}}");
        long startMillis = System.currentTimeMillis();
        String source = "{'group': '%s', 'expires_at': %d}";
        index.writeDocuments("first-", groupSize, number -> source.formatted("first", startMillis + 20L * number));
        index.writeDocuments("between-", 20_000, _ -> source.formatted("between", matchingMillis));
        index.writeDocuments("last-", groupSize, number -> source.formatted("last", startMillis + 20L * number));

        index.send(
                        "POST",
                        "/_delete_by_query?refresh=true",
                        "{'query': {'range': {'expires_at': {'" + operator + "': 'now'}}}}")
                .requireJson();

        assertThat(index.countMatches("{'term': {'group': 'first'}}"))
                .isStrictlyBetween(0, groupSize)
                .isEqualTo(index.countMatches("{'term': {'group': 'last'}}"));
    }

    /** Bug 16. Each change would stop indexing a value that a {@code must_not} clause depends on. */
    @Test
    void refusesUnconfirmedChangesThatEmptyAField() throws IOException {
        String state = "'properties': {'state': {'type': 'keyword'}}";
        String allFields = TEMPLATE_MAPPINGS.formatted(COPYING_TEMPLATE.formatted("all", "*"));
        String colorTemplate = COPYING_TEMPLATE.formatted("b", "color*");
        String twoTemplates =
                TEMPLATE_MAPPINGS.formatted(COPYING_TEMPLATE.formatted("a", "status*") + "," + colorTemplate);

        checkChangeIsRefused(
                "disabled-parent",
                "{'properties': {'seller': {" + state + "}}}",
                "POST",
                "/_rebuild",
                "{'mappings': {'properties': {'seller': {'enabled': false, " + state + "}}}}");
        checkChangeIsRefused(
                "mapped-copy", allFields, "PUT", "/_mapping", "{'properties': {'status': {'type': 'keyword'}}}");
        checkChangeIsRefused("static-copy", allFields, "PUT", "/_mapping", "{'dynamic': false}");
        checkChangeIsRefused(
                "removed-template",
                twoTemplates,
                "POST",
                "/_rebuild",
                "{'mappings': " + TEMPLATE_MAPPINGS.formatted(colorTemplate) + "}");
    }

    private void checkChangeIsRefused(String name, String mappings, String method, String path, String change)
            throws IOException {
        TestIndex index = createIndex(target, name, mappings);
        index.writeDocument("banned", "{'status': 'banned', 'color': 'red', 'seller': {'state': 'suspended'}}");

        RestResponse response = index.send(method, path, change);

        assertThat(response.status()).as(name).isEqualTo(400);
        assertThat(response.parseJson().toString()).contains("confirm_field_changes");
    }

    /** Bug 107. */
    @Test
    void removesTheSortOfAnIndexForNullSettings() throws IOException {
        TestIndex index = createIndex(
                target,
                "null-sort",
                "{'properties': {'price': {'type': 'long'}}}",
                "'sort.field': 'price', 'sort.order': 'desc'");

        assertThat(index.send("POST", "/_rebuild", "{'settings': {'sort.field': null, 'sort.order': null}}")
                        .status())
                .isEqualTo(202);

        index.waitForGeneration(2);
        assertThat(index.read("GET", "/_settings", "").requireJson().toString()).doesNotContain("price");
    }

    /** Bug 117. */
    @Test
    void acceptsTheVersionPrefixOfADateFormat() throws IOException {
        TestIndex index =
                createIndex(target, "format-prefix", "{'properties': {'year': {'type': 'date', 'format': '8yyyy'}}}");

        assertThat(index.send("PUT", "/_doc/1", "{'year': '2024'}").status()).isEqualTo(201);
    }

    /** Bug 161. */
    @Test
    void refusesAQueryThatWouldSkipAnUnmappedField() throws IOException {
        TestIndex index = createIndex(
                target, "unmapped", "{'properties': {'seller': {'properties': {'name': {'type': 'text'}}}}}");
        index.writeDocuments(
                "", 3, List.of("{'seller': {'name': 'Ann'}}", "{'seller': {'company': 'Acme'}}", "{}")::get);

        checkQueriesAreRefused(
                index, "{'multi_match': {'query': 'acme', 'fields': ['seller.*']}}", "{'exists': {'field': 'seller'}}");
    }

    /** Bug 231. */
    @Test
    void refusesAGeoQueryThatWouldIgnoreAFieldOfATemplate() throws IOException {
        TestIndex index = createIndex(
                target,
                "unmapped-geo",
                "{'dynamic_templates': [{'points': {'match': '*_location', 'mapping': {'type': 'geo_point'}}}]}");
        index.writeDocuments(
                "", 100, number -> "{'pickup_location': '" + (number < 90 ? "52.5,13.4" : "40.7,-74") + "'}");
        String query =
                "{'geo_distance': {'distance': '50km', 'pickup_location': '52.5,13.4', 'ignore_unmapped': true}}";

        checkQueriesAreRefused(index, query, query);
    }

    private static void checkQueriesAreRefused(TestIndex index, String countedQuery, String retainedQuery)
            throws IOException {
        int documentCount = index.countMatches("{'match_all': {}}");

        assertThat(index.read("POST", "/_count", "{'query': " + countedQuery + "}")
                        .status())
                .isEqualTo(400);
        assertThat(index.send("POST", "/_delete_by_query", "{'query': {'bool': {'must_not': " + retainedQuery + "}}}")
                        .status())
                .isEqualTo(400);

        index.refresh();
        assertThat(index.countMatches("{'match_all': {}}")).isEqualTo(documentCount);
    }

    /** Bug 216. */
    @Test
    void refusesScalarsAndUnknownFieldsInAStrictNestedField() throws IOException {
        TestIndex index = createIndex(
                target,
                "strict-nested",
                "{'dynamic': 'strict', 'properties': {'offers': {'type': 'nested', 'properties': {'shop': {'type': 'keyword'}}}}}");

        assertThat(index.send("POST", "/_doc", "{'offers': [{'shop': 'a'}, null]}")
                        .status())
                .isEqualTo(201);
        for (String value : List.of("'a'", "[1]", "{'shpo': 'a'}")) {
            assertThat(index.send("POST", "/_doc", "{'offers': " + value + "}").status())
                    .as(value)
                    .isEqualTo(400);
        }
    }

    /** Bug 217. */
    @Test
    void savesSourcesThatStartWithAByteOrderMark() throws IOException {
        TestIndex index = createIndex(target, "byte-order-mark", "{'properties': {'price': {'type': 'long'}}}");

        index.send("PUT", "/_doc/1", "\ufeff{'price':5}\r\n").requireJson();
        index.send("POST", "/_update/2", "\ufeff{'doc':{'price':5},'doc_as_upsert':true}")
                .requireJson();
        index.writeDocument("3", "\ufeff{'price':5}");

        assertThat(index.search("{}").findValues("_source"))
                .map(JsonNode::toString)
                .isEqualTo(Collections.nCopies(3, "{\"price\":5}"));
    }

    /** Bug 1550. Closing the cluster fails if a node has run out of heap. */
    @Test
    void refusesAScriptThatRepeatsALargeParameter() throws IOException {
        TestIndex index = createIndex(target, "repeated-parameter", "{}");
        index.writeDocument("1", "{'price': 1}");
        String script = IntStream.range(0, 32)
                .mapToObj(number -> "ctx._source.a" + number + "=params.p")
                .collect(joining(";"));
        String item = "{'update': {'_id': '1'}}\n{'script': {'source': '%s', 'params': {'p': '%s'}}}\n"
                .formatted(script, "x".repeat(1_900_000));

        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(index.send("POST", "/_bulk", item.repeat(2))
                            .requireJson()
                            .required("items"))
                    .map(result -> result.requiredAt("/update/status").asInt())
                    .containsExactly(400, 400);
        }
    }

    /** Bug 1555. */
    @Test
    void keepsASaleAfterAReplayBesideAnUnrelatedDottedKey() throws IOException {
        checkReplayKeepsSale(
                "replay-unrelated",
                "{'sale': {'buyer': {}}, '9.5': 1}",
                "ctx._source.sale.buyer.name = `anna`",
                "{'script': {'source': 'ctx._source.sale = params.sale', 'params': {'sale': {}}}}");
    }

    /** Bug 1630. */
    @Test
    void keepsASaleAfterAReplayThatAssignsADottedKeyOfAClearedParent() throws IOException {
        checkReplayKeepsSale(
                "replay-cleared", "{'stock': {'9.5': 1}}", "ctx._source.stock[`9.5`] = 0", "{'doc': {'stock': null}}");
    }

    /** Sends three updates twice. In {@code saleStatement}, a backtick stands for the script's single quote. */
    private void checkReplayKeepsSale(String name, String source, String saleStatement, String lastUpdate)
            throws IOException {
        TestIndex index = createIndex(target, name, "{}");
        index.writeDocument("1", source);
        String sale = ("{'script': 'ctx._source.state = `sold`; " + saleStatement + "'}").replace("`", "\\u0027");

        for (int pass = 0; pass < 2; pass++) {
            for (String update : List.of("{'doc': {'state': 'open'}}", sale, lastUpdate)) {
                index.send("POST", "/_update/1?refresh=true", update).requireJson();
            }
        }

        assertThat(index.fetchSource("1").required("state").asString()).isEqualTo("sold");
    }
}
