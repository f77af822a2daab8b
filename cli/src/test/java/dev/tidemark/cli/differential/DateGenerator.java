package dev.tidemark.cli.differential;

import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** Generates date formats, and dates in a given format. */
record DateGenerator(RandomJson random) {
    private static final Locale ISO_WEEK_LOCALE = Locale.of("", "DE");
    private static final List<String> OPTIONAL_TIME_PATTERNS = List.of(
            "uuuu-MM-dd'T'HH:mm:ss.SSSXXX",
            "uuuu-MM-dd'T'HH:mm:ssXXX",
            "uuuu-MM-dd'T'HH:mm:ssXX",
            "uuuu-MM-dd'T'HH:mmX",
            "uuuu-MM-dd'T'HH:mm:ss.SSSSSS",
            "uuuu-MM-dd'T'HH:mm:ss.S",
            "uuuu-MM-dd'T'HH",
            "uuuu-MM-dd",
            "uuuu-MM-dd",
            "uuuu-MM");

    /** The patterns in which the values of each named format are printed. */
    private static final Map<String, List<String>> NAMED_FORMATS = new TreeMap<>(Map.ofEntries(
            Map.entry("date_optional_time", OPTIONAL_TIME_PATTERNS),
            Map.entry("date", List.of("uuuu-MM-dd")),
            Map.entry("date_time", List.of("uuuu-MM-dd'T'HH:mm:ss.SSSXXX", "uuuu-MM-dd'T'HH:mm:ss.SSSXX")),
            Map.entry("date_time_no_millis", List.of("uuuu-MM-dd'T'HH:mm:ssXXX", "uuuu-MM-dd'T'HH:mm:ssXX")),
            Map.entry("date_hour", List.of("uuuu-MM-dd'T'HH")),
            Map.entry("date_hour_minute", List.of("uuuu-MM-dd'T'HH:mm")),
            Map.entry("date_hour_minute_second", List.of("uuuu-MM-dd'T'HH:mm:ss")),
            Map.entry(
                    "date_hour_minute_second_millis", List.of("uuuu-MM-dd'T'HH:mm:ss.SSS", "uuuu-MM-dd'T'HH:mm:ss.S")),
            Map.entry("year", List.of("uuuu")),
            Map.entry("year_month", List.of("uuuu-MM")),
            Map.entry("year_month_day", List.of("uuuu-MM-dd")),
            Map.entry("basic_date", List.of("uuuuMMdd")),
            Map.entry("basic_date_time", List.of("uuuuMMdd'T'HHmmss.SSSXX", "uuuuMMdd'T'HHmmss.SSSXXX")),
            Map.entry("basic_date_time_no_millis", List.of("uuuuMMdd'T'HHmmssXX", "uuuuMMdd'T'HHmmssXXX"))));

    private static final List<String> CUSTOM_PATTERNS = List.of(
            "yyyy-MM-dd",
            "dd/MM/yyyy",
            "d.M.yy",
            "yyyy/MM/dd HH:mm:ss",
            "yyyy-MM-dd HH:mm:ss.SSS",
            "yyyy-MM-dd HH:mmZ",
            "yyyy-DDD",
            "YYYY-'W'ww",
            "YYYY-'W'ww-e",
            "MM/yyyy",
            "dd MMM yyyy",
            "EEE, dd MMM yyyy HH:mm:ss XX",
            "yyyy-MM-dd hh:mm a",
            "uuuu-MM-dd HH",
            "yyyy-MM-dd HH:mm VV");

    String createFormat() {
        return String.join("||", random.createList(1, 1 + random.nextInt(3), this::pickAlternative));
    }

    private String pickAlternative() {
        String name = random.pickOne("date_optional_time", random.pickElement(List.copyOf(NAMED_FORMATS.keySet())));
        return random.pickOne(
                // Under "year", OpenSearch takes a number of up to nine digits for a year.
                name.equals("year") ? "strict_year" : name,
                // Its strict_year_month_day accepts a year alone.
                name.startsWith("basic") || name.equals("year_month_day") ? name : "strict_" + name,
                random.pickElement(CUSTOM_PATTERNS),
                random.pickElement(CUSTOM_PATTERNS),
                random.pickOne("epoch_millis", "epoch_second"));
    }

    /** Returns a date in one of the alternatives of {@code format}. */
    Object createDate(String format) {
        String alternative = random.pickOne(format.split("\\|\\|", -1));
        Instant time = createInstant();
        if (alternative.startsWith("epoch_")) {
            long number = alternative.equals("epoch_second") ? time.getEpochSecond() : time.toEpochMilli();
            // After an ISO format, OpenSearch takes a negative number for a year, and overflows. It rounds negative
            // milliseconds down in an upper bound.
            number = Math.abs(number);
            return random.pickOne(number, Long.toString(number));
        }
        String pattern = random.pickElement(
                NAMED_FORMATS.getOrDefault(alternative.replace("strict_", ""), List.of(alternative)));
        if (NAMED_FORMATS.containsKey(alternative) && random.nextBoolean(10)) {
            pattern = pattern.replace("-MM", "-M").replace("-dd", "-d").replace("HH:", "H:");
        }
        ZoneId zone = ZoneId.of(random.pickOne("Z", "Z", "Z", "+01:00", "-05:30", "Europe/Paris"));
        return DateTimeFormatter.ofPattern(pattern, ISO_WEEK_LOCALE).format(time.atZone(zone));
    }

    /** Returns a date with operations such as {@code ||+1M/d}. */
    String createDateMath(String format) {
        return createDate(format) + "||"
                + String.join(
                        "",
                        random.createList(
                                0,
                                2,
                                () -> random.pickOne("+1", "-2", "+30", "/", "/")
                                        + random.pickOne("y", "M", "w", "d", "h", "H", "m", "s")));
    }

    /** Most instants are near a leap day, a change to daylight saving time or a new year, so that values repeat. */
    private Instant createInstant() {
        if (random.nextBoolean(15)) {
            return Instant.EPOCH.plusMillis((random.nextInt(300) - 50) * 8_640_123_457L);
        }
        return Instant.parse(random.pickOne("2024-02-28T00:00:00Z", "2024-03-30T00:00:00Z", "2020-12-30T00:00:00Z"))
                .plus(Duration.ofHours(random.nextInt(20) * 5L))
                .plusMillis(random.pickOne(0, 0, -1, 500, 1_830_000));
    }
}
