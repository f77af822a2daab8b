package dev.tidemark.core.mapping;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.text.ParsePosition;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.format.SignStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A date {@code format}: alternatives separated by {@code ||}, of which the first also prints. Thread-safe. */
public final class DateFormat {
    private static final Pattern EPOCH_NUMBER = Pattern.compile("-?\\d{1,19}(\\.\\d{1,9})?");
    private static final String UTC_SECONDS_TEMPLATE = "0000-00-00T00:00:00Z";
    private static final String UTC_MILLIS_TEMPLATE = "0000-00-00T00:00:00.000Z";
    private static final DateTimeFormatter ISO_PRINTER = compilePattern("uuuu-MM-dd'T'HH:mm:ss.SSSXXX");
    private static final DateTimeFormatter STRICT_ISO_PARSER = createIsoParser(true);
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

    public static final DateFormat DEFAULT = parseFormat("strict_date_optional_time||epoch_millis");

    private final String format;
    private final List<Alternative> alternatives;

    private sealed interface Alternative {}

    private record Epoch(int millisExponent) implements Alternative {}

    private record Calendar(DateTimeFormatter parser, DateTimeFormatter printer) implements Alternative {}

    private DateFormat(String format, List<Alternative> alternatives) {
        this.format = format;
        this.alternatives = alternatives;
    }

    /** Compiles {@code format}, or throws {@link IllegalArgumentException}. */
    public static DateFormat parseFormat(String format) {
        List<Alternative> alternatives = new ArrayList<>();
        for (String name : format.split("\\|\\|", -1)) {
            alternatives.add(
                    switch (name) {
                        case "epoch_millis" -> new Epoch(0);
                        case "epoch_second" -> new Epoch(3);
                        case "strict_date_optional_time", "strict_date_optional_time_nanos" ->
                            new Calendar(STRICT_ISO_PARSER, ISO_PRINTER);
                        case "date_optional_time", "iso8601" -> new Calendar(createIsoParser(false), ISO_PRINTER);
                        case "date_time", "strict_date_time" ->
                            new Calendar(DateTimeFormatter.ISO_OFFSET_DATE_TIME, ISO_PRINTER);
                        default -> {
                            DateTimeFormatter formatter = compilePattern(
                                    NAMED_PATTERNS.getOrDefault(name.replaceFirst("^strict_", ""), name));
                            yield new Calendar(formatter, formatter);
                        }
                    });
        }
        return new DateFormat(format, alternatives);
    }

    /**
     * Returns the milliseconds since the epoch, or throws {@link IllegalArgumentException}.
     *
     * @param roundUp whether omitted time fields take their highest value, as in an inclusive upper bound
     * @param defaultZone the zone of a value that has none
     */
    public long parseMillis(String text, boolean roundUp, ZoneId defaultZone) {
        for (Alternative alternative : alternatives) {
            Long millis = switch (alternative) {
                case Epoch epoch -> parseEpoch(text, epoch.millisExponent(), roundUp);
                case Calendar calendar -> parseCalendar(text, calendar.parser(), roundUp, defaultZone);
            };
            if (millis != null) {
                return millis;
            }
        }
        throw new IllegalArgumentException("failed to parse date [" + text + "] with format [" + format + "]");
    }

    public String formatMillis(long millis) {
        return switch (alternatives.getFirst()) {
            case Epoch epoch ->
                BigDecimal.valueOf(millis, epoch.millisExponent())
                        .stripTrailingZeros()
                        .toPlainString();
            case Calendar calendar ->
                calendar.printer().format(Instant.ofEpochMilli(millis).atZone(ZoneOffset.UTC));
        };
    }

    private static @Nullable Long parseEpoch(String text, int millisExponent, boolean roundUp) {
        if (!EPOCH_NUMBER.matcher(text).matches()) {
            return null;
        }
        if (millisExponent == 0) {
            return NumericType.LONG.parseNumber(text, RoundingMode.FLOOR);
        }
        long millis = NumericType.LONG.parseNumber(text + "e" + millisExponent, RoundingMode.FLOOR);
        return roundUp && text.indexOf('.') < 0 ? millis + 999 : millis;
    }

    private static @Nullable Long parseCalendar(
            String text, DateTimeFormatter parser, boolean roundUp, ZoneId defaultZone) {
        Long utcMillis = parser == STRICT_ISO_PARSER && !roundUp ? parseUtcTimestamp(text) : null;
        if (utcMillis != null) {
            return utcMillis;
        }
        // An unresolved parse reports a mismatch without an exception, which epoch values would pay for each time.
        ParsePosition position = new ParsePosition(0);
        try {
            TemporalAccessor fields = parser.parseUnresolved(text, position);
            if (fields == null || position.getIndex() < text.length()) {
                return null;
            }
            boolean plain = fields.isSupported(ChronoField.YEAR) && parser == STRICT_ISO_PARSER;
            TemporalAccessor resolved = plain ? fields : parser.parse(text);
            ZoneId zone = fields.query(TemporalQueries.zone());
            return resolveDateTime(fields, resolved, roundUp)
                    .atZone(zone == null ? defaultZone : zone)
                    .toInstant()
                    .toEpochMilli();
        } catch (DateTimeException | ArithmeticException e) {
            return null;
        }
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
    private static LocalDateTime resolveDateTime(TemporalAccessor fields, TemporalAccessor resolved, boolean roundUp) {
        LocalDate date = LocalDate.of(
                getField(resolved, ChronoField.YEAR, getField(resolved, ChronoField.YEAR_OF_ERA, 1970)),
                getField(resolved, ChronoField.MONTH_OF_YEAR, 1),
                getField(resolved, ChronoField.DAY_OF_MONTH, 1));
        LocalTime defaults = roundUp ? LocalTime.MAX : LocalTime.MIN;
        return date.atTime(
                getField(resolved, ChronoField.HOUR_OF_DAY, defaults.getHour()),
                getField(fields, ChronoField.MINUTE_OF_HOUR, defaults.getMinute()),
                getField(fields, ChronoField.SECOND_OF_MINUTE, defaults.getSecond()),
                getField(fields, ChronoField.NANO_OF_SECOND, defaults.getNano()));
    }

    private static int getField(TemporalAccessor fields, ChronoField field, int defaultValue) {
        return fields.isSupported(field) ? field.checkValidIntValue(fields.getLong(field)) : defaultValue;
    }

    private static DateTimeFormatter compilePattern(String pattern) {
        try {
            if (pattern.isBlank()) {
                throw new IllegalArgumentException("the pattern is empty");
            }
            return DateTimeFormatter.ofPattern(pattern, Locale.ROOT).withResolverStyle(ResolverStyle.STRICT);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("invalid date format [" + pattern + "]: " + e.getMessage(), e);
        }
    }

    /** Returns a parser of ISO 8601 in which everything after the year is optional. */
    private static DateTimeFormatter createIsoParser(boolean strict) {
        int minWidth = strict ? 2 : 1;
        DateTimeFormatterBuilder builder = new DateTimeFormatterBuilder()
                .appendValue(ChronoField.YEAR, strict ? 4 : 1, strict ? 4 : 9, SignStyle.NORMAL);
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
        builder.optionalStart().appendOffset("+HH:MM", "Z").optionalEnd();
        builder.optionalStart().appendOffset("+HHmm", "Z").optionalEnd();
        return builder.toFormatter(Locale.ROOT).withResolverStyle(ResolverStyle.STRICT);
    }
}
