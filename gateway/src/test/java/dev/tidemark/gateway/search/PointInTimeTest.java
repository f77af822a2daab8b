package dev.tidemark.gateway.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import dev.tidemark.gateway.read.ReadSession;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PointInTimeTest {
    /** Its responses would otherwise pair the old watermark with the new generation number. */
    @Test
    void endsWhenARollbackRaisesTheNumberOfItsGeneration() {
        PointInTime point = PointInTime.createPoint("items", createSession(1));

        assertThatThrownBy(() ->
                        point.openSession(null, createSession(3), false, 0).join())
                .isInstanceOfSatisfying(
                        ApiException.class,
                        failure -> assertThat(failure.getStatus()).isEqualTo(404));
    }

    private static ReadSession createSession(int publicNumber) {
        Generation generation = new Generation(
                        1, 1, new Layout(1, 0, false, "{}", "{}"), Generation.Source.HOME, Map.of())
                .withPublicNumber(publicNumber);
        IndexMetadata index = new IndexMetadata(1, "items", List.of(generation), Map.of("eu", 1), null);
        Catalog catalog =
                Catalog.create(1, History.EMPTY, new Topology("eu", List.of()), List.of(index), Settings.DEFAULTS);
        Map<String, Object> resultsByMethod =
                Map.of("getCatalog", catalog, "getActiveGeneration", generation, "getWatermark", 2L);
        return (ReadSession) Proxy.newProxyInstance(
                ReadSession.class.getClassLoader(),
                new Class<?>[] {ReadSession.class},
                (_, method, _) -> resultsByMethod.get(method.getName()));
    }
}
