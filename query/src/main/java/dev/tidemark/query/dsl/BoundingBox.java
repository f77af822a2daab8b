package dev.tidemark.query.dsl;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.mapping.FieldMapping;
import dev.tidemark.mapping.GeoPoint;
import dev.tidemark.mapping.GeoPointMapping;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.lucene.geo.GeoEncodingUtils;
import org.apache.lucene.search.Query;
import tools.jackson.databind.JsonNode;

/** The area of a {@code geo_bounding_box} query, in degrees. It crosses the date line if {@code left > right}. */
record BoundingBox(double top, double left, double bottom, double right) {
    static BoundingBox parseBox(JsonNode json) {
        JsonObjectReader reader = new JsonObjectReader(json, "geo_bounding_box", "parse_exception");
        Map<String, Double> edges = new HashMap<>();
        for (String vertical : List.of("top", "bottom")) {
            for (String horizontal : List.of("left", "right")) {
                JsonNode corner = reader.findNode(vertical + "_" + horizontal);
                if (corner != null) {
                    GeoPoint point = GeoPoint.parseCorner(corner, vertical.equals("top"), horizontal.equals("right"));
                    edges.put(vertical, point.latitude());
                    edges.put(horizontal, point.longitude());
                }
            }
        }
        double[] degrees = Stream.of("top", "left", "bottom", "right")
                .mapToDouble(edge -> reader.getDouble(edge, edges.getOrDefault(edge, Double.NaN)))
                .toArray();
        reader.rejectUnreadKeys();
        BoundingBox box = new BoundingBox(degrees[0], degrees[1], degrees[2], degrees[3]);
        if (!(box.top > box.bottom && Math.abs(box.left - box.right) > 0)) {
            throw ApiException.illegalArgument("[geo_bounding_box] needs top > bottom and left != right, got " + box);
        }
        return box;
    }

    Query createQuery(FieldMapping field) {
        FieldQueries.checkSearchable(field);
        if (!(field instanceof GeoPointMapping)) {
            throw FieldQueries.createTypeError(field, "geo_bounding_box");
        }
        int minLatitude = GeoEncodingUtils.encodeLatitudeCeil(bottom);
        int maxLatitude = GeoEncodingUtils.encodeLatitude(top);
        // No point is stored at 180 degrees, so such a box starts at -180.
        int minLongitude = GeoEncodingUtils.encodeLongitudeCeil(left == 180 ? -180 : left);
        int maxLongitude = GeoEncodingUtils.encodeLongitude(right);
        return minLatitude > maxLatitude || (left < right && minLongitude > maxLongitude)
                ? FieldQueries.NO_MATCH
                : FieldQueries.createAreaQuery(
                        field,
                        new GeoArea(field.getName(), minLatitude, maxLatitude, minLongitude, maxLongitude, null));
    }
}
