package dev.tidemark.tools.load;

import dev.tidemark.tools.load.InputOptions.DateOrder;
import dev.tidemark.tools.load.InputOptions.DecimalSeparator;
import java.math.BigDecimal;
import java.text.ParsePosition;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.Year;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.BooleanNode;
import tools.jackson.databind.node.DecimalNode;
import tools.jackson.databind.node.StringNode;

/** The ways in which people and spreadsheets write numbers, dates and booleans. */
final class ValueFormats {
    /** One convention. It returns nothing for text that does not follow it. */
    interface ValueFormat {
        Optional<JsonNode> parseValue(String text);
    }

    /** The cent signs are excluded, because they scale the number. */
    static final Pattern CURRENCY_SYMBOL = Pattern.compile("[\\p{Sc}&&[^\u00A2\uFFE0]]");

    private static final String CURRENCY = "(?:" + CURRENCY_SYMBOL + " ?)?";
    private static final String TIME_PATTERN = "[['T'][,][ ][h:mm[:ss][ ]a][H:mm[:ss";
    private static final List<String> UNAMBIGUOUS_DATE_PATTERNS = List.of(
            "uuuu-M-d",
            "uuuu/M/d",
            "uuuu.M.d",
            "[EEE[,] ]d MMM uuuu",
            "d MMMM uuuu",
            "d-MMM-uuuu",
            "[EEE[,] ]MMM d[,] uuuu",
            "MMMM d[,] uuuu");
    /** The format of C's asctime, and with a zone that of date(1) and of Twitter's API. */
    private static final String ASCTIME_PATTERN = "EEE MMM [ ]d HH:mm:ss [XX ]['UTC ']['GMT ']uuuu";
    /** The name that JavaScript's Date.toString appends to the offset. */
    private static final Pattern ZONE_COMMENT = Pattern.compile("(?<=[-+]\\d{4}) \\([^()]+\\)$");

    /** In {@code 09:00-11:00}, the end of a time range looks like an offset. No zone is below -12:00. */
    private static final Pattern TIME_RANGE = Pattern.compile(
            "(?i)(?<![T\\d:])\\d{1,2}:\\d\\d( ?[ap]m)?(-\\d| -\\d\\d(?!\\d))|:\\d\\d( ?[ap]m)? ?-1[3-8]");

    private static final Pattern THREE_INTEGERS = Pattern.compile("[-+\\d ]+(,[-+\\d ]+){2}");
    private static final Pattern DECIMAL_COMMA = Pattern.compile("[^.]*\\d,\\d[^.]*");

    private static final int MAX_FUTURE_YEAR_COUNT = 20;

    private ValueFormats() {}

    /** Says why no built-in format reads {@code text} as a date, if it has a time range. */
    static Optional<String> describeTimeRange(String text) {
        return TIME_RANGE.matcher(text).find()
                ? Optional.of(
                        "may end in a time range or in an offset; an offset needs --date-format, such as \"yyyy-MM-dd HH:mmXXX\"")
                : Optional.empty();
    }

    static List<ValueFormat> listNumberFormats(InputOptions options) {
        return Stream.of(DecimalSeparator.values())
                .filter(separator -> options.decimalSeparator == null || options.decimalSeparator == separator)
                .map(separator -> separator == DecimalSeparator.POINT
                        ? createNumberFormat('.', ',')
                        : createNumberFormat(',', '.'))
                .toList();
    }

    private static ValueFormat createNumberFormat(char decimalSeparator, char groupSeparator) {
        String group = "[" + groupSeparator + " '\u2019\u202F]";
        Pattern pattern = Pattern.compile(CURRENCY + "([-+\u2212]?)" + CURRENCY + "(?=[" + decimalSeparator + "]?\\d)"
                + "([1-9]\\d{0,2}(?:" + group + "\\d{3}){1,9}|\\d{0,30})(?:[" + decimalSeparator
                + "](\\d{1,30}))?([eE][-+]?\\d{1,2})?(?: ?" + CURRENCY_SYMBOL + ")?");
        return text -> {
            Matcher matcher = pattern.matcher(text);
            if (!matcher.matches()) {
                return Optional.empty();
            }
            BigDecimal value = new BigDecimal(matcher.group(1).replace('\u2212', '-') + "0"
                            + matcher.group(2).replaceAll("\\D", "") + "." + Objects.toString(matcher.group(3), "0")
                            + Objects.toString(matcher.group(4), ""))
                    .stripTrailingZeros();
            return Optional.of(DecimalNode.valueOf(value.setScale(Math.max(0, value.scale()))));
        };
    }

    static List<ValueFormat> listDateFormats(InputOptions options) {
        List<ValueFormat> valueFormats = new ArrayList<>();
        for (DateOrder order : options.dateOrder == null ? List.of(DateOrder.values()) : List.of(options.dateOrder)) {
            // Dates with dots have the day first nearly everywhere, so only the option changes their order.
            String dottedPattern = options.dateOrder == DateOrder.MDY ? "M.d.uuuu" : "d.M.uuuu";
            List<String> orderedPatterns = order == DateOrder.DMY
                    ? List.of(dottedPattern, "d/M/uuuu", "d-M-uuuu")
                    : List.of(dottedPattern, "M/d/uuuu", "M-d-uuuu");
            Optional<DateTimeFormatter> customFormat =
                    Optional.ofNullable(options.dateFormat).map(ValueFormats::createCustomFormat);
            List<DateTimeFormatter> formats = new ArrayList<>();
            Stream.concat(UNAMBIGUOUS_DATE_PATTERNS.stream(), orderedPatterns.stream())
                    .filter(pattern -> !swapsDayAndMonth(options.dateFormat, pattern)
                            || (options.dateOrder != null && orderedPatterns.contains(pattern)))
                    .map(ValueFormats::createDateFormat)
                    .forEach(formats::add);
            formats.add(createCustomFormat(ASCTIME_PATTERN));
            valueFormats.add(text -> {
                String dateText = ZONE_COMMENT.matcher(text).replaceFirst("");
                return customFormat
                        .flatMap(format -> parseDate(dateText, format))
                        .or(() -> formats.stream()
                                .flatMap(format -> parseDate(dateText, format).stream())
                                .findFirst()
                                .filter(_ -> !TIME_RANGE.matcher(dateText).find()));
            });
        }
        return valueFormats;
    }

    /** Returns whether {@code customPattern} has the fields and separators of {@code builtInPattern}, with day and month swapped. */
    static boolean swapsDayAndMonth(@Nullable String customPattern, String builtInPattern) {
        return customPattern != null
                && customPattern
                        .replaceAll("[yu]+", "uuuu")
                        .replaceAll("(?<!M)([dM])\\1?([-/.])([dM])\\3?(?!M)", "$3$2$1")
                        .contains(builtInPattern)
                && !builtInPattern.contains("MMM");
    }

    static DateTimeFormatter createCustomFormat(String pattern) {
        try {
            return new DateTimeFormatterBuilder()
                    .parseCaseInsensitive()
                    .appendPattern(pattern)
                    .parseDefaulting(ChronoField.ERA, 1)
                    .toFormatter(Locale.US)
                    .withResolverStyle(ResolverStyle.STRICT);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("--date-format [" + pattern + "]: " + e.getMessage(), e);
        }
    }

    private static DateTimeFormatter createDateFormat(String datePattern) {
        return new DateTimeFormatterBuilder()
                .parseCaseInsensitive()
                .appendPattern(datePattern + TIME_PATTERN)
                .appendFraction(ChronoField.NANO_OF_SECOND, 0, 9, true)
                .appendPattern("]][ ]['GMT']['UTC'][XXX][X][[ ]'UTC']]")
                .toFormatter(Locale.US)
                .withResolverStyle(ResolverStyle.STRICT);
    }

    /** Returns an ISO 8601 date, or an instant if {@code text} has a time. A time without an offset is in UTC. */
    private static Optional<JsonNode> parseDate(String text, DateTimeFormatter format) {
        // Most cells match few formats; an unresolved parse rejects them without the cost of an exception.
        if (format.parseUnresolved(text, new ParsePosition(0)) == null) {
            return Optional.empty();
        }
        try {
            TemporalAccessor parsed = format.parse(text);
            LocalDate date = resolveCentury(LocalDate.from(parsed), text);
            LocalTime time = parsed.query(TemporalQueries.localTime());
            if (time == null
                    && Stream.of(ChronoField.values())
                            .filter(ChronoField::isTimeBased)
                            .anyMatch(parsed::isSupported)) {
                throw new IllegalArgumentException("--date-format leaves the time of [" + text
                        + "] open; the hour of the day is H, and h needs a for AM or PM");
            }
            if (time == null && parsed.isSupported(ChronoField.OFFSET_SECONDS) && !text.endsWith("Z")) {
                // The digits after the date, as in the order number 2024-01-15-0002, would be dropped.
                return Optional.empty();
            }
            ZoneId zone = Objects.requireNonNullElse(parsed.query(TemporalQueries.zone()), ZoneOffset.UTC);
            return Optional.of(StringNode.valueOf(
                    time == null
                            ? date.toString()
                            : date.atTime(time).atZone(zone).toInstant().toString()));
        } catch (DateTimeException e) {
            return Optional.empty();
        }
    }

    /** A pattern reads a two-digit year as 20yy. One that is then far in the future belongs to the previous century. */
    private static LocalDate resolveCentury(LocalDate date, String text) {
        boolean isPastCentury = date.getYear() > Year.now(ZoneOffset.UTC).getValue() + MAX_FUTURE_YEAR_COUNT
                && !text.contains(Integer.toString(date.getYear()));
        return isPastCentury ? date.minusYears(100) : date;
    }

    /** Keeps the text for the server, unless that may take the digits after a decimal comma for the next coordinate. */
    static Optional<JsonNode> parsePoint(String text, InputOptions options) {
        Pattern ambiguousPattern = options.decimalSeparator == null ? THREE_INTEGERS : DECIMAL_COMMA;
        return options.decimalSeparator != DecimalSeparator.POINT
                        && ambiguousPattern.matcher(text).matches()
                ? Optional.empty()
                : Optional.of(StringNode.valueOf(text));
    }

    static Optional<JsonNode> parseBoolean(String text) {
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "true", "yes", "1" -> Optional.of(BooleanNode.TRUE);
            case "false", "no", "0" -> Optional.of(BooleanNode.FALSE);
            default -> Optional.empty();
        };
    }
}
