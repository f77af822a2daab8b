package dev.tidemark.tools.load;

import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;

/** Rejects the ids that different rows may have in place of their own, because those rows would become one document. Not thread-safe. */
final class IdCheck {
    private static final Pattern SPREADSHEET_EXPONENT = Pattern.compile("\\d([.,]\\d+)?[eE]\\+\\d+");

    /** What databases and programs write for a null, and the error values of spreadsheets in any language. */
    private static final Pattern NULL_VALUE =
            Pattern.compile("(?i)\\s*(null|\\(null\\)|nan|undefined|<na>|<nil>|n/a|\\\\n|\\[object Object]|Err:\\d{3}"
                    + "|#(n/[abd]|nv|#+|[^\\s\\d]+(/0)?[!?]))?\\s*");

    private static final Pattern PUNCTUATION = Pattern.compile("[\\p{Punct}\\p{Pd}]{1,3}");

    private final String path;
    private final boolean isStringField;
    private final Set<String> seenAmbiguousIds = new HashSet<>();

    IdCheck(String path, boolean isStringField) {
        this.path = path;
        this.isStringField = isStringField;
    }

    /** Throws {@link IllegalArgumentException}. A string such as {@code NA} may be a real id, so only its repetition fails. */
    void checkId(String id) {
        if (SPREADSHEET_EXPONENT.matcher(id).matches()) {
            throw new IllegalArgumentException(
                    "the id [" + id + "] is a rounded number; save the field [" + path + "] with all of its digits");
        }
        boolean isAmbiguous =
                ColumnConverter.isMissingValue(id) || PUNCTUATION.matcher(id).matches();
        if (NULL_VALUE.matcher(id).matches() || (isAmbiguous && !isStringField)) {
            throw new IllegalArgumentException("the id field [" + path + "] has the missing value [" + id + "]");
        }
        if (isAmbiguous && !seenAmbiguousIds.add(id)) {
            throw new IllegalArgumentException(
                    "an earlier row has the id [" + id + "] too, which may be a missing value in [" + path + "]");
        }
    }
}
