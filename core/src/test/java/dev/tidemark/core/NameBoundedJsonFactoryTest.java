package dev.tidemark.core;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NameBoundedJsonFactoryTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void retainsNamesOnlyUpToAMegabyte(boolean readsBytes) {
        parseName("price", readsBytes);
        String retainedName = parseName("price", readsBytes);
        assertThat(parseName("price", readsBytes)).isSameAs(retainedName);
        String firstLongName = parseName("x".repeat(40_000), readsBytes);

        for (int i = 0; i < 100; i++) {
            parseName(i + "x".repeat(40_000), readsBytes);
        }

        assertThat(parseName(firstLongName, readsBytes)).isNotSameAs(firstLongName);
    }

    private static String parseName(String name, boolean readsBytes) {
        String json = "{\"" + name + "\": 1}";
        return (readsBytes ? Json.MAPPER.readTree(json.getBytes(UTF_8)) : Json.MAPPER.readTree(json))
                .propertyNames()
                .iterator()
                .next();
    }
}
