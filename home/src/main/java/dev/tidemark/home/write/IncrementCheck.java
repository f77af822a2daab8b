package dev.tidemark.home.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.home.write.UpdateScript.Statement;
import dev.tidemark.mapping.GeoPoint;
import dev.tidemark.mapping.GeoPointMapping;
import dev.tidemark.mapping.NumericMapping;
import dev.tidemark.mapping.SourceMappings;

/** Detects the overflow of an increment. Under {@code ignore_malformed}, validation would accept it, and searches would miss the field. */
final class IncrementCheck {
    private IncrementCheck() {}

    /** Throws an {@link IllegalArgumentException} if a field of {@code generation} that receives {@code result} cannot hold it. */
    static void checkResult(SourceMappings generation, Statement statement, byte[] stored, String result) {
        String path = statement.getFieldName();
        if (generation.findMapping(path) instanceof NumericMapping field) {
            var _ = field.parseValue(result);
        }
        boolean isLatitude = path.endsWith(".lat");
        if ((isLatitude || path.endsWith(".lon"))
                && generation.findMapping(path.substring(0, path.lastIndexOf('.'))) instanceof GeoPointMapping) {
            double degrees = Double.parseDouble(result);
            var _ = isLatitude ? new GeoPoint(degrees, 0) : new GeoPoint(0, degrees);
        }
        // A multi-field or copy target that ignores the stored value too, such as a date, does not overflow.
        if (generation.mayCopyToLenientField(path)
                && !generation
                        .listLenientFields(statement.createPatch(result.getBytes(UTF_8)))
                        .containsAll(generation.listLenientFields(statement.createPatch(stored)))) {
            throw new IllegalArgumentException("a copy of field [" + path + "] cannot hold the result");
        }
    }
}
