package dev.tidemark.query.dsl;

import dev.tidemark.mapping.GeoPoint;
import dev.tidemark.mapping.NumericType;
import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.geo.GeoEncodingUtils;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.util.SloppyMath;

/** A function that is 1 within {@code offset} of an origin, and {@code decay} at a further distance of {@code scale}. */
public record DecayFunction(
        String fieldName, Origin origin, Curve curve, double offset, double rate, MultiValueMode mode)
        implements ValueFunction {
    public enum Curve {
        GAUSS,
        EXP,
        LINEAR;

        /** Returns the negative coefficient of the distance, or for {@link #GAUSS} of its square. */
        double computeRate(double scale, double decay) {
            return switch (this) {
                case GAUSS -> Math.log(decay) / (scale * scale);
                case EXP -> Math.log(decay) / scale;
                case LINEAR -> (decay - 1) / scale;
            };
        }
    }

    /** Selects among the distances of a document's values. */
    public enum MultiValueMode {
        MIN,
        MAX,
        AVG,
        SUM,
        MEDIAN
    }

    public sealed interface Origin {
        double computeDistance(long encoded);
    }

    public record NumericOrigin(NumericType type, double value) implements Origin {
        @Override
        public double computeDistance(long encoded) {
            return Math.abs(type.decodeDouble(encoded) - value);
        }
    }

    public record GeoOrigin(GeoPoint point) implements Origin {
        @Override
        public double computeDistance(long encoded) {
            return SloppyMath.haversinMeters(
                    point.latitude(),
                    point.longitude(),
                    GeoEncodingUtils.decodeLatitude((int) (encoded >>> 32)),
                    GeoEncodingUtils.decodeLongitude((int) encoded));
        }
    }

    @Override
    public String findFieldName() {
        return fieldName;
    }

    @Override
    public double computeValue(long encoded) {
        return applyCurve(computeExcessDistance(encoded));
    }

    @Override
    public double computeMissingValue() {
        return 1;
    }

    @Override
    public double computeMaxValue(long minEncoded, long maxEncoded) {
        boolean excludesOrigin = origin instanceof NumericOrigin(NumericType type, double value)
                && (value < type.decodeDouble(minEncoded) || value > type.decodeDouble(maxEncoded));
        return excludesOrigin ? Math.max(computeValue(minEncoded), computeValue(maxEncoded)) : 1;
    }

    @Override
    public double computeMultiValue(SortedNumericDocValues values) throws IOException {
        int count = values.docValueCount();
        double[] distances = new double[count];
        double sum = 0;
        for (int i = 0; i < count; i++) {
            distances[i] = computeExcessDistance(values.nextValue());
            sum += distances[i];
        }
        Arrays.sort(distances);
        return applyCurve(
                switch (mode) {
                    case MIN -> distances[0];
                    case MAX -> distances[count - 1];
                    case AVG -> sum / count;
                    case SUM -> sum;
                    case MEDIAN -> (distances[(count - 1) / 2] + distances[count / 2]) / 2;
                });
    }

    private double computeExcessDistance(long encoded) {
        return Math.max(0, origin.computeDistance(encoded) - offset);
    }

    private double applyCurve(double distance) {
        return switch (curve) {
            case GAUSS -> Math.exp(rate * distance * distance);
            case EXP -> Math.exp(rate * distance);
            case LINEAR -> Math.max(0, 1 + rate * distance);
        };
    }
}
