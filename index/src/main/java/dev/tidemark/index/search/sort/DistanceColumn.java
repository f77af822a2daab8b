package dev.tidemark.index.search.sort;

import dev.tidemark.index.paths.Column;
import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.index.search.execution.Workspace;
import dev.tidemark.mapping.GeoPoint;
import dev.tidemark.mapping.NumericType;
import dev.tidemark.query.dsl.ColumnQuery;
import dev.tidemark.query.dsl.GeoArea;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.geo.GeoEncodingUtils;
import org.apache.lucene.geo.GeoUtils;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.Scorable;
import org.apache.lucene.util.SloppyMath;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;

/** The distance between a {@code geo_point} field and {@code origins}; infinite without a value. */
record DistanceColumn(
        String fieldName, List<GeoPoint> origins, double metersPerUnit, boolean descending, SortColumn.Mode mode)
        implements SortColumn {
    /** Covers the error of Lucene's approximation of a distance, which is under 1 m. */
    private static final double MARGIN_METERS = 5;

    @Override
    public LongReader openReader(CachedSegment segment, Scorable scorer) throws IOException {
        Column column =
                origins.size() == 1 && !descending ? Workspace.getCurrent().findColumn(segment, fieldName) : null;
        if (column != null) {
            return new NearestReader(this, column);
        }
        SortedNumericDocValues points = DocValues.getSortedNumeric(segment.getReader(), fieldName);
        return docId -> NumericType.DOUBLE.encodeDouble(
                points.advanceExact(docId) ? computeDistance(points) : Double.POSITIVE_INFINITY);
    }

    @Override
    public @Nullable Query createFilter(@Nullable Object lowest, @Nullable Object highest) {
        double meters = highest == null ? Double.NaN : decodeMeters((Long) highest);
        return origins.size() == 1 && Double.isFinite(meters) && meters > 0
                ? new ColumnQuery(GeoArea.createCircle(fieldName, origins.getFirst(), meters), false)
                : null;
    }

    private double decodeMeters(long value) {
        return NumericType.DOUBLE.decodeDouble(value) * metersPerUnit + MARGIN_METERS;
    }

    private double computeDistance(SortedNumericDocValues points) throws IOException {
        if (points.docValueCount() * origins.size() == 1) {
            return computeDistance(origins.getFirst(), points.nextValue());
        }
        Workspace workspace = Workspace.getCurrent();
        workspace.reserveTransientBytes((long) points.docValueCount() * origins.size() * Double.BYTES);
        double[] distances = new double[points.docValueCount() * origins.size()];
        for (int i = 0; i < distances.length; ) {
            workspace.maybeCheckDeadline();
            long point = points.nextValue();
            for (GeoPoint origin : origins) {
                distances[i++] = computeDistance(origin, point);
            }
        }
        return mode.reduceValues(distances);
    }

    private double computeDistance(GeoPoint origin, long point) {
        double longitude = GeoEncodingUtils.decodeLongitude((int) point);
        return SloppyMath.haversinMeters(origin.latitude(), origin.longitude(), decodeLatitude(point), longitude)
                / metersPerUnit;
    }

    private static double decodeLatitude(long point) {
        return GeoEncodingUtils.decodeLatitude((int) (point >> Integer.SIZE));
    }

    @Override
    public Object parseValue(JsonNode json) {
        return NumericType.DOUBLE.encodeDouble(Double.parseDouble(json.asString()));
    }

    @Override
    public void writeValue(Object value, JsonGenerator generator) {
        generator.writeNumber(NumericType.DOUBLE.decodeDouble((Long) value));
    }

    /** For an ascending sort with one origin. It skips the points whose latitude alone is too far away. */
    private record NearestReader(DistanceColumn sort, Column points) implements LongReader {
        @Override
        public long readLong(int docId) {
            return NumericType.DOUBLE.encodeDouble(
                    points.hasValue(docId)
                            ? sort.computeDistance(sort.origins.getFirst(), points.readValue(docId, 0))
                            : Double.POSITIVE_INFINITY);
        }

        @Override
        public int retainDocuments(int[] docIds, int count, long lowest, long highest) {
            double maxDegrees = Math.toDegrees(sort.decodeMeters(highest) / GeoUtils.EARTH_MEAN_RADIUS_METERS);
            if (!Double.isFinite(maxDegrees)) {
                return count;
            }
            double latitude = sort.origins.getFirst().latitude();
            long south = GeoEncodingUtils.encodeLatitude(Math.max(-90, latitude - maxDegrees));
            long north = GeoEncodingUtils.encodeLatitude(Math.min(90, latitude + maxDegrees));
            return Workspace.getCurrent()
                    .retainRange(points, docIds, count, south << Integer.SIZE, (north << Integer.SIZE) | 0xFFFF_FFFFL);
        }

        @Override
        public void readLongs(int[] docIds, int count, long[] values) {
            points.readValues(docIds, count, 0, values);
            for (int i = 0; i < count; i++) {
                // 0 is a point, and also stands for a missing one.
                values[i] = values[i] == 0
                        ? readLong(docIds[i])
                        : NumericType.DOUBLE.encodeDouble(sort.computeDistance(sort.origins.getFirst(), values[i]));
            }
        }
    }
}
