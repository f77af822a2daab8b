package dev.tidemark.index.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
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

        assertThat(new SourceFilter(true, List.of("a", "b"), List.of("b.d")).filterSource(source))
                .asString(UTF_8)
                .isEqualTo("{\"a\":%1$s,\"b\":[{\"c\":%1$s}]}", number);
    }
}
