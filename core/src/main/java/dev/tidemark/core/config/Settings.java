package dev.tidemark.core.config;

import java.util.Map;

/** The values of the cluster settings, as text by key. Each lookup parses, so read a setting once. */
public record Settings(Map<String, String> values) {
    public static final Settings DEFAULTS = new Settings(Map.of());

    public <T> T get(Setting<T> setting) {
        try {
            return setting.parser().apply(values.getOrDefault(setting.key(), setting.defaultValue()));
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("setting [" + setting.key() + "]: " + e.getMessage(), e);
        }
    }
}
