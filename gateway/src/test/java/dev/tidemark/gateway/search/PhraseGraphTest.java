package dev.tidemark.gateway.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Phrases whose analyzer has multi-word synonyms, and several tokens at other positions. */
class PhraseGraphTest {
    private static SmallIndex createIndex(String laterFilter) throws IOException {
        return new SmallIndex(
                """
                'number_of_shards': 1, 'analysis': {
                  'filter.graph': {'type': 'synonym_graph', 'synonyms': ['nyc, new york', 'coat, jacket', 'red, crimson, ruby']},
                  'filter.grams': {'type': 'ngram', 'min_gram': 3, 'max_gram': 4, 'preserve_original': true},
                  'analyzer.default_search': {'tokenizer': 'standard', 'filter': ['graph', '%s']}}""".formatted(laterFilter),
                "'title': {'type': 'text'}",
                "{'title': 'vintage new york leather jacket'}",
                "{'title': 'vintage nyc leather coat'}",
                "{'title': 'vintage new leather coat'}",
                "{'title': 'vintage nyc york leather coat'}",
                "{'title': 'new york" + " ruby".repeat(8) + " jackets'}");
    }

    @Test
    void doesNotMultiplyTheNGramsOfWords() throws IOException {
        try (SmallIndex index = createIndex("grams")) {
            assertThat(index.searchIds("{'match_phrase': {'title': 'vintage nyc leather jacket'}}"))
                    .containsExactlyInAnyOrder(1, 2);
        }
    }

    @Test
    void completesTheLastWordOfAGraphBeforeASpace() throws IOException {
        try (SmallIndex index = createIndex("lowercase")) {
            assertThat(index.searchIds("{'match_bool_prefix': {'title': {'query': 'nyc jack ', 'operator': 'and'}}}"))
                    .containsExactlyInAnyOrder(1, 5);
        }
    }

    @Test
    void multipliesOnlyTheSynonymsOfSeveralWords() throws IOException {
        try (SmallIndex index = createIndex("lowercase")) {
            assertThat(index.searchIds("{'match_phrase_prefix': {'title': 'nyc" + " red".repeat(8) + " coat'}}"))
                    .containsExactly(5);
            index.assertRefused(
                    "{'query': {'match_phrase': {'title': '" + "nyc ".repeat(40) + "'}}}", "limits.max_clause_count");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            the wardrobe; 1 2 3 4
            closet; 1 2 3 4
            buy the wardrobe now; 3 4
            buy closet now; 3 4
            plug in; 5 6 7
            addon; 5 6 7
            addon cable; 7
            made in; 8 9
            the origin; 8 9
            """)
    void findsSynonymsThatBeginOrEndWithAStopWord(String text, String expectedIds) throws IOException {
        try (SmallIndex index = new SmallIndex(
                """
                'number_of_shards': 1, 'analysis': {
                  'filter.graph': {'type': 'synonym_graph', 'synonyms': ['the wardrobe, closet', 'plug in, addon', 'made in, the origin']},
                  'analyzer.default': {'tokenizer': 'standard', 'filter': 'stop'},
                  'analyzer.default_search': {'tokenizer': 'standard', 'filter': ['graph', 'stop']}}""",
                "'title': {'type': 'text'}",
                Stream.of(
                                "the wardrobe",
                                "closet",
                                "buy the wardrobe now",
                                "buy closet now",
                                "plug in",
                                "addon",
                                "plug in cable",
                                "made in",
                                "the origin")
                        .map(title -> "{'title': '" + title + "'}")
                        .toArray(String[]::new))) {
            for (String query : List.of(
                    "{'match': {'title': {'query': '%s', 'operator': 'and'}}}",
                    "{'match_bool_prefix': {'title': {'query': '%s', 'operator': 'and'}}}",
                    "{'match_phrase': {'title': '%s'}}",
                    "{'match_phrase': {'title': {'query': '%s', 'slop': 1}}}",
                    "{'match_phrase_prefix': {'title': '%s'}}")) {
                assertThat(index.searchIds(query.formatted(text)))
                        .as(query)
                        .map(Object::toString)
                        .containsExactlyInAnyOrder(expectedIds.split(" "));
            }
        }
    }

    private static SmallIndex createAcronymIndex(String synonym) throws IOException {
        return new SmallIndex(
                """
                'number_of_shards': 1, 'analysis': {
                  'filter.graph': {'type': 'synonym_graph', 'synonyms': ['it, %s']},
                  'analyzer.default': {'tokenizer': 'standard', 'filter': 'stop'},
                  'analyzer.default_search': {'tokenizer': 'standard', 'filter': ['graph', 'stop']}}""".formatted(synonym),
                "'title': {'type': 'text'}",
                "{'title': 'it manager'}",
                "{'title': '" + synonym + " manager'}",
                "{'title': 'cook'}");
    }

    @ParameterizedTest
    @ValueSource(strings = {"'operator': 'and'", "'minimum_should_match': '100%'"})
    void doesNotRequireTheSynonymsOfAStopWord(String parameter) throws IOException {
        try (SmallIndex index = createAcronymIndex("information technology")) {
            assertThat(index.searchIds("{'match': {'title': {'query': 'it manager', " + parameter + "}}}"))
                    .containsExactlyInAnyOrder(1, 2);
            assertThat(index.searchIds("{'match': {'title': {'query': 'it', " + parameter + "}}}"))
                    .containsExactly(2);
        }
    }

    private static final List<String> QUERIES_OF_ALL_WORDS = List.of(
            "{'match': {'title': {'query': '%s', 'operator': 'and'}}}",
            "{'match': {'title': {'query': '%s', 'minimum_should_match': '100%%'}}}",
            "{'match_bool_prefix': {'title': {'query': '%s', 'operator': 'and'}}}",
            "{'simple_query_string': {'query': '%s', 'fields': ['title'], 'default_operator': 'and'}}",
            "{'simple_query_string': {'query': '%s', 'fields': ['title'], 'minimum_should_match': '100%%'}}",
            "{'match_phrase': {'title': '%s'}}",
            "{'match_phrase': {'title': {'query': '%s', 'slop': 1}}}",
            "{'match_phrase_prefix': {'title': '%s'}}");

    /** A stop word matches any word. Its synonym, if the text has that, is required. */
    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            synonym_graph; it, tech; it manager; 1 2 3 4 5
            synonym_graph; it, tech; senior it manager; 5
            synonym_graph; it, sales; it; 4
            synonym_graph; it, tech; tech manager; 2
            synonym_graph; it => it, tech; it manager; 1 2 3 4 5
            synonym_graph; it => tech; it manager; 2
            synonym_graph; it, tech, information technology; it manager; 1 2 3 4 5
            synonym_graph; it, tech, information technology; senior it manager; 5
            synonym_graph; it, tech, information technology; tech manager; 2 3
            synonym_graph; it, information technology; it manager; 1 2 3 4 5
            synonym_graph; it, information technology; information technology manager; 3
            synonym_graph; as is, tech, information technology; tech manager; 2 3
            synonym_graph; as is, tech; tech manager; 2
            synonym; it, tech; it manager; 1 2 3 4 5
            synonym; it, tech; tech manager; 2
            synonym; it, information technology; manager of it; 1 2 3 4 5
            synonym; it, information technology; it manager; 1 2 3 4 5
            synonym; it, information technology department; it manager; 1 2 3 4 5
            synonym; it, information technology department; manager it; 1 2 3 4 5
            synonym; it => information technology; it; 3
            """)
    void omitsOnlyTheStopWordsOfTheText(String filterType, String rule, String text, String expectedIds)
            throws IOException {
        try (SmallIndex index = createManagerIndex(filterType, rule, "'stop'")) {
            for (String query : QUERIES_OF_ALL_WORDS) {
                assertThat(index.searchIds(query.formatted(text)))
                        .as(query)
                        .map(Object::toString)
                        .containsExactlyInAnyOrder(expectedIds.split(" "));
            }
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            it, information technology', 'boss => sales; it boss; 4
            it, tech', 'boss => manager sales; it boss; 4
            boss => manager senior sales; boss in; 4
            """)
    void requiresTheSynonymsOfAnotherWordBesideAStopWord(String rules, String text, int expectedId) throws IOException {
        try (SmallIndex index = createManagerIndex("synonym", rules, "'stop'")) {
            assertThat(index.searchIds("{'match': {'title': {'query': '" + text + "', 'operator': 'and'}}}"))
                    .contains(expectedId)
                    .doesNotContain(1, 2, 5);
        }
    }

    @Test
    void requiresTheSynonymOfAStopWordThatIsIndexedWithIt() throws IOException {
        try (SmallIndex index = createManagerIndex("synonym", "it, tech", "['synonyms', 'stop']")) {
            for (String query : QUERIES_OF_ALL_WORDS) {
                assertThat(index.searchIds(query.formatted("it manager")))
                        .as(query)
                        .containsExactlyInAnyOrder(1, 2, 5);
            }
        }
    }

    private static SmallIndex createManagerIndex(String filterType, String rule, String indexFilters)
            throws IOException {
        return new SmallIndex(
                """
                'number_of_shards': 1, 'analysis': {
                  'filter.synonyms': {'type': '%s', 'synonyms': ['%s']},
                  'analyzer.default': {'tokenizer': 'standard', 'filter': %s},
                  'analyzer.default_search': {'tokenizer': 'standard', 'filter': ['synonyms', 'stop']}}""".formatted(filterType, rule, indexFilters),
                "'title': {'type': 'text'}",
                "{'title': 'it manager'}",
                "{'title': 'tech manager'}",
                "{'title': 'information technology manager'}",
                "{'title': 'sales manager'}",
                "{'title': 'senior it manager'}",
                "{'title': 'cook'}");
    }
}
