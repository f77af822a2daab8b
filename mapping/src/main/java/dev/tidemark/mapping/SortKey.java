package dev.tidemark.mapping;

import dev.tidemark.core.ApiException;
import org.apache.lucene.search.SortField;
import org.apache.lucene.search.SortedNumericSelector;
import org.apache.lucene.search.SortedNumericSortField;
import org.apache.lucene.search.SortedSetSelector;
import org.apache.lucene.search.SortedSetSortField;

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
}
