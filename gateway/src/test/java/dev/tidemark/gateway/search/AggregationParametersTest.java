package dev.tidemark.gateway.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

class AggregationParametersTest {
    private static JsonNode computeAggregation(String mapping, String aggregation, String... values)
            throws IOException {
        try (SmallIndex index = new SmallIndex(
                "",
                "'n': {" + mapping + "}",
                Stream.of(values).map("{'n': %s}"::formatted).toArray(String[]::new))) {
            return index.executeSearch("{'aggs': {'a': " + aggregation + "}}").at("/aggregations/a");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "epoch_second, 1600000000, 1650000000, 1700000000",
        "yyyy, 1999, 2000, 2001",
        "epoch_second, 1600000000, 1.65e9, 1700000000"
    })
    void readsANumericBoundOfADateRangeInTheFormatOfTheField(String format, String earlier, String bound, String later)
            throws IOException {
        JsonNode result = computeAggregation(
                "'type': 'date', 'format': '" + format + "'",
                "{'date_range': {'field': 'n', 'ranges': [{'to': %s}, {'from': %s}]}}".formatted(bound, bound),
                earlier,
                later);
        assertThat(result.findValuesAsString("doc_count")).containsExactly("1", "1");
    }

    @Test
    void roundsABoundOfAFloatAsItsValues() throws IOException {
        for (String value : List.of("7.038531e-26", "-7.038531e-26")) {
            JsonNode result = computeAggregation(
                    "'type': 'float'",
                    "{'range': {'field': 'n', 'ranges': [{'to': %s}, {'from': %s}]}}".formatted(value, value),
                    value);
            assertThat(result.findValuesAsString("doc_count")).containsExactly("0", "1");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            {'avg': {%s}}                                                        | /value                          | 3.75
            {'cardinality': {%s}}                                                | /value                          | 2
            {'terms': {%s}}                                                      | /buckets/0/key                  | 2.5
            {'terms': {%s}, 'aggs': {'t': {'top_hits': {}}}}                     | /buckets/0/t/hits/hits/0/_id    | 2
            {'histogram': {%s, 'interval': 0.5}}                                 | /buckets/0/key                  | 2.5
            {'range': {%s, 'ranges': [{'from': 2.6}]}, 'aggs': {'t': {'top_hits': {}}}} | /buckets/0/t/hits/total/value | 1
            """)
    void acceptsAFractionAsTheMissingValueOfAnInteger(String template, String pointer, double expected)
            throws IOException {
        for (String type : List.of("integer", "long")) {
            JsonNode result = computeAggregation(
                    "'type': '" + type + "'", template.formatted("'field': 'n', 'missing': 2.5"), "5", "null");
            assertThat(result.at(pointer).asDouble()).as("%s", result).isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @CsvSource({"90m, 01:30", "40m, 01:20", "45m, 01:30"})
    void continuesTheLastBucketAfterTheClocksGoBack(String interval, String expectedStart) throws IOException {
        JsonNode result = computeAggregation(
                "'type': 'date'",
                "{'date_histogram': {'field': 'n', 'fixed_interval': '%s', 'time_zone': 'America/New_York'}}"
                        .formatted(interval),
                "'2024-11-03T01:10:00-05:00'");
        assertThat(result.findValuesAsString("key_as_string"))
                .containsExactly("2024-11-03T" + expectedStart + ":00.000-04:00");
    }

    @ParameterizedTest
    @CsvSource({
        "long, 1700000000000000001, 1700000000000000002, 1700000000000000003",
        "long, 9223372036854775805, 9223372036854775806, 9223372036854775807",
        "double, -0.0, 0, 1"
    })
    void countsInARangeWhatTheRangeQueryMatches(String type, String lower, String from, String to) throws IOException {
        JsonNode result = computeAggregation(
                "'type': '" + type + "'",
                "{'range': {'field': 'n', 'ranges': [{'from': %s}, {'from': %s}, {'from': '%s', 'to': %s}]}}"
                        .formatted(to, from, from, to),
                lower,
                from,
                to);
        assertThat(result.findValuesAsString("doc_count")).containsExactlyInAnyOrder("1", "2", "1");
    }

    @Test
    void takesAnEmptyListOfNumbersForNoFilter() throws IOException {
        assertThat(computeAggregation("'type': 'integer'", "{'terms': {'field': 'n', 'include': []}}", "5")
                        .get("buckets"))
                .hasSize(1);
    }

    @Test
    void stripsThePrefixOfAJavaTimePattern() throws IOException {
        assertThat(computeAggregation("'type': 'date'", "{'max': {'field': 'n', 'format': '8yyyy'}}", "'2024-03-01'")
                        .get("value_as_string")
                        .asString())
                .isEqualTo("2024");
    }

    /** At 15:30 UTC the clocks go from 02:00 to 02:30. */
    @ParameterizedTest
    @CsvSource({"calendar_interval, 01:00", "fixed_interval, 01:00 02:30"})
    void startsACalendarHourOnlyAtAFullHour(String intervalKey, String expectedKeys) throws IOException {
        try (SmallIndex times = new SmallIndex(
                "",
                "'time': {'type': 'date'}",
                "{'time': '2024-10-05T15:00:00Z'}",
                "{'time': '2024-10-05T15:45:00Z'}")) {
            String search =
                    "{'aggs': {'a': {'date_histogram': {'field': 'time', '%s': '1h', 'format': 'HH:mm', 'time_zone': 'Australia/Lord_Howe'}}}}"
                            .formatted(intervalKey);
            assertThat(String.join(" ", times.executeSearch(search).findValuesAsString("key_as_string")))
                    .isEqualTo(expectedKeys);
        }
    }
}
