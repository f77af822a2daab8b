package dev.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.config.Setting;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.settings.KnownSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class KnownSettingsTest {
    private static final Pattern TABLE_ROW = Pattern.compile("(?m)^\\| `([a-z_.]+)` \\| (?:`([^`]*)` )?\\|");

    @Test
    void everyDefaultIsValid() {
        KnownSettings.REGISTRY.listSettings().forEach(Settings.DEFAULTS::get);
    }

    @Test
    void theManualHasEverySettingWithItsDefault() throws IOException {
        String manual = Files.readString(Path.of("../docs/configuration.md"));
        List<String> documented = TABLE_ROW
                .matcher(manual.substring(manual.indexOf("## Settings")))
                .results()
                .map(row -> row.group(1) + "=" + (row.group(2) == null ? "" : row.group(2)))
                .toList();
        assertThat(KnownSettings.REGISTRY.listSettings())
                .map(KnownSettingsTest::describeDefault)
                .containsExactlyInAnyOrderElementsOf(documented);
    }

    private static String describeDefault(Setting<?> setting) {
        return setting.key() + "=" + setting.defaultValue().replaceFirst("\\.0$", "");
    }
}
