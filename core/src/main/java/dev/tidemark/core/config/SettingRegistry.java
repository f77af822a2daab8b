package dev.tidemark.core.config;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The settings that exist, by key. Immutable. */
public final class SettingRegistry {
    private final Map<String, Setting<?>> settingsByKey = new TreeMap<>();

    /** Collects the {@code public static} fields of type {@link Setting} that {@code settingsClasses} declare. */
    public SettingRegistry(List<Class<?>> settingsClasses) {
        for (Class<?> settingsClass : settingsClasses) {
            for (Field field : settingsClass.getFields()) {
                if (Modifier.isStatic(field.getModifiers()) && field.getType() == Setting.class) {
                    Setting<?> setting = readField(field);
                    if (settingsByKey.put(setting.key(), setting) != null) {
                        throw new IllegalStateException("setting [" + setting.key() + "] is declared twice");
                    }
                }
            }
        }
    }

    /** Returns the settings in ascending order of key. */
    public Collection<Setting<?>> listSettings() {
        return List.copyOf(settingsByKey.values());
    }

    /** Throws {@link IllegalArgumentException} for an unknown key or a malformed value. */
    public void validateValue(String key, String value) {
        Setting<?> setting = settingsByKey.get(key);
        if (setting == null) {
            String closestKey = settingsByKey.keySet().stream()
                    .max(Comparator.comparingInt(candidate -> countSharedTrigrams(key, candidate)))
                    .orElse("");
            throw new IllegalArgumentException("unknown setting [" + key + "]; the closest is [" + closestKey + "]");
        }
        new Settings(Map.of(key, value)).get(setting);
    }

    private static int countSharedTrigrams(String key, String candidate) {
        int count = 0;
        for (int i = 0; i + 3 <= key.length(); i++) {
            count += candidate.contains(key.substring(i, i + 3)) ? 1 : 0;
        }
        return count;
    }

    private static Setting<?> readField(Field field) {
        try {
            return (Setting<?>) field.get(null);
        } catch (IllegalAccessException e) {
            throw new IllegalStateException("cannot read " + field, e);
        }
    }
}
