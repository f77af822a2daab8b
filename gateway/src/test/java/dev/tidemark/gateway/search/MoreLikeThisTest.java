package dev.tidemark.gateway.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MoreLikeThisTest {
    private static SmallIndex index;

    @BeforeAll
    static void createIndex() throws IOException {
        index = new SmallIndex(
                """
                {'mappings': {'_source': {'excludes': ['note']},
                  'properties': {'title': {'type': 'text'}, 'note': {'type': 'text'}, 'brand': {'type': 'keyword'}, 'price': {'type': 'long'}}}}""",
                List.of(
                        "{'title': 'red wool coat', 'brand': 'Acme', 'note': 'secret'}",
                        "{'title': 'wool coat'}",
                        "{'title': 'blue coat', 'note': 'secret'}",
                        "{'title': 'lamp', 'brand': 'Acme'}"));
    }

    @AfterAll
    static void closeIndex() {
        index.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            'fields': ['title'], 'like': {'_id': '1'}; [2, 3]
            'fields': ['title'], 'like': {'_id': '1'}, 'include': true, 'max_query_terms': 2; [1, 2]
            'fields': ['title'], 'like': {'_id': '1'}, 'unlike': {'_id': '3'}; [2]
            'fields': ['title'], 'like': 'Wool coat', 'minimum_should_match': '100%'; [1, 2]
            'fields': ['title'], 'like': {'_id': 'absent'}; []
            'fields': ['note'], 'like': {'_id': '1'}; []
            'like': {'_id': 4}; [1]
            'like': {'doc': {'brand': 'Acme'}}; [1, 4]
            """)
    void findsTheDocumentsWithTheSelectedTerms(String parameters, String expectedIds) {
        assertThat(index.searchIds(createQuery(parameters)).stream().sorted().toList())
                .hasToString(expectedIds);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            'like': 'coat'; [fields]
            'fields': ['title']; [like]
            'fields': ['price'], 'like': '1'; field [price] of type [long]
            'like': {'_id': '1', '_index': 'other'}; [_index] [other]
            'like': {'_id': '1', 'per_field_analyzer': {}}; per_field_analyzer
            'like': {'doc': {'price': 'low'}}; failed to parse field [price]
            """)
    void refusesInvalidAndUnsupportedParameters(String parameters, String expectedReason) {
        index.assertRefused("{'query': " + createQuery(parameters) + "}", expectedReason);
    }

    @Test
    void limitsTheDocumentsAndTheTerms() {
        String ids =
                IntStream.range(0, 101).mapToObj(id -> "{'_id': " + id + "}").collect(Collectors.joining(","));
        index.assertRefused("{'query': " + createQuery("'like': [" + ids + "]") + "}", "more than 100 documents");
        String words = IntStream.range(0, 20_000).mapToObj(word -> "w" + word).collect(Collectors.joining(" "));
        index.assertRefused(
                "{'query': " + createQuery("'like': {'doc': {'title': '" + words + "'}}") + "}", "candidate terms");
    }

    @Test
    void refusesADocumentWhoseParsingExhaustsTheSteps() {
        String prices = "1,".repeat(2_000_000) + "1";
        index.assertRefused(
                "{'query': " + createQuery("'like': {'doc': {'title': 'coat', 'price': [" + prices + "]}}") + "}",
                "steps");
    }

    @Test
    void fetchesADocumentBelowAnAggregationWithTheNameOfTheQuery() {
        String search = "{'aggs': {'more_like_this': {'filter': "
                + createQuery("'fields': ['title'], 'like': {'_id': '1'}") + "}}}";
        assertThat(index.executeSearch(search)
                        .at("/aggregations/more_like_this/doc_count")
                        .asInt())
                .isEqualTo(2);
    }

    private static String createQuery(String parameters) {
        return "{'more_like_this': {'min_term_freq': 1, 'min_doc_freq': 1, " + parameters + "}}";
    }
}
