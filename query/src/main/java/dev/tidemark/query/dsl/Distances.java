package dev.tidemark.query.dsl;

import dev.tidemark.core.ApiException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses distances and their units. */
public final class Distances {
    private static final Pattern DISTANCE =
            Pattern.compile("([-+]?(?:\\d{1,40}\\.?\\d{0,40}|\\.\\d{1,40})(?:[eE][-+]?\\d{1,2})?) ?([a-zA-Z]*)");

    private Distances() {}

    public static double getMetersPerUnit(String unit) {
        return switch (unit) {
            case "mm", "millimeters" -> 0.001;
            case "cm", "centimeters" -> 0.01;
            case "m", "meters" -> 1;
            case "km", "kilometers" -> 1000;
            case "in", "inch" -> 0.0254;
            case "ft", "feet" -> 0.3048;
            case "yd", "yards" -> 0.9144;
            case "mi", "miles" -> 1609.344;
            case "NM", "nmi", "nauticalmiles" -> 1852;
            default -> throw ApiException.illegalArgument("unknown distance unit [" + unit + "]");
        };
    }

    /** Returns meters, or NaN if {@code distance} is malformed. */
    static double parseLength(String distance, String defaultUnit) {
        Matcher matcher = DISTANCE.matcher(distance);
        return matcher.matches()
                ? Double.parseDouble(matcher.group(1))
                        * getMetersPerUnit(matcher.group(2).isEmpty() ? defaultUnit : matcher.group(2))
                : Double.NaN;
    }

    static double parseMeters(String distance, String defaultUnit) {
        double meters = parseLength(distance, defaultUnit);
        if (!(meters > 0)) {
            throw ApiException.illegalArgument(
                    "[distance] must be a positive number with a unit, got [" + distance + "]");
        }
        return meters;
    }
}
