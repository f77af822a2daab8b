package dev.tidemark.query.dsl;

import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.mapping.DateFormat;
import dev.tidemark.mapping.FieldMapping;
import dev.tidemark.mapping.GeoPoint;
import dev.tidemark.mapping.GeoPointMapping;
import dev.tidemark.mapping.KeywordMapping;
import dev.tidemark.mapping.NumericMapping;
import dev.tidemark.mapping.NumericType;
import dev.tidemark.mapping.TextMapping;
import dev.tidemark.mapping.VectorMapping;
import java.math.RoundingMode;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import org.apache.lucene.document.LongPoint;
import org.apache.lucene.document.SortedNumericDocValuesField;
import org.apache.lucene.document.SortedSetDocValuesField;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.MultiTermQuery;
import org.apache.lucene.search.PrefixQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermInSetQuery;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.search.TermRangeQuery;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Creates the queries on exact values, for each field type. A malformed value causes IllegalArgumentException. */
final class FieldQueries {
    static final Query NO_MATCH = new MatchNoDocsQuery("no value can match");

    /** More dates than this are compared with the doc values, instead of becoming one clause each. */
    private static final int MAX_DATE_CLAUSE_COUNT = 16;

    final QueryBudget budget = new QueryBudget();
    final FieldPatterns patterns = new FieldPatterns();
    private final SearchTime now;

    /** One end of a range; {@code value} is null if it is open. A {@code scaled_float} rounds it, unless it is {@code exact}. */
    record Bound(@Nullable String value, boolean inclusive, boolean exact) {
        Bound(@Nullable String value, boolean inclusive) {
            this(value, inclusive, false);
        }
    }

    FieldQueries(SearchTime searchTime) {
        now = searchTime.createChild();
    }

    boolean hasRelativeDates() {
        return now.wasRead();
    }

    Query createTermQuery(FieldMapping field, String value) {
        checkSearchable(field);
        return switch (field) {
            case TextMapping _ -> new TermQuery(new Term(field.getName(), value));
            case KeywordMapping keyword ->
                field.isIndexed()
                        ? new ConstantScoreQuery(new TermQuery(new Term(field.getName(), keyword.normalizeTerm(value))))
                        : new DeferredRewriteQuery(SortedSetDocValuesField.newSlowExactQuery(
                                field.getName(), keyword.normalizeTerm(value)));
            case NumericMapping numeric
            when numeric.getType() == NumericType.BOOLEAN && field.isIndexed() ->
                createBooleanQuery(numeric, numeric.parseValue(value));
            case NumericMapping numeric -> createNumericQuery(numeric, encodeValue(numeric, value));
            case GeoPointMapping _, VectorMapping _ -> throw createTypeError(field, "term");
        };
    }

    private static Query createBooleanQuery(NumericMapping field, long value) {
        Query query = new TermQuery(field.createBooleanTerm(value));
        return field.emulatesDocValues() ? new ConstantScoreQuery(query) : query;
    }

    Query createTermsQuery(FieldMapping field, List<String> values) {
        checkSearchable(field);
        if (hasStringTerms(field)) {
            List<BytesRef> terms =
                    values.stream().map(value -> convertToTerm(field, value)).toList();
            return new TermInSetQuery(selectRewriteMethod(field), field.getName(), terms);
        }
        if (field instanceof NumericMapping numeric
                && numeric.getType() != NumericType.DATE
                && numeric.getType() != NumericType.BOOLEAN) {
            NumericType type = getQueryType(numeric);
            long[] numbers = values.stream()
                    .filter(value -> type.parseNumber(value, RoundingMode.FLOOR)
                            == type.parseNumber(value, RoundingMode.CEILING))
                    .mapToLong(value -> numeric.roundToScale(type.parseNumber(value, RoundingMode.FLOOR)))
                    .toArray();
            return field.hasDocValues()
                    ? new ColumnQuery(NumericSet.fromValues(field.getName(), numbers), field.isIndexed())
                    : new DeferredRewriteQuery(LongPoint.newSetQuery(field.getName(), numbers));
        }
        if (field instanceof NumericMapping numeric
                && numeric.getType() == NumericType.BOOLEAN
                && values.stream().map(numeric::parseValue).distinct().count() == 1) {
            // As in OpenSearch, one boolean value is scored as a term.
            return createTermQuery(field, values.getFirst());
        }
        if (field instanceof NumericMapping numeric && field.hasDocValues() && values.size() > MAX_DATE_CLAUSE_COUNT) {
            RangeSetQuery ranges = new RangeSetQuery(
                    values.stream().map(value -> encodeValue(numeric, value)).toList());
            return new ConstantScoreQuery(new BooleanQuery.Builder()
                    .add(createNumericQuery(numeric, ranges.getEnclosingRange()), Occur.FILTER)
                    .add(ranges, Occur.FILTER)
                    .build());
        }
        BooleanQuery.Builder disjunction = new BooleanQuery.Builder();
        values.forEach(value -> disjunction.add(createTermQuery(field, value), Occur.SHOULD));
        return new ConstantScoreQuery(disjunction.build());
    }

    /** Like {@link #createTermsQuery}, for {@code keys} that a keyword's normalizer has already produced. */
    Query createKeyQuery(FieldMapping field, List<String> keys) {
        checkSearchable(field);
        if (!(field instanceof KeywordMapping)) {
            return keys.size() == 1 ? createTermQuery(field, keys.getFirst()) : createTermsQuery(field, keys);
        }
        return keys.size() == 1 && field.isIndexed()
                ? new ConstantScoreQuery(new TermQuery(new Term(field.getName(), keys.getFirst())))
                : new TermInSetQuery(
                        selectRewriteMethod(field),
                        field.getName(),
                        keys.stream().map(BytesRef::new).toList());
    }

    Query createPrefixQuery(FieldMapping field, String prefix) {
        checkSearchable(field);
        if (!hasStringTerms(field)) {
            throw createTypeError(field, "prefix");
        }
        return new PrefixQuery(
                new Term(field.getName(), convertToAutomatonTerm(field, prefix)), selectRewriteMethod(field));
    }

    Query createFuzzyQuery(FieldMapping field, String value, Fuzziness fuzziness) {
        if (!hasStringTerms(field)) {
            throw createTypeError(field, "fuzzy");
        }
        if (!field.isIndexed()) {
            throw new IllegalArgumentException(
                    "field [" + field.getName() + "] is not indexed, which a fuzzy query needs");
        }
        return fuzziness.createQuery(new Term(field.getName(), convertToTerm(field, value)), budget);
    }

    static boolean hasStringTerms(FieldMapping field) {
        return field instanceof TextMapping || field instanceof KeywordMapping;
    }

    /** Reads the parameters of a {@code range} query; {@code field} is null if it is unmapped. */
    Query parseRangeQuery(@Nullable FieldMapping field, JsonObjectReader parameters) {
        Bound lower = parseBound(parameters, "from", "include_lower", "gt", "gte");
        Bound upper = parseBound(parameters, "to", "include_upper", "lt", "lte");
        String format = parameters.findString("format");
        ZoneId zone = DateMath.readZone(parameters);
        if (field == null) {
            return NO_MATCH;
        }
        checkSearchable(field);
        if (lower.value() == null && upper.value() == null) {
            return new ConstantScoreQuery(createExistsQuery(field));
        }
        return switch (field) {
            case NumericMapping numeric ->
                createNumericQuery(
                        numeric,
                        encodeRange(
                                numeric,
                                lower,
                                upper,
                                new DateMath(
                                        format == null ? numeric.getDateFormat() : DateFormat.parseFormat(format),
                                        zone,
                                        now)));
            case GeoPointMapping _ -> throw createTypeError(field, "range");
            default ->
                new TermRangeQuery(
                        field.getName(),
                        lower.value() == null ? null : convertToAutomatonTerm(field, lower.value()),
                        upper.value() == null ? null : convertToAutomatonTerm(field, upper.value()),
                        lower.inclusive(),
                        upper.inclusive(),
                        selectRewriteMethod(field));
        };
    }

    static Query createDistanceQuery(FieldMapping field, GeoPoint center, double meters) {
        checkSearchable(field);
        if (!(field instanceof GeoPointMapping)) {
            throw createTypeError(field, "geo_distance");
        }
        return createAreaQuery(field, GeoArea.createCircle(field.getName(), center, meters));
    }

    private static Bound parseBound(
            JsonObjectReader parameters,
            String key,
            String inclusiveKey,
            String exclusiveAlias,
            String inclusiveAlias) {
        Bound bound = new Bound(null, true);
        // As in OpenSearch, the later key wins. There it also replaces an earlier value, even with null.
        for (String name : parameters.listUnreadKeys()) {
            if (name.equals(inclusiveKey)) {
                bound = new Bound(bound.value(), parameters.getBoolean(name, bound.inclusive()));
            } else if (name.equals(key) || name.equals(exclusiveAlias) || name.equals(inclusiveAlias)) {
                if (bound.value() != null) {
                    throw parameters.createError("has [" + name + "] and another bound on the same side");
                }
                bound = new Bound(
                        parameters.findString(name),
                        name.equals(key) ? bound.inclusive() : name.equals(inclusiveAlias));
            }
        }
        return new Bound(bound.value(), bound.inclusive(), parameters.getBoolean(JsonQueries.NORMALIZED_KEY, false));
    }

    /** A date without a time stands for a range of milliseconds. */
    private NumericRange encodeValue(NumericMapping field, String value) {
        Bound bound = new Bound(value, true);
        return encodeRange(field, bound, bound, new DateMath(field.getDateFormat(), ZoneOffset.UTC, now));
    }

    private NumericRange encodeRange(NumericMapping field, Bound lower, Bound upper, DateMath dateMath) {
        // The encoding is dense and preserves order, so an exclusive bound is the adjacent encoded value.
        long minimum = lower.value() == null
                ? Long.MIN_VALUE
                : encodeBound(field, lower.value(), !lower.inclusive(), lower.exact(), dateMath);
        long maximum = upper.value() == null
                ? Long.MAX_VALUE
                : encodeBound(field, upper.value(), upper.inclusive(), upper.exact(), dateMath);
        boolean excludeMinimum = lower.value() != null && !lower.inclusive();
        boolean excludeMaximum = upper.value() != null && !upper.inclusive();
        if ((excludeMinimum && minimum == Long.MAX_VALUE) || (excludeMaximum && maximum == Long.MIN_VALUE)) {
            return new NumericRange(field.getName(), 1, 0);
        }
        return new NumericRange(
                field.getName(), minimum + (excludeMinimum ? 1 : 0), maximum - (excludeMaximum ? 1 : 0));
    }

    private static Query createNumericQuery(NumericMapping field, NumericRange range) {
        long minimum = range.lowest();
        long maximum = range.highest();
        if (minimum > maximum) {
            return NO_MATCH;
        }
        String name = field.getName();
        if (!field.isIndexed()) {
            return new DeferredRewriteQuery(SortedNumericDocValuesField.newSlowRangeQuery(name, minimum, maximum));
        }
        if (field.getType() == NumericType.BOOLEAN) {
            if (minimum <= 0 && maximum >= 1) {
                return new ConstantScoreQuery(createExistsQuery(field));
            }
            return minimum > 1 || maximum < 0 ? NO_MATCH : createBooleanQuery(field, maximum);
        }
        return field.hasDocValues()
                ? new ColumnQuery(range, true)
                : new DeferredRewriteQuery(LongPoint.newRangeQuery(name, minimum, maximum));
    }

    /** Returns the highest encoded value at or below {@code value} for {@code lte} and {@code gt}, else the lowest at or above. */
    private static long encodeBound(
            NumericMapping field, String value, boolean highest, boolean exact, DateMath dateMath) {
        if (field.getType().isFloatingPoint() && value.endsWith("Infinity")) {
            return field.getType().encodeDouble(Double.parseDouble(value));
        }
        return switch (field.getType()) {
            case DATE -> dateMath.evaluateMillis(value, highest);
            case BOOLEAN -> field.parseValue(value);
            default -> {
                long encoded =
                        getQueryType(field).parseNumber(value, highest ? RoundingMode.FLOOR : RoundingMode.CEILING);
                yield exact ? encoded : field.roundToScale(encoded);
            }
        };
    }

    /** A query may compare a byte or a short with any integer. */
    private static NumericType getQueryType(NumericMapping field) {
        NumericType type = field.getType();
        return type == NumericType.BYTE || type == NumericType.SHORT ? NumericType.INTEGER : type;
    }

    static Query createExistsQuery(FieldMapping field) {
        // OpenSearch matches the stored values of a field that has neither an index nor doc values.
        if (field.isDeclaredStored()) {
            checkSearchable(field);
        }
        Query query = field.createExistsQuery();
        return query instanceof TermQuery ? query : new DeferredRewriteQuery(query);
    }

    static Query createAreaQuery(FieldMapping field, GeoArea area) {
        return field.hasDocValues()
                ? new ColumnQuery(area, field.isIndexed())
                : new DeferredRewriteQuery(area.createLuceneQuery(true));
    }

    private static MultiTermQuery.RewriteMethod selectRewriteMethod(FieldMapping field) {
        return field.isIndexed() ? MultiTermQuery.CONSTANT_SCORE_BLENDED_REWRITE : MultiTermQuery.DOC_VALUES_REWRITE;
    }

    private BytesRef convertToAutomatonTerm(FieldMapping field, String value) {
        BytesRef term = convertToTerm(field, value);
        budget.addAutomatonTerm(term);
        return term;
    }

    private static BytesRef convertToTerm(FieldMapping field, String value) {
        return field instanceof KeywordMapping keyword ? keyword.normalizeTerm(value) : new BytesRef(value);
    }

    static void checkSearchable(FieldMapping field) {
        if (field.findOnlyQueryType() != null) {
            throw new IllegalArgumentException("field [" + field.getName() + "] of type [" + field.getTypeName()
                    + "] supports only [" + field.findOnlyQueryType() + "] and [exists] queries");
        }
        if (!field.isIndexed() && !field.hasDocValues()) {
            throw new IllegalArgumentException("field [" + field.getName() + "] is not indexed and has no doc values");
        }
    }

    static IllegalArgumentException createTypeError(FieldMapping field, String queryType) {
        return new IllegalArgumentException("field [" + field.getName() + "] of type [" + field.getTypeName()
                + "] does not support [" + queryType + "] queries");
    }
}
