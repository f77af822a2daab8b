package dev.tidemark.gateway.changes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.Rebuild;
import dev.tidemark.query.SourceFilter;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ChangeCacheTest {
    @Test
    void listsTheFilterOfAPendingGeneration() {
        IndexMetadata index = new IndexMetadata(
                1,
                "users",
                List.of(createGeneration(1, "{}"), createGeneration(2, "{\"_source\":{\"excludes\":[\"secret\"]}}")),
                Map.of("us", 2, "eu", 1, "ap", 1),
                new Rebuild(2, Rebuild.State.STARTED, true, List.of("us", "eu"), null, List.of(), null, 0, Map.of()));
        SourceFilter expected = new SourceFilter(true, List.of(), List.of("secret"));

        assertThat(ChangeCache.listMappingFilters(index, "us")).containsExactly(expected);
        assertThat(ChangeCache.listMappingFilters(index, "eu")).containsExactly(expected);
        assertThat(ChangeCache.listMappingFilters(index, "ap")).isEmpty();
    }

    private static Generation createGeneration(int number, String mappingsJson) {
        return new Generation(
                number, number, new Layout(1, 0, false, "{}", mappingsJson), Generation.Source.HOME, Map.of());
    }
}
