package dev.tidemark.query.dsl;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.mapping.DateFormat;
import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Evaluates the dates of a query, such as {@code now-1d/d} and {@code 2026-01-31||+1M}. */
public record DateMath(DateFormat format, ZoneId zone, SearchTime now) {
    private static final int MAX_OPERATIONS_LENGTH = 1024;
    private static final Pattern OPERATION = Pattern.compile("(?:/|([+-])(\\d{0,9}))([yMwdhHms])");

    public static ZoneId readZone(JsonObjectReader parameters) {
        try {
            return ZoneId.of(parameters.getString("time_zone", "Z"));
        } catch (DateTimeException e) {
            throw ApiException.illegalArgument("invalid [time_zone]: " + e.getMessage());
        }
    }

    /** Returns the first millisecond that {@code text} denotes, or the last one if {@code roundUp} is set. */
    public long evaluateMillis(String text, boolean roundUp) {
        try {
            int separator = text.indexOf("||");
            if (text.startsWith("now")) {
                return applyOperations(now.readMillis(), text.substring("now".length()), roundUp);
            }
            return separator < 0
                    ? format.parseMillis(text, roundUp, zone)
                    : applyOperations(
                            format.parseMillis(text.substring(0, separator), false, zone),
                            text.substring(separator + 2),
                            roundUp);
        } catch (IllegalArgumentException | DateTimeException | ArithmeticException e) {
            throw new ApiException(400, "parse_exception", String.valueOf(e.getMessage()));
        }
    }

    private long applyOperations(long millis, String operations, boolean roundUp) {
        if (operations.length() > MAX_OPERATIONS_LENGTH) {
            throw new IllegalArgumentException("date math has more than " + MAX_OPERATIONS_LENGTH + " characters");
        }
        ZonedDateTime time = Instant.ofEpochMilli(millis).atZone(zone);
        Matcher matcher = OPERATION.matcher(operations);
        for (int position = 0; position < operations.length(); position = matcher.end()) {
            if (!matcher.region(position, operations.length()).lookingAt()) {
                throw new IllegalArgumentException("invalid date math [" + operations + "]");
            }
            ChronoUnit unit = parseUnit(matcher.group(3));
            if (matcher.group(1) != null) {
                time = addUnits(
                        time,
                        Long.parseLong(matcher.group(1) + (matcher.group(2).isEmpty() ? "1" : matcher.group(2))),
                        unit);
            } else {
                time = roundUp
                        ? addUnits(roundDown(time, unit), 1, unit).minus(1, ChronoUnit.MILLIS)
                        : roundDown(time, unit);
            }
        }
        return time.toInstant().toEpochMilli();
    }

    /** The first or last millisecond of a day stays one, also where the clocks change at midnight. */
    private static ZonedDateTime addUnits(ZonedDateTime time, long count, ChronoUnit unit) {
        if (unit.isDateBased()) {
            LocalDate date = time.toLocalDate();
            if (time.isEqual(date.atStartOfDay(time.getZone()))) {
                return date.plus(count, unit).atStartOfDay(time.getZone());
            }
            if (time.isEqual(DateFormat.computeEndOfDay(date, time.getZone()))) {
                return DateFormat.computeEndOfDay(date.plus(count, unit), time.getZone());
            }
        }
        return time.plus(count, unit);
    }

    private static ChronoUnit parseUnit(String symbol) {
        return switch (symbol) {
            case "y" -> ChronoUnit.YEARS;
            case "M" -> ChronoUnit.MONTHS;
            case "w" -> ChronoUnit.WEEKS;
            case "d" -> ChronoUnit.DAYS;
            case "m" -> ChronoUnit.MINUTES;
            case "s" -> ChronoUnit.SECONDS;
            default -> ChronoUnit.HOURS;
        };
    }

    private static ZonedDateTime roundDown(ZonedDateTime time, ChronoUnit unit) {
        LocalDate date = time.toLocalDate();
        return switch (unit) {
            case YEARS -> date.withDayOfYear(1).atStartOfDay(time.getZone());
            case MONTHS -> date.withDayOfMonth(1).atStartOfDay(time.getZone());
            case WEEKS -> date.with(DayOfWeek.MONDAY).atStartOfDay(time.getZone());
            case DAYS -> date.atStartOfDay(time.getZone());
            default -> time.truncatedTo(unit);
        };
    }
}
