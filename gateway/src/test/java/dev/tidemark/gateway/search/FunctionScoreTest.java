package dev.tidemark.gateway.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class FunctionScoreTest {
    private static SmallIndex index;

    @BeforeAll
    static void createIndex() throws IOException {
        index = new SmallIndex(
                "'number_of_shards': 2",
                "'brand': {'type': 'keyword'}, 'sales': {'type': 'long'}, 'created': {'type': 'date'}, 'location': {'type': 'geo_point'}",
                "{'brand': 'a', 'sales': 9, 'created': '2020-01-11', 'location': '0,0'}",
                "{'brand': 'b', 'sales': [99, 109], 'created': '2020-01-21', 'location': '1,0'}",
                "{'brand': 'c'}");
    }

    @AfterAll
    static void closeIndex() {
        index.close();
    }

    private static void assertScores(String parameters, double... expected) {
        assertThat(index.searchScores("{'function_score': {" + parameters + "}}"))
                .as(parameters)
                .containsExactly(expected, within(1e-4));
    }

    @Test
    void combinesTheFunctionsWhoseFiltersMatch() {
        String functions =
                "'functions': [{'filter': {'term': {'brand': 'a'}}, 'weight': 2}, {'filter': {'exists': {'field': 'sales'}}, 'weight': 3}], 'score_mode': ";
        assertScores(functions + "'multiply'", 6, 3, 1);
        assertScores(functions + "'sum'", 5, 3, 1);
        assertScores(functions + "'avg'", 1, 1, 1);
        assertScores(functions + "'first'", 3, 2, 1);
        assertScores(functions + "'max'", 3, 3, 1);
        assertScores(functions + "'min'", 3, 2, 1);
        assertScores(functions + "'sum', 'max_boost': 4, 'min_score': 3", 4, 3);
    }

    @Test
    void combinesTheFunctionsWithTheQueryScore() {
        Map.of("multiply", 6.0, "replace", 3.0, "sum", 5.0, "avg", 2.5, "max", 3.0, "min", 2.0)
                .forEach((mode, expected) -> assertScores(
                        "'query': {'term': {'brand': {'value': 'a', 'boost': 2}}}, 'weight': 3, 'boost_mode': '" + mode
                                + "'",
                        expected));
        assertThat(
                        index.searchScores(
                                "{'boosting': {'positive': {'match_all': {}}, 'negative': {'term': {'brand': 'a'}}, 'negative_boost': 0.5}}"))
                .containsExactly(1, 1, 0.5);
    }

    @Test
    void decaysWithTheDistanceFromTheOrigin() {
        assertScores("'gauss': {'created': {'origin': '2020-01-01', 'scale': '10d'}}", 1, 0.5, 0.0625);
        assertScores("'exp': {'created': {'origin': '2020-01-01', 'scale': '5d', 'offset': '10d'}}", 1, 1, 0.25);
        assertScores("'linear': {'sales': {'origin': 9, 'scale': 100}, 'multi_value_mode': 'max'}", 1, 1, 0.5);
        assertScores("'exp': {'location': {'origin': '0,0', 'scale': '111.195km', 'decay': 0.2}}", 1, 1, 0.2);
    }

    @Test
    void scoresByAFieldValueUnlessTheResultIsUndefined() {
        assertScores("'field_value_factor': {'field': 'sales', 'modifier': 'log1p', 'missing': 0}", 2, 1, 0);
        String search = "{'query': {'function_score': {'field_value_factor': {'field': 'sales'%s}}}}";
        index.assertRefused(search.formatted(""), "[missing]");
        index.assertRefused(search.formatted(", 'missing': -1"), "negative");
    }

    @Test
    void derivesRandomScoresFromTheSeedAndField() {
        for (String field : List.of("_id", "_seq_no", "brand", "sales")) {
            String query = "{'function_score': {'random_score': {'field': '" + field + "', 'seed': %d}}}";
            double[] scores = index.searchScores(query.formatted(1));
            assertThat(scores)
                    .doesNotHaveDuplicates()
                    .isEqualTo(index.searchScores(query.formatted(1)))
                    .isNotEqualTo(index.searchScores(query.formatted(2)));
            assertThat(scores[0]).isLessThan(1);
        }
    }
}
