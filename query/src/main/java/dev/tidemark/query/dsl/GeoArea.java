package dev.tidemark.query.dsl;

import static org.apache.lucene.geo.GeoEncodingUtils.decodeLatitude;
import static org.apache.lucene.geo.GeoEncodingUtils.decodeLongitude;
import static org.apache.lucene.geo.GeoEncodingUtils.encodeLatitude;
import static org.apache.lucene.geo.GeoEncodingUtils.encodeLongitude;

import dev.tidemark.mapping.GeoPoint;
import org.apache.lucene.document.LatLonDocValuesField;
import org.apache.lucene.document.LatLonPoint;
import org.apache.lucene.geo.GeoUtils;
import org.apache.lucene.geo.Rectangle;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.SloppyMath;
import org.jspecify.annotations.Nullable;

/**
 * A box of encoded coordinates, which crosses the date line if {@code minLongitude > maxLongitude}, and optionally the
 * circle that it encloses.
 */
public record GeoArea(
        String fieldName,
        int minLatitude,
        int maxLatitude,
        int minLongitude,
        int maxLongitude,
        @Nullable Circle circle) implements ColumnCondition {
    /** {@code maxSortKey} is the radius, in the unit of {@link SloppyMath#haversinSortKey}. */
    public record Circle(GeoPoint center, double meters, double maxSortKey) {
        boolean containsPoint(long point) {
            double latitude = decodeLatitude((int) (point >> Integer.SIZE));
            return SloppyMath.haversinSortKey(
                            latitude, decodeLongitude((int) point), center.latitude(), center.longitude())
                    <= maxSortKey;
        }
    }

    public static GeoArea createCircle(String fieldName, GeoPoint center, double meters) {
        if (!Double.isFinite(meters) || meters < 0) {
            throw new IllegalArgumentException("[distance] must be finite and not negative, got [" + meters + "] m");
        }
        Rectangle box = Rectangle.fromPointDistance(center.latitude(), center.longitude(), meters);
        return new GeoArea(
                fieldName,
                encodeLatitude(box.minLat),
                encodeLatitude(box.maxLat),
                encodeLongitude(box.minLon),
                encodeLongitude(box.maxLon),
                new Circle(center, meters, GeoUtils.distanceQuerySortKey(meters)));
    }

    @Override
    public long lowest() {
        return (long) minLatitude << Integer.SIZE;
    }

    @Override
    public long highest() {
        return ((long) maxLatitude << Integer.SIZE) | 0xFFFF_FFFFL;
    }

    @Override
    public boolean containsValue(long point) {
        return testBox(point) == 1 && (circle == null || circle.containsPoint(point));
    }

    @Override
    public int retainMatches(int[] docIds, long[] points, int count) {
        int boxCount = 0;
        for (int i = 0; i < count; i++) {
            long point = points[i];
            docIds[boxCount] = docIds[i];
            points[boxCount] = point;
            boxCount += testBox(point);
        }
        return circle == null ? boxCount : ColumnCondition.super.retainMatches(docIds, points, boxCount);
    }

    /** Returns 1 inside the box and 0 outside, without a branch. Unsigned differences wrap around at the date line. */
    private int testBox(long point) {
        long northMargin = Integer.toUnsignedLong(maxLatitude - minLatitude)
                - Integer.toUnsignedLong((int) (point >> Integer.SIZE) - minLatitude);
        long eastMargin = Integer.toUnsignedLong(maxLongitude - minLongitude)
                - Integer.toUnsignedLong((int) point - minLongitude);
        return (int) (~(northMargin | eastMargin) >>> (Long.SIZE - 1));
    }

    @Override
    public long[] listKeyRanges() {
        return GeoKeys.listGeoRanges(minLatitude, maxLatitude, minLongitude, maxLongitude);
    }

    @Override
    public Query createLuceneQuery(boolean indexed) {
        if (circle != null) {
            double latitude = circle.center().latitude();
            double longitude = circle.center().longitude();
            return indexed
                    ? LatLonPoint.newDistanceQuery(fieldName, latitude, longitude, circle.meters())
                    : LatLonDocValuesField.newSlowDistanceQuery(fieldName, latitude, longitude, circle.meters());
        }
        double bottom = decodeLatitude(minLatitude);
        double top = decodeLatitude(maxLatitude);
        double left = decodeLongitude(minLongitude);
        double right = decodeLongitude(maxLongitude);
        return indexed
                ? LatLonPoint.newBoxQuery(fieldName, bottom, top, left, right)
                : LatLonDocValuesField.newSlowBoxQuery(fieldName, bottom, top, left, right);
    }
}
