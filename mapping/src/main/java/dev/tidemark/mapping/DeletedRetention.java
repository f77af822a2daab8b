package dev.tidemark.mapping;

import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.config.Units;
import java.time.Duration;

/** The setting {@code index.deleted_retention}: how long home keeps an index after its deletion. */
public final class DeletedRetention {
    public static final String SETTING_NAME = "deleted_retention";

    private DeletedRetention() {}

    public static Duration readRetention(Layout layout) {
        return readRetention(new JsonObjectReader(
                Layouts.parseObject(layout.settingsJson()), "index settings", "settings_exception"));
    }

    static Duration readRetention(JsonObjectReader settings) {
        String text = settings.findShortString(SETTING_NAME);
        try {
            return text == null ? Duration.ofHours(24) : Units.parseRetention(text);
        } catch (IllegalArgumentException e) {
            throw settings.createError("has an invalid [" + SETTING_NAME + "]: " + e.getMessage());
        }
    }
}
