package dev.tidemark.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Wildcards;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SourceFilterTest {
    @ParameterizedTest
    @ValueSource(
            strings = {"1e9999999999", "-1E-9999999999", "1.10", "1e3", "-0", "-0.0", "123456789012345678901234567890"})
    void copiesNumbersVerbatim(String number) {
        byte[] source = "{\"a\": %1$s, \"b\": [{\"c\": %1$s, \"d\": %1$s}], \"e\": %1$s}"
                .formatted(number)
                .getBytes(UTF_8);

        assertThat(new SourceFilter(true, List.of("a", "b"), List.of("b.d")).filterSource(source, () -> {}))
                .asString(UTF_8)
                .isEqualTo("{\"a\":%1$s,\"b\":[{\"c\":%1$s}]}", number);
    }

    @Test
    void matchesAPathOrAnAncestorHoweverItIsSplitIntoKeys() {
        Random random = new Random(1);
        for (int round = 0; round < 20_000; round++) {
            List<String> keys = Stream.generate(() -> createText(random, "ab.", 3))
                    .limit(random.nextInt(1, 4))
                    .toList();
            String pattern = createText(random, "ab.**", 6);
            String path = String.join(".", keys) + ".";
            boolean expected = IntStream.range(1, path.length())
                    .anyMatch(end ->
                            path.charAt(end) == '.' && Wildcards.matchesWildcard(pattern, path.substring(0, end)));
            byte[] source = ("{\"" + String.join("\":{\"", keys) + "\":7" + "}".repeat(keys.size())).getBytes(UTF_8);

            byte[] included = new SourceFilter(true, List.of(pattern), List.of()).filterSource(source, () -> {});
            byte[] excluded = new SourceFilter(true, List.of(), List.of(pattern)).filterSource(source, () -> {});

            assertThat(List.of(new String(included, UTF_8).contains("7"), !new String(excluded, UTF_8).contains("7")))
                    .as("%s on %s", pattern, keys)
                    .containsOnly(expected);
        }
    }

    private static String createText(Random random, String alphabet, int maxLength) {
        return random.ints(random.nextInt(maxLength + 1), 0, alphabet.length())
                .mapToObj(index -> alphabet.substring(index, index + 1))
                .collect(Collectors.joining());
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void filtersManyKeysUnderALongDottedKeyAndChecksTheDeadline() {
        byte[] source = IntStream.range(0, 50_000)
                .mapToObj("\"k%d\":1"::formatted)
                .collect(Collectors.joining(",", "{\"title\":1,\"x" + ".a".repeat(20_000) + "\":{", "}}"))
                .getBytes(UTF_8);
        AtomicInteger checkCount = new AtomicInteger();

        assertThat(new SourceFilter(true, List.of("title", "*a*z"), List.of("x*z*"))
                        .filterSource(source, checkCount::incrementAndGet))
                .asString(UTF_8)
                .isEqualTo("{\"title\":1}");
        assertThat(checkCount).hasValueGreaterThan(1000);
    }
}
