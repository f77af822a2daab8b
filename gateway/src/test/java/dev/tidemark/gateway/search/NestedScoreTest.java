package dev.tidemark.gateway.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With one object per document, a {@code nested} field gives the scores and highlights of an {@code object} field. */
class NestedScoreTest {
    private static SmallIndex createIndex(String type) throws IOException {
        return new SmallIndex(
                "'number_of_shards': 1, 'analysis.analyzer.repeating': {'tokenizer': 'standard', 'filter': ['keyword_repeat', 'porter_stem']}",
                """
                'title': {'type': 'text'}, 'variants': {'type': '%s', 'dynamic': false, 'properties': {
                  'note': {'type': 'text', 'analyzer': 'repeating'}, 'size': {'type': 'keyword'},
                  'sold': {'type': 'boolean', 'index': false}}}""".formatted(type),
                "{'title': 'wool coat', 'variants': [{'note': 'pure wool', 'size': 'M', 'sold': true}]}",
                "{'title': 'scarf', 'variants': [{'note': 'silk with wool lining', 'size': 'L', 'sold': true}]}",
                "{'title': 'hat', 'variants': [{'note': 'felt', 'size': 'M', 'sold': false}]}");
    }

    private static String nestQuery(String query) {
        return "{'nested': {'path': 'variants', 'query': " + query + "}}";
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'match': {'variants.note': 'wool'}}",
                "{'term': {'variants.sold': true}}",
                "{'match': {'variants.sold': true}}",
                "{'range': {'variants.sold': {'gt': false}}}"
            })
    void scoresAsAnObject(String query) throws IOException {
        try (SmallIndex nested = createIndex("nested");
                SmallIndex object = createIndex("object")) {
            assertThat(nested.searchScores(nestQuery(query)))
                    .hasSize(2)
                    .containsExactly(object.searchScores(query), within(1e-6));
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'fields': {'*': {}}}",
                "{'fields': {'variants.*': {}}}",
                "{'fields': {'variants.note': {}}}",
                "{'fields': {'title': {}}, 'require_field_match': false}"
            })
    void highlightsAsAnObject(String highlight) throws IOException {
        String query = "{'bool': {'must': [{'match': {'variants.note': 'wool'}}, {'term': {'variants.size': 'M'}}]}}";
        String body = "{'query': %s, 'highlight': " + highlight + "}";
        try (SmallIndex nested = createIndex("nested");
                SmallIndex object = createIndex("object")) {
            assertThat(nested.executeSearch(body.formatted(nestQuery(query))).findValues("highlight"))
                    .hasSize(1)
                    .isEqualTo(object.executeSearch(body.formatted(query)).findValues("highlight"));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"variants", "_seq_no.update", "unmapped"})
    void factorOfANameWithoutAFieldIsItsMissingValue(String name) throws IOException {
        try (SmallIndex index = createIndex("nested")) {
            assertThat(index.searchScores(
                            "{'function_score': {'field_value_factor': {'field': '" + name + "', 'missing': 7}}}"))
                    .containsExactly(7, 7, 7);
        }
    }
}
