package dev.tidemark.gateway.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NestedQueryTest {
    private static SmallIndex index;

    @BeforeAll
    static void createIndex() throws IOException {
        index = new SmallIndex(
                """
                {'mappings': {'properties': {'title': {'type': 'text'}, 'seller': {'properties': {'name': {'type': 'keyword'}}},
                  'v': {'type': 'nested', 'properties': {'size': {'type': 'keyword'}, 'stock': {'type': 'boolean'}, 'price': {'type': 'float'},
                    'color': {'type': 'text'}, 'address': {'type': 'ip'}, 'shops': {'type': 'nested'}}}}}}""",
                List.of(
                        "{'title': 'coat', 'v': [{'size': 'M', 'stock': true, 'price': 25, 'color': 'dark red'}]}",
                        "{'v': [{'size': 'M', 'stock': false, 'price': 20, 'color': 'dark'}, {'size': 'L', 'stock': true, 'price': 10, 'color': 'red'}]}",
                        "{'v': {'size': ['S', 'M'], 'stock': true, 'price': 30, 'color': ['dark', 'red']}}",
                        "{'v': [{}, null, {'shops': {'a': 1}}]}",
                        "{'v': {'unmapped': 1}}",
                        "{'v': []}"));
    }

    @AfterAll
    static void closeIndex() {
        index.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            {'bool': {'filter': [{'term': {'v.size': 'M'}}, {'term': {'v.stock': true}}, {'range': {'v.price': {'lt': 30}}}]}}; [1]
            {'bool': {'must_not': {'term': {'v.size': 'M'}}}}; [2, 4, 5]
            {'bool': {'should': [{'term': {'v.size': 'L'}}, {'term': {'v.stock': false}}, {'term': {'v.price': 20}}], 'minimum_should_match': 3}}; []
            {'match': {'v.color': {'query': 'dark red', 'operator': 'and'}}}; [1, 3]
            {'match_phrase': {'v.color': 'dark red'}}; [1]
            {'match_all': {}}; [1, 2, 3, 4, 5]
            {'exists': {'field': 'v'}}; [1, 2, 3, 5]
            {'match': {'title': 'coat'}}; []
            """)
    void matchesWithinOneObject(String query, String expectedIds) {
        assertThat(index.searchIds(createNested(query, "avg")).stream().sorted().toList())
                .hasToString(expectedIds);
    }

    @ParameterizedTest
    @CsvSource({"avg, 2.5", "sum, 5", "max, 3", "min, 2", "none, 0"})
    void combinesTheScoresOfTheMatchingObjects(String scoreMode, double expectedScore) {
        String query =
                "{'bool': {'should': [{'term': {'v.size': {'value': 'L', 'boost': 3}}}, {'term': {'v.price': {'value': 20, 'boost': 2}}}]}}";
        assertThat(index.searchScores(createNested(query, scoreMode))).containsExactly(expectedScore);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            {'fuzzy': {'v.color': 'red'}}; [fuzzy]
            {'function_score': {}}; [function_score]
            {'nested': {'path': 'v.shops', 'query': {'match_all': {}}}}; unsupported query [nested]
            {'bool': {'must_not': {'match': {'v.color': {'query': 'red', 'fuzziness': 1}}}}}; [fuzziness]
            {'match_phrase': {'v.color': {'query': 'dark red', 'slop': 1}}}; [slop]
            {'term': {'_id': '1'}}; [_id]
            {'term': {'v.unmapped': 1}}; [v.unmapped] is not in the mapping
            {'term': {'v.address': '::1'}}; unsupported field type [ip]
            {'term': {'v.shops.a': 1}}; one level
            {'multi_match': {'query': 'red', 'fields': ['v.co*']}}; pattern [v.co*]
            """)
    void refusesWhatAnObjectCannotBeTestedAgainst(String query, String expectedReason) {
        index.assertRefused("{'query': " + createNested(query, "avg") + "}", expectedReason);
    }

    @Test
    void refusesOtherPathsAndParameters() {
        String search = "{'query': {'nested': {'path': '%s', 'query': {'match_all': {}}%s}}}";
        index.assertRefused(search.formatted("absent", ""), "failed to find nested object under path [absent]");
        index.assertRefused(search.formatted("seller", ", 'ignore_unmapped': true"), "not of nested type");
        index.assertRefused(search.formatted("v.shops", ", 'ignore_unmapped': true"), "one level");
        index.assertRefused(search.formatted("v", ", 'inner_hits': {}"), "inner_hits");
        index.assertRefused("{'sort': 'v.price'}", "only a [nested] query can read it");
        assertThat(index.executeSearch(search.formatted("absent", ", 'ignore_unmapped': true"))
                        .at("/hits/hits"))
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            {'type': 'nested', 'include_in_parent': true}; [include_in_parent]
            {'type': 'keyword', 'store': true, 'index': false, 'doc_values': false}; [v.shipping]
            """)
    void refusesExistsOfAnObjectWhoseValuesAreNotAllIndexed(String shippingMapping, String expectedReason)
            throws IOException {
        try (SmallIndex offers =
                new SmallIndex("", "'v': {'type': 'nested', 'properties': {'shipping': " + shippingMapping + "}}")) {
            offers.assertRefused(
                    "{'query': " + createNested("{'exists': {'field': 'v'}}", "avg") + "}", expectedReason);
        }
    }

    @Test
    void matchesExistsOfTheParentOfItsPath() throws IOException {
        try (SmallIndex shops = new SmallIndex(
                "",
                "'shop.v': {'type': 'nested', 'properties': {'size': {'type': 'keyword'}}}",
                "{'shop': {'v': [{'size': 'M'}]}}",
                "{'shop': {'v': [{}]}}")) {
            String query = "{'nested': {'path': 'shop.v', 'query': {'exists': {'field': '%s'}}}}";
            assertThat(shops.searchIds(query.formatted("shop"))).containsExactly(1);
            assertThat(shops.searchIds(query.formatted("sho"))).isEmpty();
        }
    }

    @Test
    void findsTheUnmappedValuesThatATemplateCopies() throws IOException {
        try (SmallIndex variants = new SmallIndex(
                """
                {'mappings': {'dynamic_templates': [{'t': {'path_match': 'v.*', 'mapping': {'copy_to': 'all'}}}],
                  'properties': {'all': {'type': 'text'},
                    'v': {'type': 'nested', 'properties': {'size': {'type': 'keyword'}, 'raw': {'dynamic': false}}}}}}""",
                List.of(
                        "{'v': [{'size': 'M'}, {'color': 'red'}]}",
                        "{'v': {'trim': {'colors': ['blue', 'red']}}}",
                        "{'v': {'size': 'red'}}",
                        "{'v': {'raw': {'color': 'red'}}}"))) {
            assertThat(variants.searchIds("{'match': {'all': 'red'}}")).containsExactlyInAnyOrder(1, 2);
            assertThat(variants.searchIds(createNested("{'exists': {'field': 'v'}}", "avg")))
                    .containsExactlyInAnyOrder(1, 2, 3);
        }
    }

    private static String createNested(String query, String scoreMode) {
        return "{'nested': {'path': 'v', 'score_mode': '" + scoreMode + "', 'query': " + query + "}}";
    }
}
