package dev.tidemark.mapping;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.ClusterVersion;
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

    public static boolean isSetIn(String settingsJson) {
        return Layouts.parseObject(settingsJson).hasNonNull(SETTING_NAME);
    }

    /** Throws status 400 if {@code settingsJson} has the setting, and a log node may still drop a deleted index at once. */
    public static void checkSupported(String settingsJson, Catalog catalog) {
        if (!catalog.supports(ClusterVersion.V0_4) && isSetIn(settingsJson)) {
            throw ApiException.illegalArgument("[index." + SETTING_NAME
                    + "] needs cluster version 0.4; retry once every node has started with release 0.4.0 or later");
        }
    }
}
