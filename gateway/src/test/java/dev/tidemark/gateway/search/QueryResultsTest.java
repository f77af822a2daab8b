package dev.tidemark.gateway.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.time.LocalDate;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The expected scores are those of OpenSearch 3.5. */
class QueryResultsTest {
    private static SmallIndex createIndex(String... sources) throws IOException {
        return new SmallIndex("""
                'number_of_shards': 1,
                'analysis': {'filter': {'graph': {'type': 'synonym_graph', 'synonyms': ['ny, new york', 'tv, tv set']}},
                             'analyzer': {'synonyms': {'tokenizer': 'standard', 'filter': ['graph']}}}""", """
                'title': {'type': 'text'}, 'note': {'type': 'text'}, 'brand': {'type': 'keyword'},
                'brand_code': {'type': 'keyword', 'index': false}, 'created': {'type': 'date'}, 'stars': {'type': 'byte'},
                'location': {'type': 'geo_point'}""", sources);
    }

    @Test
    void matchesTheComplementOfRepeatedNegativeClauses() throws IOException {
        try (SmallIndex index = createIndex("{'brand': 'x', 'title': 'used'}", "{'brand': 'y'}")) {
            for (String clauses : List.of(
                    "{'term': {'brand': 'x'}}, {'term': {'brand': 'x'}}",
                    "{'match': {'title': 'Used'}}, {'match': {'title': 'used'}}")) {
                String negation = "{'bool': {'must_not': [" + clauses + "]}}";
                assertThat(index.searchIds(negation)).containsExactly(2);
                assertThat(index.searchIds("{'bool': {'must_not': " + negation + "}}"))
                        .containsExactly(1);
            }
            assertThat(index.searchIds("{'bool': {'must_not': [{'term': {'a': 1}}, {'term': {'b': 1}}]}}"))
                    .containsExactly(1, 2);
        }
    }

    @Test
    void blendsCrossFieldsStatisticsWithinEachFieldsDocumentCount() throws IOException {
        String query = "{'multi_match': {'query': 'wool', 'type': 'cross_fields', 'fields': ['title', 'note']}}";
        String title = "{'title': 'wool'}";
        try (SmallIndex index = createIndex("{'note': 'wool'}", title, title, title)) {
            assertThat(index.searchIds(query)).containsExactly(2, 3, 4, 1);
            assertThat(index.searchScores(query))
                    .containsExactly(new double[] {0.4458315, 0.4458315, 0.4458315, 0.1307646}, within(1e-6));
        }
        try (SmallIndex index = createIndex(title)) {
            assertThat(index.searchIds(query)).containsExactly(1);
        }
    }

    /** OpenSearch merges some such clauses into one with a boost, which {@code replace} then discards. */
    @Test
    void addsTheScoresOfEqualFunctionScoreClauses() throws IOException {
        String clause = "{'function_score': {'weight': 3, 'boost_mode': 'replace'}}";
        try (SmallIndex index = createIndex("{'title': 'wool'}")) {
            assertThat(index.searchScores("{'bool': {'should': [" + clause + ", " + clause + "]}}"))
                    .containsExactly(6);
        }
    }

    @Test
    void expandsMultiWordSynonymsAcrossFields() throws IOException {
        try (SmallIndex index = createIndex(
                "{'title': 'ny pizza'}", "{'title': 'york new pizza'}", "{'title': 'pizza', 'note': 'new york'}")) {
            assertThat(index.searchIds("""
                    {'multi_match': {'query': 'ny pizza', 'type': 'cross_fields', 'operator': 'and',
                                     'analyzer': 'synonyms', 'fields': ['title', 'note']}}""")).containsExactlyInAnyOrder(1, 3);
        }
    }

    @Test
    void groupsAllFieldTypesUnderAnExplicitAnalyzer() throws IOException {
        try (SmallIndex index = createIndex("{'brand': 'nike', 'title': 'coat', 'stars': 5}", "{'title': 'coat'}")) {
            assertThat(index.searchIds("""
                    {'multi_match': {'query': 'nike coat 5', 'type': 'cross_fields', 'operator': 'and', 'lenient': true,
                                     'analyzer': 'standard', 'fields': ['brand', 'title', 'stars']}}""")).containsExactly(1);
        }
    }

    @Test
    void matchesANegatedWordIfNoFieldIsMapped() throws IOException {
        try (SmallIndex index = createIndex("{'title': 'coat'}")) {
            assertThat(index.searchIds("{'simple_query_string': {'query': '-new', 'fields': ['absent']}}"))
                    .containsExactly(1);
        }
    }

    @Test
    void sortsTheDocValuesOfGeoPointsAsText() throws IOException {
        try (SmallIndex index = createIndex("{'location': ['9,0', '45,0']}")) {
            assertThat(index.executeSearch("{'docvalue_fields': ['location']}")
                            .requiredAt("/hits/hits/0/fields/location/0")
                            .asString())
                    .isEqualTo("45.0, 0.0");
        }
    }

    @Test
    void doesNotApplyPatternReplaceToAPrefix() throws IOException {
        try (SmallIndex index = new SmallIndex(
                "'analysis': {'filter': {'single': {'type': 'pattern_replace', 'pattern': 'oo', 'replacement': 'o'}},"
                        + " 'analyzer': {'default_search': {'tokenizer': 'standard', 'filter': ['single']}}}",
                "'title': {'type': 'text'}",
                "{'title': 'woollen'}")) {
            assertThat(index.searchIds("{'simple_query_string': {'query': 'wool*'}}"))
                    .containsExactly(1);
        }
    }

    @Test
    void doesNotTakeAnEmptyTextForFalse() throws IOException {
        try (SmallIndex index = new SmallIndex(
                "'number_of_shards': 1", "'sold': {'type': 'boolean'}", "{'sold': false}", "{'sold': ''}")) {
            assertThat(index.searchIds("{'multi_match': {'query': ''}}")).isEmpty();
            assertThat(index.searchIds("{'multi_match': {'query': 'false'}}")).containsExactly(1, 2);
        }
    }

    @Test
    void appliesAFieldsBoostToItsZeroTermsQuery() throws IOException {
        try (SmallIndex index = createIndex("{'title': 'coat'}")) {
            assertThat(index.searchScores(
                            "{'multi_match': {'query': '?', 'fields': ['title^2'], 'zero_terms_query': 'all'}}"))
                    .containsExactly(2.0);
        }
    }

    @Test
    void expandsFieldPatternsToFieldsWithOnlyDocValues() throws IOException {
        try (SmallIndex index = createIndex("{'brand_code': 'x'}")) {
            assertThat(index.searchIds("{'multi_match': {'query': 'x', 'fields': ['brand*']}}"))
                    .containsExactly(1);
        }
    }

    @Test
    void usesTheLastBoostOfARepeatedField() throws IOException {
        try (SmallIndex index = createIndex("{'brand': 'x'}")) {
            assertThat(index.searchScores("{'multi_match': {'query': 'x', 'fields': ['brand^2', 'brand^3']}}"))
                    .containsExactly(3);
            assertThat(index.searchScores("{'multi_match': {'query': 'x', 'fields': ['brand^2', 'br*^3']}}"))
                    .containsExactly(6);
        }
    }

    @Test
    void scoresAllSynonymsOfAPhraseWithTheSameWeight() throws IOException {
        try (SmallIndex index = createIndex(
                "{'title': 'ny pizza'}", "{'title': 'new york pizza'}", "{'title': 'pizza ny'}", "{'title': 'ny'}")) {
            String query = "{'match_phrase': {'title': {'query': 'ny pizza', 'analyzer': 'synonyms'}}}";
            assertThat(index.searchIds(query)).containsExactly(1, 2);
            assertThat(index.searchScores(query)).containsExactly(new double[] {1.4187707, 1.1778474}, within(1e-6));
        }
    }

    @Test
    void matchesAPhraseThroughASynonymThatExtendsAnother() throws IOException {
        try (SmallIndex index = createIndex("{'title': 'old tv stand'}", "{'title': 'old tv set stand'}")) {
            assertThat(index.searchIds(
                            "{'match_phrase': {'title': {'query': 'old tv stand', 'analyzer': 'synonyms'}}}"))
                    .containsExactlyInAnyOrder(1, 2);
        }
    }

    @Test
    void matchesMisspelledAndIncompleteWords() throws IOException {
        try (SmallIndex index =
                createIndex("{'title': 'wool coat'}", "{'title': 'wool boat'}", "{'title': 'coast wool'}")) {
            assertThat(index.searchIds("{'match': {'title': {'query': 'caot', 'fuzziness': 'AUTO'}}}"))
                    .containsExactly(1);
            assertThat(index.searchIds("{'fuzzy': {'title': {'value': 'coat', 'prefix_length': 1}}}"))
                    .containsExactly(1, 3);
            assertThat(index.searchIds("{'match_phrase_prefix': {'title': 'wool co'}}"))
                    .containsExactly(1);
            assertThat(index.searchIds("{'match_phrase_prefix': {'title': {'query': 'co', 'max_expansions': 1}}}"))
                    .containsExactly(3);
            assertThat(index.searchIds("{'match_bool_prefix': {'title': {'query': 'wool co', 'operator': 'and'}}}"))
                    .containsExactly(1, 3);
            assertThat(index.searchIds("{'match_bool_prefix': {'title': 'co '}}"))
                    .isEmpty();
            index.assertRefused(
                    "{'query': {'match': {'title': {'fuzziness': 2, 'query': '" + "abcdef ".repeat(400) + "'}}}}",
                    "fuzzy terms");
        }
    }

    @Test
    void addsAFractionOfTheLowerDisjuncts() throws IOException {
        try (SmallIndex index = createIndex("{'brand': 'x', 'stars': 1}", "{'stars': 1}")) {
            assertThat(index.searchScores("""
                    {'dis_max': {'tie_breaker': 0.5, 'queries': [{'term': {'brand': {'value': 'x', 'boost': 3}}}, {'term': {'stars': 1}}]}}""")).containsExactly(3.5, 1);
        }
    }

    @Test
    void parsesTheOperatorsOfASimpleQueryString() throws IOException {
        String query =
                "{'simple_query_string': {'query': '%s', 'fields': ['title', 'note'], 'default_operator': 'and'}}";
        try (SmallIndex index =
                createIndex("{'title': 'wool coat'}", "{'title': 'coat', 'note': 'red wool'}", "{'title': 'hat'}")) {
            assertThat(index.searchIds(query.formatted("wool Co* -red"))).containsExactly(1);
            assertThat(index.searchIds(query.formatted("\\'wool coat\\' | (hut~1")))
                    .containsExactlyInAnyOrder(1, 3);
            for (String text : List.of("(".repeat(3000) + ")".repeat(3000), "a + b | ".repeat(400))) {
                index.assertRefused("{'query': " + query.formatted(text) + "}", "limits.max_nesting_depth");
            }
        }
    }

    @Test
    void matchesABoundingBoxAcrossTheDateLine() throws IOException {
        try (SmallIndex index = createIndex("{'location': '5,175'}", "{'location': '5,0'}", "{'location': '5,-175'}")) {
            assertThat(index.searchIds(
                            "{'geo_bounding_box': {'location': {'top_left': '10,170', 'bottom_right': '0,-170'}}}"))
                    .containsExactly(1, 3);
            assertThat(index.searchIds(
                            "{'geo_bounding_box': {'location': {'top': 6, 'bottom': 4, 'left': -1, 'right': 1}}}"))
                    .containsExactly(2);
        }
    }

    @Test
    void matchesTermsWithMoreDatesThanTheClauseLimit() throws IOException {
        String evenDays = IntStream.range(0, 2000)
                .mapToObj(i -> "'" + LocalDate.of(2020, 1, 2).plusDays(2L * i) + "'")
                .collect(Collectors.joining(","));
        try (SmallIndex index = createIndex(
                "{'created': '2020-01-04T10:00'}",
                "{'created': '2020-01-05'}",
                "{'created': ['2020-01-03', '2020-01-06']}",
                "{}")) {
            assertThat(index.searchIds("{'terms': {'created': [" + evenDays + "]}}"))
                    .containsExactly(1, 3);
        }
    }

    @Test
    void acceptsValuesBeyondTheRangeOfASmallIntegerType() throws IOException {
        try (SmallIndex index = createIndex("{'stars': 5}")) {
            assertThat(index.searchIds("{'range': {'stars': {'gt': -1000, 'lte': 1000}}}"))
                    .containsExactly(1);
            assertThat(index.searchIds("{'terms': {'stars': [5, 1000]}}")).containsExactly(1);
            assertThat(index.searchIds("{'term': {'stars': 261}}")).isEmpty();
        }
    }

    @Test
    void refusesLongTextsBeforeAnIndexNodeReceivesThem() throws IOException {
        try (SmallIndex index = createIndex("{'title': 'a'}")) {
            AtomicInteger searcherUseCount = new AtomicInteger();
            index.fixture.searcherHook = searcherUseCount::incrementAndGet;
            String phrase = "{'match_phrase': {'title': '" + "a ".repeat(1000) + "'}}";

            index.assertRefused(
                    "{'query': {'match_phrase': {'title': '" + "a ".repeat(10_000) + "'}}}", "limits.max_clause_count");
            index.assertRefused(
                    "{'post_filter': {'match': {'title': '" + "a ".repeat(10_000) + "'}}}", "limits.max_clause_count");
            index.assertRefused("{'query': {'match': {'title': '" + " ".repeat(2_000_000) + "'}}}", "characters");
            index.assertRefused(
                    "{'query': {'bool': {'should': [" + (phrase + ",").repeat(9) + phrase + "]}}}",
                    "limits.max_clause_count");
            assertThat(searcherUseCount).hasValue(0);
        }
    }

    @Test
    void addsNoScoreForAnOptionalClauseThatOnlyFilters() throws IOException {
        try (SmallIndex filtered = new SmallIndex(
                "'number_of_shards': 1", "'title': {'type': 'text'}", "{'title': 'red coat'}", "{'title': 'hat'}")) {
            for (String text : List.of("red", "red shoes")) {
                String clause = "{'bool': {'filter': {'match': {'title': '" + text + "'}}}}";
                assertThat(filtered.searchScores("{'bool': {'filter': {'bool': {}}, 'should': " + clause + "}}"))
                        .containsExactly(0, 0);
                assertThat(filtered.searchIds(
                                "{'dis_max': {'queries': [{'match': {'title': 'hat'}}, " + clause + "]}}"))
                        .containsExactly(2, 1);
            }
        }
    }
}
