package dev.tidemark.tools.load;

import dev.tidemark.mapping.DateFormat;
import dev.tidemark.tools.load.InputOptions.DateOrder;
import java.text.ParsePosition;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.StringNode;

/**
 * The {@code format} of a date field in each generation. A value that {@code --date-format} or {@code --date-order} describes is read
 * by that option, and rewritten for these formats. Any other value is left to the server. Not thread-safe.
 */
final class MappedDateFormats {
    static final String DEFAULT_FORMAT = "strict_date_optional_time||epoch_millis";

    private static final Pattern ORDERED_DATE = Pattern.compile("\\d{1,2}[-/.]\\d{1,2}[-/.]\\d{4}.*");
    private static final Pattern DAY_FIRST_FORMAT = Pattern.compile("(?<![a-zA-Z][-/. ]?)dd?[-/. ]?MM?(?!M)");
    private static final Pattern MONTH_FIRST_FORMAT = Pattern.compile("(?<![a-zA-Z][-/. ]?)MM?[-/. ]?d");

    private final @Nullable DateOrder dateOrder;
    private final @Nullable DateTimeFormatter customFormat;
    private final Set<String> formatNames = new LinkedHashSet<>();
    private final List<DateFormat> formats = new ArrayList<>();
    private boolean contradictsDateOrder;

    MappedDateFormats(InputOptions options) {
        dateOrder = options.dateOrder;
        customFormat = options.dateFormat == null ? null : ValueFormats.createCustomFormat(options.dateFormat);
    }

    void addFormat(String name) {
        if (formatNames.add(name)) {
            formats.add(DateFormat.parseFormat(name));
        }
        contradictsDateOrder |= dateOrder != null
                && (dateOrder == DateOrder.DMY ? MONTH_FIRST_FORMAT : DAY_FIRST_FORMAT)
                        .matcher(name)
                        .find();
    }

    boolean isDefault() {
        return formatNames.equals(Set.of(DEFAULT_FORMAT));
    }

    /** Throws {@link IllegalArgumentException} if the options cannot read {@code value}, or these formats cannot express it. */
    JsonNode convertValue(JsonNode value, ColumnConverter converter) {
        if (!(value.isString() || value.isNumber()) || !isDescribedByOption(value.asString())) {
            return value;
        }
        String isoText = converter.convertCell(value.asString()).asString();
        long millis = DateFormat.DEFAULT.parseMillis(isoText, false, ZoneOffset.UTC);
        if (isReadAs(value.asString(), millis)) {
            return value;
        }
        return Stream.concat(Stream.of(isoText), formats.stream().map(format -> format.formatMillis(millis)))
                .filter(text -> isReadAs(text, millis))
                .map(StringNode::valueOf)
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("[" + value.asString() + "] means " + isoText
                        + ", which the mapping's [format] " + formatNames + " cannot express"));
    }

    /** Throws {@link IllegalArgumentException} if one of these formats would take {@code value} for an epoch time by mistake. */
    void checkEpochNumber(JsonNode value) {
        if (value.isString() || value.isNumber()) {
            formats.forEach(format -> EpochNumbers.checkReading(value.asString(), format));
        }
    }

    /** Also true for an invalid date in the option's notation, which the server might read in another way. */
    private boolean isDescribedByOption(String text) {
        ParsePosition position = new ParsePosition(0);
        return contradictsDateOrder
                || (dateOrder != null && ORDERED_DATE.matcher(text).matches())
                || (customFormat != null
                        && customFormat.parseUnresolved(text, position) != null
                        && position.getIndex() == text.length());
    }

    private boolean isReadAs(String text, long expectedMillis) {
        try {
            return formats.stream()
                    .allMatch(format -> format.parseMillis(text, false, ZoneOffset.UTC) == expectedMillis);
        } catch (IllegalArgumentException e) {
            return false;
        }
    }
}
