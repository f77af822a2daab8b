package dev.tidemark.mapping;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.Layout;
import java.lang.ref.WeakReference;
import java.util.List;
import org.junit.jupiter.api.Test;

class SchemaCacheTest {
    @Test
    void keepsOnlyTheSchemasOfTheCurrentLayouts() {
        SchemaCache cache = new SchemaCache();
        cache.retainLayouts(List.of(createLayout(1), createLayout(2)));
        WeakReference<Schema> ended = new WeakReference<>(cache.getSchema(createLayout(1)));
        WeakReference<Schema> current = new WeakReference<>(cache.getSchema(createLayout(2)));
        WeakReference<Schema> refused = new WeakReference<>(cache.getSchema(createLayout(3)));
        cache.getSchema(createLayout(4));
        cache.retainLayouts(List.of(createLayout(2)));

        System.gc();

        assertThat(ended.get()).isNull();
        assertThat(refused.get()).isNull();
        assertThat(current.get()).isSameAs(cache.getSchema(createLayout(2)));
    }

    private static Layout createLayout(int shardCount) {
        return new Layout(shardCount, 0, false, "{}", "{}");
    }
}
