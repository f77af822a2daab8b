package dev.tidemark.gateway.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SearchParametersTest {
    private static SmallIndex index;

    @BeforeAll
    static void createIndex() throws IOException {
        index = new SmallIndex(
                "",
                "'price': {'type': 'double'}, 'location': {'type': 'geo_point'}, 'boost': {'type': 'keyword'}, 'created': {'type': 'date'}",
                "{'price': 1, 'location': '48.86,2.35', 'boost': 'a', 'created': '2024-01-01'}",
                "{'price': 2, 'location': '52.37,4.9', 'boost': 'a', 'created': '2024-02-01'}",
                "{'price': 3, 'location': '48.21,16.37', 'boost': 'b'}");
    }

    @AfterAll
    static void closeIndex() {
        index.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            {'geo_bounding_box': {'location': {'top_left': 'u1', 'bottom_right': 'u2'}}} | [1, 2, 3]
            {'geo_bounding_box': {'location': {'top_right': 'u3', 'bottom_left': 'u0'}}} | [1, 2, 3]
            {'geo_bounding_box': {'location': {'top_left': 'u1', 'bottom_right': 'u1'}}} | [2]
            {'range': {'price': {'gte': 2, 'include_lower': false}}}                     | [3]
            {'range': {'price': {'include_lower': false, 'gte': 2}}}                     | [2, 3]
            {'range': {'price': {'lt': 2, 'include_upper': true}}}                       | [1, 2]
            {'range': {'price': {'gte': 2, 'lte': 'Infinity'}}}                          | [2, 3]
            {'match': {'_id': {'query': '2', 'operator': 'or'}}}                         | [2]
            """)
    void matchesAsOpenSearchDoes(String query, String expectedIds) {
        assertThat(index.searchIds(query)).hasToString(expectedIds);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            {'collapse': {'field': 'boost', 'inner_hits': {'name': 'all'}}}            | [1, 1, 2, 3, 3]
            {'collapse': {'field': 'boost'}, 'docvalue_fields': ['boost', 'boos*']}    | [1, 3]
            {'size': 0, 'aggs': {'a': {'aggs': {'t': {'top_hits': {}}}, 'date_histogram': {'field': 'created', 'calendar_interval': 'month', 'format': 'yyyy', 'keyed': true}}}} | [2]
            """)
    void composesASearchWithAmbiguousNames(String body, String expectedIds) {
        assertThat(index.executeSearch(body).findValuesAsString("_id")).hasToString(expectedIds);
    }

    @Test
    void refusesADeeplyNestedRegularExpression() {
        index.assertRefused(
                "{'aggs': {'a': {'terms': {'field': 'boost', 'include': '%s'}}}}".formatted("(".repeat(1000)),
                "opening parentheses");
    }

    @Test
    void refusesADeeplyNestedDateFormat() {
        index.assertRefused(
                "{'aggs': {'a': {'max': {'field': 'created', 'format': '%syyyy'}}}}".formatted("[".repeat(7000)),
                "optional sections");
    }

    @Test
    void takesNoBlankLineForASearch() {
        assertThat(ReadRequests.parseMultiSearch("items", Map.of(), "{}\n{}\n\n\n".getBytes(UTF_8)))
                .hasSize(1);
        assertThatThrownBy(() -> ReadRequests.parseMultiSearch("items", Map.of(), "{}\n\n{}\n{}\n".getBytes(UTF_8)))
                .hasMessageContaining("line 2");
    }

    /** The analyzer emits "red" twice at one position, so the phrase is twice as frequent as "shoes". */
    @Test
    void keepsTheBestHitsOfAPhraseWhoseFirstTermRepeatsAtAPosition() throws IOException {
        List<String> sources = IntStream.rangeClosed(1, 20_000)
                .mapToObj(id ->
                        id == 12_000 ? "{'title': 'red shoes'}" : "{'title': 'red shoes with white laces in a box'}")
                .toList();
        try (SmallIndex shoes = new SmallIndex("""
                {'settings': {'number_of_shards': 1, 'analysis': {'analyzer': {'stems':
                   {'tokenizer': 'standard', 'filter': ['keyword_repeat', 'porter_stem']}}}},
                 'mappings': {'properties': {'title': {'type': 'text', 'analyzer': 'stems', 'search_analyzer': 'standard'}}}}""", sources)) {
            String query = "{'match_phrase': {'title': 'red shoes'}}";
            assertThat(shoes.searchIds(query)).startsWith(12_000);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            ['location.*'] | {'lat': 1, 'lon': 2}
            ['location.lat', 'location.lon'] | {'lat': 1, 'lon': 2}
            ['*.type'] | {'type': 'Point', 'coordinates': [1, 2]}
            """)
    void highlightsADocumentWhosePointTheMappingPartlyExcludes(String excludes, String location) throws IOException {
        try (SmallIndex listings = new SmallIndex(
                """
                {'mappings': {'_source': {'excludes': %s},
                  'properties': {'location': {'type': 'geo_point'}, 'title': {'type': 'text'}}}}""".formatted(excludes), List.of("{'location': %s, 'title': 'wool'}".formatted(location)))) {
            assertThat(listings.executeSearch(
                                    "{'query': {'match': {'title': 'wool'}}, 'highlight': {'fields': {'title': {}}}}")
                            .at("/hits/hits/0/highlight/title"))
                    .hasToString("[\"<em>wool</em>\"]");
        }
    }
}
