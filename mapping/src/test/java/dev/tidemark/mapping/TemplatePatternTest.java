package dev.tidemark.mapping;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Json;
import dev.tidemark.core.config.Settings;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class TemplatePatternTest {
    /** Splitting the pattern for each value would take minutes. */
    @Test
    @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void matchesALongPatternAtTheCostOfTheFieldName() {
        String definition = """
                {"mappings": {"properties": {"title": {"type": "text"}}, "dynamic_templates": [
                  {"long": {"match": "%s", "mapping": {"copy_to": "title"}}},
                  {"short": {"match": "n**e", "mapping": {"copy_to": "title"}}}]}}""".formatted("*a".repeat(200_000));
        Schema schema = Schema.of(Layouts.parseLayout(Json.MAPPER.readTree(definition), null, Settings.DEFAULTS));
        byte[] source = ("{\"name\": \"coat\", \"sizes\": [" + "1,".repeat(100_000) + "1]}").getBytes(UTF_8);

        assertThat(schema.listFieldValues("1", source, Set.of("title"), () -> {}))
                .anyMatch(field -> "coat".equals(field.stringValue()));
    }
}
