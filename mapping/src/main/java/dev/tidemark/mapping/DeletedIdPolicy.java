package dev.tidemark.mapping;

import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.core.catalog.Layout;

/**
 * What an index does with a write to a deleted id.
 *
 * @param explicitRecreate a create, or a higher external version, starts the id again
 * @param implicitRecreate a plain index operation or an upsert does so too
 * @param skipWrites a write that does not start the id again is a no-op instead of an error
 */
public record DeletedIdPolicy(boolean explicitRecreate, boolean implicitRecreate, boolean skipWrites) {
    public static DeletedIdPolicy of(Layout layout) {
        return readPolicy(new JsonObjectReader(
                Layouts.parseObject(layout.settingsJson()), "index settings", "settings_exception"));
    }

    static DeletedIdPolicy readPolicy(JsonObjectReader settings) {
        String recreate = settings.getChoice("allow_recreate", "false", "true", "always");
        return new DeletedIdPolicy(
                !recreate.equals("false"),
                recreate.equals("always"),
                settings.getBoolean("skip_writes_to_deleted", false));
    }
}
