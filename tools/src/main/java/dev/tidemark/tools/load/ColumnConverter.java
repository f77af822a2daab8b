package dev.tidemark.tools.load;

import dev.tidemark.mapping.FieldType;
import dev.tidemark.tools.load.ValueFormats.ValueFormat;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.DecimalNode;
import tools.jackson.databind.node.LongNode;
import tools.jackson.databind.node.StringNode;

/**
 * Converts the values of one CSV column or JSON field to the field's type. It never guesses: a cell that the remaining formats read
 * differently is an error. Immutable.
 *
 * @param ambiguityOption the option that chooses between the formats
 * @param datePattern the value of {@code --date-format}, if {@code type} is {@code date}
 * @param scalingFactor that of a {@code scaled_float}, or 0
 */
record ColumnConverter(
        String type,
        List<ValueFormat> formats,
        String ambiguityOption,
        @Nullable String datePattern,
        double scalingFactor) {
    private static final Set<String> MISSING_VALUES =
            Set.of("", "na", "n/a", "#n/a", "null", "none", "nan", "-", "\\n");
    private static final Set<String> INTEGER_TYPES = Set.of("long", "integer", "short", "byte");
    private static final Pattern PLAIN_NUMBER = Pattern.compile("-?\\d+(\\.\\d+)?");
    private static final Pattern SERVER_NUMBER = Pattern.compile("[-+]?\\d*\\.?\\d+([eE][-+]?\\d+)?");
    private static final Pattern NUMERIC_CODE = Pattern.compile("0\\d+|\\+\\d{8,}|\\d+[eE]\\d+");
    private static final Pattern ISO_DATE = Pattern.compile("\\d{4}-\\d{2}-\\d{2}(T\\d{2}:[\\d:.+Z-]+)?");
    private static final Pattern NUMERIC_DATE_PATTERN = Pattern.compile("(?!.*MMM)[yuMdDHmsS\\[\\]]+");

    /** Returns nothing for a type whose values are sent as they are. The switch has no default, so that a new type needs a rule. */
    static Optional<ColumnConverter> create(FieldType type, double scalingFactor, InputOptions options) {
        String name = type.getName();
        return Optional.ofNullable(
                switch (type) {
                    case LONG, INTEGER, SHORT, BYTE, DOUBLE, FLOAT, SCALED_FLOAT, RANK_FEATURE ->
                        new ColumnConverter(
                                name,
                                ValueFormats.listNumberFormats(options),
                                "--decimal-separator point or comma",
                                null,
                                scalingFactor);
                    case DATE ->
                        new ColumnConverter(
                                name,
                                ValueFormats.listDateFormats(options),
                                "--date-order dmy or mdy",
                                options.dateFormat,
                                0);
                    case BOOLEAN -> new ColumnConverter(name, List.of(ValueFormats::parseBoolean), "", null, 0);
                    case GEO_POINT ->
                        new ColumnConverter(name, List.of(text -> ValueFormats.parsePoint(text, options)), "", null, 0);
                    // The server rejects a vector that is not a JSON array of numbers.
                    case TEXT, KEYWORD, KNN_VECTOR -> null;
                });
    }

    static boolean isMissingValue(String text) {
        return MISSING_VALUES.contains(text.toLowerCase(Locale.ROOT));
    }

    static boolean isPlainNumber(String text) {
        return PLAIN_NUMBER.matcher(text).matches();
    }

    static boolean isLong(JsonNode number) {
        return !hasFraction(number) && number.canConvertToLong();
    }

    private static boolean hasFraction(JsonNode number) {
        return number.decimalValue().stripTrailingZeros().scale() > 0;
    }

    /** Returns whether {@code number} is an integer that a double changes. Beyond 64 bits, that is its digits: 1e30 keeps them. */
    static boolean isRoundedByDouble(JsonNode number) {
        double rounded = number.decimalValue().doubleValue();
        if (hasFraction(number) || Double.isInfinite(rounded)) {
            return false;
        }
        BigDecimal stored = isLong(number) ? new BigDecimal(rounded) : BigDecimal.valueOf(rounded);
        return stored.compareTo(number.decimalValue()) != 0;
    }

    boolean hasIntegerType() {
        return INTEGER_TYPES.contains(type);
    }

    boolean hasNumberType() {
        return !Set.of("date", "boolean", "geo_point").contains(type);
    }

    boolean canRead(JsonNode value) {
        return value.isString() && !listReadings(value.asString()).isEmpty();
    }

    /** Strings that are all in JSON's number syntax have a decimal point, unless an option says otherwise. */
    ColumnConverter narrowToJsonStrings(List<String> texts) {
        return !type.equals("date")
                        && !type.equals("geo_point")
                        && texts.stream().allMatch(ColumnConverter::isPlainNumber)
                ? new ColumnConverter(
                        type,
                        List.of(text -> isPlainNumber(text) ? formats.getFirst().parseValue(text) : Optional.empty()),
                        ambiguityOption,
                        datePattern,
                        scalingFactor)
                : narrowTo(texts);
    }

    /** Keeps the formats that read the most of {@code cells}. */
    ColumnConverter narrowTo(List<String> cells) {
        List<Long> counts = formats.stream()
                .map(format -> cells.stream()
                        .filter(cell -> format.parseValue(cell).isPresent())
                        .count())
                .toList();
        long maxCount = Collections.max(counts);
        return new ColumnConverter(
                type,
                IntStream.range(0, counts.size())
                        .filter(index -> counts.get(index) == maxCount)
                        .mapToObj(formats::get)
                        .toList(),
                ambiguityOption,
                datePattern,
                scalingFactor);
    }

    /** Returns the distinct values that {@code text} may mean. */
    List<JsonNode> listReadings(String text) {
        return formats.stream()
                .flatMap(format -> format.parseValue(text).stream())
                .distinct()
                .toList();
    }

    Optional<String> findAmbiguity(String text) {
        List<JsonNode> readings = listReadings(text);
        return readings.size() > 1 ? Optional.of(describeAmbiguity(text, readings)) : Optional.empty();
    }

    private String describeAmbiguity(String text, List<JsonNode> readings) {
        return "[" + text + "] may mean " + readings.getFirst() + " or " + readings.getLast() + "; pass "
                + ambiguityOption;
    }

    /** Throws {@link IllegalArgumentException} with the reason if {@code text} has no single value of this type. */
    JsonNode convertCell(String text) {
        List<JsonNode> readings = listReadings(text);
        if (readings.size() > 1) {
            throw new IllegalArgumentException(describeAmbiguity(text, readings));
        }
        // Epoch milliseconds. Twelve digits may also be a date and a time, such as 202401021030.
        if (readings.isEmpty() && type.equals("date") && text.matches("\\d{13}")) {
            return LongNode.valueOf(Long.parseLong(text));
        }
        if (readings.isEmpty()) {
            String reason = "is not a " + type + " in this field's format";
            throw new IllegalArgumentException("[" + text + "] "
                    + switch (type) {
                        case "date" -> ValueFormats.describeTimeRange(text).orElse(reason + "; see --date-format");
                        case "geo_point" -> "may have a decimal comma; write a geo_point as [48.0,11.5]";
                        default -> reason;
                    });
        }
        checkPrecision(readings.getFirst());
        // The server indexes the number of a string, and the source keeps a code such as 01067 or 12E3.
        return readings.getFirst().isNumber() && NUMERIC_CODE.matcher(text).matches()
                ? StringNode.valueOf(text)
                : readings.getFirst();
    }

    /** Converts only values that the server would reject or misread. The server judges a value that no format reads. */
    JsonNode convertJsonValue(JsonNode value) {
        if (datePattern != null
                && NUMERIC_DATE_PATTERN.matcher(datePattern).matches()
                && (value.isNumber() || value.isString())
                && isPlainNumber(value.asString())) {
            return convertCell(value.asString());
        }
        if (!value.isString()) {
            checkPrecision(value);
            return value;
        }
        String text = value.asString();
        if ((ISO_DATE.matcher(text).matches() && !ValueFormats.swapsDayAndMonth(datePattern, "uuuu-M-d"))
                || (!canRead(value) && !type.equals("geo_point"))) {
            checkServerNumber(value);
            return value;
        }
        JsonNode converted = convertCell(text);
        boolean isEquivalent = converted.isNumber()
                ? SERVER_NUMBER.matcher(text).matches() && new BigDecimal(text).compareTo(converted.decimalValue()) == 0
                : text.equals(converted.asString());
        return isEquivalent ? value : converted;
    }

    /** Throws {@link IllegalArgumentException} if the server reads {@code value} as a number that this type rounds. */
    void checkServerNumber(JsonNode value) {
        String text = value.isString() ? value.asString().strip() : "";
        checkPrecision(SERVER_NUMBER.matcher(text).matches() ? DecimalNode.valueOf(new BigDecimal(text)) : value);
    }

    private void checkPrecision(JsonNode value) {
        if (value.isNumber() && INTEGER_TYPES.contains(type) && hasFraction(value)) {
            throw new IllegalArgumentException(
                    "[" + value + "] has a fraction, but the field's type is " + type + "; map it as double");
        }
        if (value.isNumber() && (type.equals("double") || scalingFactor > 0) && isRoundedByDouble(value)) {
            throw new IllegalArgumentException(
                    "[" + value + "] has more digits than the type " + type + " holds; map it as long or keyword");
        }
        if (value.isNumber() && type.equals("float") && isRoundedByFloat(value)) {
            throw new IllegalArgumentException(
                    "[" + value + "] has more digits than the type float holds; map it as double or long");
        }
        if (value.isNumber()
                && scalingFactor > 0
                && isRoundedByScale(value.decimalValue().doubleValue())) {
            throw new IllegalArgumentException("[" + value + "] would be rounded by the [scaling_factor] "
                    + scalingFactor + "; round it in the file, or map it as double");
        }
    }

    /** Like {@link #isRoundedByDouble}. A fraction counts too if a float of its magnitude has none. */
    private static boolean isRoundedByFloat(JsonNode number) {
        float rounded = number.decimalValue().floatValue();
        if (Math.ulp(rounded) < 1 || Float.isInfinite(rounded)) {
            return false;
        }
        BigDecimal stored = isLong(number) ? new BigDecimal(rounded) : new BigDecimal(Float.toString(rounded));
        return stored.compareTo(number.decimalValue()) != 0;
    }

    /** Tolerates the error of a computed double, such as 0.30000000000000004. */
    private boolean isRoundedByScale(double value) {
        return Math.abs((double) Math.round(value * scalingFactor) / scalingFactor - value) > 4 * Math.ulp(value);
    }
}
