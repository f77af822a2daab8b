package dev.tidemark.tools.load;

import dev.tidemark.mapping.DateFormat;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.regex.Pattern;

/** Recognizes the numbers that a date field would read as an epoch time although they probably have another unit or notation. */
final class EpochNumbers {
    private static final Pattern COMPACT_DATE =
            Pattern.compile("(19|20)\\d\\d(0[1-9]|1[0-2])(0[1-9]|[12]\\d|3[01])(([01]\\d|2[0-3])([0-5]\\d){1,2})?");

    /** As milliseconds, epoch seconds and a spreadsheet's day numbers are within four months of 1970-01-01. */
    private static final Pattern SHORT_NUMBER = Pattern.compile("-?\\d{5,10}(\\.\\d+)?");

    private static final long MAX_MILLIS =
            Instant.parse("9999-12-31T23:59:59.999Z").toEpochMilli();

    private EpochNumbers() {}

    /** Throws {@link IllegalArgumentException} if {@code format} would misread {@code text}. */
    static void checkReading(String text, DateFormat format) {
        if (!ColumnConverter.isPlainNumber(text)) {
            return;
        }
        long millis;
        try {
            millis = format.parseMillis(text, false, ZoneOffset.UTC);
        } catch (IllegalArgumentException _) {
            // The server rejects or ignores the value, as the mapping says.
            return;
        }
        double number = new BigDecimal(text).doubleValue();
        boolean isReadAsMillis = Math.abs(number - (double) millis) < 1;
        boolean isReadAsSeconds = Math.abs(number - (double) millis / 1000) < 1;
        if (millis > MAX_MILLIS
                || (isReadAsMillis && SHORT_NUMBER.matcher(text).matches())
                || ((isReadAsMillis || isReadAsSeconds)
                        && COMPACT_DATE.matcher(text).matches())) {
            throw new IllegalArgumentException("[" + text + "] is not a date unless it means "
                    + Instant.ofEpochMilli(millis) + "; write it in ISO 8601, or see --date-format");
        }
    }
}
