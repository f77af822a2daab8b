package dev.tidemark.mapping;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/** A position in degrees. The constructor and the parsers throw {@link IllegalArgumentException}. */
public record GeoPoint(double latitude, double longitude) {
    /** The keys of each notation of a point as a JSON object. */
    public static final List<List<String>> OBJECT_NOTATIONS =
            List.of(List.of("lat", "lon"), List.of("type", "coordinates"), List.of("geohash"));

    private static final Pattern WELL_KNOWN_TEXT = Pattern.compile(
            "\\s*POINT\\s*\\(\\s*(\\S+)\\s+([^\\s)]+)(\\s+[^\\s)]+)?\\s*\\)\\s*", Pattern.CASE_INSENSITIVE);
    private static final String GEOHASH_ALPHABET = "0123456789bcdefghjkmnpqrstuvwxyz";
    private static final int MAX_GEOHASH_LENGTH = 12;

    public GeoPoint {
        if (!(Math.abs(latitude) <= 90)) {
            throw new IllegalArgumentException("latitude [" + latitude + "] is not between -90 and 90");
        }
        if (!(Math.abs(longitude) <= 180)) {
            throw new IllegalArgumentException("longitude [" + longitude + "] is not between -180 and 180");
        }
    }

    /** Splits a value into its points: an array is either {@code [lon, lat]} or a list of points. */
    public static List<JsonNode> splitPoints(JsonNode value) {
        return value.isArray() && !value.path(0).isNumber() ? new ArrayList<>(value.values()) : List.of(value);
    }

    /** Parses {@code {lat, lon}}, GeoJSON, {@code [lon, lat]}, {@code "lat,lon"}, well-known text or a geohash. */
    public static GeoPoint parsePoint(JsonNode value) {
        return parseCorner(value, false, false);
    }

    /** Like {@link #parsePoint}, which takes the south-west corner of a geohash's cell, as OpenSearch does. */
    public static GeoPoint parseCorner(JsonNode value, boolean north, boolean east) {
        if (value.isString()) {
            return parseText(value.asString(), north, east);
        }
        if (value.isArray()
                && (value.size() == 2 || value.size() == 3)
                && value.valueStream().allMatch(JsonNode::isNumber)) {
            return new GeoPoint(parseDegrees(value.get(1)), parseDegrees(value.get(0)));
        }
        if (value.size() == 2 && value.has("lat") && value.has("lon")) {
            return new GeoPoint(parseDegrees(value.get("lat")), parseDegrees(value.get("lon")));
        }
        if (value.size() == 2
                && value.path("coordinates").isArray()
                && value.path("type").isString()
                && value.get("type").asString().equalsIgnoreCase("point")) {
            return parsePoint(value.get("coordinates"));
        }
        if (value.size() == 1 && value.path("geohash").isString()) {
            return decodeGeohash(value.get("geohash").asString(), north, east);
        }
        throw new IllegalArgumentException("expected a geo point, such as {\"lat\": 1, \"lon\": 2}");
    }

    private static double parseDegrees(JsonNode value) {
        if (!value.isNumber() && !value.isString()) {
            throw new IllegalArgumentException("latitude and longitude must be numbers");
        }
        return value.isNumber() ? value.numberValue().doubleValue() : Double.parseDouble(value.asString());
    }

    static GeoPoint parseText(String text) {
        return parseText(text, false, false);
    }

    private static GeoPoint parseText(String text, boolean north, boolean east) {
        String[] parts = text.split(",", 4);
        if (parts.length == 2 || parts.length == 3) {
            return new GeoPoint(Double.parseDouble(parts[0]), Double.parseDouble(parts[1]));
        }
        Matcher matcher = WELL_KNOWN_TEXT.matcher(text);
        return matcher.matches()
                ? new GeoPoint(Double.parseDouble(matcher.group(2)), Double.parseDouble(matcher.group(1)))
                : decodeGeohash(text, north, east);
    }

    private static GeoPoint decodeGeohash(String geohash, boolean north, boolean east) {
        double[] origin = {-180, -90};
        double[] extent = {360, 180};
        if (geohash.isEmpty()) {
            throw new IllegalArgumentException("geohash is empty");
        }
        for (int i = 0; i < Math.min(geohash.length(), MAX_GEOHASH_LENGTH); i++) {
            int digit = GEOHASH_ALPHABET.indexOf(geohash.charAt(i));
            if (digit < 0) {
                throw new IllegalArgumentException(
                        String.format(Locale.ROOT, "geohash has the invalid character [%c]", geohash.charAt(i)));
            }
            for (int bit = 0; bit < 5; bit++) {
                int axis = (i * 5 + bit) % 2;
                extent[axis] /= 2;
                origin[axis] += ((digit >> (4 - bit)) & 1) * extent[axis];
            }
        }
        return new GeoPoint(origin[1] + (north ? extent[1] : 0), origin[0] + (east ? extent[0] : 0));
    }
}
