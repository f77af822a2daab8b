package dev.tidemark.tools.load;

import dev.tidemark.core.Json;
import dev.tidemark.mapping.FieldType;
import dev.tidemark.tools.load.FieldSample.Value;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Proposes mappings from the first rows of a file. A field is a number, date or boolean only if all of its values are.
 * Where both that type and text are plausible, {@code --type} has to decide.
 */
final class MappingProposal {
    /** From this share of typed values on, the others may be typing errors as well as text. */
    private static final double MIN_UNDECIDED_RATIO = 0.9;

    private static final double MIN_SCRIPT_RATIO = 0.1;
    private static final int MAX_KEYWORD_LENGTH = 256;
    /** Codes such as postal codes and long serial numbers, which a number would alter. */
    private static final Pattern DIGIT_CODE = Pattern.compile("0\\d+|\\d{19,}|\\+\\d[\\d ]{7,}");

    private static final Pattern ID_NAME = Pattern.compile("(?i:(.*[ ._-])?id)|.*\\p{Ll}I[dD]");
    /** Text that is a list of integers as well as one number. A group with a leading zero is no list item. */
    private static final Pattern INTEGER_LIST = Pattern.compile("[1-9]\\d*(([, ][1-9]\\d*)+|(\\.[1-9]\\d*){2,})");

    private static final Pattern DATE_LIKE =
            Pattern.compile("\\d{1,2}([/.-])(\\d{2}|\\p{L}{3})\\1(\\d{2}){1,2}\\b.{0,20}"
                    + "|\\d{1,2}/\\d/(\\d{2}){1,2}\\b.{0,20}|(?=.{0,48}$)(?=.*\\b(19|20)\\d\\d\\b).*\\d:\\d\\d.*");
    private static final Pattern UNSPACED_SCRIPT = Pattern.compile(
            "[\\p{IsHan}\\p{IsHiragana}\\p{IsKatakana}\\p{IsThai}\\p{IsLao}\\p{IsKhmer}\\p{IsMyanmar}]");
    private static final Pattern THAI_SCRIPT = Pattern.compile("\\p{IsThai}");
    private static final Pattern KANA_SCRIPT = Pattern.compile("[\\p{IsHiragana}\\p{IsKatakana}]");
    /** The scripts in which the standard tokenizer makes one term of a whole phrase. */
    private static final Pattern UNSEGMENTED_SCRIPT =
            Pattern.compile("[\\p{IsThai}\\p{IsLao}\\p{IsKhmer}\\p{IsMyanmar}]");

    private final InputFile file;
    private final Consumer<String> log;
    private final Map<String, String> unusedTypesByPath;
    private final List<String> ambiguities = new ArrayList<>();

    MappingProposal(InputFile file, Consumer<String> log) {
        this.file = file;
        this.log = log;
        unusedTypesByPath = new LinkedHashMap<>(file.getOptions().typesByPath);
    }

    /** Fails with a list of all fields whose type needs {@code --type}. */
    ObjectNode proposeMappings() throws IOException {
        ObjectNode mappings = proposeObject(FieldSample.createRoot(file.getSample()));
        if (!ambiguities.isEmpty()) {
            throw new IOException(file.getPath() + ": " + String.join("\n" + file.getPath() + ": ", ambiguities));
        }
        if (!unusedTypesByPath.isEmpty()) {
            throw new IOException("the first rows of " + file.getPath() + " have no field " + unusedTypesByPath.keySet()
                    + " for --type; their fields are "
                    + mappings.path("properties").propertyNames());
        }
        return mappings;
    }

    private ObjectNode proposeObject(FieldSample object) {
        ObjectNode mapping = Json.MAPPER.createObjectNode();
        ObjectNode properties = mapping.putObject("properties");
        Map<String, FieldSample> fieldsByName = object.groupByProperty();
        fieldsByName.forEach((name, field) -> {
            checkName(name, field, fieldsByName);
            String type = unusedTypesByPath.remove(field.path());
            if (type != null) {
                properties.set(name, type.equals("text") ? proposeText(field) : createMapping(type));
            } else if (!field.values().isEmpty() && !DocumentReader.METADATA_FIELDS.contains(field.path())) {
                properties.set(name, proposeField(field));
            }
        });
        return mapping;
    }

    /** The dots of a name make it a path through objects. */
    private void checkName(String name, FieldSample field, Map<String, FieldSample> siblingsByName) {
        if (field.values().isEmpty()) {
            return;
        }
        String position = field.describePosition(field.values().getFirst());
        if (FieldSample.hasEmptySegment(name)) {
            ambiguities.add(position + "a name cannot be empty before or after a dot; rename the field");
        }
        for (int dotIndex = name.indexOf('.'); dotIndex >= 0; dotIndex = name.indexOf('.', dotIndex + 1)) {
            FieldSample parent = siblingsByName.get(name.substring(0, dotIndex));
            if (parent != null
                    && computeRatio(parent.values(), value -> !value.json().isObject()) >= 0.5) {
                ambiguities.add(position + "the dot makes it a part of [" + parent.path()
                        + "], which is not an object; rename one of them");
            }
        }
    }

    private static ObjectNode createMapping(String type) {
        return Json.MAPPER.createObjectNode().put("type", type);
    }

    private ObjectNode proposeField(FieldSample field) {
        if (field.values().stream().map(Value::json).allMatch(MappingProposal::isGeoPoint)) {
            return createMapping("geo_point");
        }
        if (computeRatio(field.values(), value -> value.json().isObject()) > 0.5) {
            return proposeObject(field);
        }
        return findNumberType(field)
                .or(() -> findBooleanType(field))
                .or(() -> findDateType(field))
                .map(MappingProposal::createMapping)
                .orElseGet(() -> field.listTexts().stream().allMatch(MappingProposal::isSingleTerm)
                        ? createMapping("keyword")
                        : proposeText(field));
    }

    private static boolean isGeoPoint(JsonNode value) {
        return value.size() == 2 && isCoordinate(value.path("lat")) && isCoordinate(value.path("lon"));
    }

    private static boolean isCoordinate(JsonNode value) {
        return value.isNumber() || (value.isString() && ColumnConverter.isPlainNumber(value.asString()));
    }

    private static boolean isSingleTerm(String text) {
        return text.length() <= MAX_KEYWORD_LENGTH
                && text.chars().noneMatch(Character::isWhitespace)
                && !UNSPACED_SCRIPT.matcher(text).find();
    }

    private Optional<String> findNumberType(FieldSample field) {
        List<String> texts = field.listTexts();
        boolean isId = ID_NAME.matcher(field.path()).matches() || field.path().equals(file.getOptions().idField);
        ColumnConverter converter = createConverter(FieldType.DOUBLE).narrowTo(texts);
        Predicate<Value> isNumber = value -> value.json().isNumber() || converter.canRead(value.json());
        if (isId && (file.isCsv() ? !field.values().stream().allMatch(isNumber) : !texts.isEmpty())) {
            return Optional.empty();
        }
        if (texts.stream().anyMatch(DIGIT_CODE.asMatchPredicate())) {
            return Optional.empty();
        }
        if (!checkAllMatch(field, isNumber, "double")) {
            return Optional.empty();
        }
        List<Value> formattedValues = field.listPresentStrings().stream()
                .filter(value -> !ColumnConverter.isPlainNumber(value.getText()))
                .toList();
        if (computeRatio(
                        formattedValues,
                        value -> INTEGER_LIST.matcher(value.getText()).matches())
                == 1) {
            addAmbiguity(field, formattedValues.getFirst(), "may be one number or a list", "double");
        }
        List<JsonNode> numbers = field.listPresentValues().stream()
                .map(value -> value.json().isNumber()
                        ? value.json()
                        : converter.listReadings(value.getText()).getFirst())
                .toList();
        if (numbers.stream()
                .anyMatch(number -> !ColumnConverter.isLong(number) && ColumnConverter.isRoundedByDouble(number))) {
            return Optional.of("keyword");
        }
        // Integers in the first rows do not show that later rows and later writes have no fraction.
        boolean needsLong = isId || numbers.stream().anyMatch(ColumnConverter::isRoundedByDouble);
        return Optional.of(needsLong && numbers.stream().allMatch(ColumnConverter::isLong) ? "long" : "double");
    }

    private Optional<String> findBooleanType(FieldSample field) {
        Predicate<Value> isBoolean = value -> value.json().isBoolean()
                || (value.json().isString() && value.getText().matches("(?i)true|false"));
        return checkAllMatch(field, isBoolean, "boolean") ? Optional.of("boolean") : Optional.empty();
    }

    private Optional<String> findDateType(FieldSample field) {
        ColumnConverter converter = createConverter(FieldType.DATE).narrowTo(field.listTexts());
        Optional<Value> unreadable = field.listPresentStrings().stream()
                .filter(value -> !converter.canRead(value.json()))
                .findFirst();
        if (unreadable.isPresent() && field.listTexts().stream().allMatch(DATE_LIKE.asMatchPredicate())) {
            String reason = ValueFormats.describeTimeRange(unreadable.get().getText())
                    .orElse("is an invalid date, or needs --date-format");
            addAmbiguity(field, unreadable.get(), reason, "date");
            return Optional.empty();
        }
        return checkAllMatch(field, value -> converter.canRead(value.json()), "date")
                ? Optional.of("date")
                : Optional.empty();
    }

    private ColumnConverter createConverter(FieldType type) {
        return ColumnConverter.create(type, 0, file.getOptions()).orElseThrow();
    }

    /** Returns whether all values are of {@code type}. If only most are, it reports the first exception. */
    private boolean checkAllMatch(FieldSample field, Predicate<Value> isOfType, String type) {
        List<Value> values = field.listPresentValues();
        double ratio = computeRatio(values, isOfType);
        if (ratio >= 0.5 && ratio < 1) {
            Value exception =
                    values.stream().filter(isOfType.negate()).findFirst().orElseThrow();
            if (ratio >= MIN_UNDECIDED_RATIO) {
                addAmbiguity(field, exception, "is not a " + type + " like the other values", type);
            } else {
                log.accept(field.describePosition(exception) + exception.json() + " is not a " + type
                        + ", so the field is text, and ranges and sorts compare its characters; --type "
                        + field.path() + "=" + type + " rejects such rows instead");
            }
        }
        return ratio == 1;
    }

    private void addAmbiguity(FieldSample field, Value value, String reason, String type) {
        ambiguities.add(field.describePosition(value) + value.json() + " " + reason + "; pass --type " + field.path()
                + "=" + type + ", or --type " + field.path() + "=keyword to keep the text");
    }

    private ObjectNode proposeText(FieldSample field) {
        ObjectNode mapping = createMapping("text");
        List<String> texts = field.listTexts();
        // Chinese keeps the standard analyzer: the bigrams of cjk do not match a word of one character.
        if (computeRatio(texts, THAI_SCRIPT.asPredicate()) >= MIN_SCRIPT_RATIO) {
            mapping.put("analyzer", "thai");
        } else if (computeRatio(texts, KANA_SCRIPT.asPredicate()) >= MIN_SCRIPT_RATIO) {
            mapping.put("analyzer", "cjk");
        } else if (texts.stream().anyMatch(UNSEGMENTED_SCRIPT.asPredicate())) {
            log.accept("field [" + field.path() + "] has Thai, Lao, Khmer or Burmese text, which the standard analyzer"
                    + " splits only at spaces; --mappings can set the analyzer [thai]");
        }
        mapping.withObject("/fields/keyword").put("type", "keyword").put("ignore_above", MAX_KEYWORD_LENGTH);
        return mapping;
    }

    private static <T> double computeRatio(List<T> values, Predicate<T> predicate) {
        return (double) values.stream().filter(predicate).count() / Math.max(1, values.size());
    }
}
