package dev.tidemark.core.mapping;

import dev.tidemark.core.JsonObjectReader;
import java.util.List;
import org.apache.lucene.document.LatLonDocValuesField;
import org.apache.lucene.document.LatLonPoint;
import org.apache.lucene.index.IndexableField;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A {@code geo_point} field. */
public final class GeoPointMapping extends FieldMapping {
    private final boolean ignoreMalformed;
    private final @Nullable GeoPoint nullValue;

    GeoPointMapping(String name, JsonObjectReader parameters) {
        super(name, parameters, true);
        ignoreMalformed = parameters.getBoolean("ignore_malformed", false);
        JsonNode nullNode = parameters.findNode("null_value");
        nullValue = nullNode == null ? null : GeoPoint.parsePoint(nullNode);
    }

    @Override
    boolean ignoresMalformed() {
        return ignoreMalformed;
    }

    @Override
    void addValue(@Nullable String text, boolean quoted, @Nullable List<IndexableField> document) {
        if (text != null && !quoted) {
            throw new IllegalArgumentException("expected a geo point");
        }
        addPoint(text == null ? nullValue : GeoPoint.parseText(text), document);
    }

    /** Adds the points of a JSON object or array. */
    void addPoints(JsonNode value, @Nullable List<IndexableField> document) {
        for (JsonNode point : GeoPoint.splitPoints(value)) {
            addPoint(GeoPoint.parsePoint(point), document);
        }
    }

    private void addPoint(@Nullable GeoPoint point, @Nullable List<IndexableField> document) {
        if (point == null || document == null) {
            return;
        }
        if (isIndexed()) {
            document.add(new LatLonPoint(getName(), point.latitude(), point.longitude()));
        }
        if (hasDocValues()) {
            document.add(new LatLonDocValuesField(getName(), point.latitude(), point.longitude()));
        }
        addExistsMarker(document);
    }
}
