package dev.tidemark.gateway.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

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
}
