package dev.tidemark.mapping;

import dev.tidemark.core.catalog.Layout;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A date {@code format}: alternatives separated by {@code ||}, of which the first also prints. Thread-safe. */
public final class DateFormat {
    private static final int STEPS_PER_ALTERNATIVE = 200;
    static final String DEFAULT_NAME = "strict_date_optional_time||epoch_millis";
    private static final int MAX_OPTIONAL_SECTION_COUNT = 256;
    private static final int MAX_LENGTH = 1024;
    private static final int MAX_ALTERNATIVE_COUNT = 32;
    public static final DateFormat DEFAULT = parseFormat(DEFAULT_NAME);

    /** It selected java.time patterns in Elasticsearch 6. */
    private static final String LEGACY_PREFIX = "8";

    private final String format;
    private final List<Alternative> alternatives;

    /** One of the formats between the separators. */
    interface Alternative {
        /** Returns null if {@code text} does not have this format. */
        @Nullable
        Long parseMillis(String text, boolean roundUp, ZoneId defaultZone);

        String formatMillis(long millis, ZoneId zone);

        /** Throws {@link IllegalArgumentException} if parsing would lose the value of a pattern letter. */
        default void checkPattern() {}
    }

    private DateFormat(String format, List<Alternative> alternatives) {
        this.format = format;
        this.alternatives = alternatives;
    }

    /** Compiles the {@code format} of a search, or throws {@link IllegalArgumentException}. */
    public static DateFormat parseFormat(String format) {
        // The JDK recurses for each optional section of a pattern.
        if (format.chars().filter(character -> character == '[').count() > MAX_OPTIONAL_SECTION_COUNT) {
            throw new IllegalArgumentException(
                    "a date [format] has more than " + MAX_OPTIONAL_SECTION_COUNT + " optional sections");
        }
        if (format.length() > MAX_LENGTH) {
            throw new IllegalArgumentException("a date [format] has more than " + MAX_LENGTH + " characters");
        }
        if (format.split("\\|\\|", -1).length > MAX_ALTERNATIVE_COUNT) {
            throw new IllegalArgumentException(
                    "a date [format] has more than " + MAX_ALTERNATIVE_COUNT + " alternatives");
        }
        return parseFormat(format, Layout.CURRENT_INDEXING_VERSION);
    }

    static DateFormat parseFormat(String format, int indexingVersion) {
        List<Alternative> alternatives = new ArrayList<>();
        String names = indexingVersion >= 3 && format.startsWith(LEGACY_PREFIX) ? format.substring(1) : format;
        for (String name : names.split("\\|\\|", -1)) {
            alternatives.add(
                    switch (name) {
                        case "epoch_millis" -> new Epoch(0);
                        case "epoch_second" -> new Epoch(3);
                        default -> new CalendarFormat(name, indexingVersion);
                    });
        }
        return new DateFormat(format, alternatives);
    }

    boolean containsAlternatives(DateFormat other) {
        return List.of(format.split("\\|\\|", -1)).containsAll(List.of(other.format.split("\\|\\|", -1)));
    }

    /** Throws {@link IllegalArgumentException} for a pattern that can print but not parse, such as {@code hh:mm}. */
    void checkPatterns() {
        alternatives.forEach(Alternative::checkPattern);
    }

    /**
     * Returns the milliseconds since the epoch, or throws {@link IllegalArgumentException}.
     *
     * @param roundUp whether omitted time fields take their highest value, as in an inclusive upper bound
     * @param defaultZone the zone of a value that has none
     */
    public long parseMillis(String text, boolean roundUp, ZoneId defaultZone) {
        for (Alternative alternative : alternatives) {
            Long millis = alternative.parseMillis(text, roundUp, defaultZone);
            if (millis != null) {
                return millis;
            }
        }
        checkPatterns();
        throw new IllegalArgumentException("failed to parse date [" + text + "] with format [" + format + "]");
    }

    /** Returns the most {@link AnalysisBudget} steps of parsing one value. */
    int countParseSteps() {
        return STEPS_PER_ALTERNATIVE * alternatives.size();
    }

    boolean acceptsText(String text) {
        return alternatives.stream()
                .anyMatch(alternative -> alternative.parseMillis(text, false, ZoneOffset.UTC) != null);
    }

    public String formatMillis(long millis) {
        return formatMillis(millis, ZoneOffset.UTC);
    }

    public String formatMillis(long millis, ZoneId zone) {
        return alternatives.getFirst().formatMillis(millis, zone);
    }

    private record Epoch(int millisExponent) implements Alternative {
        private static final Pattern EPOCH_NUMBER = Pattern.compile("-?\\d{1,19}(\\.\\d{1,9})?");

        @Override
        public String formatMillis(long millis, ZoneId zone) {
            return BigDecimal.valueOf(millis, millisExponent)
                    .stripTrailingZeros()
                    .toPlainString();
        }

        @Override
        public @Nullable Long parseMillis(String text, boolean roundUp, ZoneId defaultZone) {
            if (!EPOCH_NUMBER.matcher(text).matches()) {
                return null;
            }
            if (millisExponent == 0) {
                return NumericType.LONG.parseNumber(text, RoundingMode.FLOOR);
            }
            long millis = NumericType.LONG.parseNumber(text + "e" + millisExponent, RoundingMode.FLOOR);
            return roundUp && text.indexOf('.') < 0 ? millis + 999 : millis;
        }
    }

    /** Returns the last millisecond before the next day, also if the last hour of {@code date} repeats or is skipped. */
    public static ZonedDateTime computeEndOfDay(LocalDate date, ZoneId zone) {
        return date.plusDays(1).atStartOfDay(zone).minus(1, ChronoUnit.MILLIS);
    }
}
