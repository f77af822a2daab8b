package dev.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.config.Settings;
import dev.tidemark.mapping.Layouts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RebuildCommandTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "{}",
                "{'index': {'number_of_shards': '2', 'number_of_replicas': '2', 'sort': {'field': 'price'}}}",
                "{'index.number_of_shards': 2, 'index.sort.field': 'price', 'sort.order': 'desc'}"
            })
    void overridesEachSpellingOfASettingInTheFile(String fileSettings, @TempDir Path directory) throws IOException {
        Layout previous = Layouts.parseLayout(Json.MAPPER.readTree("""
                        {"settings": {"sort.field": "price"}, "mappings": {"properties": {"price": {"type": "long"}}}}"""), null, Settings.DEFAULTS);
        RebuildCommand command = new RebuildCommand();
        command.bodyFile = Files.writeString(
                directory.resolve("body.json"), "{\"settings\": " + fileSettings.replace('\'', '"') + "}");
        command.shardCount = 3;
        command.replicaCount = 0;
        command.settings.put("sort", "null");

        Layout layout = Layouts.parseLayout(command.createBody(), previous, Settings.DEFAULTS);

        assertThat(layout.settingsJson()).isEqualTo("{\"number_of_replicas\":\"0\",\"number_of_shards\":\"3\"}");
    }
}
