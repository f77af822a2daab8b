package dev.tidemark.query.aggregation;

import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.core.config.Units;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The buckets of a {@code date_histogram}, which start at multiples of an interval in local time.
 *
 * @param monthCount the months of a bucket, or 0 if its local duration is fixed
 * @param intervalMillis the local duration of a bucket; approximate for months
 * @param originMillis a local time at which a bucket of fixed duration starts
 * @param offsetMillis shifts all buckets
 * @param calendarHours whether a bucket starts only at a full hour, even after the clocks have skipped half of one
 */
public record DateRounding(
        int monthCount,
        long intervalMillis,
        long originMillis,
        long offsetMillis,
        ZoneRules rules,
        boolean calendarHours) {
    private static final long DAY_MILLIS = 86_400_000;
    private static final long FIRST_MONDAY_MILLIS = 4 * DAY_MILLIS;

    /** Up to this time, no offset or interval makes the arithmetic overflow. */
    private static final long MAX_MILLIS = Long.MAX_VALUE - (1L << 54);

    /** The calendar and the rules of a zone repeat after 400 years. */
    private static final long CALENDAR_PERIOD_MILLIS = 146_097 * DAY_MILLIS;

    public static DateRounding parseRounding(JsonObjectReader parameters, ZoneId zone) {
        List<String> keys = Stream.of("calendar_interval", "fixed_interval", "interval")
                .filter(key -> parameters.findNode(key) != null)
                .toList();
        if (keys.size() != 1) {
            throw new IllegalArgumentException("[date_histogram] needs either [calendar_interval] or [fixed_interval]");
        }
        String interval = parameters.getString(keys.getFirst());
        String calendarUnit = keys.contains("fixed_interval") ? "" : interval;
        int monthCount = switch (calendarUnit) {
            case "year", "1y" -> 12;
            case "quarter", "1q" -> 3;
            case "month", "1M" -> 1;
            default -> 0;
        };
        long intervalMillis = switch (calendarUnit) {
            case "year", "1y", "quarter", "1q", "month", "1M" -> monthCount * 30L * DAY_MILLIS;
            case "week", "1w" -> 7 * DAY_MILLIS;
            case "day", "1d" -> DAY_MILLIS;
            case "hour", "1h" -> 3_600_000;
            case "minute", "1m" -> 60_000;
            case "second", "1s" -> 1000;
            default ->
                keys.contains("calendar_interval")
                        ? 0
                        : Units.parseDateDistance(interval).toMillis();
        };
        if (intervalMillis == 0) {
            throw new IllegalArgumentException("invalid [" + keys.getFirst() + "] value [" + interval + "]");
        }
        return new DateRounding(
                monthCount,
                intervalMillis,
                calendarUnit.matches("week|1w") ? FIRST_MONDAY_MILLIS : 0,
                parseOffset(parameters.getString("offset", "0")),
                zone.getRules(),
                calendarUnit.matches("hour|1h"));
    }

    private static long parseOffset(String text) {
        if (text.matches("-?\\d{1,15}")) {
            return Long.parseLong(text);
        }
        long millis = Units.parseDateDistance(text.replaceFirst("^[-+]", "")).toMillis();
        return text.startsWith("-") ? -millis : millis;
    }

    /** Returns whether {@link #findRunEnd} accepts {@code millis}. */
    public static boolean isWithinSafeRange(long millis) {
        return millis >= -MAX_MILLIS && millis <= MAX_MILLIS;
    }

    /** Returns a duration by which all buckets can be shifted, and whose subtraction takes {@code millis} into the safe range. */
    private long computeShift(long millis) {
        if (isWithinSafeRange(millis)) {
            return 0;
        }
        long divisor = BigInteger.valueOf(CALENDAR_PERIOD_MILLIS)
                .gcd(BigInteger.valueOf(intervalMillis))
                .longValue();
        long periodCount = monthCount > 0 ? 1 : intervalMillis / divisor;
        long maxShift = 1L << 62;
        // Without a common period, the zone's offset may be that of another season.
        long period = periodCount <= maxShift / CALENDAR_PERIOD_MILLIS
                ? periodCount * CALENDAR_PERIOD_MILLIS
                : intervalMillis;
        return Long.signum(millis) * (maxShift - maxShift % period);
    }

    /** Returns the start of the bucket that contains {@code millis}. The lowest bucket starts at {@link Long#MIN_VALUE}. */
    public long roundDown(long millis) {
        long shift = computeShift(millis);
        return LongMath.addSaturated(roundInZone(millis - shift - offsetMillis) + offsetMillis, shift);
    }

    /** Returns true only if all times from {@code firstMillis} to {@code lastMillis} have the same bucket. */
    public boolean isWithinOneBucket(long firstMillis, long lastMillis) {

        return isWithinSafeRange(firstMillis) && lastMillis < findRunEnd(firstMillis);
    }

    /** Returns the first time after {@code millis} at which a bucket starts in local time, or the clocks change. */
    public long findRunEnd(long millis) {
        long first = millis - offsetMillis;
        long zoneMillis = getZoneMillis(first);
        // Months differ in length, so this rounds a time inside the next bucket.
        long localEnd = roundLocalTime(
                roundLocalTime(first + zoneMillis) + intervalMillis + (monthCount == 0 ? 0 : intervalMillis / 2));
        ZoneOffsetTransition transition = rules.nextTransition(Instant.ofEpochMilli(first));
        return offsetMillis
                + Math.min(
                        localEnd - zoneMillis,
                        transition == null
                                ? Long.MAX_VALUE
                                : transition.getInstant().toEpochMilli());
    }

    DateRounding removeOffset() {
        return new DateRounding(monthCount, intervalMillis, originMillis, 0, rules, calendarHours);
    }

    /** Returns {@link Long#MAX_VALUE} for the highest bucket. */
    long findNextStart(long start) {
        long shift = computeShift(start);
        long probe = start - shift;
        while (roundDown(probe) <= start - shift) {
            probe += (intervalMillis + 1) / 2;
        }
        return LongMath.addSaturated(roundDown(probe), shift);
    }

    /**
     * Returns the boundaries of consecutive periods that cover the bucket at {@code start}, and within which {@link #roundDown} does not leave
     * that bucket and return to it. That happens if the clocks go back near either end of the bucket. A period excludes its end, unless
     * that is {@link Long#MAX_VALUE}.
     */
    long[] listMonotonicBoundaries(long start) {
        long shift = computeShift(start);
        if (shift != 0) {
            return LongStream.of(listMonotonicBoundaries(start - shift))
                    .map(boundary -> LongMath.addSaturated(boundary, shift))
                    .toArray();
        }
        long end = findNextStart(start);
        LongStream transitions = LongStream.of(start, end - DAY_MILLIS)
                .mapToObj(millis -> rules.nextTransition(Instant.ofEpochMilli(millis - offsetMillis)))
                .filter(Objects::nonNull)
                .mapToLong(transition -> transition.getInstant().toEpochMilli() + offsetMillis)
                .filter(millis -> millis > start && millis < end + DAY_MILLIS);
        return LongStream.concat(LongStream.of(start, end + DAY_MILLIS), transitions)
                .distinct()
                .sorted()
                .toArray();
    }

    private long roundInZone(long millis) {
        long zoneMillis = getZoneMillis(millis);
        long localStart = roundLocalTime(millis + zoneMillis);
        boolean wholeDays = intervalMillis % DAY_MILLIS == 0;
        if (rules.isFixedOffset() || (!wholeDays && getZoneMillis(localStart - zoneMillis) == zoneMillis)) {
            return localStart - zoneMillis;
        }
        ZoneOffsetTransition previous = wholeDays ? null : rules.previousTransition(Instant.ofEpochMilli(millis + 1));
        if (previous != null && (previous.isOverlap() || calendarHours)) {
            // No bucket has started since the clocks changed, so the last one before that continues.
            return roundInZone(previous.getInstant().toEpochMilli() - 1);
        }
        // The clocks may have skipped that local time, repeated it, or changed since.
        LocalDateTime local = LocalDateTime.ofEpochSecond(Math.floorDiv(localStart, 1000), 0, ZoneOffset.UTC);
        ZoneOffsetTransition transition = rules.getTransition(local);
        return transition != null && transition.isGap()
                ? transition.getInstant().toEpochMilli()
                : localStart - 1000L * rules.getOffset(local).getTotalSeconds();
    }

    private long getZoneMillis(long millis) {
        return 1000L * rules.getOffset(Instant.ofEpochMilli(millis)).getTotalSeconds();
    }

    private long roundLocalTime(long millis) {
        if (monthCount == 0) {
            return millis - Math.floorMod(millis - originMillis, intervalMillis);
        }
        LocalDate date = LocalDate.ofEpochDay(Math.floorDiv(millis, DAY_MILLIS));
        return LocalDate.of(date.getYear(), date.getMonthValue() - (date.getMonthValue() - 1) % monthCount, 1)
                        .toEpochDay()
                * DAY_MILLIS;
    }
}
