package dev.tidemark.mapping;

import dev.tidemark.core.JsonObjectReader;
import java.math.RoundingMode;
import java.time.ZoneOffset;
import java.util.function.Consumer;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.LongField;
import org.apache.lucene.document.LongPoint;
import org.apache.lucene.document.SortedNumericDocValuesField;
import org.apache.lucene.document.StringField;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.index.Term;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** A number, {@code date} or {@code boolean} field. A boolean is indexed as a term, the others as a long point. */
public sealed class NumericMapping extends FieldMapping permits RankFeatureMapping {
    static final String SCALED_FLOAT = "scaled_float";

    private final NumericType type;
    private final DateFormat dateFormat;
    private final boolean coerce;
    private final boolean ignoreMalformed;
    private final boolean ignoreObjects;
    private final @Nullable Long nullValue;

    /** 0 unless this is a {@code scaled_float}, which is a {@code double} that is rounded to a multiple of the factor's reciprocal. */
    private final double scalingFactor;

    NumericMapping(String name, NumericType type, JsonObjectReader parameters, int indexingVersion) {
        super(name, parameters, true);
        this.type = type;
        scalingFactor = getTypeName().equals(SCALED_FLOAT) ? readScalingFactor(parameters) : 0;
        String format = type == NumericType.DATE ? parameters.findString("format") : null;
        dateFormat = DateFormat.parseFormat(format == null ? DateFormat.DEFAULT_NAME : format, indexingVersion);
        dateFormat.checkPatterns();
        // OpenSearch adds this parameter, with its default value, to the date fields that it maps dynamically.
        String printFormat = format == null ? null : parameters.findString("print_format");
        if (printFormat != null && !(format + "||").startsWith(printFormat + "||")) {
            throw parameters.createError("supports only a [print_format] that equals the first of [format]");
        }
        coerce = type == NumericType.DATE || type == NumericType.BOOLEAN || parameters.getBoolean("coerce", true);
        ignoreMalformed = type != NumericType.BOOLEAN && parameters.getBoolean("ignore_malformed", false);
        ignoreObjects = ignoreMalformed && indexingVersion >= 2;
        String nullText = parameters.findString("null_value");
        nullValue = nullText == null ? null : parseSourceValue(nullText);
    }

    /** See {@link FieldMapping#FieldMapping(String, String)}. */
    NumericMapping(String name, String typeName, NumericType type) {
        super(name, typeName);
        this.type = type;
        dateFormat = DateFormat.DEFAULT;
        coerce = true;
        ignoreMalformed = false;
        ignoreObjects = false;
        nullValue = null;
        scalingFactor = 0;
    }

    private static double readScalingFactor(JsonObjectReader parameters) {
        parameters.getNode("scaling_factor");
        double factor = parameters.getDouble("scaling_factor", 0);
        if (!(factor > 0 && Double.isFinite(factor))) {
            throw parameters.createError("[scaling_factor] must be finite and positive, got [" + factor + "]");
        }
        return factor;
    }

    public boolean isScaled() {
        return scalingFactor > 0;
    }

    /** Returns 0 unless this is a {@code scaled_float}. */
    public double getScalingFactor() {
        return scalingFactor;
    }

    /** Rounds the finite value {@code encoded} as a {@code scaled_float} does. Other types return it unchanged. */
    public long roundToScale(long encoded) {
        return scalingFactor == 0
                ? encoded
                : type.encodeDouble((double) Math.round(type.decodeDouble(encoded) * scalingFactor) / scalingFactor);
    }

    public NumericType getType() {
        return type;
    }

    @Override
    int getStepsPerValue() {
        return type == NumericType.DATE ? dateFormat.countParseSteps() : super.getStepsPerValue();
    }

    public DateFormat getDateFormat() {
        return dateFormat;
    }

    public Term createBooleanTerm(long value) {
        return new Term(getName(), value == 0 ? "F" : "T");
    }

    /** The inverse of {@link #createBooleanTerm}. */
    public static long decodeBooleanTerm(BytesRef term) {
        return term.bytes[term.offset] == 'F' ? 0 : 1;
    }

    /** Returns the encoded value, or throws {@link IllegalArgumentException}. */
    public long parseValue(String text) {
        return switch (type) {
            case DATE -> dateFormat.parseMillis(text, false, ZoneOffset.UTC);
            case BOOLEAN ->
                switch (text) {
                    case "true" -> 1;
                    case "false" -> 0;
                    default -> throw new IllegalArgumentException("value [" + text + "] is not true or false");
                };
            default -> roundToScale(type.parseNumber(text, coerce ? RoundingMode.DOWN : RoundingMode.UNNECESSARY));
        };
    }

    /** An empty string is false only in a document. In a query, it would make an empty search text match. */
    private long parseSourceValue(String text) {
        return type == NumericType.BOOLEAN && text.isEmpty() ? 0 : parseValue(text);
    }

    @Override
    boolean ignoresMalformed() {
        return ignoreMalformed;
    }

    @Override
    boolean ignoresObjects() {
        return ignoreObjects;
    }

    @Override
    @Nullable
    Object findNullValue() {
        return nullValue;
    }

    @Override
    @Nullable
    String findNarrowedParameter(FieldMapping previous) {
        if (previous instanceof NumericMapping numeric && scalingFactor < numeric.scalingFactor) {
            return "scaling_factor";
        }
        // Without ignore_malformed, such a value fails the rebuild.
        if (ignoreMalformed && previous instanceof NumericMapping numeric) {
            if (numeric.coerce && !coerce) {
                return "coerce";
            }
            if (!dateFormat.containsAlternatives(numeric.dateFormat)) {
                return "format";
            }
        }
        return super.findNarrowedParameter(previous);
    }

    /** Returns the encoded value of a source's scalar, or null if it yields none. The parameters are those of {@link #addValue}. */
    @Nullable
    Long encodeScalar(@Nullable String text, boolean quoted) {
        if (quoted && !coerce) {
            throw new IllegalArgumentException("value is a string, and [coerce] is false");
        }
        boolean isNumber = type != NumericType.DATE && type != NumericType.BOOLEAN;
        return text == null || (isNumber && text.isEmpty()) ? nullValue : Long.valueOf(parseSourceValue(text));
    }

    @Override
    void addValue(@Nullable String text, boolean quoted, @Nullable Consumer<IndexableField> document) {
        Long value = encodeScalar(text, quoted);
        if (value == null || document == null) {
            return;
        }
        if (isIndexed() && hasDocValues() && type != NumericType.BOOLEAN) {
            document.accept(new LongField(getName(), value, Field.Store.NO));
            return;
        }
        if (isIndexed()) {
            document.accept(
                    type == NumericType.BOOLEAN
                            ? new StringField(
                                    getName(), createBooleanTerm(value).bytes(), Field.Store.NO)
                            : new LongPoint(getName(), value));
        }
        if (hasDocValues()) {
            document.accept(new SortedNumericDocValuesField(getName(), value));
        }
        addExistsMarker(document);
    }
}
