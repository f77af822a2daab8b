package dev.tidemark.rig.load;

import dev.tidemark.rig.load.Spellings.Spelling;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.LongNode;

/**
 * Converts the cells of one CSV column to a field's type. It never guesses: a cell that the remaining spellings read
 * differently is an error. Immutable.
 *
 * @param ambiguityOption the option that chooses between the spellings
 */
record ColumnConverter(String type, List<Spelling> spellings, String ambiguityOption) {
    private static final Set<String> MISSING_VALUES = Set.of("na", "n/a", "#n/a", "null", "none", "nan", "-", "\\n");

    /** Returns nothing for a type whose cells are sent as they are. */
    static Optional<ColumnConverter> create(String type, InputOptions options) {
        return Optional.ofNullable(
                switch (type) {
                    case "long", "integer", "double", "float" ->
                        new ColumnConverter(
                                type, Spellings.listNumberSpellings(options), "--decimal-separator point or comma");
                    case "date" ->
                        new ColumnConverter(type, Spellings.listDateSpellings(options), "--date-order dmy or mdy");
                    case "boolean" -> new ColumnConverter(type, List.of(Spellings::parseBoolean), "");
                    default -> null;
                });
    }

    static boolean isMissingValue(String text) {
        return MISSING_VALUES.contains(text.toLowerCase(Locale.ROOT));
    }

    /** Keeps the spellings that read the most of {@code cells}. */
    ColumnConverter narrowTo(List<String> cells) {
        List<Long> counts = spellings.stream()
                .map(spelling -> cells.stream()
                        .filter(cell -> spelling.parseValue(cell).isPresent())
                        .count())
                .toList();
        long maxCount = Collections.max(counts);
        return new ColumnConverter(
                type,
                IntStream.range(0, counts.size())
                        .filter(index -> counts.get(index) == maxCount)
                        .mapToObj(spellings::get)
                        .toList(),
                ambiguityOption);
    }

    /** Returns the distinct values that {@code text} may mean. */
    List<JsonNode> listReadings(String text) {
        return spellings.stream()
                .flatMap(spelling -> spelling.parseValue(text).stream())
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
        if (readings.isEmpty() && type.equals("date") && text.matches("\\d{12,13}")) {
            return LongNode.valueOf(Long.parseLong(text));
        }
        if (readings.isEmpty()) {
            throw new IllegalArgumentException("[" + text + "] is not a " + type + " as this column spells it"
                    + (type.equals("date") ? "; see --date-format" : ""));
        }
        if ((type.equals("long") || type.equals("integer"))
                && readings.getFirst().decimalValue().scale() > 0) {
            throw new IllegalArgumentException(
                    "[" + text + "] has a fraction, but the field's type is " + type + "; map it as double");
        }
        return readings.getFirst();
    }
}
