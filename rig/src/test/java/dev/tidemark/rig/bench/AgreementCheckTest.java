package dev.tidemark.rig.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Json;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AgreementCheckTest {
    private static final String RESPONSE = """
            {"hits": {"total": {"value": 1}, "hits": [{"_id": "7", "_score": 0.5, "sort": [30], "_source": {"price": 4}}]},
             "aggregations": {"brands": {"doc_count_error_upper_bound": 0, "buckets": [{"key": "a", "doc_count": 9}]}}}""";

    @ParameterizedTest
    @CsvSource({"0.5, 0.6, false", "1, 2, true", "7, 8, true", "30, 31, true", "4, 5, true", "9, 8, true"})
    void reportsEveryDifferenceExceptScores(String value, String otherValue, boolean expected) {
        assertThat(AgreementCheck.findDifference(
                                Json.MAPPER.readTree(RESPONSE.replace(value, otherValue)),
                                Json.MAPPER.readTree(RESPONSE))
                        .isPresent())
                .isEqualTo(expected);
    }
}
