package dev.tidemark.gateway.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.record.DocumentRecord;
import java.io.IOException;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

class ExtremeHistogramTest {
    private static SmallIndex createIndex(String type, Stream<String> values) throws IOException {
        return new SmallIndex(
                "'number_of_shards': 1",
                "'n': {'type': '" + type + "'}",
                values.map("{'n': %s}"::formatted).toArray(String[]::new));
    }

    /** Returns the count of each bucket by key, and asserts that its {@code top_hits} has that count too. */
    private static Map<String, Integer> countBuckets(SmallIndex index, String type, String parameters) {
        JsonNode response = index.executeSearch(
                "{'size': 0, 'aggs': {'a': {'%s': {'field': 'n', %s}, 'aggs': {'t': {'top_hits': {}}}}}}"
                        .formatted(type, parameters));
        Map<String, Integer> countsByKey = new LinkedHashMap<>();
        for (JsonNode bucket : response.at("/aggregations/a/buckets")) {
            int docCount = bucket.get("doc_count").asInt();
            assertThat(bucket.at("/t/hits/total/value").asInt())
                    .as("%s", bucket)
                    .isEqualTo(docCount);
            assertThat(countsByKey.put(bucket.get("key").asString(), docCount))
                    .as("%s", bucket)
                    .isNull();
        }
        return countsByKey;
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            double | 5 25 1e20 -1e20       | 'interval': 10, 'hard_bounds': {'min': 0, 'max': 99}  | {0.0=1, 10.0=0, 20.0=1}
            float  | [-3e38,5,6,3e38]      | 'interval': 10, 'hard_bounds': {'min': 0, 'max': 99}  | {0.0=1}
            double | 5 1.7e308             | 'interval': 0.5, 'hard_bounds': {'max': 99}           | {5.0=1}
            double | 5 null                | 'interval': 1, 'missing': 1e20, 'hard_bounds': {'max': 9} | {5.0=1}
            long   | 5 9223372036854775807 | 'interval': 1, 'hard_bounds': {'max': 99}             | {5.0=1}
            long   | 5 9223372036854775807 | 'interval': 1, 'min_doc_count': 1                     | {5.0=1, 9.223372036854776E18=1}
            double | 1e20 5 -1e20 1e20     | 'interval': 10, 'offset': 2, 'min_doc_count': 1       | {-1.0E20=1, 2.0=1, 1.0E20=2}
            double | [-1.7e308,5,1.7e308]  | 'interval': 0.5, 'min_doc_count': 1                   | {-1.7E308=1, 5.0=1, 1.7E308=1}
            double | 1e300                 | 'interval': 1                                         | {1.0E300=1}
            double | 1e18 1000000000000000128 | 'interval': 1                                      | {1.0E18=1, 1.0000000000000001E18=1}
            """)
    void countsExtremeNumbers(String type, String values, String parameters, String expectedCounts) throws IOException {
        try (SmallIndex index = createIndex(type, Stream.of(values.split(" ", -1)))) {
            assertThat(countBuckets(index, "histogram", parameters)).hasToString(expectedCounts);
        }
    }

    @ParameterizedTest
    @CsvSource({"1.7e308", "4e18"})
    void refusesTheEmptyBucketsBetweenExtremeNumbers(String value) throws IOException {
        try (SmallIndex index = createIndex("double", Stream.of("-" + value, value))) {
            index.assertRefused("{'aggs': {'a': {'histogram': {'field': 'n', 'interval': 1}}}}", "more buckets");
        }
    }

    @ParameterizedTest
    @CsvSource({"'calendar_interval', day", "'calendar_interval', year", "'fixed_interval', 1ms"})
    void skipsExtremeDatesOutsideTheHardBounds(String key, String interval) throws IOException {
        try (SmallIndex index = createIndex(
                "date",
                Stream.of("'1970-01-01'", "1700000000000000000", "9223372036854775807", "-9223372036854775807"))) {
            assertThat(countBuckets(
                            index,
                            "date_histogram",
                            "'%s': '%s', 'hard_bounds': {'min': '1960-01-01', 'max': '1980-01-01'}"
                                    .formatted(key, interval)))
                    .isEqualTo(Map.of("0", 1));
        }
    }

    @ParameterizedTest
    @ValueSource(
            longs = {
                1_700_000_000_000_000_001L,
                Long.MAX_VALUE,
                Long.MAX_VALUE - 40_000_000_000L,
                -Long.MAX_VALUE,
                Long.MIN_VALUE + 40_000_000_000L
            })
    void roundsAnExtremeDateAsTheCalendarDoes(long millis) throws IOException {
        try (SmallIndex index = createIndex("date", Collections.nCopies(100, Long.toString(millis)).stream())) {
            for (String zone : List.of("UTC", "Europe/Berlin", "America/New_York")) {
                ZonedDateTime time = Instant.ofEpochMilli(millis).atZone(ZoneId.of(zone));
                ZonedDateTime day = time.truncatedTo(ChronoUnit.DAYS);
                Map.of(
                                "1ms",
                                time,
                                "hour",
                                time.truncatedTo(ChronoUnit.HOURS),
                                "day",
                                day,
                                "week",
                                day.with(DayOfWeek.MONDAY),
                                "month",
                                day.withDayOfMonth(1),
                                "year",
                                day.withDayOfYear(1))
                        .forEach((interval, start) -> {
                            long expectedKey = Collections.max(
                                            List.of(start.toInstant(), Instant.ofEpochMilli(Long.MIN_VALUE)))
                                    .toEpochMilli();
                            String parameters = "'interval': '%s', 'time_zone': '%s'".formatted(interval, zone);
                            assertThat(countBuckets(index, "date_histogram", parameters))
                                    .as(parameters)
                                    .isEqualTo(Map.of(Long.toString(expectedKey), 100));
                        });
            }
            assertThat(index.executeSearch(
                                    "{'aggs': {'a': {'date_histogram': {'field': 'n', 'interval': '1ms', 'format': 'epoch_millis'}}}}")
                            .at("/aggregations/a/buckets/0/key_as_string")
                            .asString())
                    .isEqualTo(Long.toString(millis));
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            double | 1.7e308             | 'histogram': {'field': 'n', 'min_doc_count': 1, 'interval': 0.5}
            date   | 9223372036854775807 | 'date_histogram': {'field': 'n', 'min_doc_count': 1, 'interval': 'day'}
            """)
    void subtractsAnExtremeValueFromACachedResult(String type, String extreme, String aggregation) throws IOException {
        int ordinaryCount = 20_000;
        try (SmallIndex index = createIndex(
                type,
                Stream.concat(
                        Stream.of(extreme, "-" + extreme), Collections.nCopies(ordinaryCount, "86400000").stream()))) {
            List<Integer> expectedCounts = List.of(1, ordinaryCount, 1);
            // Each [size] misses the cache of whole responses.
            for (int size = 0; size < 5; size++) {
                if (size == 3) {
                    index.fixture.applyTick(List.of(new DocumentRecord.Delete(2L * ordinaryCount, 1, "1", 2)));
                    expectedCounts = List.of(1, ordinaryCount);
                }
                JsonNode response =
                        index.executeSearch("{'size': %d, 'aggs': {'a': {%s}}}".formatted(size, aggregation));
                assertThat(response.findValues("doc_count"))
                        .map(JsonNode::asInt)
                        .isEqualTo(expectedCounts);
            }
            assertThat(index.fixture
                            .metrics
                            .get("tidemark.search.aggregation.cache.hits")
                            .functionCounter()
                            .count())
                    .isPositive();
        }
    }
}
