package dev.tidemark.query.aggregation;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.RoundingMode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HistogramKeysTest {
    /** The values are 2,000 consecutive multiples of {@code 1 / factor}. */
    @ParameterizedTest
    @CsvSource({
        "3, 7e-7, 0, -1000",
        "3, 7e-7, 1e-7, -1000",
        "3, 1.1e-9, 0, 0",
        "100, 3.5e-9, 0, -1000",
        "100, 0.035, 0, -1000",
        "100, 0.07, 1e-18, -1000",
        "100, 0.0100000000000001, 0, -1000",
        "100, 0.00000007, 0, 10000000000",
        "100, 0.07000001, 0, 700000099000",
        "1.1, 0.07, 0, -1000",
        "0.001, 0.7, 0.3, -1000"
    })
    void computesTheExactKeyOfAScaledFloat(
            BigDecimal factor, BigDecimal interval, BigDecimal offset, long firstNumerator) {
        HistogramKeys keys =
                HistogramKeys.createKeys(interval.doubleValue(), offset.doubleValue(), factor.doubleValue());

        for (long numerator = firstNumerator; numerator < firstNumerator + 2_000; numerator++) {
            BigDecimal expectedKey = BigDecimal.valueOf(numerator)
                    .subtract(offset.multiply(factor))
                    .divide(interval.multiply(factor), 0, RoundingMode.FLOOR);
            assertThat(keys.computeKey((double) numerator / factor.doubleValue(), true))
                    .as("key of %d / %s", numerator, factor)
                    .isEqualTo(expectedKey.longValueExact());
        }
    }

    @Test
    void computesTheExactStartOfABucketForHardBounds() {
        HistogramKeys keys = HistogramKeys.createKeys(7e-7, 0, 3);

        for (int value = 0; value < 7_000; value += 7) {
            assertThat(keys.computeExactDistance(value)).isEqualTo(value);
        }
    }
}
