package dev.tidemark.query.dsl;

/** Maps geo points to keys, so that a box is a few ranges of keys. */
public final class GeoKeys {
    /** A geo key's latitude is that of a strip, 78 km wide. */
    private static final int STRIP_SHIFT = 24;

    private GeoKeys() {}

    /** Orders encoded points by their strip of latitude, and then by longitude. */
    public static long computeGeoKey(long point) {
        return ((point >> (Integer.SIZE + STRIP_SHIFT)) << Integer.SIZE) + (int) point;
    }

    /** Returns the key ranges that cover a box of encoded coordinates, which may cross the date line. */
    public static long[] listGeoRanges(int minLatitude, int maxLatitude, int minLongitude, int maxLongitude) {
        int[] longitudes = minLongitude <= maxLongitude
                ? new int[] {minLongitude, maxLongitude}
                : new int[] {Integer.MIN_VALUE, maxLongitude, minLongitude, Integer.MAX_VALUE};
        int firstStrip = minLatitude >> STRIP_SHIFT;
        long[] ranges = new long[((maxLatitude >> STRIP_SHIFT) - firstStrip + 1) * longitudes.length];
        for (int i = 0; i < ranges.length; i++) {
            ranges[i] =
                    ((long) (firstStrip + i / longitudes.length) << Integer.SIZE) + longitudes[i % longitudes.length];
        }
        return ranges;
    }
}
