package dev.tidemark.mapping;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.Locale;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DateFormatTest {
    @Test
    void limitsAlternativesOnlyInASearch() {
        String format = "y||".repeat(32) + "y";

        assertThatIllegalArgumentException()
                .isThrownBy(() -> DateFormat.parseFormat(format))
                .withMessageContaining("more than 32 alternatives");
        assertThat(DateFormat.parseFormat(format.substring(3)).formatMillis(0)).isEqualTo("1970");
        assertThat(DateFormat.parseFormat(format, 2).formatMillis(0)).isEqualTo("1970");
    }

    @ParameterizedTest
    @CsvSource({"Europe/London, 01:30, 01:30", "Antarctica/Troll, 01:30, 01:30", "Europe/Berlin, 02:30, 00:30"})
    void prefersOffsetZeroForARepeatedLocalTime(String zone, String localTime, String expectedUtcTime) {
        assertThat(DateFormat.DEFAULT.parseMillis("2024-10-27T" + localTime, false, ZoneId.of(zone)))
                .isEqualTo(
                        Instant.parse("2024-10-27T" + expectedUtcTime + ":00Z").toEpochMilli());
    }

    /** A numeric offset takes the general parser. Every field is sometimes out of range. */
    @Property
    void parsesUtcTimestampsAsTheGeneralParserDoes(@ForAll long seed, @ForAll boolean withMillis) {
        Random random = new Random(seed);
        String time = String.format(
                        Locale.ROOT,
                        "%04d-%02d-%02dT%02d:%02d:%02d",
                        random.nextInt(10_000),
                        random.nextInt(14),
                        random.nextInt(33),
                        random.nextInt(26),
                        random.nextInt(62),
                        random.nextInt(62))
                + (withMillis ? String.format(Locale.ROOT, ".%03d", random.nextInt(1_000)) : "");

        assertThat(parseMillis(time + "Z")).isEqualTo(parseMillis(time + "+00:00"));
    }

    @ParameterizedTest
    @CsvSource({
        "date, 2024-3-5, 2024-03-05T00:00:00Z",
        "date, 2024-03, 2024-03-01T00:00:00Z",
        "strict_year_month_day, 2024-03, 2024-03-01T00:00:00Z",
        "date_hour, 2024-3T6, 2024-03-01T06:00:00Z",
        "date_time, 2024-3-5T6:07+01:00, 2024-03-05T05:07:00Z",
        "date_time_no_millis, 2024-3-5T6:7:8Z, 2024-03-05T06:07:08Z",
        "strict_date_hour_minute_second_millis, 2024-03-05T06:07:08.1, 2024-03-05T06:07:08.100Z",
        "basic_date_time, 20240305T060708.123456Z, 2024-03-05T06:07:08.123Z",
        "year||epoch_second, 200000000, 1976-05-03T19:33:20Z"
    })
    void acceptsUnpaddedNumbersAndAnyFractionInNamedFormats(String format, String text, Instant expected) {
        assertThat(DateFormat.parseFormat(format).parseMillis(text, false, ZoneOffset.UTC))
                .isEqualTo(expected.toEpochMilli());
    }

    @ParameterizedTest
    @CsvSource({
        "2020-12-31T16:05Z, 2020-12-31T16:05:00Z",
        "2020-12-31T16:05+0100, 2020-12-31T15:05:00Z",
        "2020-12-31T16:05, 2020-12-31T13:05:00Z",
        "2020-12-31T16:05:07, 2020-12-31T13:05:07Z"
    })
    void requiresSecondsAndZoneOnlyInStrictDateTimeNoMillis(String text, Instant expected) {
        ZoneOffset defaultZone = ZoneOffset.ofHours(3);
        assertThat(DateFormat.parseFormat("date_time_no_millis").parseMillis(text, false, defaultZone))
                .isEqualTo(expected.toEpochMilli());
        assertThatIllegalArgumentException()
                .isThrownBy(() ->
                        DateFormat.parseFormat("strict_date_time_no_millis").parseMillis(text, false, defaultZone));
    }

    @Test
    void parsesWeeksOnSeveralThreads() throws Exception {
        DateFormat format = DateFormat.parseFormat("YYYY-'W'ww");
        long expectedMillis = Instant.parse("2021-01-04T00:00:00Z").toEpochMilli();
        Callable<Boolean> task = () -> IntStream.range(0, 5_000)
                .allMatch(_ -> format.parseMillis("2021-W01", false, ZoneOffset.UTC) == expectedMillis);
        try (ExecutorService threads = Executors.newFixedThreadPool(4)) {
            for (Future<Boolean> result : threads.invokeAll(Collections.nCopies(4, task))) {
                assertThat(result.get()).isTrue();
            }
        }
    }

    private static Optional<Long> parseMillis(String text) {
        try {
            return Optional.of(DateFormat.DEFAULT.parseMillis(text, false, ZoneOffset.ofHours(3)));
        } catch (IllegalArgumentException e) {
            return Optional.empty();
        }
    }
}
