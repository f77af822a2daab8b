package dev.tidemark.core.config;

import java.time.Duration;
import java.util.function.Function;

/**
 * A typed cluster setting.
 *
 * @param parser throws {@link IllegalArgumentException} for a malformed value
 */
public record Setting<T>(String key, String defaultValue, Function<String, T> parser) {
    public static Setting<Duration> ofDuration(String key, String defaultValue) {
        return new Setting<>(key, defaultValue, Units::parseDuration);
    }

    public static Setting<Long> ofBytes(String key, String defaultValue) {
        return new Setting<>(key, defaultValue, Units::parseBytes);
    }

    public static Setting<Integer> ofInt(String key, int defaultValue, int minimum) {
        return ofInt(key, defaultValue, minimum, Integer.MAX_VALUE);
    }

    public static Setting<Integer> ofInt(String key, int defaultValue, int minimum, int maximum) {
        return new Setting<>(key, Integer.toString(defaultValue), text -> {
            if (!text.matches("\\d{1,9}") || Integer.parseInt(text) < minimum) {
                throw new IllegalArgumentException("expected an integer >= " + minimum + ", got [" + text + "]");
            }
            if (Integer.parseInt(text) > maximum) {
                throw new IllegalArgumentException("expected an integer <= " + maximum + ", got [" + text + "]");
            }
            return Integer.parseInt(text);
        });
    }

    public static Setting<Boolean> ofBoolean(String key, boolean defaultValue) {
        return new Setting<>(key, Boolean.toString(defaultValue), text -> switch (text) {
            case "true" -> true;
            case "false" -> false;
            default -> throw new IllegalArgumentException("expected true or false, got [" + text + "]");
        });
    }

    public static Setting<Double> ofRatio(String key, double defaultValue) {
        return new Setting<>(key, Double.toString(defaultValue), Units::parseRatio);
    }
}
