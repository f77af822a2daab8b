package dev.tidemark.core.config;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses quantities such as {@code 5s}, {@code 64mb}, {@code 200mbit} and {@code 10%}. */
public final class Units {
    private static final Pattern QUANTITY = Pattern.compile("(\\d{1,18}(?:\\.\\d{1,18})?)\\s*([a-z%]*)");
    private static final Map<String, Long> NANOS_PER_UNIT = Map.of(
            "nanos", 1L,
            "micros", 1_000L,
            "ms", 1_000_000L,
            "s", 1_000_000_000L,
            "m", 60_000_000_000L,
            "h", 3_600_000_000_000L,
            "d", 86_400_000_000_000L);
    private static final Map<String, Long> BYTES_PER_UNIT =
            Map.of("", 1L, "b", 1L, "kb", 1L << 10, "mb", 1L << 20, "gb", 1L << 30, "tb", 1L << 40);
    private static final Map<String, Long> BITS_PER_UNIT =
            Map.of("bit", 1L, "kbit", 1_000L, "mbit", 1_000_000L, "gbit", 1_000_000_000L);
    private static final long RATIO_SCALE = 1_000_000_000L;

    /** Release 0.4.0 stored {@code M} as minutes, whose count as months would overflow in nanoseconds. */
    private static final Duration MAX_MONTHS_RETENTION = Duration.ofDays(36_500);

    private Units() {}

    public static Duration parseDuration(String text) {
        return text.equals("0") ? Duration.ZERO : Duration.ofNanos(parseQuantity(text, NANOS_PER_UNIT));
    }

    /** Parses how long something is kept. As in date math, {@code M} is a month, which here has 31 days. */
    public static Duration parseRetention(String text) {
        if (!hasMonthUnit(text)) {
            return parseDuration(text);
        }
        long seconds = parseQuantity(text, Map.of("m", Duration.ofDays(31).toSeconds()));
        return Duration.ofSeconds(Math.min(seconds, MAX_MONTHS_RETENTION.toSeconds()));
    }

    /** Parses a distance between dates, in which {@code M} would be a month, and so has no fixed length. */
    public static Duration parseDateDistance(String text) {
        if (hasMonthUnit(text)) {
            throw new IllegalArgumentException(
                    "the unit [M] of [" + text + "] has no fixed length; use [d] for days, or [m] for minutes");
        }
        return parseDuration(text);
    }

    private static boolean hasMonthUnit(String text) {
        return text.strip().endsWith("M");
    }

    public static long parseBytes(String text) {
        return parseQuantity(text, BYTES_PER_UNIT);
    }

    public static long parseBitsPerSecond(String text) {
        return text.equals("0") ? 0 : parseQuantity(text, BITS_PER_UNIT);
    }

    /** Parses a ratio between 0 and 1, written as {@code 0.1} or {@code 10%}. */
    public static double parseRatio(String text) {
        long scaled = parseQuantity(text, Map.of("", RATIO_SCALE, "%", RATIO_SCALE / 100));
        if (scaled > RATIO_SCALE) {
            throw new IllegalArgumentException("expected a ratio between 0 and 1, got [" + text + "]");
        }
        return (double) scaled / RATIO_SCALE;
    }

    private static long parseQuantity(String text, Map<String, Long> multipliers) {
        Matcher matcher = QUANTITY.matcher(text.strip().toLowerCase(Locale.ROOT));
        Long multiplier = matcher.matches() ? multipliers.get(matcher.group(2)) : null;
        if (multiplier == null) {
            TreeSet<String> units = new TreeSet<>(multipliers.keySet());
            units.remove("");
            throw new IllegalArgumentException(
                    "expected a non-negative number with a unit in " + units + ", got [" + text + "]");
        }
        BigDecimal value = new BigDecimal(matcher.group(1)).multiply(BigDecimal.valueOf(multiplier));
        if (value.compareTo(BigDecimal.valueOf(Long.MAX_VALUE)) > 0) {
            throw new IllegalArgumentException("value [" + text + "] is too large");
        }
        return value.longValue();
    }
}
