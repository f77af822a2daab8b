package dev.tidemark.gateway.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LocalDayRangeTest {
    /** The documents 2 and 3 are the first and the last millisecond of the day, and 1 and 4 their neighbors. */
    @ParameterizedTest
    @CsvSource({
        "America/Santiago, 2024-04-06",
        "America/Santiago, 2024-04-07",
        "America/Santiago, 2024-09-07",
        "America/Santiago, 2024-09-08",
        "America/Santiago, 2024-09-09",
        "America/Havana, 2024-11-02",
        "America/Havana, 2024-11-03",
        "America/Nuuk, 2024-03-30",
        "Atlantic/Azores, 2024-10-27",
        "Europe/Berlin, 2024-10-27"
    })
    void matchesExactlyOneDayWhereClocksChangeAtMidnight(ZoneId zone, LocalDate date) throws IOException {
        Instant start = date.atStartOfDay(zone).toInstant();
        Instant end = date.plusDays(1).atStartOfDay(zone).toInstant();
        String[] sources = Stream.of(start.minusMillis(1), start, end.minusMillis(1), end)
                .map(instant -> "{'created': " + instant.toEpochMilli() + "}")
                .toArray(String[]::new);
        List<String> days = List.of(
                date.toString(),
                date + "||/d",
                date + "T12:00||/d",
                date.minusDays(1) + "||+1d/d",
                date.minusDays(1) + "||/d+1d",
                date.plusDays(1) + "||/d-1d");

        try (SmallIndex index = new SmallIndex("", "'created': {'type': 'date'}", sources)) {
            for (String day : days) {
                String query = "{'range': {'created': {'time_zone': '%s', %s}}}";
                assertThat(index.searchIds(query.formatted(zone, "'gte': '" + day + "', 'lte': '" + day + "'")))
                        .as(day)
                        .containsExactly(2, 3);
                assertThat(index.searchIds(query.formatted(zone, "'gt': '" + day + "'")))
                        .as(day)
                        .containsExactly(4);
            }
        }
    }
}
