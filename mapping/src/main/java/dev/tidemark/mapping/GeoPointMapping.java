package dev.tidemark.mapping;

import dev.tidemark.core.JsonObjectReader;
import java.util.function.Consumer;
import org.apache.lucene.document.LatLonDocValuesField;
import org.apache.lucene.document.LatLonPoint;
import org.apache.lucene.index.IndexableField;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A {@code geo_point} field. */
public final class GeoPointMapping extends FieldMapping {
    private final boolean ignoreMalformed;
    private final boolean continuesAfterMalformed;
    private final @Nullable GeoPoint nullValue;

    GeoPointMapping(String name, JsonObjectReader parameters, int indexingVersion) {
        super(name, parameters, true);
        ignoreMalformed = parameters.getBoolean("ignore_malformed", false);
        continuesAfterMalformed = ignoreMalformed && indexingVersion >= 2;
        JsonNode nullNode = parameters.findNode("null_value");
        nullValue = nullNode == null ? null : GeoPoint.parsePoint(nullNode);
    }

    @Override
    boolean ignoresMalformed() {
        return ignoreMalformed;
    }

    @Override
    @Nullable
    Object findNullValue() {
        return nullValue;
    }

    @Override
    void addValue(@Nullable String text, boolean quoted, @Nullable Consumer<IndexableField> document) {
        if (text != null && !quoted) {
            throw new IllegalArgumentException("expected a geo point");
        }
        addPoint(text == null ? nullValue : GeoPoint.parseText(text), document);
    }

    /** Adds the points of a JSON object or array. */
    void addPoints(JsonNode value, @Nullable Consumer<IndexableField> document) {
        for (JsonNode point : GeoPoint.splitPoints(value)) {
            try {
                addPoint(GeoPoint.parsePoint(point), document);
            } catch (IllegalArgumentException e) {
                if (!continuesAfterMalformed) {
                    throw e;
                }
                AnalysisBudget.getCurrent().chargeSteps(getStepsPerMalformedValue());
            }
        }
    }

    private void addPoint(@Nullable GeoPoint point, @Nullable Consumer<IndexableField> document) {
        if (point == null || document == null) {
            return;
        }
        if (isIndexed()) {
            document.accept(new LatLonPoint(getName(), point.latitude(), point.longitude()));
        }
        if (hasDocValues()) {
            document.accept(new LatLonDocValuesField(getName(), point.latitude(), point.longitude()));
        }
        addExistsMarker(document);
    }
}
