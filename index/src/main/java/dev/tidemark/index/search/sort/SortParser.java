package dev.tidemark.index.search.sort;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.index.search.sort.SortColumn.Mode;
import dev.tidemark.mapping.FieldMapping;
import dev.tidemark.mapping.GeoPoint;
import dev.tidemark.mapping.GeoPointMapping;
import dev.tidemark.mapping.NumericMapping;
import dev.tidemark.mapping.NumericType;
import dev.tidemark.mapping.Schema;
import dev.tidemark.mapping.SortKey;
import dev.tidemark.mapping.StoredDocuments;
import dev.tidemark.query.SortElement;
import dev.tidemark.query.dsl.Distances;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Compiles {@code sort} and {@code search_after}. Invalid input causes an {@link ApiException} of status 400. */
public final class SortParser {
    private static final int MAX_ELEMENT_COUNT = 64;

    private final Schema schema;

    public SortParser(Schema schema) {
        this.schema = schema;
    }

    public HitOrder parseOrder(List<JsonNode> sort, @Nullable JsonNode searchAfter) {
        try {
            List<SortColumn> requested = new ArrayList<>();
            List<SortElement> elements = SortElement.parseElements(sort);
            elements.forEach(
                    element -> requested.add(parseColumn(element.name(), element.descending(), element.options())));
            if (requested.size() > MAX_ELEMENT_COUNT) {
                throw new IllegalArgumentException("[sort] has more than " + MAX_ELEMENT_COUNT + " elements");
            }
            List<SortColumn> indexColumns = new ArrayList<>();
            schema.getSortKeys().forEach(key -> indexColumns.add(createColumn(key)));
            indexColumns.add(HitOrder.CONTENT_SEQ_NO);
            return new HitOrder(
                    requested,
                    SortElement.isRelevanceOrder(elements),
                    indexColumns,
                    searchAfter == null ? null : parseValues(searchAfter, requested));
        } catch (IllegalArgumentException e) {
            throw ApiException.illegalArgument("invalid [sort] or [search_after]: " + e.getMessage());
        }
    }

    private static Object[] parseValues(JsonNode searchAfter, List<SortColumn> columns) {
        if (!searchAfter.isArray()
                || columns.isEmpty()
                || searchAfter.size() != columns.size()
                || searchAfter.valueStream().anyMatch(JsonNode::isContainer)) {
            throw new IllegalArgumentException(
                    "expected an array with one value for each of the " + columns.size() + " sort fields");
        }
        Object[] values = new Object[columns.size()];
        Arrays.setAll(values, i -> columns.get(i).parseValue(searchAfter.get(i)));
        return values;
    }

    private SortColumn parseColumn(String name, boolean descending, JsonObjectReader options) {
        SortColumn column = switch (name) {
            case "_score" -> new SortColumn.Score(descending);
            case "_doc", "_shard_doc" -> new SortColumn.SeqNo(StoredDocuments.CONTENT_SEQ_NO_FIELD, descending);
            case "_seq_no" -> new SortColumn.SeqNo(StoredDocuments.UPDATE_SEQ_NO_FIELD, descending);
            case StoredDocuments.ID_FIELD -> new TermColumn(name, false, descending, false, TermColumn.MISSING_HIGHEST);
            case "_geo_distance" -> parseDistanceColumn(options, descending);
            case "_script" ->
                throw new IllegalArgumentException(
                        "a sort by [_script] is not supported; sort by the [_score] of a [script_score] query");
            default -> parseFieldColumn(name, options, descending);
        };
        options.rejectUnreadKeys();
        return column;
    }

    private static Mode parseMode(JsonObjectReader options, boolean descending) {
        String mode = options.getChoice(
                "mode", descending ? "max" : "min", descending ? "min" : "max", "sum", "avg", "median");
        return Mode.valueOf(mode.toUpperCase(Locale.ROOT));
    }

    private SortColumn parseFieldColumn(String name, JsonObjectReader options, boolean descending) {
        Mode mode = parseMode(options, descending);
        String missing = options.getString("missing", "_last");
        FieldMapping field = getField(name, "unmapped_type", options.findString("unmapped_type") != null);
        SortColumn column =
                createColumn(new SortKey(field, descending, mode == Mode.MAX, missing.equals("_first") == descending));
        boolean customMissing = !missing.equals("_first") && !missing.equals("_last");
        if (column instanceof SortColumn.Numeric numeric) {
            return new SortColumn.Numeric(
                    numeric.field(),
                    descending,
                    mode,
                    customMissing ? parseMissingValue(numeric, options.getNode("missing")) : numeric.missingValue());
        }
        if (mode != Mode.MIN && mode != Mode.MAX) {
            throw new ApiException(
                    400, "query_shard_exception", "sort [mode] of keyword field [" + name + "] must be min or max");
        }
        return customMissing
                ? new TermColumn(
                        name,
                        ((TermColumn) column).indexed(),
                        descending,
                        mode == Mode.MAX,
                        TermColumn.encodeTerm(new BytesRef(missing)))
                : column;
    }

    /** For a date, a number is in milliseconds whatever the field's format, also if it is quoted. */
    private static long parseMissingValue(SortColumn.Numeric column, JsonNode missing) {
        return column.field().getType() == NumericType.DATE
                        && missing.asLongOpt().isPresent()
                ? missing.asLong()
                : (Long) column.parseValue(missing);
    }

    private static SortColumn createColumn(SortKey key) {
        if (key.field() instanceof NumericMapping numeric) {
            return new SortColumn.Numeric(
                    numeric,
                    key.descending(),
                    key.selectMaximum() ? Mode.MAX : Mode.MIN,
                    numeric.getType().getMissingValue(key.missingHighest()));
        }
        return new TermColumn(
                key.field().getName(),
                key.field().isIndexed(),
                key.descending(),
                key.selectMaximum(),
                key.missingHighest() ? TermColumn.MISSING_HIGHEST : TermColumn.MISSING_LOWEST);
    }

    private SortColumn parseDistanceColumn(JsonObjectReader options, boolean descending) {
        Mode mode = parseMode(options, descending);
        double metersPerUnit = Distances.getMetersPerUnit(options.getString("unit", "m"));
        options.getChoice("distance_type", "arc");
        options.getChoice("validation_method", "strict");
        boolean ignoresUnmapped = options.getBoolean("ignore_unmapped", false);
        String name = options.getOnlyUnreadKey("field");
        List<GeoPoint> origins = GeoPoint.splitPoints(options.getNode(name)).stream()
                .map(GeoPoint::parsePoint)
                .toList();
        if (!(getField(name, "ignore_unmapped", ignoresUnmapped) instanceof GeoPointMapping field)
                || !field.hasDocValues()) {
            throw new IllegalArgumentException("field [" + name + "] is not a geo_point with doc values");
        }
        if (mode == Mode.SUM || origins.isEmpty() || origins.size() > MAX_ELEMENT_COUNT) {
            throw new IllegalArgumentException(
                    "[_geo_distance] needs 1 to " + MAX_ELEMENT_COUNT + " points, and a [mode] other than sum");
        }
        return new DistanceColumn(name, origins, metersPerUnit, descending, mode);
    }

    /** {@code optionName} is the option for an unmapped field, which changes nothing for a mapped one. */
    private FieldMapping getField(String name, String optionName, boolean hasOption) {
        FieldMapping field = schema.resolveField(name);
        if (field == null) {
            throw new ApiException(
                    400,
                    "query_shard_exception",
                    "no mapping found for [" + name + "] in order to sort on"
                            + (hasOption ? "; [" + optionName + "] is not supported, so map the field" : ""));
        }
        return field;
    }
}
