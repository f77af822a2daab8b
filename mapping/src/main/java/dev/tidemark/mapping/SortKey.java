package dev.tidemark.mapping;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.JsonObjectReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.lucene.search.SortField;
import org.apache.lucene.search.SortedNumericSelector;
import org.apache.lucene.search.SortedNumericSortField;
import org.apache.lucene.search.SortedSetSelector;
import org.apache.lucene.search.SortedSetSortField;
import tools.jackson.databind.JsonNode;

/**
 * One field of an index sort.
 *
 * @param selectMaximum whether a document with several values sorts by its highest, instead of its lowest
 * @param missingHighest whether a document without a value sorts as the highest value, instead of the lowest
 */
public record SortKey(FieldMapping field, boolean descending, boolean selectMaximum, boolean missingHighest) {
    public SortKey {
        if (!field.hasDocValues() || field instanceof GeoPointMapping) {
            throw ApiException.illegalArgument("cannot sort by field [" + field.getName() + "] of type ["
                    + field.getTypeName() + "]: use a keyword, number, date or boolean field with [doc_values]");
        }
    }

    SortField createSortField() {
        if (field instanceof NumericMapping numeric) {
            return new SortedNumericSortField(
                    field.getName(),
                    SortField.Type.LONG,
                    descending,
                    selectMaximum ? SortedNumericSelector.Type.MAX : SortedNumericSelector.Type.MIN,
                    numeric.getType().getMissingValue(missingHighest));
        }
        return new SortedSetSortField(
                field.getName(),
                descending,
                selectMaximum ? SortedSetSelector.Type.MAX : SortedSetSelector.Type.MIN,
                missingHighest ? SortField.STRING_LAST : SortField.STRING_FIRST);
    }

    /** Parses {@code index.sort}. */
    static List<SortKey> parseKeys(JsonNode sort, Map<String, Mapping> mappingsByPath) {
        JsonObjectReader reader = new JsonObjectReader(sort, "index.sort", "illegal_argument_exception");
        List<String> names = reader.listStrings("field");
        List<SortKey> keys = new ArrayList<>();
        for (int i = 0; i < names.size(); i++) {
            if (!(mappingsByPath.get(names.get(i)) instanceof FieldMapping field)) {
                throw reader.createError("names the unmapped field [" + names.get(i) + "]");
            }
            boolean descending = getSortOption(reader, "order", i, "asc", "desc", false);
            boolean selectMaximum = getSortOption(reader, "mode", i, "min", "max", descending);
            boolean missingFirst = getSortOption(reader, "missing", i, "_last", "_first", false);
            keys.add(new SortKey(field, descending, selectMaximum, missingFirst == descending));
        }
        reader.rejectUnreadKeys();
        return List.copyOf(keys);
    }

    private static boolean getSortOption(
            JsonObjectReader sort,
            String key,
            int fieldIndex,
            String falseValue,
            String trueValue,
            boolean defaultValue) {
        List<String> values = sort.listStrings(key);
        if (values.isEmpty()) {
            return defaultValue;
        }
        if (values.size() != sort.listNodes("field").size()
                || !List.of(falseValue, trueValue).containsAll(values)) {
            throw sort.createError(
                    "[" + key + "] must be " + falseValue + " or " + trueValue + " for each [field], got " + values);
        }
        return values.get(fieldIndex).equals(trueValue);
    }
}
