package dev.tidemark.core.mapping;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.ZoneOffset;
import java.util.Locale;
import java.util.Optional;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class DateFormatTest {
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

    private static Optional<Long> parseMillis(String text) {
        try {
            return Optional.of(DateFormat.DEFAULT.parseMillis(text, false, ZoneOffset.ofHours(3)));
        } catch (IllegalArgumentException e) {
            return Optional.empty();
        }
    }
}
