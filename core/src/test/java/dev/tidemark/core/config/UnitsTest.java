package dev.tidemark.core.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.within;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;

class UnitsTest {
    @Property
    void parsesEachUnit(@ForAll @LongRange(max = 100_000) long count) {
        assertThat(Units.parseDuration(count + "ms")).isEqualTo(Duration.ofMillis(count));
        assertThat(Units.parseDuration(count + " S")).isEqualTo(Duration.ofSeconds(count));
        assertThat(Units.parseDuration(count + "m")).isEqualTo(Duration.ofMinutes(count));
        assertThat(Units.parseDuration(count + "h")).isEqualTo(Duration.ofHours(count));
        assertThat(Units.parseDuration(count + "d")).isEqualTo(Duration.ofDays(count));
        assertThat(Units.parseBytes(Long.toString(count))).isEqualTo(count);
        assertThat(Units.parseBytes(count + "gb")).isEqualTo(count << 30);
        assertThat(Units.parseBitsPerSecond(count + "mbit")).isEqualTo(count * 1_000_000);
    }

    @Property
    void parsesFractionsExactly(@ForAll @LongRange(max = 1L << 50) long nanos) {
        assertThat(Units.parseDuration(BigDecimal.valueOf(nanos, 9).toPlainString() + "s"))
                .isEqualTo(Duration.ofNanos(nanos));
    }

    @Property
    void parsesRatiosInBothFormats(@ForAll @IntRange(max = 1_000) int permille) {
        assertThat(Units.parseRatio(BigDecimal.valueOf(permille, 1) + "%"))
                .isEqualTo(Units.parseRatio(BigDecimal.valueOf(permille, 3).toString()))
                .isCloseTo(permille / 1_000.0, within(1e-12));
    }

    @Property
    void rejectsOverflow(@ForAll @LongRange(min = 1L << 23, max = 1L << 59) long terabytes) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Units.parseBytes(terabytes + "tb"))
                .withMessageContaining("too large");
    }

    @Property
    void returnsNonNegativeValueOrNamesTheText(@ForAll("generateQuantities") String text) {
        List<Function<String, Number>> parsers = List.of(
                value -> Units.parseDuration(value).toNanos(),
                Units::parseBytes,
                Units::parseBitsPerSecond,
                Units::parseRatio);
        for (Function<String, Number> parser : parsers) {
            try {
                assertThat(parser.apply(text).doubleValue()).isNotNegative();
            } catch (IllegalArgumentException e) {
                assertThat(e).hasMessageContaining("[" + text + "]");
            }
        }
    }

    @Provide
    Arbitrary<String> generateQuantities() {
        return Combinators.combine(
                        Arbitraries.strings().withChars("01999.-+e ").ofMaxLength(22),
                        Arbitraries.of("", "s", "d", "nanos", "tb", "gbit", "%", "x"))
                .as(String::concat);
    }
}
