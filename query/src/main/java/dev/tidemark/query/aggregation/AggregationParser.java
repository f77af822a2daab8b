package dev.tidemark.query.aggregation;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.mapping.DateFormat;
import dev.tidemark.mapping.FieldMapping;
import dev.tidemark.mapping.GeoPointMapping;
import dev.tidemark.mapping.KeywordMapping;
import dev.tidemark.mapping.NumericMapping;
import dev.tidemark.mapping.NumericType;
import dev.tidemark.mapping.Schema;
import dev.tidemark.mapping.StoredDocuments;
import dev.tidemark.query.dsl.DateMath;
import dev.tidemark.query.dsl.FieldPatterns;
import dev.tidemark.query.dsl.SearchTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.lucene.util.BytesRef;
import tools.jackson.databind.JsonNode;

/** Parses the aggregations of one search. Invalid input causes {@link ApiException} or IllegalArgumentException. */
public final class AggregationParser {
    private static final int MAX_AGGREGATION_COUNT = 1024;

    private final Schema schema;
    private final int maxDepth;
    private final SearchTime now;
    private final List<KeyPattern> keyPatterns = new ArrayList<>();
    private int aggregationCount;

    public AggregationParser(Schema schema, int maxDepth, SearchTime now) {
        this.now = now;
        this.schema = schema;
        this.maxDepth = maxDepth;
    }

    /** Reads {@code aggs} or {@code aggregations} of {@code parent}, which is nested in {@code depth} aggregations. */
    public List<Aggregation> parseAggregations(JsonObjectReader parent, int depth) {
        List<Aggregation> aggregations = new ArrayList<>();
        for (Map.Entry<String, JsonNode> entry :
                parent.listProperties(parent.findNode("aggs") == null ? "aggregations" : "aggs")) {
            checkLimits(depth, 1);
            aggregations.add(parseAggregation(entry.getKey(), entry.getValue(), depth));
        }
        return aggregations;
    }

    /** Returns the regular expressions of the aggregations that have been parsed. */
    public List<KeyPattern> getKeyPatterns() {
        return keyPatterns;
    }

    private void checkLimits(int depth, int addedCount) {
        aggregationCount += addedCount;
        if (depth >= maxDepth || aggregationCount > MAX_AGGREGATION_COUNT) {
            throw ApiException.illegalArgument("the aggregations are nested deeper than [limits.max_nesting_depth] of "
                    + maxDepth + ", or number more than " + MAX_AGGREGATION_COUNT + " with the elements of [filters]");
        }
    }

    private Aggregation parseAggregation(String name, JsonNode json, int depth) {
        JsonObjectReader definition = new JsonObjectReader(json, name, "parsing_exception");
        if (name.isEmpty() || name.chars().anyMatch(character -> "[]>".indexOf(character) >= 0)) {
            throw definition.createError("is not a valid aggregation name: it is empty or contains [, ] or >");
        }
        List<Aggregation> children = parseAggregations(definition, depth + 1);
        String type = definition.getOnlyUnreadKey("aggregation type");
        JsonObjectReader parameters = new JsonObjectReader(
                definition.getNode(type),
                type,
                type.startsWith("filter") || type.equals("global") ? "parsing_exception" : "x_content_parse_exception");
        Aggregation aggregation = switch (type) {
            case "terms" -> parseTerms(name, parameters, children);
            case "filter" -> {
                // Index nodes compile the query, which checks its keys.
                parameters.listUnreadKeys().forEach(parameters::findNode);
                yield new SingleBucketAggregation(name, definition.getNode(type), children);
            }
            case "filters" -> {
                FiltersAggregation filters = new FiltersAggregation(name, parameters, children);
                checkLimits(depth, filters.getFilterCount());
                yield filters;
            }
            case "global" -> {
                if (depth > 0) {
                    throw new ApiException(
                            400,
                            "aggregation_execution_exception",
                            "aggregation [" + name + "] of type [global] cannot be a sub-aggregation");
                }
                yield new SingleBucketAggregation(name, null, children);
            }
            case "range" -> new RangeAggregation(name, type, parameters, parseNumericValues(parameters), children);
            case "date_range" -> new RangeAggregation(name, type, parameters, parseDateValues(parameters), children);
            case "date_histogram" ->
                new DateHistogramAggregation(name, parameters, parseDateValues(parameters), children);
            case "extended_stats" -> new ExtendedStatsAggregation(name, parameters, parseNumericValues(parameters));
            case "value_count" -> parseCount(name, parameters, 0);
            case "cardinality" -> parseCount(name, parameters, CountAggregation.readSampleSize(parameters));
            case "histogram" -> new HistogramAggregation(name, parameters, parseNumericValues(parameters), children);
            case "stats", "min", "max", "avg", "sum" ->
                new MetricAggregation(name, type, parseNumericValues(parameters));
            default -> throw definition.createError("has the unsupported aggregation type [" + type + "]");
        };
        if (!children.isEmpty() && !(aggregation instanceof BucketAggregation)) {
            throw new ApiException(
                    400,
                    "aggregation_initialization_exception",
                    "aggregation [" + name + "] of type [" + type + "] cannot have sub-aggregations");
        }
        parameters.rejectUnreadKeys();
        aggregation.source = json;
        return aggregation;
    }

    private Aggregation parseTerms(String name, JsonObjectReader parameters, List<Aggregation> children) {
        FieldMapping field = schema.resolveField(parameters.getString("field"));
        boolean keyword = field == null || (field instanceof KeywordMapping && field.hasDocValues());
        return new TermsAggregation(
                name,
                parameters,
                field == null ? FieldPatterns.ABSENT_FIELD : field.getName(),
                keyword ? null : parseNumericValues(parameters),
                children,
                keyPatterns::add);
    }

    private Aggregation parseCount(String name, JsonObjectReader parameters, int sampleSize) {
        if (parameters.getString("field").equals(StoredDocuments.ID_FIELD)) {
            // Each live document has one sequence number of its own.
            return new CountAggregation(name, StoredDocuments.CONTENT_SEQ_NO_FIELD, false, null, sampleSize);
        }
        FieldMapping field = schema.resolveField(parameters.getString("field"));
        if (field == null || (field instanceof KeywordMapping && field.hasDocValues())) {
            String missing = parameters.findString("missing");
            return new CountAggregation(
                    name,
                    field == null ? FieldPatterns.ABSENT_FIELD : field.getName(),
                    true,
                    missing == null ? null : CountAggregation.hashTerm(new BytesRef(missing)),
                    sampleSize);
        }
        if (field instanceof GeoPointMapping && field.hasDocValues()) {
            return new CountAggregation(name, field.getName(), false, null, sampleSize);
        }
        NumericValues values = parseNumericValues(parameters);
        return new CountAggregation(name, values.fieldName(), false, values.missingValue(), sampleSize);
    }

    private NumericValues parseDateValues(JsonObjectReader parameters) {
        NumericValues values = parseNumericValues(parameters);
        if (values.type() != NumericType.DATE && !values.fieldName().equals(FieldPatterns.ABSENT_FIELD)) {
            throw new IllegalArgumentException("field [" + values.fieldName() + "] is not of type [date]");
        }
        String format = parameters.findString("format");
        DateMath dateMath = new DateMath(
                format == null ? values.dateMath().format() : DateFormat.parseFormat(format),
                DateMath.readZone(parameters),
                now);
        String missing = parameters.findString("missing");
        return new NumericValues(
                values.fieldName(),
                NumericType.DATE,
                dateMath,
                missing == null ? null : dateMath.evaluateMillis(missing, false));
    }

    private NumericValues parseNumericValues(JsonObjectReader parameters) {
        FieldMapping field = schema.resolveField(parameters.getString("field"));
        NumericValues values = new NumericValues(
                FieldPatterns.ABSENT_FIELD, NumericType.DOUBLE, createDateMath(DateFormat.DEFAULT), null);
        if (field instanceof NumericMapping numeric && field.hasDocValues()) {
            String format = numeric.getType() == NumericType.DATE ? parameters.findString("format") : null;
            values = new NumericValues(
                    field.getName(),
                    numeric.getType(),
                    createDateMath(format == null ? numeric.getDateFormat() : DateFormat.parseFormat(format)),
                    null,
                    numeric.getType(),
                    numeric.getScalingFactor());
        } else if (field != null) {
            throw new IllegalArgumentException("field [" + field.getName() + "] of type [" + field.getTypeName()
                    + "] is not supported by this aggregation, or has no [doc_values]");
        }
        String missing = parameters.findString("missing");
        return missing == null ? values : values.withMissingValue(missing);
    }

    private DateMath createDateMath(DateFormat format) {
        return new DateMath(format, ZoneOffset.UTC, now);
    }
}
