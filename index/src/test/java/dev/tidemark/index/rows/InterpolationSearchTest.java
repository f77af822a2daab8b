package dev.tidemark.index.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InterpolationSearchTest {
    private static final int SEARCH_COUNT = 300;

    /** An {@code exponent} of 1 spreads the values evenly, and a higher one makes most of them equal. */
    @ParameterizedTest
    @CsvSource({"0, 1, 0", "1, 1, 1", "65536, 1, 8", "65536, 40, 36"})
    void findsTheCeilingWithinABoundedNumberOfReads(int valueCount, int exponent, int maxMeanReadCount) {
        Random random = new Random(valueCount);
        long[] values = random.doubles(valueCount)
                .mapToLong(value -> (long) (1e6 * Math.pow(value, exponent)))
                .sorted()
                .toArray();
        int totalReadCount = 0;
        for (int i = 0; i < SEARCH_COUNT; i++) {
            long target = i < 4 ? i - 1L : random.nextLong(1_010_000);
            AtomicInteger readCount = new AtomicInteger();
            int index = InterpolationSearch.findCeilingIndex(
                    position -> {
                        readCount.incrementAndGet();
                        return values[position];
                    },
                    0,
                    valueCount,
                    0,
                    1_000_000,
                    target);

            assertThat(index)
                    .isEqualTo(Arrays.stream(values)
                            .filter(value -> value < target)
                            .count());
            assertThat(readCount.get()).isLessThanOrEqualTo(4 + 2 * 16);
            totalReadCount += readCount.get();
        }
        assertThat(totalReadCount).isLessThanOrEqualTo(SEARCH_COUNT * maxMeanReadCount);
    }
}
