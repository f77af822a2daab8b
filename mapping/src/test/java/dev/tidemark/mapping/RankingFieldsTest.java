package dev.tidemark.mapping;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.config.Settings;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RankingFieldsTest {
    private static final String VECTOR = "'knn_vector', 'dimension': 2, 'space_type': 'cosinesimil'";

    private static Layout parseLayout(String typeAndParameters) {
        return Layouts.parseLayout(
                Json.MAPPER.readTree(("{'mappings': {'properties': {'a.b': {'type': " + typeAndParameters + "}}}}")
                        .replace('\'', '"')),
                null,
                Settings.DEFAULTS);
    }

    private static void assertRefused(String typeAndParameters, String value, String expectedReason) {
        Schema schema = Schema.of(parseLayout(typeAndParameters));
        byte[] source = ("{'a': [{'b': " + value + "}]}").replace('\'', '"').getBytes(UTF_8);
        assertThatThrownBy(() -> schema.validateSource("1", source, 20), "%s", value)
                .isInstanceOf(ApiException.class)
                .hasMessageContaining(expectedReason);
    }

    @Test
    void refusesInvalidVectors() {
        Map.of(
                        "[1]",
                        "[dimension] is 2",
                        "[1, 2, 3]",
                        "has 3 elements",
                        "[1, 1e39]",
                        "finite",
                        "[1, 'NaN']",
                        "finite",
                        "[[1, 2], [3, 4]]",
                        "finite",
                        "[0, 0]",
                        "zero vector",
                        "[1e30, 0]",
                        "norm",
                        "{'c': 1}",
                        "array of 2",
                        "[1, 2]}, {'b': [3, 4]",
                        "one value")
                .forEach((value, reason) -> assertRefused(VECTOR, value, reason));
    }

    @Test
    void refusesInvalidRankFeatures() {
        Map.of("0", "positive", "-1", "positive", "1e39", "finite", "[1, 2]", "one value")
                .forEach((value, reason) -> assertRefused("'rank_feature'", value, reason));
    }
}
