package dev.tidemark.mapping;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Json;
import java.util.List;
import java.util.Locale;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.DoubleRange;
import net.jqwik.api.constraints.Scale;
import net.jqwik.api.constraints.StringLength;
import org.apache.lucene.geo.GeoUtils;

class GeoPointTest {
    private static final List<String> FORMATS = List.of(
            "{\"lat\":%1$s,\"lon\":%2$s}",
            "{\"lon\":\"%2$s\",\"lat\":\"%1$s\"}",
            "{\"type\":\"Point\",\"coordinates\":[%2$s,%1$s]}",
            "[%2$s,%1$s]",
            "\"%1$s, %2$s\"",
            "\"POINT (%2$s %1$s)\"");

    @Property
    void parsesEveryFormatOfOnePoint(
            @ForAll @DoubleRange(min = -90, max = 90) @Scale(7) double latitude,
            @ForAll @DoubleRange(min = -180, max = 180) @Scale(7) double longitude) {
        assertThat(FORMATS)
                .map(format -> String.format(Locale.ROOT, format, latitude, longitude))
                .map(json -> GeoPoint.parsePoint(Json.MAPPER.readTree(json)))
                .containsOnly(new GeoPoint(latitude, longitude));
    }

    @Property
    void acceptsOnlyPointsThatLuceneAccepts(
            @ForAll @StringLength(max = 14) @Chars({'0', '1', '9', 'e', 'z', '.', ',', '-', ' '}) String text) {
        GeoPoint point;
        try {
            point = GeoPoint.parseText(text);
        } catch (IllegalArgumentException e) {
            assertThat(e.getMessage()).isNotBlank();
            return;
        }
        GeoUtils.checkLatitude(point.latitude());
        GeoUtils.checkLongitude(point.longitude());
    }
}
