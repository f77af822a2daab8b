package dev.tidemark.mapping;

import java.text.ParsePosition;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.format.SignStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.IsoFields;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalField;
import java.time.temporal.TemporalQueries;
import java.time.temporal.WeekFields;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One alternative of a {@link DateFormat} other than an epoch number: a named format or a pattern. Thread-safe. */
final class CalendarFormat implements DateFormat.Alternative {
    /** The root locale's names, with a region whose weeks are those of ISO 8601. The JDK's {@code rg} extension is not thread-safe. */
    private static final Locale ISO_WEEK_LOCALE = Locale.of("", "DE");

    /** A longer number is left to an epoch format. */
    private static final int MAX_YEAR_WIDTH = 5;

    private static final String ISO_PATTERN = "uuuu-MM-dd'T'HH:mm:ss.SSSXXX";
    private static final String UTC_SECONDS_TEMPLATE = "0000-00-00T00:00:00Z";
    private static final String UTC_MILLIS_TEMPLATE = "0000-00-00T00:00:00.000Z";
    private static final Map<String, String> NAMED_PATTERNS = Map.ofEntries(
            Map.entry("date", "uuuu-MM-dd"),
            Map.entry("year_month_day", "uuuu-MM-dd"),
            Map.entry("year_month", "uuuu-MM"),
            Map.entry("year", "uuuu"),
            Map.entry("date_time_no_millis", "uuuu-MM-dd'T'HH:mm:ssXXX"),
            Map.entry("date_hour", "uuuu-MM-dd'T'HH"),
            Map.entry("date_hour_minute", "uuuu-MM-dd'T'HH:mm"),
            Map.entry("date_hour_minute_second", "uuuu-MM-dd'T'HH:mm:ss"),
            Map.entry("date_hour_minute_second_millis", "uuuu-MM-dd'T'HH:mm:ss.SSS"),
            Map.entry("basic_date", "uuuuMMdd"),
            Map.entry("basic_date_time", "uuuuMMdd'T'HHmmss.SSSXX"),
            Map.entry("basic_date_time_no_millis", "uuuuMMdd'T'HHmmssXX"));

    /** In the other named formats that separate the month and the day, those are optional. */
    private static final List<String> COMPLETE_DATE_FORMATS = List.of(
            "year_month_day",
            "strict_date",
            "strict_date_hour",
            "strict_date_hour_minute",
            "strict_date_hour_minute_second");

    /** No field of this time has its default value, so parsing it shows each field that a pattern loses. */
    private static final ZonedDateTime SAMPLE_TIME = ZonedDateTime.parse("2021-11-20T21:47:38.123Z");

    /** A pattern letter that determines part of a time only beside other letters. */
    private record DependentLetter(char letter, TemporalField field, String advice) {}

    private static final List<DependentLetter> DEPENDENT_LETTERS = List.of(
            new DependentLetter('Y', WeekFields.ISO.weekBasedYear(), "use [y] for the year, or add the week [w]"),
            new DependentLetter('w', WeekFields.ISO.weekOfWeekBasedYear(), "add the week-based year [Y]"),
            new DependentLetter('W', WeekFields.ISO.weekOfMonth(), "add the day [d]"),
            new DependentLetter('F', ChronoField.ALIGNED_WEEK_OF_MONTH, "add the day [d]"),
            new DependentLetter('E', ChronoField.DAY_OF_WEEK, "add the year, month and day"),
            new DependentLetter('e', WeekFields.ISO.dayOfWeek(), "add the year, month and day"),
            new DependentLetter('Q', IsoFields.QUARTER_OF_YEAR, "add the month [M]"),
            new DependentLetter('M', ChronoField.MONTH_OF_YEAR, "add the year [y] and the day [d]"),
            new DependentLetter('d', ChronoField.DAY_OF_MONTH, "add the year [y] and the month [M]"),
            new DependentLetter('h', ChronoField.CLOCK_HOUR_OF_AMPM, "use [H] for the hour, or add AM or PM [a]"),
            new DependentLetter('K', ChronoField.HOUR_OF_AMPM, "use [H] for the hour, or add AM or PM [a]"),
            new DependentLetter('a', ChronoField.AMPM_OF_DAY, "add the hour [h]"),
            new DependentLetter('A', ChronoField.MILLI_OF_DAY, "use [HH:mm:ss.SSS]"),
            new DependentLetter('N', ChronoField.NANO_OF_DAY, "use [HH:mm:ss.SSS]"));

    private final String name;
    private final int indexingVersion;
    private final DateTimeFormatter parser;
    private final DateTimeFormatter printer;
    private final boolean strictIso;
    private final boolean zoneRequired;
    private final boolean checksLetters;

    /** Throws {@link IllegalArgumentException} if {@code name} is neither a named format nor a pattern. */
    CalendarFormat(String name, int indexingVersion) {
        this.name = name;
        this.indexingVersion = indexingVersion;
        String baseName = name.startsWith("strict_") ? name.substring("strict_".length()) : name;
        strictIso = name.equals("strict_date_optional_time")
                || name.equals("strict_date_optional_time_nanos")
                || (name.equals("iso8601") && indexingVersion >= 2);
        boolean optionalTime = strictIso || name.equals("date_optional_time") || name.equals("iso8601");
        String namedPattern = optionalTime || baseName.equals("date_time") ? ISO_PATTERN : NAMED_PATTERNS.get(baseName);
        printer = compilePattern(namedPattern == null ? name : namedPattern);
        checksLetters = namedPattern == null && indexingVersion >= 2;
        zoneRequired =
                !optionalTime && namedPattern != null && namedPattern.endsWith("X") && !hasOptionalSecondsAndZone();
        if (optionalTime) {
            parser = createIsoParser();
        } else if (namedPattern != null && indexingVersion >= 2) {
            parser = createNamedParser(namedPattern);
        } else {
            parser = baseName.equals("date_time") ? DateTimeFormatter.ISO_OFFSET_DATE_TIME : printer;
        }
    }

    @Override
    public String formatMillis(long millis, ZoneId zone) {
        return printer.format(Instant.ofEpochMilli(millis).atZone(zone));
    }

    @Override
    public @Nullable Long parseMillis(String text, boolean roundUp, ZoneId defaultZone) {
        Long utcMillis = strictIso ? parseUtcTimestamp(text) : null;
        if (utcMillis != null) {
            return utcMillis + (roundUp && text.length() == UTC_SECONDS_TEMPLATE.length() ? 999 : 0);
        }
        // An unresolved parse reports a mismatch without an exception, which epoch values would pay for each time.
        ParsePosition position = new ParsePosition(0);
        try {
            TemporalAccessor fields = parser.parseUnresolved(text, position);
            if (fields == null || position.getIndex() < text.length()) {
                return null;
            }
            LocalDateTime time = resolveDateTime(fields, strictIso ? fields : parser.parse(text), roundUp);
            // Unlike a zone id beside it, an offset is unambiguous in the hour that repeats when summer time ends.
            ZoneId zone = indexingVersion >= 2 && fields.isSupported(ChronoField.OFFSET_SECONDS)
                    ? fields.query(TemporalQueries.offset())
                    : fields.query(TemporalQueries.zone());
            if ((zone == null && zoneRequired) || findLostLetter(fields, time) != null) {
                return null;
            }
            if (roundUp
                    && zone == null
                    && time.toLocalTime().get(ChronoField.MILLI_OF_DAY)
                            == ChronoField.MILLI_OF_DAY.range().getMaximum()) {
                return DateFormat.computeEndOfDay(time.toLocalDate(), defaultZone)
                        .toInstant()
                        .toEpochMilli();
            }
            // If a local time occurs twice in defaultZone, OpenSearch prefers the offset 0 to the earlier occurrence.
            ZonedDateTime zonedTime =
                    zone == null ? ZonedDateTime.ofLocal(time, defaultZone, ZoneOffset.UTC) : time.atZone(zone);
            return zonedTime.toInstant().toEpochMilli();
        } catch (DateTimeException | ArithmeticException e) {
            return null;
        }
    }

    @Override
    public void checkPattern() {
        DependentLetter lost;
        try {
            String text = printer.format(SAMPLE_TIME);
            TemporalAccessor resolved = parser.parse(text);
            TemporalAccessor fields = parser.parseUnresolved(text, new ParsePosition(0));
            lost = findLostLetter(fields, resolveDateTime(fields, resolved, false));
        } catch (DateTimeException e) {
            return; // A pattern with optional sections may not parse its own output. Each value is still checked.
        }
        if (lost != null) {
            throw new IllegalArgumentException("date format [" + name + "] cannot resolve the pattern letter ["
                    + lost.letter() + "]; " + lost.advice());
        }
    }

    /** Returns a letter whose value in {@code fields} is not that of {@code time}. */
    private @Nullable DependentLetter findLostLetter(TemporalAccessor fields, LocalDateTime time) {
        if (checksLetters) {
            for (DependentLetter letter : DEPENDENT_LETTERS) {
                TemporalField field = letter.field();
                if (fields.isSupported(field) && fields.getLong(field) != time.getLong(field)) {
                    return letter;
                }
            }
        }
        return null;
    }

    /** Parses the two most common forms without the formatter, which copies its state for each optional part. Returns null for any other text. */
    private static @Nullable Long parseUtcTimestamp(String text) {
        String template = text.length() == UTC_SECONDS_TEMPLATE.length() ? UTC_SECONDS_TEMPLATE : UTC_MILLIS_TEMPLATE;
        if (text.length() != template.length()) {
            return null;
        }
        int[] fields = new int[7];
        int fieldIndex = 0;
        for (int index = 0; index < template.length(); index++) {
            char character = text.charAt(index);
            if (template.charAt(index) == '0' && character >= '0' && character <= '9') {
                fields[fieldIndex] = 10 * fields[fieldIndex] + character - '0';
            } else if (template.charAt(index) == character) {
                fieldIndex++;
            } else {
                return null;
            }
        }
        try {
            LocalDateTime time = LocalDateTime.of(fields[0], fields[1], fields[2], fields[3], fields[4], fields[5]);
            return time.toEpochSecond(ZoneOffset.UTC) * 1_000 + fields[6];
        } catch (DateTimeException e) {
            return null;
        }
    }

    /** Takes from {@code resolved} the fields that the text has in any spelling, and defaults the others. */
    private LocalDateTime resolveDateTime(TemporalAccessor fields, TemporalAccessor resolved, boolean roundUp) {
        LocalDate date = resolveDate(resolved);
        LocalTime defaults = roundUp ? LocalTime.MAX : LocalTime.MIN;
        return date.atTime(
                getField(resolved, ChronoField.HOUR_OF_DAY, defaults.getHour()),
                getField(fields, ChronoField.MINUTE_OF_HOUR, defaults.getMinute()),
                getField(fields, ChronoField.SECOND_OF_MINUTE, defaults.getSecond()),
                getField(fields, ChronoField.NANO_OF_SECOND, defaults.getNano()));
    }

    private LocalDate resolveDate(TemporalAccessor resolved) {
        int year = getField(resolved, ChronoField.YEAR, getField(resolved, ChronoField.YEAR_OF_ERA, 1970));
        TemporalField weekBasedYear = WeekFields.ISO.weekBasedYear();
        TemporalField week = WeekFields.ISO.weekOfWeekBasedYear();
        if (indexingVersion >= 2 && !resolved.isSupported(ChronoField.DAY_OF_MONTH)) {
            if (resolved.isSupported(ChronoField.DAY_OF_YEAR)) {
                return LocalDate.ofYearDay(year, getField(resolved, ChronoField.DAY_OF_YEAR, 1));
            }
            if (resolved.isSupported(weekBasedYear) && resolved.isSupported(week)) {
                // 4 January is always in week 1.
                return LocalDate.of(Math.toIntExact(resolved.getLong(weekBasedYear)), 1, 4)
                        .plusWeeks(resolved.getLong(week) - 1)
                        .with(ChronoField.DAY_OF_WEEK, 1);
            }
        }
        return LocalDate.of(
                year,
                getField(resolved, ChronoField.MONTH_OF_YEAR, 1),
                getField(resolved, ChronoField.DAY_OF_MONTH, 1));
    }

    private static int getField(TemporalAccessor fields, ChronoField field, int defaultValue) {
        return fields.isSupported(field) ? field.checkValidIntValue(fields.getLong(field)) : defaultValue;
    }

    private DateTimeFormatter compilePattern(String pattern) {
        try {
            if (pattern.isBlank()) {
                throw new IllegalArgumentException("the pattern is empty");
            }
            return DateTimeFormatter.ofPattern(pattern, indexingVersion >= 2 ? ISO_WEEK_LOCALE : Locale.ROOT)
                    .withResolverStyle(ResolverStyle.STRICT);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("invalid date format [" + pattern + "]: " + e.getMessage(), e);
        }
    }

    private boolean hasOptionalSecondsAndZone() {
        return name.equals("date_time_no_millis") && indexingVersion >= 2;
    }

    /** Returns a parser for a named format. Its fraction has any length, and only a strict one needs leading zeros. */
    private DateTimeFormatter createNamedParser(String printedPattern) {
        boolean optionalSeconds = printedPattern.equals(ISO_PATTERN) || hasOptionalSecondsAndZone();
        String pattern =
                printedPattern.replace("X", "").replace(".SSS", "").replace(":ss", optionalSeconds ? "[:ss[" : ":ss");
        if (!COMPLETE_DATE_FORMATS.contains(name)) {
            pattern = pattern.replace("-MM-dd", "[-MM[-dd]]");
        }
        DateTimeFormatterBuilder builder = new DateTimeFormatterBuilder();
        if (printedPattern.equals(ISO_PATTERN)) {
            builder.parseCaseInsensitive();
        }
        if (name.startsWith("strict_") || name.startsWith("basic_")) {
            builder.appendPattern(pattern);
        } else {
            builder.appendValue(ChronoField.YEAR, 1, MAX_YEAR_WIDTH, SignStyle.NORMAL)
                    .appendPattern(pattern.substring("uuuu".length()).replaceAll("([MdHms])\\1", "$1"));
        }
        if (printedPattern.contains(".SSS")) {
            builder.appendFraction(ChronoField.NANO_OF_SECOND, 1, 9, true);
        }
        if (optionalSeconds) {
            builder.optionalEnd().optionalEnd();
        }
        return printedPattern.endsWith("X")
                ? appendZone(builder)
                : builder.toFormatter(Locale.ROOT).withResolverStyle(ResolverStyle.STRICT);
    }

    /** Returns a parser of ISO 8601 in which everything after the year is optional. */
    private DateTimeFormatter createIsoParser() {
        int maxYearWidth = indexingVersion >= 2 ? MAX_YEAR_WIDTH : 9;
        int minWidth = strictIso ? 2 : 1;
        DateTimeFormatterBuilder builder = new DateTimeFormatterBuilder()
                .appendValue(ChronoField.YEAR, strictIso ? 4 : 1, strictIso ? 4 : maxYearWidth, SignStyle.NORMAL);
        builder.optionalStart()
                .appendLiteral('-')
                .appendValue(ChronoField.MONTH_OF_YEAR, minWidth, 2, SignStyle.NOT_NEGATIVE);
        builder.optionalStart()
                .appendLiteral('-')
                .appendValue(ChronoField.DAY_OF_MONTH, minWidth, 2, SignStyle.NOT_NEGATIVE);
        builder.optionalEnd().optionalEnd().optionalStart().appendLiteral('T');
        builder.optionalStart().appendValue(ChronoField.HOUR_OF_DAY, minWidth, 2, SignStyle.NOT_NEGATIVE);
        builder.optionalStart()
                .appendLiteral(':')
                .appendValue(ChronoField.MINUTE_OF_HOUR, minWidth, 2, SignStyle.NOT_NEGATIVE);
        builder.optionalStart()
                .appendLiteral(':')
                .appendValue(ChronoField.SECOND_OF_MINUTE, minWidth, 2, SignStyle.NOT_NEGATIVE);
        builder.optionalStart()
                .appendFraction(ChronoField.NANO_OF_SECOND, 1, 9, true)
                .optionalEnd();
        builder.optionalStart()
                .appendLiteral(',')
                .appendFraction(ChronoField.NANO_OF_SECOND, 1, 9, false)
                .optionalEnd();
        builder.optionalEnd().optionalEnd();
        return appendZone(builder);
    }

    /** Ends a parser with an optional offset, with or without a colon, or a zone id. */
    private DateTimeFormatter appendZone(DateTimeFormatterBuilder builder) {
        builder.optionalStart();
        if (indexingVersion >= 2) {
            builder.appendZoneOrOffsetId();
        } else {
            builder.appendOffset("+HH:MM", "Z");
        }
        builder.optionalEnd().optionalStart().appendOffset("+HHmm", "Z").optionalEnd();
        return builder.toFormatter(Locale.ROOT).withResolverStyle(ResolverStyle.STRICT);
    }
}
