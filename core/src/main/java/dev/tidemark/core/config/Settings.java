package dev.tidemark.core.config;

import java.util.Map;

/** The values of the cluster settings, as text by key. Each lookup parses, so read a setting once. */
public record Settings(Map<String, String> values) {
    public static final Settings DEFAULTS = new Settings(Map.of());

    /** As {@link #get}, with {@code fallback} in place of the setting's default. */
    public <T> T getOrDefault(Setting<T> setting, T fallback) {
        return values.containsKey(setting.key()) ? get(setting) : fallback;
    }

    public <T> T get(Setting<T> setting) {
        try {
            return setting.parser().apply(values.getOrDefault(setting.key(), setting.defaultValue()));
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("setting [" + setting.key() + "]: " + e.getMessage(), e);
        }
    }
}
