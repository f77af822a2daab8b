package dev.tidemark.gateway.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.config.Settings;
import dev.tidemark.core.settings.ChannelSettings;
import dev.tidemark.core.settings.HomeSettings;
import dev.tidemark.mapping.DeletedRetention;
import dev.tidemark.mapping.Layouts;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Where it could mean a month, {@code M} is never a minute. */
class MonthUnitTest {
    @ParameterizedTest
    @CsvSource({"2M, P62D", "10080M, P36500D", "2m, PT2M", "2H, PT2H"})
    void retainsForMonths(String text, Duration expected) {
        String definition = "{'settings': {'deleted_retention': '" + text + "'}}";

        assertThat(DeletedRetention.readRetention(
                        Layouts.parseLayout(SearchFixture.parseJson(definition), null, Settings.DEFAULTS)))
                .isEqualTo(expected);
        assertThat(new Settings(Map.of("channel.retention_time", text)).get(ChannelSettings.RETENTION_TIME))
                .isEqualTo(expected);
    }

    /** Release 0.4.0 has stored such values as minutes. */
    @Test
    void keepsTheMinutesOfAStoredReplacementTimeout() {
        assertThat(new Settings(Map.of("placement.replace_after", "5M")).get(HomeSettings.REPLACE_AFTER))
                .isEqualTo(Duration.ofMinutes(5));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'aggs': {'a': {'date_histogram': {'field': 'created', 'fixed_interval': '1M'}}}}",
                "{'aggs': {'a': {'date_histogram': {'field': 'created', 'calendar_interval': 'year', 'offset': '+3M'}}}}",
                "{'query': {'function_score': {'exp': {'created': {'scale': '1M'}}}}}"
            })
    void refusesMonthsAsADistance(String body) throws IOException {
        try (SmallIndex index = new SmallIndex("", "'created': {'type': 'date'}", "{'created': 0}")) {
            index.assertRefused(body, "[M]");
        }
    }
}
